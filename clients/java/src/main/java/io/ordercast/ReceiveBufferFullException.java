package io.ordercast;

/**
 * The call cannot wait until some events are received. No event is lost, and a request was not
 * sent.
 */
public final class ReceiveBufferFullException extends OrdercastException {
  ReceiveBufferFullException(String subject) {
    super(subject + " reach receiveLimitBytes; receive some first");
  }
}
