package io.ordercast;

import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/**
 * What a resuming connection repeats on its next connection: one subscription, and after the
 * predecessor's outcome, the unordered sends and the leaves among them. It does no I/O.
 */
final class Resumption implements PendingFrames {
  private static final int MAX_CHANGE_COUNT = 1 << 17;
  private static final int MAX_FORMER_ID_COUNT = 1024;
  private static final long NO_ID = Long.MAX_VALUE;

  /** A join or leave that precedes the send {@code sendId}. */
  private record Change(long sendId, byte[] frame) {}

  /** A leave that precedes the send {@code sendId}. */
  private record Leave(long sendId, long leaveId) {}

  final SendLog sends;

  /** Where the next connection's messages begin. */
  Start start = Start.NOW;

  /** The ids of the sends that were last discarded. Each unknown outcome has another list. */
  List<Long> unknownSends;

  private final Memberships memberships;

  /** The first frames of the current connection that it has yet to accept. */
  private final Queue<byte[]> openingFrames = new ArrayDeque<>();

  /** The changes that it has yet to accept. */
  private final Queue<Change> changes = new ArrayDeque<>();

  /** The leaves without a view. The messages up to that view are due. */
  private final Map<Target, Leave> unansweredLeaves = new LinkedHashMap<>();

  /** It counts up from a random value, because the cluster has all clients' leaves in one table. */
  private long lastLeaveId = new SecureRandom().nextLong();

  /** Whether the current connection has the capability left_targets. */
  private boolean isTrackingLeaves;

  /** The ids of the latest ended connections, if the client does not receive its own messages. */
  private final Set<Long> formerIds = new LinkedHashSet<>();

  /** Whether the connection has subscribed, so that it gets a cursor while its groups are idle. */
  private boolean isSubscribed;

  /**
   * The sends from this id on wait for the subscription's first cursor. Without one, the next
   * connection could miss them and the replies to them.
   */
  private long firstHeldId = NO_ID;

  private boolean isClosing;
  private boolean hasUnreportedOutcome;

  /** An upper bound of the size of the next subscription. */
  private int targetBytes;

  /** The denials that the predecessor has announced by itself. */
  private long predecessorDenialCount;

  Resumption(Memberships memberships, SendLog sends) {
    this.memberships = memberships;
    this.sends = sends;
  }

  @Override
  public boolean hasPendingFrame() {
    return sends.predecessorFrame != null || firstHeldId != NO_ID || getDueFrame(true) != null;
  }

  @Override
  public byte[] getDueFrame(boolean isBeforeRequest) {
    if (!openingFrames.isEmpty() || sends.predecessorFrame != null) {
      return openingFrames.peek();
    }
    if (isChangeDue()) {
      return changes.element().frame;
    }
    return sends.getFirstUnsentId() < firstHeldId ? sends.getUnsentFrame() : null;
  }

  @Override
  public void markFrameWritten(long requestIndex, long endBytes) {
    if (!openingFrames.isEmpty()) {
      openingFrames.remove();
    } else if (isChangeDue()) {
      changes.remove();
    } else {
      sends.recordResend(requestIndex, endBytes);
    }
  }

  /** Returns whether a flush needs no connection. */
  boolean isIdle(Session session) {
    return sends.isConfirmed(session) && !hasTargets();
  }

  /** A later connection only has to send. */
  void beginClose() {
    isClosing = true;
    firstHeldId = NO_ID;
  }

  /** It follows {@link Memberships#startRejoin}. */
  void openConnection(Session session) {
    isTrackingLeaves = (session.capabilities & Frames.LEFT_TARGETS_CAPABILITY) != 0;
    List<Target> targets = new ArrayList<>();
    List<Long> leaveIds = new ArrayList<>();
    if (!isClosing) {
      unansweredLeaves.forEach(
          (target, leave) -> changes.add(new Change(leave.sendId, encodeChange(target, false))));
      for (Target target : memberships.takePendingTargets()) {
        // The past of an election has no use, so it is joined later.
        if (isElection(target)) {
          changes.add(new Change(sends.nextSendId, Frames.encodeChange(target, true)));
          memberships.recordJoin(target);
        } else {
          targets.add(target);
        }
      }
      targets.forEach(memberships::recordJoin);
      unansweredLeaves.keySet().forEach(memberships::recordLeftTarget);
      targets.addAll(unansweredLeaves.keySet());
      if (isTrackingLeaves) {
        unansweredLeaves.values().forEach(leave -> leaveIds.add(leave.leaveId));
      }
    }
    isSubscribed = !targets.isEmpty();
    firstHeldId = isSubscribed && (start == Start.NOW || start == Start.OLDEST) ? 0 : NO_ID;
    if (isSubscribed) {
      openingFrames.add(Frames.encodeResubscribe(start, targets, leaveIds));
    } else {
      start = Start.NOW;
    }
    if (sends.predecessorFrame != null) {
      openingFrames.add(sends.predecessorFrame);
    }
  }

