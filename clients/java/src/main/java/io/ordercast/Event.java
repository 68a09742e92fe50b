package io.ordercast;

import java.util.List;

/** An event of a plain connection. Messages and views arrive in the one agreed order. */
public sealed interface Event extends ReconnectingEvent {
  /**
   * A delivered message.
   *
   * @param groups all destinations of the message, whether or not this connection has joined them
   * @param payload an array that belongs to the application
   */
  record Message(Cursor cursor, Member sender, Service service, List<String> groups, byte[] payload)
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
}
