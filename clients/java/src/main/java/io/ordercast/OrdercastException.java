package io.ordercast;

/**
 * The base class of the library's exceptions. An invalid argument is an {@link
 * IllegalArgumentException}.
 */
public abstract class OrdercastException extends Exception {
  OrdercastException(String message) {
    super(message);
  }

  OrdercastException(String message, Throwable cause) {
    super(message, cause);
  }

  /** Replaces the stack trace, which can be that of the connection's I/O thread. */
  final OrdercastException withCurrentStackTrace() {
    fillInStackTrace();
    return this;
  }

  /** Returns whether this reports that a connection accepts no more requests. */
  final boolean isEnding() {
    return this instanceof ClosingException || this instanceof ConnectionEndedException;
  }
}
