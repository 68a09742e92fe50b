package io.ordercast;

/**
 * The connection has ended. The outcome of each request after the last completed flush is unknown.
 */
public abstract class ConnectionEndedException extends OrdercastException {
  ConnectionEndedException(String message, Throwable cause) {
    super(message, cause);
  }
}
