package io.ordercast;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * A connection to the local daemon. It never reconnects.
 *
 * <p>Several threads can use it at once, and requests take effect in the order of their calls. A
 * request is <i>accepted</i> when its call returns: it is then in the kernel, and takes effect even
 * if the process exits. After any exception, also an {@link InterruptedException}, it was not sent.
 * No timeout or interrupt loses an event.
 */
public final class Connection implements AutoCloseable {
  /** The group that lists every daemon as a member. */
  public static final String DAEMON_GROUP = "$daemons";

  /** The largest payload of a message. */
  public static final int MAX_PAYLOAD_BYTES = Frames.MAX_PAYLOAD_BYTES;

  /**
   * With the default {@code removal_timeout}, a notice or the silence timeout gives a precise error
   * earlier.
   */
  public static final Duration DEFAULT_CLOSE_TIMEOUT = Duration.ofSeconds(15);

  private final Monitor monitor;
  private final Channel channel;
  private final Member member;
  private final MemberTable members = new MemberTable();
  private boolean isClosed;

  /** The joins and subscriptions that are accepted or still wait. */
  private long joinCount;

  private Connection(Monitor monitor, Channel channel) {
    this.monitor = monitor;
    this.channel = channel;
    member = channel.session.member;
    members.startConnection(member);
    channel.openConnection(new Memberships());
  }

  /** Connects with the default settings. */
  public static Connection connect() throws OrdercastException, InterruptedException {
    return connect(ConnectOptions.builder().build());
  }

  /**
   * Connects to the daemon.
   *
   * @throws ConnectFailedException if no daemon listens at the socket path
   * @throws RejectedException if the daemon does not accept the connection
   * @throws OrdercastTimeoutException if it does not answer within the options' timeout
   */
  public static Connection connect(ConnectOptions options)
      throws OrdercastException, InterruptedException {
    if (options.resumes) {
      throw new IllegalArgumentException("resume is true, which needs a ReconnectingConnection");
    }
    byte[] hello = Frames.encodeHello(options, options.name, false);
    Monitor monitor = new Monitor();
    return monitor.runCall(
        () -> {
          Channel channel = new Channel(options, monitor);
          channel.startConnection(hello);
          try {
            while (!channel.isHandshakeComplete()) {
              monitor.awaitChange(channel.getHandshakeDeadline());
            }
          } catch (InterruptedException interrupt) {
            channel.disconnect();
            throw interrupt;
          }
          if (channel.session.member == null) {
            throw channel.session.endError.withCurrentStackTrace();
          }
          return new Connection(monitor, channel);
        });
  }

  /** Returns this connection as other clients see it. */
  public Member getMember() {
    return member;
  }

  /**
   * Sends an agreed message to one group or direct address, and waits while flow control blocks it.
   */
  public void send(String group, byte[] payload) throws OrdercastException, InterruptedException {
    send(Service.AGREED, List.of(group), payload);
  }

  /** Sends a message, and waits while flow control blocks it. */
  public void send(Service service, List<String> groups, byte[] payload)
      throws OrdercastException, InterruptedException {
    send(service, groups, payload, Clock.NO_TIMEOUT);
  }

  /**
   * Sends up to 1 MiB to 1 to 64 groups and direct addresses. The sender need not be a member.
   *
   * <p>Two waits ignore a shorter {@code timeout}. A message that the socket took only partly is
   * finished, and a full socket refuses one only once the daemon has read nothing for 0.2 s.
   *
   * @throws RefusedException if the daemon's buffer or the send window is still full after {@code
   *     timeout}
   */
  public void send(Service service, List<String> groups, byte[] payload, Duration timeout)
      throws OrdercastException, InterruptedException {
    submitRequest(Frames.encodeSend(service, groups, payload), timeout);
  }

  /**
   * Requests to join {@code group}. A view or a refusal follows, unless the connection is already a
   * member.
   */
  public void join(String group) throws OrdercastException, InterruptedException {
    join(group, Clock.NO_TIMEOUT);
  }

  /**
   * Like {@link #join(String)}, but refused if the send window is still full after {@code timeout}.
   */
  public void join(String group, Duration timeout) throws OrdercastException, InterruptedException {
    submitJoin(Frames.encodeChange(new Target.Group(group), true), Start.NOW, timeout);
  }

  /** Requests to leave {@code group}. A view follows if the connection is a member. */
  public void leave(String group) throws OrdercastException, InterruptedException {
    leave(group, Clock.NO_TIMEOUT);
  }

  /**
   * Like {@link #leave(String)}, but refused if the send window is still full after {@code
   * timeout}.
   */
  public void leave(String group, Duration timeout)
      throws OrdercastException, InterruptedException {
    submitRequest(Frames.encodeChange(new Target.Group(group), false), timeout);
  }

  /**
   * Joins the groups and subscribes to the prefixes of {@code targets}, with no message ordered
   * between them. A {@code start} in the past must precede every other join and subscription. The
   * messages since then are replayed, or {@link Event.HistoryUnavailable} reports a gap.
   */
  public void subscribe(Start start, List<? extends Target> targets)
      throws OrdercastException, InterruptedException {
    submitJoin(Frames.encodeSubscribe(start, targets), start, Clock.NO_TIMEOUT);
  }

