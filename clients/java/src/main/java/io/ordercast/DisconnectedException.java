package io.ordercast;

/**
 * The daemon ended the connection with a notice. The events before it have no gap, up to any tail
 * marker.
 */
public final class DisconnectedException extends ConnectionEndedException {
  /** Why the daemon ended a connection. */
  public enum Reason {
    /** The unread events exceeded the receive limit. */
    SLOW_READER,
    /** The client sent an invalid frame. */
    PROTOCOL_VIOLATION,
    /** The daemon stopped gracefully. Every request that it accepted has a position. */
    DAEMON_STOPPED,
    /** The cluster removed the daemon. */
    DAEMON_REMOVED,
    /** The daemon has lost its quorum, or its generation has ended. */
    NO_QUORUM
  }

  private final Reason reason;

  DisconnectedException(Reason reason) {
    super("the daemon ended the connection with " + reason, null);
    this.reason = reason;
  }

  /** Returns the reason in the notice. */
  public Reason getReason() {
    return reason;
  }
}
