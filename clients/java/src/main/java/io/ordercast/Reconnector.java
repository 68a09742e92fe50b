package io.ordercast;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;

/**
 * The state of a reconnecting connection. A receive moves it between its states, and if it resumes,
 * so does a waiting request.
 *
 * <p>States: waiting for the retry time, connecting, connected (a member), and closed.
 *
 * <p>Every method needs the monitor's lock.
 */
final class Reconnector {
  private static final double MIN_RETRY_DELAY_MS = 10;
  private static final double MAX_RETRY_DELAY_MS = 500;
  // Between two checks of a receive for the end of the connection behind its events.
  private static final double HANGUP_CHECK_INTERVAL_MS = 500;

  private final ConnectOptions options;
  private final byte[] hello;
  private final Monitor monitor;
  private final Memberships memberships = new Memberships();
  private final MemberTable members = new MemberTable();

  private final EventQueue events = new EventQueue();
  private final Elections elections = new Elections(this::queueEvent);
  private final SendLog sends;
  private final Channel channel;

  /** Null without the option. */
  private final Resumption resumption;

  /** The application's cursor at an abort, or at the start of close, which can reconnect. */
  private Cursor finalCursor;

  private boolean hasFinalCursor;

  private Member member;
  private boolean isConnecting;
  private boolean isClosed;
  private double retryTime;
  private double retryDelayMs = MIN_RETRY_DELAY_MS;
  private String reportedFailure;
  private double hangupCheckTime = Clock.readTime();

  /** Whether the last such check has found no usable connection. */
  private boolean wasDisconnected;

  Reconnector(ConnectOptions options, byte[] hello, Monitor monitor) {
    this.options = options;
    this.hello = hello;
    this.monitor = monitor;
    sends = new SendLog(options.resumes);
    channel = new Channel(options, monitor);
    resumption = options.resumes ? new Resumption(memberships, sends) : null;
    if (resumption != null) {
      channel.enableResumption(resumption, this::restoreConnection);
    }
  }

  Optional<Member> getMember() {
    return Optional.ofNullable(isClosed || channel.isAborted() ? null : member);
  }

  Optional<List<Member>> getMembers(String group) {
    return members.getMembers(group);
  }

  /** Returns null without one. */
  Cursor getLastCursor() {
    if (hasFinalCursor) {
      return finalCursor;
    }
    return events.isEmpty() ? getStreamCursor() : events.getEarlierCursor();
  }

  OptionalLong getFencingToken(String name) {
    boolean isOpen = getMember().isPresent() && channel.session.endError == null;
    OptionalLong token = isOpen ? elections.getToken(name) : OptionalLong.empty();
    return token.isEmpty() || channel.hasHangup() ? OptionalLong.empty() : token;
  }

  /** Submits a send, or a flush if {@code frame} is null. A boxed id would need an allocation. */
  SendRequest submitRequest(byte[] frame, Duration timeout)
      throws OrdercastException, InterruptedException {
    requireOpen();
    if (member == null && resumption == null) {
      channel.isEndReported = true;
      throw new NotConnectedException(null);
    }
    SendRequest request = new SendRequest(frame);
    channel.submitRequest(request, timeout);
    return request;
  }

  /** The change also succeeds without a connection. */
  void changeMembership(Target target, boolean isJoin, Duration timeout)
      throws OrdercastException, InterruptedException {
    submitChange(new ChangeRequest(target, isJoin), timeout);
  }

  void subscribe(byte[] frame, Start start, List<Target> targets)
      throws OrdercastException, InterruptedException {
    if (resumption != null) {
      submitChange(new ChangeRequest(frame, start, targets, true), Clock.NO_TIMEOUT);
      return;
    }
    if (start != Start.NOW) {
      throw new IllegalArgumentException("start is " + start + ", which needs the option resume");
    }
    for (Target target : targets) {
      changeMembership(target, true, Clock.NO_TIMEOUT);
    }
  }

