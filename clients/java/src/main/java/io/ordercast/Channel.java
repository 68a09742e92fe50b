package io.ordercast;

import java.time.Duration;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The requests of a client: their order, flow control, confirmation, and the wait of {@code close}.
 *
 * <p>A request is queued, then partly written, then settled. A flush leaves the queue for the
 * confirmations instead. Invariant: only the first queued request is written, and it succeeds
 * exactly if its last byte is in the socket. Each request has a waiting thread, which bounds their
 * number.
 *
 * <p>The end of a connection fails them, unless the client resumes. They then wait for the next
 * one.
 *
 * <p>Every method needs the monitor's lock.
 */
final class Channel {
  // Covers one socket buffer, behind which a credit can be.
  private static final int MAX_POLL_READ_COUNT = 10;
  // After the silence deadline, a full receive buffer can hide the heartbeats.
  private static final double OVERDUE_POLL_INTERVAL_MS = 50;

  /** Reconnects on behalf of a waiting request. */
  interface Restorer {
    /** Returns the time at which it must be called again, even without a change of the state. */
    double restoreConnection() throws OrdercastException;
  }

  /** That of the current connection, or of the current or next attempt. */
  Session session;

  /**
   * Whether a call has failed because of the connection's end, which close then does not report.
   */
  boolean isEndReported;

  /**
   * Whether this connection has ended before it accepted a join or leave, which no flush can then
   * confirm.
   */
  boolean hasUnsentChange;

  private final Monitor monitor;
  private final ConnectOptions options;
  private Transport transport;
  private PendingFrames pendingFrames = new Memberships();

  /** Null unless the requests outlast their connection. */
  private Resumption resumption;

  private Restorer restorer = () -> Clock.NEVER;

  /** Whether the owner has accepted the handshake. */
  private boolean isOpen;

  /** See {@link #abortClient}. */
  private Error fatalError;

  /** An ArrayDeque loses all its elements if it fails to grow. */
  private final Deque<Request> requests = new LinkedList<>();

  private Request partialRequest;

  /**
   * The queued requests whose timeout has expired. They are refused once the first request has a
   * refusal.
   */
  private final Set<Request> expiredRequests = new LinkedHashSet<>();

  /** For each waiting flush, the confirmed bytes that complete it. */
  private final Map<Request, Long> confirmations = new LinkedHashMap<>();

  private Request submittingRequest;
  private long flushTargetBytes;
  private long flushRequestedBytes;
  private long lastSendBytes;
  private long refusedCount;
  private boolean isClosing;

  Channel(ConnectOptions options, Monitor monitor) {
    this.options = options;
    this.monitor = monitor;
    transport = new Transport(options, monitor);
    session = transport.session;
  }

  void enableResumption(Resumption resumption, Restorer restorer) {
    this.resumption = resumption;
    this.restorer = restorer;
  }

  void startConnection(byte[] hello) {
    transport.startConnection(hello, this::advanceRequests);
  }

  /** Closes the socket, and prepares the next connection. */
  void resetConnection() {
    transport.endConnection(new ClosedException(null));
    advanceRequests();
    List<Request> flushes = List.copyOf(confirmations.keySet());
    for (int index = flushes.size() - 1; index >= 0; index--) {
      requests.addFirst(flushes.get(index));
    }
    confirmations.clear();
    transport = new Transport(options, monitor);
    transport.session.earlierDenialCount = session.earlierDenialCount + session.getOwnDenialCount();
    transport.session.reportedDenialCount = session.reportedDenialCount;
    session = transport.session;
    if (isClosing) {
      session.discardEvents();
    }
    isOpen = false;
    flushTargetBytes = 0;
    flushRequestedBytes = 0;
    lastSendBytes = 0;
    refusedCount = 0;
  }

  /**
   * Ends the client for good, without an allocation, and returns {@code error}. That has
   * interrupted a change of several fields, whose state could now repeat or lose a send or an
   * event.
   */
  Error abortClient(Error error) {
    fatalError = error;
    resumption = null;
    isOpen = false;
    monitor.signalChange();
    return error;
  }

  boolean isAborted() {
    return fatalError != null;
  }

  /** Closes the socket of an aborted client, and throws the cause. */
  void requireIntactState() throws ClosedException {
    if (fatalError != null) {
      transport.endConnection(new ClosedException(fatalError));
      disconnect();
      throw new ClosedException(fatalError);
    }
  }

  boolean isWriteClosed() {
    return transport.isWriteClosed();
  }

  /**
   * Returns whether the daemon has exited or has stopped reading. While the I/O thread does not
   * read, only a write shows that, and the JDK skips an empty one.
   */
  boolean hasHangup() {
    if (transport.isSenderReadDue()) {
      transport.startFrame(Frames.encodeFlush(refusedCount));
      pollSocket();
    }
    return transport.isWriteClosed();
  }

