package io.ordercast;

/** The request was not sent. Retry it before any later request. */
public final class RefusedException extends OrdercastException {
  /** The buffer that is full. */
  public enum Reason {
    DAEMON_BUFFER_FULL,
    SEND_WINDOW_FULL
  }

  private final Reason reason;

  RefusedException(Reason reason) {
    super("the request was refused with " + reason);
    this.reason = reason;
  }

  /** Returns the buffer that is full. */
  public Reason getReason() {
    return reason;
  }
}
