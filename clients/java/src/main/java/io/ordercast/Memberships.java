package io.ordercast;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** The groups of a reconnecting connection, and the pace of its repeated joins. It does no I/O. */
final class Memberships {
  // Each join's view lists the whole group, so the views of unpaced joins can exceed the receive
  // limit.
  private static final int MAX_JOIN_WINDOW = 256;
  // Each overflow divides the window by 4. Messages can cause one too, so requests fail only after
  // three in a row.
  private static final int MIN_UNPACED_JOIN_WINDOW = 16;

  /** The written joins of one group whose view or refusal the application has not received. */
  private static final class UnansweredJoins {
    int count;

    /** How many of them can have repeated an accepted join, so that they get no answer. */
    int repeatedCount;
  }

  /** In the order of their joins. */
  private final Set<String> groups = new LinkedHashSet<>();

  /** Those of the groups with a refusal that can belong to the latest join or to an earlier one. */
  private final Set<String> refusedGroups = new HashSet<>();

  /** The groups that the current connection has yet to join. */
  private Queue<String> pendingGroups = new ArrayDeque<>();

  private final Map<String, UnansweredJoins> unansweredJoins = new HashMap<>();
  private int joinWindow = MAX_JOIN_WINDOW;
  private boolean isRejoining;

  boolean hasPendingJoin() {
    return !pendingGroups.isEmpty();
  }

  void startRejoin() {
    pendingGroups = new ArrayDeque<>(groups);
    isRejoining = hasPendingJoin();
    unansweredJoins.clear();
    refusedGroups.clear();
  }

  /**
   * Returns a frame or null. A request need not wait for the receipt of views, unless rejoins keep
   * overflowing.
   */
  byte[] getDueJoin(boolean isBeforeRequest) {
    boolean isUnpaced = isBeforeRequest && joinWindow >= MIN_UNPACED_JOIN_WINDOW;
    boolean isDue = hasPendingJoin() && (isUnpaced || unansweredJoins.size() < joinWindow);
    return isDue ? Frames.encodeMembershipChange(Frames.JOIN, pendingGroups.element()) : null;
  }

  void markJoinWritten() {
    recordJoin(pendingGroups.remove());
  }

  /**
   * Returns whether the application's latest request for {@code group} is a join that is not known
   * to be refused.
   */
  boolean isJoined(String group) {
    return groups.contains(group) && !refusedGroups.contains(group);
  }

  /** Records a join or leave of the application, which no earlier refusal may undo. */
  void recordChange(String group, boolean isJoin) {
    refusedGroups.remove(group);
    if (isJoin) {
      groups.add(group);
    } else {
      groups.remove(group);
    }
  }

  /**
   * Records a join that the current connection has written, or has failed to write because it has
   * ended.
   */
  void recordJoin(String group) {
    UnansweredJoins joins = unansweredJoins.computeIfAbsent(group, key -> new UnansweredJoins());
    joins.count++;
    if (refusedGroups.contains(group)) {
      joins.repeatedCount++;
    }
  }

  /** The daemon has ended the connection as a slow reader. */
  void handleOverflow() {
    if (isRejoining) {
      joinWindow = Math.max(joinWindow / 4, 1);
    }
  }

  /**
   * Returns a group that is no longer joined, because {@code event} shows that its latest join was
   * refused, or null.
   */
  String handleEvent(Event event, long ownId) {
    if (event instanceof Event.JoinRefused refusal) {
      recordAnswer(refusal.group());
      if (groups.contains(refusal.group())) {
        refusedGroups.add(refusal.group());
      }
      return removeRefusedGroup(refusal.group());
    }
    if (!(event instanceof Event.View view)) {
      return null;
    }
    if (!view.snapshot().isEmpty()) {
      recordAnswer(view.group());
    }
    // A refusal can overtake the views of an earlier join and leave.
    boolean isOwnLeave =
        view.cause() == Event.View.Cause.LEAVE
            && view.changed().stream().anyMatch(member -> member.connectionId() == ownId);
    return isOwnLeave ? removeRefusedGroup(view.group()) : null;
  }

  /**
   * Returns whether {@code view} is an own join view that a leave and another join follow. It
   * follows handleEvent.
   */
  boolean isSuperseded(Event.View view) {
    UnansweredJoins joins = unansweredJoins.get(view.group());
    return !view.snapshot().isEmpty() && joins != null && joins.count > joins.repeatedCount;
  }

  private String removeRefusedGroup(String group) {
    if (unansweredJoins.containsKey(group) || !refusedGroups.contains(group)) {
      return null;
    }
    recordChange(group, false);
    return group;
  }

  private void recordAnswer(String group) {
    unansweredJoins.computeIfPresent(group, (key, joins) -> --joins.count == 0 ? null : joins);
    if (unansweredJoins.isEmpty() && !hasPendingJoin()) {
      joinWindow = MAX_JOIN_WINDOW;
      isRejoining = false;
    }
  }
}