  double getHandshakeDeadline() {
    return transport.handshakeDeadline;
  }

  /** Returns whether the session has a member or an end error. */
  boolean isHandshakeComplete() {
    transport.checkHandshakeTimeout();
    return session.member != null || session.endError != null;
  }

  /** Starts to write requests, after the handshake. */
  void openConnection(PendingFrames pendingFrames) {
    this.pendingFrames = pendingFrames;
    isOpen = true;
    isEndReported = false;
    hasUnsentChange = false;
    advanceRequests();
  }

  /** Returns once {@code request} has succeeded. After any exception, it was not sent. */
  void submitRequest(Request request, Duration timeout)
      throws OrdercastException, InterruptedException {
    double deadline = Clock.computeDeadline(timeout);
    if (isClosing) {
      throw new ClosedException(null);
    }
    request.reportedDenialCount = session.reportedDenialCount;
    requests.add(request);
    try {
      if (requests.size() == 1) {
        if (transport.isSenderReadDue()) {
          transport.readSocket();
        }
        submittingRequest = request;
        advanceRequests();
        submittingRequest = null;
      }
      awaitRequest(request, deadline, timeout);
    } catch (RuntimeException | Error error) {
      submittingRequest = null;
      // The caller would repeat a request that the daemon has. The I/O thread retries the rest.
      if (!request.isSettled || !(error instanceof OutOfMemoryError)) {
        withdrawRequest(request, error);
        throw error;
      }
    }
    if (request.error != null) {
      throw request.error.withCurrentStackTrace();
    }
  }

  /** Writes a request of the library itself if that needs no wait, and returns whether it did. */
  boolean tryRequest(byte[] frame) {
    boolean isStarted = session.getRefusal(frame) == null && transport.startFrame(frame);
    transport.updateOperations();
    return isStarted;
  }

  /** See {@link Session#takeEvent}. */
  Event takeEvent(Consumer<Event> observer) throws SendDeniedException {
    OrdercastException endError = session.endError;
    try {
      return session.takeEvent(observer);
    } finally {
      if (session.endError != endError) {
        transport.endConnection(session.endError);
        advanceRequests();
      }
      transport.updateOperations();
    }
  }

  /** Reads once without waiting, and returns whether the state changed. */
  boolean pollSocket() {
    boolean hasChanged = transport.readSocket();
    advanceRequests();
    return hasChanged;
  }

  /**
   * Writes what the socket and flow control allow, and settles the requests whose result is known.
   */
  void advanceRequests() {
    RefusedException.Reason refusal = writeFrames();
    for (int readCount = 0; refusal != null && !expiredRequests.isEmpty(); readCount++) {
      if (readCount >= MAX_POLL_READ_COUNT || !transport.readSocket()) {
        refuseExpiredRequests(refusal);
      }
      refusal = writeFrames();
    }
    while (refusal != null
        && isBlockedByEvents(refusal == RefusedException.Reason.RECONNECTING)
        && partialRequest == null
        && !requests.isEmpty()) {
      settleRequest(requests.element(), new ReceiveBufferFullException("the unreceived events"));
      refusal = writeFrames();
    }
    if (!confirmations.isEmpty()) {
      settleConfirmations();
    }
    transport.setCreditAwaited(refusal != null || !confirmations.isEmpty());
    transport.updateOperations();
  }

  /** Discards events, and waits until the queued requests are settled and the sends are ordered. */
  void confirmLastSends(double deadline, Duration timeout) throws OrdercastException {
    isClosing = true;
    session.discardEvents();
    advanceRequests();
    boolean isExpired = false;
    while (hasUnconfirmedSend()) {
      requireIntactState();
      if (session.endError != null && resumption == null) {
        throw session.endError.withCurrentStackTrace();
      }
      double wakeupTime = restorer.restoreConnection();
      if (!hasUnconfirmedSend()) {
        break;
      }
      if (isExpired) {
        throw createCloseTimeout("within timeout = " + timeout);
      }
      try {
        awaitChange(Math.min(deadline, wakeupTime));
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        throw createCloseTimeout("before the thread was interrupted");
      }
      isExpired = Clock.readTime() >= deadline;
      pollSocket();
    }
    requireIntactState();
    if (resumption != null && resumption.takeUnreportedOutcome()) {
      throw new OutcomeUnknownException(resumption.unknownSends);
    }
    session.throwUnreportedDenials();
  }

  /** Waits for a change of the state or for {@code deadline}, and detects a silent daemon. */
  void awaitChange(double deadline) throws InterruptedException {
    if (Clock.readTime() < transport.getSilenceDeadline()) {
      monitor.awaitChange(Math.min(deadline, transport.getSilenceDeadline()));
    } else if (!pollSocket()) {
      monitor.awaitChange(Math.min(deadline, Clock.readTime() + OVERDUE_POLL_INTERVAL_MS));
    }
  }