  /** Ends a subscription. {@link Event.Unsubscribed} follows if the connection has it. */
  public void unsubscribe(Target.Prefix prefix) throws OrdercastException, InterruptedException {
    submitRequest(Frames.encodeChange(prefix, false), Clock.NO_TIMEOUT);
  }

  /**
   * Returns the cursor after which a later subscription misses and repeats nothing. It covers the
   * received events, and also advances with each {@link Event.Progress}.
   */
  public Optional<Cursor> getLastCursor() {
    return monitor.readState(() -> Optional.ofNullable(channel.session.lastCursor));
  }

  /**
   * Waits until every earlier request has a position. It keeps the arriving events.
   *
   * @throws SendDeniedException if the daemon has denied sends that no call has reported
   */
  public void flush() throws OrdercastException, InterruptedException {
    flush(Clock.NO_TIMEOUT);
  }

  /** Like {@link #flush()}, but throws {@link OrdercastTimeoutException} after {@code timeout}. */
  public void flush(Duration timeout) throws OrdercastException, InterruptedException {
    submitRequest(null, timeout);
  }

  /**
   * Waits for the next event.
   *
   * @throws SendDeniedException for a denied send, after which the connection stays usable
   * @throws ConnectionEndedException after the last event
   */
  public Event receive() throws OrdercastException, InterruptedException {
    return monitor.runCall(() -> awaitEvent(Clock.NEVER));
  }

  /** Like {@link #receive()}, but returns no event after {@code timeout}. */
  public Optional<Event> receive(Duration timeout) throws OrdercastException, InterruptedException {
    double deadline = Clock.computeDeadline(timeout);
    return Optional.ofNullable(monitor.runCall(() -> awaitEvent(deadline)));
  }

  /**
   * Returns the members of {@code group} by connection id, as of the last received event. A
   * non-member gets none.
   */
  public Optional<List<Member>> getMembers(String group) {
    return monitor.readState(() -> members.getMembers(group));
  }

  /** Calls {@link #close(Duration)} with {@link #DEFAULT_CLOSE_TIMEOUT}. */
  @Override
  public void close() throws OrdercastException {
    close(DEFAULT_CLOSE_TIMEOUT);
  }

  /**
   * Waits until every earlier send has a position, and disconnects, after a failure too. It
   * discards events.
   *
   * <p>It throws nothing if an earlier call has reported the connection's end. An interrupt ends
   * the wait like the timeout, and stays set.
   *
   * @throws OrdercastTimeoutException if the outcome of a send is unknown after {@code timeout}
   * @throws ConnectionEndedException if the connection has ended before it confirmed a send
   * @throws SendDeniedException if the daemon has denied sends that no call has reported
   */
  public void close(Duration timeout) throws OrdercastException {
    double deadline = Clock.computeDeadline(timeout);
    monitor.lock();
    try {
      if (!isClosed) {
        isClosed = true;
        monitor.signalChange();
        closeChannel(deadline, timeout);
      }
    } finally {
      monitor.unlock();
    }
  }

  private void closeChannel(double deadline, Duration timeout) throws OrdercastException {
    try {
      if (!channel.isEndReported) {
        channel.confirmLastSends(deadline, timeout);
      }
    } finally {
      channel.disconnect();
    }
  }

  private void submitRequest(byte[] frame, Duration timeout)
      throws OrdercastException, InterruptedException {
    monitor.runCall(
        () -> {
          channel.submitRequest(new Request(frame), timeout);
          return null;
        });
  }

  private void submitJoin(byte[] frame, Start start, Duration timeout)
      throws OrdercastException, InterruptedException {
    Request request =
        new Request(frame) {
          @Override
          OrdercastException complete(OrdercastException failure) {
            if (failure == null && start != Start.NOW) {
              channel.session.lastCursor = start.cursor;
              channel.session.awaitsReplay = true;
            }
            return failure;
          }
        };
    monitor.runCall(
        () -> {
          if (start != Start.NOW && joinCount > 0) {
            throw new IllegalArgumentException(
                "start is " + start + ", so the call must precede every other join");
          }
          joinCount++;
          try {
            channel.submitRequest(request, timeout);
            return null;
          } finally {
            joinCount -= request.isSettled && request.error == null ? 0 : 1;
          }
        });
  }

  /** Returns null after {@code deadline}. */
  private Event awaitEvent(double deadline) throws OrdercastException, InterruptedException {
    while (!isClosed) {
      Event event = channel.takeEvent(members::applyEvent);
      if (event != null) {
        return event;
      }
      if (channel.session.endError != null) {
        channel.isEndReported = true;
        throw channel.session.endError.withCurrentStackTrace();
      }
      if (Clock.readTime() < deadline) {
        channel.awaitChange(deadline);
      } else if (!channel.pollSocket()) {
        return null;
      }
    }
    throw new ClosedException(null);
  }
}
