package io.ordercast;

import java.util.List;

/** An event of a {@link ReconnectingConnection}. */
public sealed interface ReconnectingEvent
    permits Event,
        ReconnectingEvent.Connected,
        ReconnectingEvent.ConnectionLost,
        ReconnectingEvent.ConnectFailed,
        ReconnectingEvent.OutcomeUnknown,
        ReconnectingEvent.Elected,
        ReconnectingEvent.Deposed {
  /** A new connection is open. Each group starts again with the connection's own join view. */
  record Connected(Member member) implements ReconnectingEvent {}

  /**
   * The connection has ended. Unless it resumes, the application misses each group's events from
   * here until its next own join view.
   *
   * @param unknownSends the ids of the sends with an unknown outcome. A prefix of them is
   *     delivered. Every earlier send is ordered. It is empty if the connection resumes
   */
  record ConnectionLost(OrdercastException cause, List<Long> unknownSends)
      implements ReconnectingEvent {}

  /**
   * An attempt to connect failed, for another reason than the previous attempt. The attempts
   * continue.
   */
  record ConnectFailed(OrdercastException cause) implements ReconnectingEvent {}

  /**
   * A resuming connection cannot learn the outcome of some sends, so it does not resend them.
   *
   * @param unknownSends their ids. A prefix of them is delivered
   */
  record OutcomeUnknown(List<Long> unknownSends) implements ReconnectingEvent {}

  /**
   * This connection leads {@code election}. {@code token} exceeds the fencing token of every
   * earlier term.
   */
  record Elected(String election, long token) implements ReconnectingEvent {}

  /** The term with {@code token} has ended. */
  record Deposed(String election, long token) implements ReconnectingEvent {}
}
