package io.ordercast;

/** This process closed the connection. */
public final class ClosedException extends ConnectionEndedException {
  ClosedException(Throwable cause) {
    super("the connection is closed", cause);
  }
}
