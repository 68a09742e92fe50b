package io.ordercast;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.stream.LongStream;

/**
 * The state of a reconnecting connection. Only {@link #awaitEvent} and {@link #close} move it
 * between its states.
 *
 * <p>States: waiting for the retry time (no channel), connecting (a channel, no member), connected,
 * and closed. Invariant: each connection has its own channel, so no request continues on a later
 * connection.
 *
 * <p>Every method needs the monitor's lock.
 */
final class Reconnector {
  private static final double MIN_RETRY_DELAY_MS = 10;
  private static final double MAX_RETRY_DELAY_MS = 500;

  private final ConnectOptions options;
  private final byte[] hello;
  private final Monitor monitor;
  private final Memberships memberships = new Memberships();

  /** The library's own events: at most two for each term, and one for each connection. */
  private final Queue<ReconnectingEvent> events = new ArrayDeque<>();

  private final Elections elections = new Elections(this::queueEvent);

  /**
   * For each of the latest sends that is not known to be ordered, the sent bytes after it. The
   * window bounds them.
   */
  private final Queue<Long> unconfirmedOffsets = new ArrayDeque<>();

  private Channel channel;
  private Member member;
  private boolean isClosed;
  private double retryTime;
  private double retryDelayMs = MIN_RETRY_DELAY_MS;
  private String reportedFailure;

  /** Whether a call has failed because of the end of the last connection. */
  private boolean isLossReported;

  private long nextSendId;

  Reconnector(ConnectOptions options, byte[] hello, Monitor monitor) {
    this.options = options;
    this.hello = hello;
    this.monitor = monitor;
  }

  Optional<Member> getMember() {
    return Optional.ofNullable(member);
  }

  Optional<List<Member>> getMembers(String group) {
    return member == null ? Optional.empty() : channel.session.getMembers(group);
  }

  OptionalLong getFencingToken(String name) {
    boolean isOpen = member != null && channel.session.endError == null;
    return isOpen ? elections.getToken(name) : OptionalLong.empty();
  }

  /** Submits a send and returns its id, or a flush if {@code frame} is null. */
  long submitRequest(byte[] frame, Duration timeout)
      throws OrdercastException, InterruptedException {
    requireOpen();
    if (member == null) {
      isLossReported = true;
      throw new NotConnectedException(null);
    }
    SendRequest request = new SendRequest(frame);
    channel.submitRequest(request, timeout);
    return request.sendId;
  }

  /** The change also succeeds without a connection. */
  void changeMembership(byte type, String group, Duration timeout)
      throws OrdercastException, InterruptedException {
    submitChange(new ChangeRequest(type, group, () -> {}), timeout);
  }

  void joinElection(String name, int leaseMs, Duration timeout)
      throws OrdercastException, InterruptedException {
    String group = name + Elections.GROUP_SUFFIX;
    submitChange(
        new ChangeRequest(Frames.JOIN, group, () -> elections.addElection(name, leaseMs)), timeout);
  }

  /** Returns null after {@code deadline}. */
  ReconnectingEvent awaitEvent(double deadline) throws OrdercastException, InterruptedException {
    while (true) {
      ReconnectingEvent event = takeEvent();
      if (event != null) {
        return event;
      }
      if (Clock.readTime() < deadline) {
        awaitChange(deadline);
      } else if (channel == null || !channel.pollSocket()) {
        return null;
      }
    }
  }

  void close(double deadline, Duration timeout) throws OrdercastException {
    if (isClosed) {
      return;
    }
    boolean isConnected = member != null;
    isClosed = true;
    member = null;
    monitor.signalChange();
    try {
      if (isConnected ? channel.isEndReported : isLossReported) {
        return;
      }
      for (ReconnectingEvent event : events) {
        if (event instanceof ReconnectingEvent.ConnectionLost loss
            && !loss.unknownSends().isEmpty()) {
          throw loss.cause().withCurrentStackTrace();
        }
      }
      if (isConnected) {
        channel.confirmLastSends(deadline, timeout);
      }
    } finally {
      if (channel != null) {
        channel.disconnect();
      }
    }
  }

  private void requireOpen() throws ClosedException {
    if (isClosed) {
      throw new ClosedException(null);
    }
  }

  private void queueEvent(ReconnectingEvent event) {
    events.add(event);
    monitor.signalChange();
  }

  private void submitChange(ChangeRequest request, Duration timeout)
      throws OrdercastException, InterruptedException {
    Clock.convertTimeout(timeout);
    requireOpen();
    if (member == null) {
      request.complete(null);
    } else {
      channel.submitRequest(request, timeout);
    }
  }

  private void awaitChange(double deadline) throws InterruptedException {
    if (member != null) {
      channel.awaitChange(Math.min(deadline, Clock.readTime() + elections.getScanDelayMs()));
    } else {
      monitor.awaitChange(
          Math.min(deadline, channel == null ? retryTime : channel.getHandshakeDeadline()));
    }
  }

  /** Returns null if the next event needs a wait. */
  private ReconnectingEvent takeEvent() throws OrdercastException {
    requireOpen();
    while (true) {
      if (member != null && elections.getScanDelayMs() <= 0) {
        elections.scanElections(channel::tryRequest, false);
      }
      if (!events.isEmpty()) {
        return events.remove();
      }
      if (member == null) {
        if (!advanceAttempt()) {
          return null;
        }
        continue;
      }
      Event event = takeChannelEvent();
      if (event != null) {
        if (!consumeEvent(event)) {
          return event;
        }
      } else if (channel.session.endError != null) {
        recordLoss(channel.session.endError);
      } else if (!elections.hasDeferredClaim()) {
        return null;
      } else if (!channel.pollSocket()) {
        elections.scanElections(channel::tryRequest, true);
      }
    }
  }

