package io.ordercast;

/** A reconnecting connection has no open connection. A request was not sent. */
public final class NotConnectedException extends OrdercastException {
  NotConnectedException(Throwable cause) {
    super("there is no connection to the daemon; receive until the next Connected event", cause);
  }
}
