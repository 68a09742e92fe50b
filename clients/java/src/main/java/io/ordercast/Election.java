package io.ordercast;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/**
 * One candidate's state in a leader election, by the rules of docs/internals/elections.md. It does
 * no I/O and reads no clock.
 *
 * <p>States: outside the group (no next send time), standby, claiming (a pending message), and
 * leading (a token). Invariant: at most one lease message is pending, and a term ends 0.9 leases
 * after the send of its last delivered one. Times are in milliseconds.
 */
final class Election {
  static final int MIN_LEASE_MS = 50;
  static final int MAX_LEASE_MS = 3_600_000;
  private static final int MESSAGE_BYTES = 12;
  // States that the sender's claim has failed, so that nobody waits for it.
  private static final byte[] RELEASE_MESSAGE = new byte[MESSAGE_BYTES];
  // A safe claim reserves this many tokens, starting with its own, for claims that are sent as
  // agreed.
  private static final long RESERVED_TOKEN_COUNT = 64;
  // The sender of the lease message with which the daemons delay a claim.
  private static final long REMOVED_CANDIDATE_ID = 0;
  private static final double RENEWALS_PER_LEASE = 6;
  // The limit of the backoff after consecutive expired claims, unless the lease is longer.
  private static final double MAX_CLAIM_BACKOFF_MS = 2000;
  // The last tenth allows for clock drift, and lets the application stop before a successor starts.
  private static final double TERM_FRACTION = 0.9;
  private static final double DISTANT_PAST = Double.NEGATIVE_INFINITY;

  final int leaseMs;
  private final String name;
  private final Consumer<ReconnectingEvent> eventConsumer;
  private long highestToken;

  /** The highest token of a safe claim, from which the daemons have reserved tokens. */
  private long highestSafeToken = -RESERVED_TOKEN_COUNT;

  /**
   * Whether the connection's last uncontested claim arrived less than one renewal interval before
   * its expiry.
   */
  private boolean hasLateClaim;

  /** The wait after the next expired claim, if it exceeds the lease. */
  private double claimBackoffMs;

  private final Set<Long> memberIds = new HashSet<>();
  private double nextSendTime = Clock.NEVER;

  /** By connection id, the time until which another candidate can be the leader. */
  private final Map<Long, Double> rivalExpiryTimes = new HashMap<>();

  /** By connection id, the token of each rival's last message during this candidate's term. */
  private final Map<Long, Long> rivalTokens = new HashMap<>();

  private double deferralTime = DISTANT_PAST;

  /**
   * The send time of the lease message that has not yet arrived, or null. The distant past once it
   * cannot succeed.
   */
  private Double pendingSendTime;

  /**
   * By connection id, each rival's number of messages since the pending claim, unless it released
   * its only one.
   */
  private final Map<Long, Integer> contestCounts = new HashMap<>();

  /** Whether a rival's message has invalidated the last claim, which then needs a release. */
  private boolean isClaimContested;

  /** Null outside a term. */
  private Long token;

  private double expiryTime = Clock.NEVER;

  Election(String name, int leaseMs, Consumer<ReconnectingEvent> eventConsumer) {
    this.name = name;
    this.leaseMs = leaseMs;
    this.eventConsumer = eventConsumer;
  }

  OptionalLong getToken(double now) {
    return token != null && now < expiryTime ? OptionalLong.of(token) : OptionalLong.empty();
  }

  /** Returns when {@link #handleTime} next has work. */
  double getDeadline() {
    return Math.min(getSendTime(), expiryTime);
  }

  /** Ends the candidacy on the current connection. */
  void withdrawCandidacy(double now) {
    endTerm(now);
    nextSendTime = Clock.NEVER;
    pendingSendTime = null;
    isClaimContested = false;
    hasLateClaim = false;
    claimBackoffMs = 0;
  }

