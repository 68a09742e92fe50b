package io.ordercast;

/** The daemon did not accept the connection. */
public final class RejectedException extends OrdercastException {
  /** Why the daemon did not accept a connection. */
  public enum Reason {
    UNSUPPORTED_VERSION,
    INVALID_HANDSHAKE,
    INVALID_NAME,
    NAME_IN_USE,
    NAME_NOT_RELEASED,
    CLIENT_LIMIT,
    RESOURCE_LIMIT,
    STOPPING
  }

  private final Reason reason;

  RejectedException(Reason reason, String detail) {
    super("the daemon rejected the connection with " + reason + ": " + detail);
    this.reason = reason;
  }

  /** Returns the daemon's reason. */
  public Reason getReason() {
    return reason;
  }
}