  void joinElection(String name, int leaseMs, Duration timeout)
      throws OrdercastException, InterruptedException {
    var request = new ChangeRequest(new Target.Group(name + Elections.GROUP_SUFFIX), true);
    request.onSuccess =
        () -> {
          int currentLeaseMs = elections.addElection(name, leaseMs);
          if (currentLeaseMs != leaseMs) {
            String message =
                "lease is %d ms, but the candidacy has %d ms; leave the election first";
            request.argumentError =
                new IllegalArgumentException(message.formatted(leaseMs, currentLeaseMs));
          }
        };
    submitChange(request, timeout);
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
      } else if (!channel.pollSocket()) {
        return null;
      }
    }
  }

  void close(double deadline, Duration timeout) throws OrdercastException {
    if (isClosed) {
      return;
    }
    finalCursor = getLastCursor();
    hasFinalCursor = true;
    isClosed = true;
    monitor.signalChange();
    try {
      channel.requireIntactState();
      if (resumption != null) {
        resumption.beginClose();
      } else if (channel.isEndReported) {
        return;
      }
      events.throwUnreportedLoss();
      channel.confirmLastSends(deadline, timeout);
    } finally {
      channel.disconnect();
    }
  }

  private void requireOpen() throws ClosedException {
    if (isClosed) {
      throw new ClosedException(null);
    }
    channel.requireIntactState();
  }

  /** {@code cursor} is the application's, from before the interrupted change. */
  private Error abortClient(Error error, Cursor cursor) {
    finalCursor = cursor;
    hasFinalCursor = true;
    return channel.abortClient(error);
  }

  private void queueEvent(ReconnectingEvent event) {
    events.addEvent(event, getStreamCursor());
    monitor.signalChange();
  }

  /** Returns the cursor after the queued events, or null. */
  private Cursor getStreamCursor() {
    Cursor cursor = channel.session.lastCursor;
    return cursor == null && resumption != null ? resumption.start.cursor : cursor;
  }

  private void submitChange(ChangeRequest request, Duration timeout)
      throws OrdercastException, InterruptedException {
    Clock.convertTimeout(timeout);
    requireOpen();
    if (member == null && resumption == null) {
      request.complete(null);
    } else {
      channel.submitRequest(request, timeout);
    }
    if (request.argumentError != null) {
      throw request.argumentError;
    }
  }

  private void awaitChange(double deadline) throws InterruptedException {
    double wakeupTime =
        member != null ? Clock.readTime() + elections.getScanDelayMs() : getAttemptTime();
    channel.awaitChange(Math.min(deadline, wakeupTime));
  }

  /** Returns when the next attempt starts, or when the current one expires. */
  private double getAttemptTime() {
    return isConnecting ? channel.getHandshakeDeadline() : retryTime;
  }

  /** See {@link Channel.Restorer}. The events of an ended connection precede the next one. */
  private double restoreConnection() throws OrdercastException {
    while (member == null || channel.isWriteClosed()) {
      if (!(member == null ? advanceAttempt() : readEventAhead())) {
        break;
      }
    }
    return member == null ? getAttemptTime() : Clock.NEVER;
  }

  /**
   * Advances a reconnection that the unreceived events have delayed since the last check, or else
   * the cursor could expire.
   */
  private void reconnectBehindEvents() throws OrdercastException {
    hangupCheckTime = Clock.readTime() + HANGUP_CHECK_INTERVAL_MS;
    boolean isDisconnected = member == null ? !events.isEmpty() : channel.hasHangup();
    if (isDisconnected) {
      elections.endTerms();
    }
    boolean isDue = wasDisconnected && isDisconnected;
    wasDisconnected = isDisconnected;
    try {
      while (isDue) {
        restoreConnection();
        isDue = member != null && channel.isWriteClosed() && channel.pollSocket();
      }
    } catch (ReceiveBufferFullException expected) {
      // A later check continues, after the application has received some of those events.
    }
  }

  /** Returns whether the state has changed. */
  private boolean readEventAhead() throws ReceiveBufferFullException {
    Session session = channel.session;
    elections.endTerms();
    if (!isClosed && events.exceedsLimit(session.getMaxReadAheadBytes())) {
      throw new ReceiveBufferFullException("the events before the next connection");
    }
    // An OutOfMemoryError must precede the removal of the event from the session.
    events.reserveEntry();
    Cursor earlierCursor = getStreamCursor();
    Cursor lastCursor = getLastCursor();
    long reportedDenialCount = session.reportedDenialCount;
    try {
      Event event = takeChannelEvent(unreceived -> {});
      if (event == null && session.endError == null) {
        return false;
      } else if (event == null) {
        recordLoss(session.endError);
      } else if (!consumeEvent(event, lastCursor)) {
        events.addEvent(event, earlierCursor);
        monitor.signalChange();
      }
    } catch (SendDeniedException denial) {
      // A later call reports it.
      session.reportedDenialCount = reportedDenialCount;
    }
    return true;
  }

  /** Returns null if the next event needs a wait. */
  private ReconnectingEvent takeEvent() throws OrdercastException {
    requireOpen();
    if (resumption != null && Clock.readTime() >= hangupCheckTime) {
      reconnectBehindEvents();
    }
    while (true) {
      if (member != null && elections.getScanDelayMs() <= 0) {
        elections.scanElections(channel::tryRequest, false);
      }
      // An ended connection has no event for these denials.
      if (channel.session.reportedDenialCount < channel.session.earlierDenialCount) {
        channel.session.throwUnreportedDenials();
      }
      if (!events.isEmpty()) {
        return events.removeEvent(members::applyEvent);
      }
      if (resumption != null && resumption.takeUnreportedOutcome()) {
        return new ReconnectingEvent.OutcomeUnknown(resumption.unknownSends);
      }
      if (member == null) {
        if (!advanceAttempt()) {
          return null;
        }
        continue;
      }
      Cursor lastCursor = getLastCursor();
      Event event = takeChannelEvent(this::updateMembers);
      if (event != null) {
        if (!consumeEvent(event, lastCursor)) {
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

  private void updateMembers(Event event) {
    if (!Elections.isElectionView(event)) {
      members.applyEvent(event);
    }
  }

  private Event takeChannelEvent(Consumer<Event> observer) throws SendDeniedException {
    try {
      return channel.takeEvent(observer);
    } catch (SendDeniedException denial) {
      denial.getGroup().ifPresent(elections::handleDenial);
      throw denial;
    }
  }

  /**
   * Updates the memberships and the elections, and returns whether {@code event} is not for the
   * application. {@code lastCursor} precedes it.
   */
  private boolean consumeEvent(Event event, Cursor lastCursor) {
    try {
      return applyEvent(event);
    } catch (Error error) {
      throw abortClient(error, lastCursor);
    }
  }

  private boolean applyEvent(Event event) {
    long ownId = member.connectionId();
    if (event instanceof Event.Message message) {
      return resumption != null && resumption.isIgnored(message)
          || elections.handleMessage(message, ownId);
    }
    Memberships.Removal removal = memberships.handleEvent(event, ownId);
    if (removal != null && removal.isRefused()) {
      removeElection(removal.target());
    }
    if (removal != null && resumption != null) {
      resumption.handleRemoval(removal.target());
    }
    boolean isConsumed =
        event instanceof Event.View view
            && elections.handleView(view, ownId, memberships.isSuperseded(view));
    if (memberships.hasPendingFrame()) {
      channel.advanceRequests();
    }
    return isConsumed;
  }

  private void removeElection(Target target) {
    if (target instanceof Target.Group group) {
      elections.removeElection(group.name());
    }
  }

  /** The channel must have no more events. */
  private void recordLoss(OrdercastException cause) {
    Session session = channel.session;
    Cursor lastCursor = getLastCursor();
    elections.withdrawCandidacies();
    scheduleAttempt();
    member = null;
    try {
      if (resumption != null) {
        resumption.handleEnd(session, options.receivesOwnMessages);
      }
      if (cause instanceof DisconnectedException notice
          && notice.getReason() == DisconnectedException.Reason.SLOW_READER) {
        memberships.handleOverflow();
      }
      queueEvent(new ReconnectingEvent.ConnectionLost(cause, sends.handleEnd(session)));
    } catch (Error error) {
      throw abortClient(error, lastCursor);
    }
    channel.advanceRequests();
  }

  private void scheduleAttempt() {
    channel.resetConnection();
    isConnecting = false;
    retryTime = Clock.readTime() + retryDelayMs;
    retryDelayMs = Math.min(2 * retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  /** Returns whether an attempt has ended. */
  private boolean advanceAttempt() throws OrdercastException {
    if (!isConnecting && Clock.readTime() >= retryTime) {
      isConnecting = true;
      channel.startConnection(hello);
    }
    if (!isConnecting || !channel.isHandshakeComplete()) {
      return false;
    }
    OrdercastException failure = channel.session.endError;
    if (channel.session.member != null) {
      if (resumption == null || channel.session.generation != 0) {
        openConnection();
        return true;
      }
      // The notice follows. No successor could learn the outcome of a send that preceded it.
      failure = new DisconnectedException(DisconnectedException.Reason.NO_QUORUM);
    }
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

  private void openConnection() {
    Cursor lastCursor = getLastCursor();
    member = channel.session.member;
    retryDelayMs = MIN_RETRY_DELAY_MS;
    reportedFailure = null;
    try {
      memberships.startRejoin();
      if (resumption != null) {
        resumption.openConnection(channel.session);
      }
      queueEvent(new ReconnectingEvent.Connected(member));
    } catch (Error error) {
      throw abortClient(error, lastCursor);
    }
    channel.openConnection(resumption != null ? resumption : memberships);
  }

  private static boolean isPermanent(OrdercastException failure) {
    return failure instanceof RejectedException rejection
        && (rejection.getReason() == RejectedException.Reason.UNSUPPORTED_VERSION
            || rejection.getReason() == RejectedException.Reason.INVALID_NAME);
  }

  /** A send or a flush. */
  final class SendRequest extends Request {
    private final List<Long> earlierUnknownSends =
        resumption == null ? null : resumption.unknownSends;
    private final SendLog.Entry entry = new SendLog.Entry();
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
        sendId = sends.recordSend(entry, frame, channel.session);
      } else if (resumption != null && resumption.unknownSends != earlierUnknownSends) {
        // Another call has reported them while the flush waited.
        return new OutcomeUnknownException(resumption.unknownSends);
      }
      return null;
    }
  }

  /** Joins or leaves, which the end of a connection passes on to the next one. */
  private final class ChangeRequest extends Request {
    private final Start start;
    private final List<Target> targets;
    private final boolean isJoin;
    Runnable onSuccess = () -> {};

    /** The caller throws it, because another thread can complete the request. */
    IllegalArgumentException argumentError;

    ChangeRequest(Target target, boolean isJoin) {
      this(Frames.encodeChange(target, isJoin), Start.NOW, List.of(target), isJoin);
    }

    /** Only a resuming connection has several targets, or another start. */
    ChangeRequest(byte[] frame, Start start, List<Target> targets, boolean isJoin) {
      super(frame);
      this.start = start;
      this.targets = targets;
      this.isJoin = isJoin;
    }

    /**
     * A resumption writes the changes by itself. The daemon can refuse a repeated join although the
     * connection stays a member.
     */
    @Override
    boolean isRedundant() {
      return resumption != null || isJoin && memberships.isJoined(targets.get(0));
    }

    @Override
    OrdercastException complete(OrdercastException failure) {
      if (failure != null) {
        if (isClosed || !failure.isEnding()) {
          return failure;
        }
        channel.hasUnsentChange = true;
      }
      if (resumption != null && isJoin) {
        if (resumption.isChangeQueueFull()) {
          return new RefusedException(RefusedException.Reason.SEND_WINDOW_FULL);
        }
        try {
          resumption.reserveJoins(start, targets, member != null);
        } catch (IllegalArgumentException error) {
          argumentError = error;
          return null;
        }
      }
      targets.forEach(this::recordChange);
      onSuccess.run();
      return null;
    }

    private void recordChange(Target target) {
      boolean hasEffect =
          isJoin ? !memberships.isJoined(target) : memberships.getTargets().contains(target);
      if (hasEffect && resumption != null) {
        resumption.recordChange(target, isJoin, member != null);
      }
      if (!isJoin) {
        removeElection(target);
      } else if (hasEffect && member != null) {
        memberships.recordJoin(target);
      }
      memberships.recordChange(target, isJoin);
    }
  }
}
