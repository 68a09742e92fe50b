package io.ordercast;

/** The request was not sent. Retry it before any later request. */
public final class RefusedException extends OrdercastException {
  /** Why the request cannot be written. */
  public enum Reason {
    DAEMON_BUFFER_FULL,
    SEND_WINDOW_FULL,
    /** A resuming connection has no connection, or waits for the outcome of its earlier sends. */
    RECONNECTING
  }

  private final Reason reason;

  RefusedException(Reason reason) {
    super("the request was refused with " + reason);
    this.reason = reason;
  }

  /** Returns why the request cannot be written. */
  public Reason getReason() {
    return reason;
  }
}
