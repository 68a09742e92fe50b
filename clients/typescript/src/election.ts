/**
 * One candidate's state in a leader election, by the rules of docs/internals/elections.md. It does no I/O and reads no
 * clock.
 *
 * States: outside the group (`nextSendTime` is infinite), standby, claiming (`pendingSendTime`), and leading (`token`).
 * Invariant: at most one lease message is pending, and a term ends 0.9 leases after the send of its last delivered one.
 */

import { isRemoval, type Message, type Service, type TermChange, type View } from "./events.js";

export const MIN_LEASE_MS = 50;
export const MAX_LEASE_MS = 3_600_000;
const MESSAGE_BYTES = 12;
// States that the sender's claim has failed, so that nobody waits for it.
const RELEASE_MESSAGE = Buffer.alloc(MESSAGE_BYTES);
const MAX_TOKEN = 2n ** 63n - 1n;
// A safe claim reserves this many tokens, starting with its own, for claims that are sent as agreed.
const RESERVED_TOKEN_COUNT = 64n;
// The sender of the lease message with which the daemons delay a claim.
const REMOVED_CANDIDATE_ID = 0n;
const RENEWALS_PER_LEASE = 6;
// The limit of the backoff after consecutive expired claims, unless the lease is longer.
const MAX_CLAIM_BACKOFF_MS = 2000;
// The last tenth allows for clock drift, and lets the application stop before a successor starts.
const TERM_FRACTION = 0.9;

/** Times are in milliseconds. */
export class Election {
  #highestToken = 0n;
  /** The daemons give every later safe claim at least this token. */
  #reservedEndToken = 0n;
  /** Whether the connection's last uncontested claim arrived less than one renewal interval before its expiry. */
  #hasLateClaim = false;
  /** The wait after the next expired claim, if it exceeds the lease. */
  #claimBackoffMs = 0;
  #memberIds = new Set<bigint>();
  #nextSendTime = Infinity;
  /** By connection id, the time until which another candidate can be the leader. */
  readonly #rivalExpiryTimes = new Map<bigint, number>();
  /** By connection id, the token of each rival's last message during this candidate's term. */
  readonly #rivalTokens = new Map<bigint, bigint>();
  #deferralTime = -Infinity;
  /** The send time of the lease message that has not yet arrived. Minus infinity once it cannot succeed. */
  #pendingSendTime: number | undefined;
  /** By connection id, each rival's number of messages since the pending claim, unless it released its only one. */
  readonly #contestCounts = new Map<bigint, number>();
  /** Whether a rival's message has invalidated the last claim, which then needs a release. */
  #isClaimContested = false;
  #token: bigint | undefined;
  #expiryTime = Infinity;

  constructor(
    private readonly name: string,
    readonly leaseMs: number,
    private readonly reportChange: (change: TermChange) => void,
  ) {}

  getToken(now: number): bigint | undefined {
    return now < this.#expiryTime ? this.#token : undefined;
  }