  /**
   * Returns whether a claim is due but must wait, for up to a sixth of a lease, for events that can
   * invalidate it.
   */
  boolean deferClaim(double now) {
    if (token != null || now < getSendTime()) {
      return false;
    }
    if (now > deferralTime + leaseMs * 2.0 / 3) {
      deferralTime = now;
    }
    return now < deferralTime + leaseMs / RENEWALS_PER_LEASE;
  }

  /**
   * Ends an expired term, and sends a message that is due. {@code sender} returns whether it was
   * accepted.
   */
  void handleTime(double now, BiPredicate<Service, byte[]> sender) {
    if (now >= expiryTime) {
      endTerm(now);
    }
    if (now < getSendTime()) {
      return;
    }
    contestCounts.clear();
    nextSendTime = now + leaseMs / RENEWALS_PER_LEASE;
    if (isClaimContested) {
      if (sender.test(Service.AGREED, RELEASE_MESSAGE)) {
        pendingSendTime = DISTANT_PAST;
        isClaimContested = false;
      }
      return;
    }
    ByteBuffer payload = ByteBuffer.allocate(MESSAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    payload.putLong(token != null ? token : highestToken + 1).putInt(leaseMs);
    // The daemons assign the token of a safe claim. While one of them is slow, only an agreed claim
    // arrives in time.
    boolean canClaimAsAgreed =
        hasLateClaim && highestToken + 1 - RESERVED_TOKEN_COUNT < highestSafeToken;
    Service service = token != null || canClaimAsAgreed ? Service.AGREED : Service.SAFE;
    if (sender.test(service, payload.array())) {
      pendingSendTime = now;
    }
  }

  void handleView(Event.View view, long ownId, double now) {
    if (!view.snapshot().isEmpty()) {
      memberIds.clear();
      view.snapshot().forEach(member -> memberIds.add(member.connectionId()));
      // A term that was renewed before the join, even in another generation, ends within one lease.
      nextSendTime = now + leaseMs;
      return;
    }
    for (Member member : view.changed()) {
      if (view.cause().isRemoval()) {
        handleRemoval(member.connectionId(), view.cause(), ownId);
      } else if (view.cause() == Event.View.Cause.JOIN) {
        memberIds.add(member.connectionId());
        if (token != null) {
          // A candidate with a shorter lease would claim before the next regular renewal.
          nextSendTime = now;
        }
      }
    }
  }

  /** {@code now} must have been read after the message was received. */
  void handleMessage(Event.Message message, long ownId, double now) {
    long senderId = message.sender().connectionId();
    boolean isCandidate = memberIds.contains(senderId) || senderId == REMOVED_CANDIDATE_ID;
    if (message.payload().length != MESSAGE_BYTES || !isCandidate) {
      return;
    }
    if (Arrays.equals(message.payload(), RELEASE_MESSAGE)) {
      rivalExpiryTimes.remove(senderId);
      // The first of several messages can have started a term, whose token the pending claim need
      // not exceed.
      contestCounts.remove(senderId, 1);
      if (senderId == ownId) {
        endPendingMessage(now);
      }
      return;
    }
    ByteBuffer payload = ByteBuffer.wrap(message.payload()).order(ByteOrder.LITTLE_ENDIAN);
    long senderToken = payload.getLong();
    int senderLeaseMs = payload.getInt();
    boolean isTokenValid = senderToken >= 0 && senderToken < Long.MAX_VALUE;
    if (!isTokenValid || senderLeaseMs < MIN_LEASE_MS || senderLeaseMs > MAX_LEASE_MS) {
      return;
    }
    highestToken = Math.max(highestToken, senderToken);
    if (message.service() == Service.SAFE) {
      highestSafeToken = Math.max(highestSafeToken, senderToken);
    }
    if (now >= expiryTime) {
      endTerm(now);
    }
    if (senderId != ownId) {
      handleRivalMessage(senderId, senderToken, senderLeaseMs, now);
    } else if (pendingSendTime != null) {
      handlePendingMessage(senderToken, now);
    }
  }

  /**
   * The daemon has denied the pending lease message, so it never arrives. A term lasts until its
   * expiry.
   */
  void handleDenial(double now) {
    if (pendingSendTime != null && token == null) {
      delayClaim(now);
    }
    pendingSendTime = null;
  }

  private void handleRemoval(long connectionId, Event.View.Cause cause, long ownId) {
    memberIds.remove(connectionId);
    rivalTokens.remove(connectionId);
    // These members have ended their terms themselves. After any other removal, they may not know
    // of it yet.
    if (cause == Event.View.Cause.LEAVE || cause == Event.View.Cause.DISCONNECT) {
      rivalExpiryTimes.remove(connectionId);
      if (connectionId == ownId) {
        nextSendTime = Clock.NEVER;
        invalidatePendingMessage();
      }
    }
  }

  private void handleRivalMessage(long senderId, long senderToken, int senderLeaseMs, double now) {
    rivalExpiryTimes.values().removeIf(rivalExpiryTime -> rivalExpiryTime <= now);
    rivalExpiryTimes.put(senderId, now + senderLeaseMs);
    if (token == null) {
      if (pendingSendTime != null && pendingSendTime > DISTANT_PAST) {
        contestCounts.merge(senderId, 1, Integer::sum);
      }
    } else if (Objects.equals(rivalTokens.put(senderId, senderToken), senderToken)) {
      // Each claim has a new token, and an expired term has at most one message left. So the rival
      // leads too.
      endTerm(now);
    }
  }

  private void handlePendingMessage(long deliveredToken, double now) {
    if (!contestCounts.isEmpty()) {
      isClaimContested = true;
      endPendingMessage(now);
      return;
    }
    double newExpiryTime = pendingSendTime + leaseMs * TERM_FRACTION;
    boolean isClaim = token == null;
    pendingSendTime = null;
    if (isClaim && newExpiryTime > DISTANT_PAST) {
      hasLateClaim = now + leaseMs / RENEWALS_PER_LEASE >= newExpiryTime;
    }
    if (newExpiryTime == DISTANT_PAST) {
      delayClaim(now);
      return;
    }
    if (now >= newExpiryTime) {
      // With a lease below the latency, its agreed claims would overtake every rival's safe claim.
      double delayMs = Math.max(claimBackoffMs, leaseMs);
      nextSendTime = now + delayMs;
      claimBackoffMs = Math.min(2 * delayMs, MAX_CLAIM_BACKOFF_MS);
      return;
    }
    claimBackoffMs = 0;
    token = deliveredToken;
    expiryTime = newExpiryTime;
    if (isClaim) {
      eventConsumer.accept(new ReconnectingEvent.Elected(name, deliveredToken));
    }
  }

  private double getSendTime() {
    if (pendingSendTime != null) {
      return Clock.NEVER;
    }
    if (token != null || isClaimContested) {
      return nextSendTime;
    }
    return rivalExpiryTimes.values().stream().reduce(nextSendTime, Math::max);
  }

  private void endTerm(double now) {
    if (token != null) {
      eventConsumer.accept(new ReconnectingEvent.Deposed(name, token));
      token = null;
      expiryTime = Clock.NEVER;
      rivalTokens.clear();
      invalidatePendingMessage();
      delayClaim(now);
    }
  }

  /**
   * Each lease message delays the rivals by one lease, so a slow candidate must not retry at once.
   */
  private void delayClaim(double now) {
    nextSendTime = Math.max(nextSendTime, now + leaseMs);
  }

  /** Makes the next message due, unless the candidate has left. */
  private void endPendingMessage(double now) {
    pendingSendTime = null;
    if (nextSendTime != Clock.NEVER) {
      nextSendTime = now;
    }
  }

  private void invalidatePendingMessage() {
    if (pendingSendTime != null) {
      pendingSendTime = DISTANT_PAST;
    }
  }
}
