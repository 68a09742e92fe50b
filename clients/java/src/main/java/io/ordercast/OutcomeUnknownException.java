package io.ordercast;

import java.util.List;

/**
 * Replaces the event {@link ReconnectingEvent.OutcomeUnknown} if a request comes first. That
 * request was not sent, and the connection stays usable.
 */
public final class OutcomeUnknownException extends OrdercastException {
  private final List<Long> unknownSends;

  OutcomeUnknownException(List<Long> unknownSends) {
    super("the outcome of " + unknownSends.size() + " sends is unknown, so they are not resent");
    this.unknownSends = unknownSends;
  }

  /** Returns the ids of the sends, of which a prefix is delivered. */
  public List<Long> getUnknownSends() {
    return unknownSends;
  }
}
