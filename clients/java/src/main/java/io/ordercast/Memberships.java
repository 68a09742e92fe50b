package io.ordercast;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * The groups and prefixes of a reconnecting connection, and the pace of its repeated joins. It does
 * no I/O.
 */
final class Memberships implements PendingFrames {
  // Each join's view lists the whole group, so the views of unpaced joins can exceed the receive
  // limit.
  private static final int MAX_JOIN_WINDOW = 256;
  // Each overflow divides the window by 4. Messages can cause one too, so requests fail only after
  // three in a row.
  private static final int MIN_UNPACED_JOIN_WINDOW = 16;

  /** The written joins of one target whose view or refusal the application has not received. */
  private static final class UnansweredJoins {
    int count;

    /** How many of them can have repeated an accepted join, so that they get no answer. */
    int repeatedCount;
  }

  /**
   * The connection has left {@code target} or was refused, and has no unanswered join of it.
   *
   * @param isRefused whether it has ceased to be a target, because its latest join was refused
   */
  record Removal(Target target, boolean isRefused) {}

  /** In the order of their joins. */
  private final Set<Target> targets = new LinkedHashSet<>();

  /**
   * Those of the targets with a refusal that can belong to the latest join or to an earlier one.
   */
  private final Set<Target> refusedTargets = new HashSet<>();

  /** The targets that the current connection has yet to join. */
  private Queue<Target> pendingTargets = new ArrayDeque<>();

  /**
   * The targets of a repeated leave, until their first own view. The view of an earlier leave can
   * answer their join.
   */
  private final Set<Target> leftTargets = new HashSet<>();

  private final Map<Target, UnansweredJoins> unansweredJoins = new HashMap<>();
  private int joinWindow = MAX_JOIN_WINDOW;
  private boolean isRejoining;

  Set<Target> getTargets() {
    return targets;
  }

  @Override
  public boolean hasPendingFrame() {
    return !pendingTargets.isEmpty();
  }

  void startRejoin() {
    pendingTargets = new ArrayDeque<>(targets);
    isRejoining = hasPendingFrame();
    unansweredJoins.clear();
    refusedTargets.clear();
    leftTargets.clear();
  }

  /** A request need not wait for the receipt of views, unless rejoins keep overflowing. */
  @Override
  public byte[] getDueFrame(boolean isBeforeRequest) {
    boolean isUnpaced = isBeforeRequest && joinWindow >= MIN_UNPACED_JOIN_WINDOW;
    boolean isDue = hasPendingFrame() && (isUnpaced || unansweredJoins.size() < joinWindow);
    return isDue ? Frames.encodeChange(pendingTargets.element(), true) : null;
  }

  @Override
  public void markFrameWritten(long requestIndex, long endBytes) {
    recordJoin(pendingTargets.remove());
  }

  /** The caller joins them, and records each join. */
  Queue<Target> takePendingTargets() {
    Queue<Target> takenTargets = pendingTargets;
    pendingTargets = new ArrayDeque<>();
    return takenTargets;
  }

  /**
   * Returns whether the application's latest request for {@code target} is a join that is not known
   * to be refused.
   */
  boolean isJoined(Target target) {
    return targets.contains(target) && !refusedTargets.contains(target);
  }

  /** Records a join or leave of the application, which no earlier refusal may undo. */
  void recordChange(Target target, boolean isJoin) {
    refusedTargets.remove(target);
    if (isJoin) {
      targets.add(target);
    } else {
      targets.remove(target);
    }
  }

  /**
   * Records a join that the current connection has written, or has failed to write because it has
   * ended.
   */
  void recordJoin(Target target) {
    UnansweredJoins joins = unansweredJoins.computeIfAbsent(target, key -> new UnansweredJoins());
    joins.count++;
    if (refusedTargets.contains(target)) {
      joins.repeatedCount++;
    }
  }

  /**
   * Like {@link #recordJoin}, for a target that the current connection has only for the messages
   * before its leave.
   */
  void recordLeftTarget(Target target) {
    leftTargets.add(target);
    recordJoin(target);
  }

  /** The daemon has ended the connection as a slow reader. */
  void handleOverflow() {
    if (isRejoining) {
      joinWindow = Math.max(joinWindow / 4, 1);
    }
  }

  /** Returns null if {@code event} shows no removal. */
  Removal handleEvent(Event event, long ownId) {
    if (event instanceof Event.JoinRefused refusal) {
      return handleRefusal(new Target.Group(refusal.group()));
    } else if (event instanceof Event.SubscriptionRefused refusal) {
      return handleRefusal(refusal.prefix());
    } else if (event instanceof Event.Subscribed subscription) {
      handleAcceptance(subscription.prefix());
    } else if (event instanceof Event.Unsubscribed subscription) {
      return handleLeave(subscription.prefix());
    } else if (event instanceof Event.View view) {
      if (!view.snapshot().isEmpty()) {
        handleAcceptance(new Target.Group(view.group()));
      } else if (view.cause() == Event.View.Cause.LEAVE
          && view.changed().stream().anyMatch(member -> member.connectionId() == ownId)) {
        // A refusal can overtake the views of an earlier join and leave.
        return handleLeave(new Target.Group(view.group()));
      }
    }
    return null;
  }

  /**
   * Returns whether {@code view} is an own join view that a leave and another join follow. It
   * follows handleEvent.
   */
  boolean isSuperseded(Event.View view) {
    UnansweredJoins joins = unansweredJoins.get(new Target.Group(view.group()));
    return !view.snapshot().isEmpty() && joins != null && joins.count > joins.repeatedCount;
  }

  private void handleAcceptance(Target target) {
    leftTargets.remove(target);
    recordAnswer(target);
  }

  private Removal handleLeave(Target target) {
    if (leftTargets.remove(target)) {
      recordAnswer(target);
    }
    return checkRemoval(target);
  }

  private Removal handleRefusal(Target target) {
    recordAnswer(target);
    if (targets.contains(target)) {
      refusedTargets.add(target);
    }
    return checkRemoval(target);
  }

  private Removal checkRemoval(Target target) {
    if (unansweredJoins.containsKey(target)) {
      return null;
    }
    boolean isRefused = refusedTargets.contains(target);
    if (isRefused) {
      recordChange(target, false);
    }
    return new Removal(target, isRefused);
  }

  private void recordAnswer(Target target) {
    unansweredJoins.computeIfPresent(target, (key, joins) -> --joins.count == 0 ? null : joins);
    if (unansweredJoins.isEmpty() && !hasPendingFrame()) {
      joinWindow = MAX_JOIN_WINDOW;
      isRejoining = false;
    }
  }
}