  /** Closes the socket at once, and fails the waiting requests. */
  void disconnect() {
    isClosing = true;
    resumption = null;
    restorer = () -> Clock.NEVER;
    transport.endConnection(new ClosedException(null));
    session.discardEvents();
    advanceRequests();
  }

  private static OrdercastException createCloseTimeout(String limit) {
    return new OrdercastTimeoutException(
        "the sends were not confirmed " + limit + ", and can be lost");
  }

  private boolean hasUnconfirmedSend() {
    return !requests.isEmpty()
        || session.confirmedBytes < lastSendBytes
        || resumption != null && !resumption.sends.isConfirmed(session);
  }

  /**
   * The restorer makes space in the buffer of a connection that has ended. Unlike a credit or an
   * outcome, the first cursor can be beyond the receive window, so that wait fails at the receive
   * limit.
   */
  private boolean isBlockedByEvents(boolean isReconnecting) {
    boolean awaitsEvent = isReconnecting && !session.hasProgress;
    long maxBytes = awaitsEvent ? session.receiveLimitBytes : session.maxBufferedBytes;
    return session.bufferedBytes >= maxBytes && (resumption == null || !transport.isWriteClosed());
  }

  private void awaitRequest(Request request, double deadline, Duration timeout)
      throws InterruptedException {
    InterruptedException interrupt = null;
    while (!request.isSettled) {
      double wakeupTime = restoreConnection(request);
      if (request.isSettled) {
        break;
      }
      // A partly written frame cannot be withdrawn, so only the silence timeout bounds the wait for
      // it.
      boolean isPartial = request == partialRequest;
      if (!isPartial && interrupt != null) {
        removeRequest(request);
        advanceRequests();
        throw interrupt;
      }
      double expiryTime = isPartial || request.isExpired ? Clock.NEVER : deadline;
      if (Clock.readTime() >= expiryTime) {
        expireRequest(request, timeout);
        continue;
      }
      try {
        awaitChange(Math.min(expiryTime, wakeupTime));
      } catch (InterruptedException newInterrupt) {
        interrupt = newInterrupt;
      }
    }
    if (interrupt != null) {
      Thread.currentThread().interrupt();
    }
  }

  /** A failure settles {@code request}. */
  private double restoreConnection(Request request) {
    try {
      requireIntactState();
      return restorer.restoreConnection();
    } catch (OrdercastException error) {
      if (!request.isSettled) {
        settleRequest(request, error);
        advanceRequests();
      }
      return Clock.NEVER;
    }
  }

  private void expireRequest(Request request, Duration timeout) {
    request.isExpired = true;
    if (request.frame != null) {
      expiredRequests.add(request);
    } else {
      pollSocket();
      if (!request.isSettled) {
        settleRequest(
            request,
            new OrdercastTimeoutException(
                "the requests were not ordered within timeout = " + timeout));
      }
    }
    advanceRequests();
  }

  /** Returns why the next request cannot be written, unless that is only a briefly full socket. */
  private RefusedException.Reason writeFrames() {
    while (transport.finishFrame() && !transport.isWriteClosed()) {
      if (partialRequest != null) {
        settleRequest(partialRequest, null);
      }
      settleLocalRequests();
      if (!isOpen) {
        break;
      }
      if (isFlushFrameDue()) {
        if (!transport.startFrame(Frames.encodeFlush(refusedCount))) {
          break;
        }
        flushRequestedBytes = session.sentBytes;
        continue;
      }
      Request request = requests.peek();
      if (request != null && request.isRedundant()) {
        settleRequest(request, null);
        continue;
      }
      byte[] dueFrame = pendingFrames.getDueFrame(request != null);
      if (dueFrame == null && request == null) {
        return null;
      }
      if (dueFrame == null && pendingFrames.hasPendingFrame()) {
        if (resumption != null) {
          return RefusedException.Reason.RECONNECTING;
        }
        settleRequest(request, new ReceiveBufferFullException("the views of the repeated joins"));
        continue;
      }
      byte[] frame = dueFrame != null ? dueFrame : request.frame;
      if (frame == null) {
        awaitConfirmation(request);
        continue;
      }
      RefusedException.Reason refusal = session.getRefusal(frame);
      long requestIndex = session.requestCount;
      long endBytes = session.sentBytes + Frames.getCostBytes(frame);
      if (refusal != null) {
        return refusal;
      } else if (!transport.startFrame(frame)) {
        break;
      } else if (dueFrame != null) {
        try {
          pendingFrames.markFrameWritten(requestIndex, endBytes);
        } catch (Error error) {
          throw abortClient(error);
        }
        lastSendBytes = Frames.isSend(frame) ? endBytes : lastSendBytes;
      } else {
        partialRequest = request;
        expiredRequests.remove(request);
      }
    }
    return handleBlockedWrite();
  }