  /** It precedes {@link SendLog#handleEnd}, and {@code session} must have no more events. */
  void handleEnd(Session session, boolean receivesOwnMessages) {
    openingFrames.clear();
    changes.clear();
    if (!hasTargets()) {
      start = Start.NOW;
    } else if (session.hasProgress && session.lastCursor != null) {
      // An earlier cursor, such as a direct message's, precedes the subscription.
      start = Start.after(session.lastCursor);
    }
    if (sends.predecessorFrame == null) {
      predecessorDenialCount = session.getOwnDenialCount();
    }
    if (!receivesOwnMessages) {
      formerIds.add(session.member.connectionId());
    }
    if (formerIds.size() > MAX_FORMER_ID_COUNT) {
      formerIds.remove(formerIds.iterator().next());
    }
  }

  /** Applies the first cursor and the predecessor's outcome, if {@code session} has them. */
  void applyAnswers(Session session) {
    if (session.hasProgress) {
      firstHeldId = NO_ID;
    }
    if (sends.predecessorFrame == null || session.outcome == null) {
      return;
    }
    if (session.outcome == Session.Outcome.UNKNOWN) {
      unknownSends = sends.abandonSends();
      hasUnreportedOutcome = true;
    } else {
      sends.handleOutcome(session.outcome.requestCount());
      session.earlierDenialCount +=
          Math.max(session.outcome.deniedSendCount() - predecessorDenialCount, 0);
    }
  }

  /** Returns whether no call has reported {@link #unknownSends}, which then count as reported. */
  boolean takeUnreportedOutcome() {
    boolean isUnreported = hasUnreportedOutcome;
    hasUnreportedOutcome = false;
    return isUnreported;
  }

  /** The daemon omits only the messages of the current connection. */
  boolean isIgnored(Event.Message message) {
    return message.isReplayed() && formerIds.contains(message.sender().connectionId());
  }

  boolean isChangeQueueFull() {
    return changes.size() >= MAX_CHANGE_COUNT;
  }

  /** Throws unless {@code targets} can be added to the next subscription, and sets its start. */
  void reserveJoins(Start newStart, List<Target> targets, boolean hasConnection) {
    if (newStart != Start.NOW
        && (hasConnection || !memberships.getTargets().isEmpty() || start != Start.NOW)) {
      throw new IllegalArgumentException(
          "start is " + newStart + ", so the call must be the connection's first");
    }
    targetBytes += Frames.encodeTargets(targets).length;
    if (targetBytes > Frames.MAX_TARGET_BYTES) {
      // The bound stays valid if the encoder throws.
      targetBytes = Frames.MAX_TARGET_BYTES;
      Set<Target> allTargets = new HashSet<>(memberships.getTargets());
      allTargets.addAll(unansweredLeaves.keySet());
      allTargets.addAll(targets);
      targetBytes = Frames.encodeTargets(allTargets).length;
    }
    if (newStart != Start.NOW) {
      start = newStart;
    }
  }

  /** Records a join of a new target, or a leave of a joined one. */
  void recordChange(Target target, boolean isJoin, boolean hasConnection) {
    if (isJoin) {
      unansweredLeaves.remove(target);
    } else if (!isElection(target) && (hasConnection || start != Start.NOW)) {
      unansweredLeaves.put(target, new Leave(sends.nextSendId, ++lastLeaveId));
    }
    if (hasConnection) {
      boolean isFirstJoin = isJoin && !isSubscribed && !isElection(target);
      isSubscribed |= isFirstJoin;
      firstHeldId = isFirstJoin && !isClosing ? sends.nextSendId : firstHeldId;
      byte[] frame =
          isFirstJoin
              ? Frames.encodeSubscribe(Start.NOW, List.of(target))
              : encodeChange(target, isJoin);
      changes.add(new Change(sends.nextSendId, frame));
    }
  }

  /** The connection no longer receives {@code target}, and has no unanswered join of it. */
  void handleRemoval(Target target) {
    unansweredLeaves.remove(target);
  }

  /** Returns whether the next connection would join or subscribe, if only to repeat a leave. */
  private boolean hasTargets() {
    return !memberships.getTargets().isEmpty() || !unansweredLeaves.isEmpty();
  }

  private byte[] encodeChange(Target target, boolean isJoin) {
    Leave leave = isTrackingLeaves ? unansweredLeaves.get(target) : null;
    return leave == null
        ? Frames.encodeChange(target, isJoin)
        : Frames.encodeTrackedLeave(target, leave.leaveId);
  }

  private boolean isChangeDue() {
    return !changes.isEmpty() && changes.element().sendId <= sends.getFirstUnsentId();
  }

  private static boolean isElection(Target target) {
    return target instanceof Target.Group group && group.name().endsWith(Elections.GROUP_SUFFIX);
  }
}
