package io.ordercast;

/**
 * The request was not sent, because the connection is ending. Receive until the {@link
 * ConnectionEndedException}.
 */
public final class ClosingException extends OrdercastException {
  ClosingException() {
    super("the request was not sent, because the connection is ending");
  }
}
