package io.ordercast;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The requests of one connection: their order, flow control, confirmation, and the wait of {@code
 * close}.
 *
 * <p>A request is queued, then partly written, then settled. A flush leaves the queue for the
 * confirmations instead. Invariant: only the first queued request is written, and it succeeds
 * exactly if its last byte is in the socket. Each request has a waiting thread, which bounds their
 * number.
 *
 * <p>Every method needs the monitor's lock.
 */
final class Channel {
  // Covers one socket buffer, behind which a credit can be.
  private static final int MAX_POLL_READ_COUNT = 10;
  // After the silence deadline, a full receive buffer can hide the heartbeats.
  private static final double OVERDUE_POLL_INTERVAL_MS = 50;

  final Session session;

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
  private final Transport transport;

  /** Its pending joins precede the application's requests. */
  private Memberships memberships = new Memberships();

  private final Deque<Request> requests = new ArrayDeque<>();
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

  /** Starts to connect. */
  Channel(ConnectOptions options, byte[] hello, Monitor monitor) {
    this.monitor = monitor;
    transport = new Transport(options, monitor);
    session = transport.session;
    transport.startConnection(hello, this::advanceRequests);
  }

  double getHandshakeDeadline() {
    return transport.handshakeDeadline;
  }

  /** Returns whether the session has a member or an end error. */
  boolean isHandshakeComplete() {
    transport.checkHandshakeTimeout();
    return session.member != null || session.endError != null;
  }

  void startRejoin(Memberships memberships) {
    this.memberships = memberships;
    memberships.startRejoin();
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
    if (requests.size() == 1) {
      if (transport.isSenderReadDue()) {
        transport.readSocket();
      }
      submittingRequest = request;
      advanceRequests();
      submittingRequest = null;
    }
    awaitRequest(request, deadline, timeout);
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
  Event takeEvent() throws SendDeniedException {
    OrdercastException endError = session.endError;
    try {
      return session.takeEvent();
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
        && session.isReceiveBufferFull()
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
    while (!requests.isEmpty() || session.confirmedBytes < lastSendBytes) {
      if (session.endError != null) {
        throw session.endError.withCurrentStackTrace();
      }
      if (isExpired) {
        throw createCloseTimeout("within timeout = " + timeout);
      }
      try {
        awaitChange(deadline);
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        throw createCloseTimeout("before the thread was interrupted");
      }
      isExpired = Clock.readTime() >= deadline;
      pollSocket();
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
    transport.endConnection(new ClosedException(null));
    session.discardEvents();
    advanceRequests();
  }

  private static OrdercastException createCloseTimeout(String limit) {
    return new OrdercastTimeoutException(
        "the sends were not confirmed " + limit + ", and can be lost");
  }

  private void awaitRequest(Request request, double deadline, Duration timeout)
      throws InterruptedException {
    boolean isInterrupted = false;
    double remainingDeadline = deadline;
    while (!request.isSettled) {
      // A partly written frame cannot be withdrawn, so only the silence timeout bounds the wait for
      // it.
      if (request != partialRequest && Clock.readTime() >= remainingDeadline) {
        remainingDeadline = Clock.NEVER;
        expireRequest(request, timeout);
        continue;
      }
      try {
        awaitChange(request == partialRequest ? Clock.NEVER : remainingDeadline);
      } catch (InterruptedException interrupt) {
        if (!request.isSettled && request != partialRequest) {
          removeRequest(request);
          advanceRequests();
          throw interrupt;
        }
        isInterrupted = true;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private void expireRequest(Request request, Duration timeout) {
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
      byte[] join = memberships.getDueJoin(request != null);
      if (join == null && request == null) {
        return null;
      }
      if (join == null && memberships.hasPendingJoin()) {
        settleRequest(request, new ReceiveBufferFullException("the views of the repeated joins"));
        continue;
      }
      byte[] frame = join != null ? join : request.frame;
      if (frame == null) {
        awaitConfirmation(request);
        continue;
      }
      RefusedException.Reason refusal = session.getRefusal(frame);
      if (refusal != null) {
        return refusal;
      } else if (!transport.startFrame(frame)) {
        break;
      } else if (join != null) {
        memberships.markJoinWritten();
      } else {
        partialRequest = request;
        expiredRequests.remove(request);
      }
    }
    if (transport.isWriteClosed()) {
      failQueuedRequests();
      return null;
    }
    return transport.isWriteStalled() ? RefusedException.Reason.SEND_WINDOW_FULL : null;
  }

  private boolean isFlushFrameDue() {
    long closeTargetBytes = isClosing && requests.isEmpty() ? lastSendBytes : 0;
    long coveredBytes = Math.max(flushRequestedBytes, session.confirmedBytes);
    return Math.max(flushTargetBytes, closeTargetBytes) > coveredBytes;
  }

  private void failQueuedRequests() {
    // A flush succeeds if the connection has ordered everything before its end.
    boolean isComplete = !hasUnsentChange && !memberships.hasPendingJoin();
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
    requests.remove();
    flushTargetBytes = session.sentBytes;
    confirmations.put(flush, session.sentBytes);
  }

  private void settleConfirmations() {
    for (Request flush : List.copyOf(confirmations.keySet())) {
      if (session.confirmedBytes >= confirmations.get(flush)) {
        settleRequest(flush, session.takeDenialError(flush.reportedDenialCount));
      } else if (session.endError != null) {
        settleRequest(flush, session.endError);
      } else if (session.isReceiveBufferFull()) {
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
    request.error = request.complete(failure);
    request.isSettled = true;
    isEndReported |= request.error != null && failure.isEnding();
  }
}
