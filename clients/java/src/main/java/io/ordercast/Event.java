package io.ordercast;

import java.util.List;

/** An event of a plain connection. Messages and views arrive in the one agreed order. */
public sealed interface Event extends ReconnectingEvent {
  /**
   * A delivered message.
   *
   * @param groups all destinations of the message, whether or not this connection has joined them
   * @param payload an array that belongs to the application
   * @param isReplayed whether it comes from the history
   */
  record Message(
      Cursor cursor,
      Member sender,
      Service service,
      List<String> groups,
      byte[] payload,
      boolean isReplayed)
      implements Event {}

  /**
   * A change of one group's membership.
   *
   * @param changed the members that {@code cause} applies to
   * @param snapshot in this connection's own join view, every member, oldest first. Otherwise empty
   */
  record View(Cursor cursor, Cause cause, String group, List<Member> changed, List<Member> snapshot)
      implements Event {
    /** What happened to the changed members. */
    public enum Cause {
      JOIN,
      LEAVE,
      DISCONNECT,
      SLOW_READER,
      DAEMON_STOPPED,
      DAEMON_FAILED,
      SUSPENDED,
      RESUMED;

      /** Returns whether the changed members are no longer in the group. */
      public boolean isRemoval() {
        return this != JOIN && this != SUSPENDED && this != RESUMED;
      }
    }
  }

  /** A join that had no effect. It has no position, and the connection stays usable. */
  record JoinRefused(String group, Reason reason) implements Event {
    /** Why the daemon refused a join. */
    public enum Reason {
      MEMBERSHIP_LIMIT,
      INVALID_GROUP_NAME,
      ACCESS_DENIED
    }
  }

  /**
   * The gap-free events have ended, because the generation is lost. Only safe messages and the
   * notice follow.
   */
  record TailMarker() implements Event {}

  /** The messages of {@code prefix} after {@code position} follow. That position is no cursor. */
  record Subscribed(long position, Target.Prefix prefix) implements Event {}

  /** The messages of {@code prefix} end at {@code position}. */
  record Unsubscribed(long position, Target.Prefix prefix) implements Event {}

  /** A subscription that had no effect. The connection stays usable. */
  record SubscriptionRefused(Target.Prefix prefix, JoinRefused.Reason reason) implements Event {}

  /** The connection has had every event up to {@code cursor}. It arrives every few seconds. */
  record Progress(Cursor cursor, boolean isReplaying) implements Event {}

  /** <b>Messages are missing.</b> The replay has ended, and the live events follow. */
  record HistoryUnavailable(Reason reason) implements Event {
    /** Why the history lacks messages. */
    public enum Reason {
      EXPIRED,
      LOST,
      OTHER_GENERATION,
      FUTURE_POSITION
    }
  }
}