  /** Returns when `handleTime` next has work. */
  getDeadline(): number {
    return Math.min(this.#getSendTime(), this.#expiryTime);
  }

  /** Ends the candidacy on the current connection. */
  withdrawCandidacy(now: number): void {
    this.#endTerm(now);
    this.#nextSendTime = Infinity;
    this.#pendingSendTime = undefined;
    this.#isClaimContested = false;
    this.#hasLateClaim = false;
    this.#claimBackoffMs = 0;
  }

  /** Returns whether a claim is due but must wait, for up to a sixth of a lease, for events that can invalidate it. */
  deferClaim(now: number): boolean {
    if (this.#token !== undefined || now < this.#getSendTime()) return false;
    if (now > this.#deferralTime + (this.leaseMs * 2) / 3) this.#deferralTime = now;
    return now < this.#deferralTime + this.leaseMs / RENEWALS_PER_LEASE;
  }

  /** Ends an expired term, and sends a message that is due. `sendMessage` returns whether it was accepted. */
  handleTime(now: number, sendMessage: (payload: Buffer, service: Service) => boolean): void {
    if (now >= this.#expiryTime) this.#endTerm(now);
    if (now < this.#getSendTime()) return;
    this.#contestCounts.clear();
    this.#nextSendTime = now + this.leaseMs / RENEWALS_PER_LEASE;
    if (this.#isClaimContested) {
      if (!sendMessage(RELEASE_MESSAGE, "agreed")) return;
      this.#pendingSendTime = -Infinity;
      this.#isClaimContested = false;
      return;
    }
    const payload = Buffer.alloc(MESSAGE_BYTES);
    payload.writeUInt32LE(this.leaseMs, payload.writeBigUInt64LE(this.#token ?? this.#highestToken + 1n));
    // The daemons assign the token of a safe claim. While one of them is slow, only an agreed claim arrives in time.
    const canClaimAsAgreed = this.#hasLateClaim && this.#highestToken + 1n < this.#reservedEndToken;
    const service = this.#token !== undefined || canClaimAsAgreed ? "agreed" : "safe";
    if (sendMessage(payload, service)) this.#pendingSendTime = now;
  }

  handleView(view: View, ownId: bigint, now: number): void {
    if (view.snapshot.length > 0) {
      this.#memberIds = new Set(view.snapshot.map((member) => member.connectionId));
      // A term that was renewed before the join, even in another generation, ends within one lease.
      this.#nextSendTime = now + this.leaseMs;
      return;
    }
    for (const { connectionId } of view.changed) {
      if (view.cause === "join") {
        this.#memberIds.add(connectionId);
        // A candidate with a shorter lease would claim before the next regular renewal.
        if (this.#token !== undefined) this.#nextSendTime = now;
      } else if (isRemoval(view.cause)) {
        this.#memberIds.delete(connectionId);
        this.#rivalTokens.delete(connectionId);
      }
      // These members have ended their terms themselves. After any other removal, they may not know of it yet.
      if (view.cause !== "leave" && view.cause !== "disconnect") continue;
      this.#rivalExpiryTimes.delete(connectionId);
      if (connectionId !== ownId) continue;
      this.#nextSendTime = Infinity;
      this.#invalidatePendingMessage();
    }
  }

  /** `now` must have been read after the message was received. */
  handleMessage({ sender, payload, service }: Message, ownId: bigint, now: number): void {
    const senderId = sender.connectionId;
    const isCandidate = this.#memberIds.has(senderId) || senderId === REMOVED_CANDIDATE_ID;
    if (payload.length !== MESSAGE_BYTES || !isCandidate) return;
    if (payload.equals(RELEASE_MESSAGE)) {
      this.#rivalExpiryTimes.delete(senderId);
      // The first of several messages can have started a term, whose token the pending claim need not exceed.
      if (this.#contestCounts.get(senderId) === 1) this.#contestCounts.delete(senderId);
      if (senderId === ownId) this.#endPendingMessage(now);
      return;
    }
    const token = payload.readBigUInt64LE(0);
    const leaseMs = payload.readUInt32LE(8);
    if (token >= MAX_TOKEN || leaseMs < MIN_LEASE_MS || leaseMs > MAX_LEASE_MS) return;
    if (token > this.#highestToken) this.#highestToken = token;
    const endToken = token + RESERVED_TOKEN_COUNT;
    if (service === "safe" && endToken > this.#reservedEndToken) this.#reservedEndToken = endToken;
    if (now >= this.#expiryTime) this.#endTerm(now);
    if (senderId === ownId) this.#handleOwnMessage(token, now);
    else this.#handleRivalMessage(senderId, token, leaseMs, now);
  }

  /** The daemon has denied the pending lease message, so it never arrives. A term lasts until its expiry. */
  handleDenial(now: number): void {
    if (this.#pendingSendTime !== undefined && this.#token === undefined) this.#delayClaim(now);
    this.#pendingSendTime = undefined;
  }

  #handleRivalMessage(senderId: bigint, token: bigint, leaseMs: number, now: number): void {
    for (const [rivalId, expiryTime] of this.#rivalExpiryTimes) {
      if (expiryTime <= now) this.#rivalExpiryTimes.delete(rivalId);
    }
    this.#rivalExpiryTimes.set(senderId, now + leaseMs);
    if (this.#token === undefined) {
      const hasPendingClaim = Number.isFinite(this.#pendingSendTime);
      if (hasPendingClaim) this.#contestCounts.set(senderId, (this.#contestCounts.get(senderId) ?? 0) + 1);
    } else if (this.#rivalTokens.get(senderId) === token) {
      // Each claim has a new token, and an expired term has at most one message left. So the rival leads too.
      this.#endTerm(now);
    } else {
      this.#rivalTokens.set(senderId, token);
    }
  }

  #handleOwnMessage(token: bigint, now: number): void {
    if (this.#pendingSendTime === undefined) return;
    if (this.#contestCounts.size > 0) {
      this.#isClaimContested = true;
      this.#endPendingMessage(now);
      return;
    }
    const expiryTime = this.#pendingSendTime + this.leaseMs * TERM_FRACTION;
    const isClaim = this.#token === undefined;
    this.#pendingSendTime = undefined;
    if (isClaim && expiryTime > -Infinity) this.#hasLateClaim = now + this.leaseMs / RENEWALS_PER_LEASE >= expiryTime;
    if (expiryTime === -Infinity) {
      this.#delayClaim(now);
      return;
    }
    if (now >= expiryTime) {
      // With a lease below the latency, this candidate's agreed claims would overtake every rival's safe claim.
      const delayMs = Math.max(this.#claimBackoffMs, this.leaseMs);
      this.#nextSendTime = now + delayMs;
      this.#claimBackoffMs = Math.min(2 * delayMs, MAX_CLAIM_BACKOFF_MS);
      return;
    }
    this.#claimBackoffMs = 0;
    this.#token = token;
    this.#expiryTime = expiryTime;
    if (isClaim) this.reportChange({ type: "elected", election: this.name, token });
  }

  #getSendTime(): number {
    if (this.#pendingSendTime !== undefined) return Infinity;
    if (this.#token !== undefined || this.#isClaimContested) return this.#nextSendTime;
    return Math.max(this.#nextSendTime, ...this.#rivalExpiryTimes.values());
  }

  #endTerm(now: number): void {
    if (this.#token === undefined) return;
    this.reportChange({ type: "deposed", election: this.name, token: this.#token });
    this.#token = undefined;
    this.#expiryTime = Infinity;
    this.#rivalTokens.clear();
    this.#invalidatePendingMessage();
    this.#delayClaim(now);
  }

  /** Each lease message delays the rivals by one lease, so a slow candidate must not retry at once. */
  #delayClaim(now: number): void {
    this.#nextSendTime = Math.max(this.#nextSendTime, now + this.leaseMs);
  }

  /** Makes the next message due, unless the candidate has left. */
  #endPendingMessage(now: number): void {
    this.#pendingSendTime = undefined;
    if (this.#nextSendTime !== Infinity) this.#nextSendTime = now;
  }

  #invalidatePendingMessage(): void {
    if (this.#pendingSendTime !== undefined) this.#pendingSendTime = -Infinity;
  }
}
