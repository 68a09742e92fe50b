package io.ordercast;

/** The call did not complete within its timeout. */
public final class OrdercastTimeoutException extends OrdercastException {
  OrdercastTimeoutException(String message) {
    super(message);
  }
}