  private Event takeChannelEvent() throws SendDeniedException {
    try {
      return channel.takeEvent();
    } catch (SendDeniedException denial) {
      denial.getGroup().ifPresent(elections::handleDenial);
      throw denial;
    }
  }

  /**
   * Updates the memberships and the elections, and returns whether {@code event} is not for the
   * application.
   */
  private boolean consumeEvent(Event event) {
    long ownId = member.connectionId();
    if (event instanceof Event.Message message) {
      return elections.handleMessage(message, ownId);
    }
    String refusedGroup = memberships.handleEvent(event, ownId);
    if (refusedGroup != null) {
      elections.removeElection(refusedGroup);
    }
    boolean isConsumed =
        event instanceof Event.View view
            && elections.handleView(view, ownId, memberships.isSuperseded(view));
    if (memberships.hasPendingJoin()) {
      channel.advanceRequests();
    }
    return isConsumed;
  }

  private void removeConfirmedOffsets() {
    while (!unconfirmedOffsets.isEmpty()
        && unconfirmedOffsets.element() <= channel.session.confirmedBytes) {
      unconfirmedOffsets.remove();
    }
  }

  /** The channel must have no more events. */
  private void recordLoss(OrdercastException cause) throws SendDeniedException {
    // No flush covers an earlier connection, so the denials that its end has discarded are reported
    // here.
    channel.session.throwUnreportedDenials();
    channel.disconnect();
    removeConfirmedOffsets();
    long firstUnknownId = nextSendId - unconfirmedOffsets.size();
    unconfirmedOffsets.clear();
    if (cause instanceof DisconnectedException notice
        && notice.getReason() == DisconnectedException.Reason.SLOW_READER) {
      memberships.handleOverflow();
    }
    elections.withdrawCandidacies();
    List<Long> unknownSends = LongStream.range(firstUnknownId, nextSendId).boxed().toList();
    queueEvent(new ReconnectingEvent.ConnectionLost(cause, unknownSends));
    isLossReported = channel.isEndReported;
    member = null;
    scheduleAttempt();
  }

  private void scheduleAttempt() {
    channel = null;
    retryTime = Clock.readTime() + retryDelayMs;
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  /** Returns whether an attempt has ended. */
  private boolean advanceAttempt() throws OrdercastException {
    if (channel == null && Clock.readTime() >= retryTime) {
      channel = new Channel(options, hello, monitor);
    }
    if (channel == null || !channel.isHandshakeComplete()) {
      return false;
    }
    member = channel.session.member;
    if (member != null) {
      retryDelayMs = MIN_RETRY_DELAY_MS;
      reportedFailure = null;
      queueEvent(new ReconnectingEvent.Connected(member));
      channel.startRejoin(memberships);
      return true;
    }
    OrdercastException failure = channel.session.endError;
    scheduleAttempt();
    if (isPermanent(failure)) {
      throw failure.withCurrentStackTrace();
    }
    if (!failure.getMessage().equals(reportedFailure)) {
      reportedFailure = failure.getMessage();
      queueEvent(new ReconnectingEvent.ConnectFailed(failure));
    }
    return true;
  }

  private static boolean isPermanent(OrdercastException failure) {
    return failure instanceof RejectedException rejection
        && (rejection.getReason() == RejectedException.Reason.UNSUPPORTED_VERSION
            || rejection.getReason() == RejectedException.Reason.INVALID_NAME);
  }

  /** A send or a flush. */
  private final class SendRequest extends Request {
    long sendId;

    SendRequest(byte[] frame) {
      super(frame);
    }

    @Override
    OrdercastException complete(OrdercastException failure) {
      if (failure != null) {
        return failure.isEnding() && !isClosed ? new NotConnectedException(failure) : failure;
      }
      if (frame != null) {
        removeConfirmedOffsets();
        unconfirmedOffsets.add(channel.session.sentBytes);
        sendId = nextSendId++;
      }
      return null;
    }
  }

  /** A join or a leave, which the end of its connection passes on to the next one. */
  private final class ChangeRequest extends Request {
    private final boolean isJoin;
    private final String group;
    private final Runnable onSuccess;

    ChangeRequest(byte type, String group, Runnable onSuccess) {
      super(Frames.encodeMembershipChange(type, group));
      this.group = group;
      this.onSuccess = onSuccess;
      isJoin = type == Frames.JOIN;
    }

    /** The daemon can refuse a repeated join although the connection stays a member. */
    @Override
    boolean isRedundant() {
      return isJoin && memberships.isJoined(group);
    }

    @Override
    OrdercastException complete(OrdercastException failure) {
      if (failure != null) {
        if (isClosed || !failure.isEnding()) {
          return failure;
        }
        channel.hasUnsentChange = true;
      }
      if (!isJoin) {
        elections.removeElection(group);
      } else if (member != null && !memberships.isJoined(group)) {
        memberships.recordJoin(group);
      }
      memberships.recordChange(group, isJoin);
      onSuccess.run();
      return null;
    }
  }
}
