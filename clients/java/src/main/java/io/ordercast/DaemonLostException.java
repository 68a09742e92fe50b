package io.ordercast;

/** The daemon crashed: its socket closed without a notice. */
public final class DaemonLostException extends ConnectionEndedException {
  DaemonLostException(Throwable cause) {
    super("the daemon closed the connection without a notice", cause);
  }
}