  private RefusedException.Reason handleBlockedWrite() {
    if (transport.isWriteClosed() && resumption == null) {
      failQueuedRequests();
      return null;
    }
    if (transport.isWriteClosed() && partialRequest != null) {
      // The daemon discards the incomplete frame, so the request is queued again.
      if (partialRequest.isExpired) {
        expiredRequests.add(partialRequest);
      }
      partialRequest = null;
      monitor.signalChange();
    }
    settleLocalRequests();
    if (!isWritable()) {
      return requests.isEmpty() ? null : RefusedException.Reason.RECONNECTING;
    }
    return transport.isWriteStalled() ? RefusedException.Reason.SEND_WINDOW_FULL : null;
  }

  private boolean isWritable() {
    return isOpen && !transport.isWriteClosed();
  }

  /** Settles the first requests of a resuming client while their results need no daemon. */
  private void settleLocalRequests() {
    if (resumption == null) {
      return;
    }
    try {
      resumption.applyAnswers(session);
    } catch (Error error) {
      throw abortClient(error);
    }
    while (partialRequest == null && !requests.isEmpty()) {
      Request request = requests.element();
      if (request.isRedundant()) {
        settleRequest(request, null);
      } else if (resumption.takeUnreportedOutcome()) {
        settleRequest(request, new OutcomeUnknownException(resumption.unknownSends));
      } else if (request.frame == null && !isWritable() && resumption.isIdle(session)) {
        settleRequest(request, session.takeDenialError(request.reportedDenialCount));
      } else {
        return;
      }
    }
  }

  private boolean isFlushFrameDue() {
    long closeTargetBytes = isClosing && requests.isEmpty() ? lastSendBytes : 0;
    long coveredBytes = Math.max(flushRequestedBytes, session.confirmedBytes);
    return Math.max(flushTargetBytes, closeTargetBytes) > coveredBytes;
  }

  private void failQueuedRequests() {
    // A flush succeeds if the connection has ordered everything before its end.
    boolean isComplete = isOpen && !hasUnsentChange && !pendingFrames.hasPendingFrame();
    for (Request request = requests.peek(); request != null; request = requests.peek()) {
      if (request.frame == null && isComplete) {
        awaitConfirmation(request);
      } else if (request.isRedundant()) {
        settleRequest(request, null);
      } else {
        isComplete = false;
        settleRequest(request, getRequestError());
      }
    }
  }

  private OrdercastException getRequestError() {
    int readCount = 0;
    while (readCount < MAX_POLL_READ_COUNT && transport.readSocket()) {
      readCount++;
    }
    boolean hasEnded = session.endError != null && session.bufferedBytes == 0;
    return hasEnded ? session.endError : new ClosingException();
  }

  private void awaitConfirmation(Request flush) {
    confirmations.put(flush, session.sentBytes);
    requests.remove();
    flushTargetBytes = session.sentBytes;
  }

  private void settleConfirmations() {
    for (Request flush : List.copyOf(confirmations.keySet())) {
      if (session.confirmedBytes >= confirmations.get(flush)) {
        settleRequest(flush, session.takeDenialError(flush.reportedDenialCount));
      } else if (session.endError != null && resumption == null) {
        settleRequest(flush, session.endError);
      } else if (isBlockedByEvents(false)) {
        settleRequest(flush, new ReceiveBufferFullException("the unreceived events"));
      }
    }
  }

  private void refuseExpiredRequests(RefusedException.Reason refusal) {
    for (Request request : List.copyOf(expiredRequests)) {
      refusedCount++;
      settleRequest(request, new RefusedException(refusal));
    }
  }

  /** The call of {@code request} has failed with {@code error}, so no other call may write it. */
  private void withdrawRequest(Request request, Throwable error) {
    removeRequest(request);
    if (request == partialRequest) {
      // The daemon discards an incomplete frame.
      partialRequest = null;
      transport.endConnection(new ClosedException(error));
    }
    advanceRequests();
  }

  private void removeRequest(Request request) {
    requests.remove(request);
    confirmations.remove(request);
    expiredRequests.remove(request);
    // A request that succeeds at once must not wake a receiving thread.
    if (request != submittingRequest) {
      monitor.signalChange();
    }
  }

  private void settleRequest(Request request, OrdercastException failure) {
    removeRequest(request);
    if (request == partialRequest) {
      partialRequest = null;
    }
    if (failure == null && Frames.isSend(request.frame)) {
      lastSendBytes = session.sentBytes;
    }
    try {
      request.error = request.complete(failure);
    } catch (Error error) {
      throw abortClient(error);
    }
    request.isSettled = true;
    isEndReported |= request.error != null && failure != null && failure.isEnding();
  }
}
