package io.ordercast;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * A connection that reconnects, rejoins its groups and takes part in leader elections. Threads and
 * interrupts are as on a {@link Connection}.
 *
 * <p>By default it never resends a message, and only {@code receive} connects, so even a program
 * that only sends must receive. With {@link ConnectOptions.Builder#resume}, it misses no message
 * and sends each exactly once, and {@code send}, {@code flush} and {@code close} connect too. Only
 * {@code receive} renews leases.
 */
public final class ReconnectingConnection implements AutoCloseable {
  /** The lease of {@link #joinElection(String)}. Any {@code max_lease_ms} allows it. */
  public static final Duration DEFAULT_LEASE = Duration.ofMillis(900);

  private final Monitor monitor = new Monitor();
  private final Reconnector reconnector;
  private final boolean receivesOwnMessages;

  /** Returns at once. The daemon need not be running. */
  public ReconnectingConnection(ConnectOptions options) {
    // The daemon orders a connection after the previous one of its name. A name that it generates
    // differs each time.
    String name =
        Objects.requireNonNullElseGet(
            options.name,
            () -> "client-" + HexFormat.of().toHexDigits(new SecureRandom().nextLong()));
    reconnector = new Reconnector(options, Frames.encodeHello(options, name, true), monitor);
    receivesOwnMessages = options.receivesOwnMessages;
  }

  /** Returns the current connection as other clients see it, if there is one. */
  public Optional<Member> getMember() {
    return monitor.readState(reconnector::getMember);
  }

  /** Like {@link Connection#receive()}, but the end of a connection is an event. */
  public ReconnectingEvent receive() throws OrdercastException, InterruptedException {
    return monitor.runCall(() -> reconnector.awaitEvent(Clock.NEVER));
  }

  /** Like {@link #receive()}, but returns no event after {@code timeout}. */
  public Optional<ReconnectingEvent> receive(Duration timeout)
      throws OrdercastException, InterruptedException {
    double deadline = Clock.computeDeadline(timeout);
    return Optional.ofNullable(monitor.runCall(() -> reconnector.awaitEvent(deadline)));
  }

  /** Like {@link Connection#send(String, byte[])}. Returns the send's id. */
  public long send(String group, byte[] payload) throws OrdercastException, InterruptedException {
    return send(Service.AGREED, List.of(group), payload);
  }

  /** Like {@link Connection#send(Service, List, byte[])}. Returns the send's id. */
  public long send(Service service, List<String> groups, byte[] payload)
      throws OrdercastException, InterruptedException {
    return send(service, groups, payload, Clock.NO_TIMEOUT);
  }

  /**
   * Like {@link Connection#send(Service, List, byte[], Duration)}. Returns the send's id, which
   * increases across all connections.
   *
   * @throws NotConnectedException from the end of a connection until the next {@link
   *     ReconnectingEvent.Connected}. A resuming connection instead waits, and is refused after
   *     {@code timeout}
   */
  public long send(Service service, List<String> groups, byte[] payload, Duration timeout)
      throws OrdercastException, InterruptedException {
    byte[] frame = Frames.encodeSend(service, groups, payload);
    groups.forEach(ReconnectingConnection::validateApplicationGroup);
    return monitor.runCall(() -> reconnector.submitRequest(frame, timeout)).sendId;
  }

  /**
   * Like {@link Connection#flush()}, for the current connection, or if it resumes, for as many as
   * it takes. It does not cover earlier unknown sends.
   */
  public void flush() throws OrdercastException, InterruptedException {
    flush(Clock.NO_TIMEOUT);
  }

  /** Like {@link #flush()}, but throws {@link OrdercastTimeoutException} after {@code timeout}. */
  public void flush(Duration timeout) throws OrdercastException, InterruptedException {
    monitor.runCall(() -> reconnector.submitRequest(null, timeout));
  }

  /**
   * Joins {@code group} on the current connection, if any, and on every later one, until the daemon
   * refuses that.
   */
  public void join(String group) throws OrdercastException, InterruptedException {
    join(group, Clock.NO_TIMEOUT);
  }

  /**
   * Like {@link #join(String)}, but refused if the send window is still full after {@code timeout}.
   */
  public void join(String group, Duration timeout) throws OrdercastException, InterruptedException {
    validateApplicationGroup(group);
    changeMembership(new Target.Group(group), true, timeout);
  }

  /** Leaves {@code group}, and does not join it on later connections. */
  public void leave(String group) throws OrdercastException, InterruptedException {
    leave(group, Clock.NO_TIMEOUT);
  }

  /**
   * Like {@link #leave(String)}, but refused if the send window is still full after {@code
   * timeout}.
   */
  public void leave(String group, Duration timeout)
      throws OrdercastException, InterruptedException {
    validateApplicationGroup(group);
    changeMembership(new Target.Group(group), false, timeout);
  }

  /**
   * Like {@link Connection#subscribe} and {@link #join(String)}. A {@code start} in the past needs
   * the option {@code resume}, and the call must then be the first.
   */
  public void subscribe(Start start, List<? extends Target> targets)
      throws OrdercastException, InterruptedException {
    List<Target> copiedTargets = List.copyOf(targets);
    byte[] frame = Frames.encodeSubscribe(start, copiedTargets);
    for (Target target : copiedTargets) {
      if (target instanceof Target.Group group) {
        validateApplicationGroup(group.name());
      }
    }
    monitor.runCall(
        () -> {
          reconnector.subscribe(frame, start, copiedTargets);
          return null;
        });
  }

  /** Like {@link #leave(String)}, for a prefix. */
  public void unsubscribe(Target.Prefix prefix) throws OrdercastException, InterruptedException {
    changeMembership(prefix, false, Clock.NO_TIMEOUT);
  }

  /**
   * See {@link Connection#getLastCursor}. With {@code resume}, it outlasts each connection. {@code
   * close} does not change it.
   */
  public Optional<Cursor> getLastCursor() {
    return Optional.ofNullable(monitor.readState(reconnector::getLastCursor));
  }

  /** See {@link Connection#getMembers}. */
  public Optional<List<Member>> getMembers(String group) {
    return monitor.readState(() -> reconnector.getMembers(group));
  }

  /** Becomes a candidate in the election {@code name}, with {@link #DEFAULT_LEASE}. */
  public void joinElection(String name) throws OrdercastException, InterruptedException {
    joinElection(name, DEFAULT_LEASE);
  }

  /**
   * Becomes a candidate in the election {@code name}. {@code lease} is 50 ms to the cluster's
   * {@code max_lease_ms}.
   */
  public void joinElection(String name, Duration lease)
      throws OrdercastException, InterruptedException {
    Objects.requireNonNull(name, "name");
    boolean isTooShort = lease.compareTo(Duration.ofMillis(Election.MIN_LEASE_MS)) < 0;
    if (isTooShort || lease.compareTo(Duration.ofMillis(Election.MAX_LEASE_MS)) > 0) {
      String range = Election.MIN_LEASE_MS + " to " + Election.MAX_LEASE_MS + " ms";
      throw new IllegalArgumentException("lease is " + lease + ", expected " + range);
    }
    if (!receivesOwnMessages) {
      throw new IllegalArgumentException("receiveOwnMessages is false, but an election needs true");
    }
    monitor.runCall(
        () -> {
          reconnector.joinElection(name, (int) lease.toMillis(), Clock.NO_TIMEOUT);
          return null;
        });
  }

  /**
   * Ends the candidacy and any term in the election {@code name}. A successor need not wait for the
   * lease.
   */
  public void leaveElection(String name) throws OrdercastException, InterruptedException {
    changeMembership(
        new Target.Group(name.concat(Elections.GROUP_SUFFIX)), false, Clock.NO_TIMEOUT);
  }

  /**
   * Returns the fencing token if this connection leads the election {@code name} now. It reads the
   * clock.
   */
  public OptionalLong getFencingToken(String name) {
    return monitor.readState(() -> reconnector.getFencingToken(name));
  }

  /** Calls {@link #close(Duration)} with {@link Connection#DEFAULT_CLOSE_TIMEOUT}. */
  @Override
  public void close() throws OrdercastException {
    close(Connection.DEFAULT_CLOSE_TIMEOUT);
  }

  /**
   * Ends every term, and continues like {@link Connection#close(Duration)}. It also reports
   * unreceived unknown sends.
   */
  public void close(Duration timeout) throws OrdercastException {
    double deadline = Clock.computeDeadline(timeout);
    monitor.lock();
    try {
      reconnector.close(deadline, timeout);
    } finally {
      monitor.unlock();
    }
  }

  /**
   * An election attributes each own message and each denial in its group to its pending lease
   * message.
   */
  private static void validateApplicationGroup(String group) {
    if (group.endsWith(Elections.GROUP_SUFFIX)) {
      throw new IllegalArgumentException(
          "group \""
              + group
              + "\" ends with \""
              + Elections.GROUP_SUFFIX
              + "\", which is reserved");
    }
  }

  private void changeMembership(Target target, boolean isJoin, Duration timeout)
      throws OrdercastException, InterruptedException {
    monitor.runCall(
        () -> {
          reconnector.changeMembership(target, isJoin, timeout);
          return null;
        });
  }
}
