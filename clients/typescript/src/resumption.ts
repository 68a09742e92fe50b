/**
 * What a resuming connection repeats on its next connection: one subscription, and after the predecessor's outcome, the
 * unordered sends and the leaves among them. It does no I/O.
 */

import { randomBytes } from "node:crypto";
import type { PendingFrames } from "./channel.js";
import { ELECTION_SUFFIX } from "./elections.js";
import { RefusedError } from "./errors.js";
import type { Message } from "./events.js";
import {
  encodeChange,
  encodeResubscribe,
  encodeSubscribe,
  encodeTrackedLeave,
  LEAVE_ID_BYTES,
  LEFT_TARGETS_CAPABILITY,
  MAX_TARGET_BYTES,
  measureTargets,
} from "./frames.js";
import type { Memberships } from "./memberships.js";
import { Queue } from "./queue.js";
import type { SendLog } from "./send-log.js";
import type { Session } from "./session.js";
import { getTargetKey, type Start, type Target } from "./subscriptions.js";

const MAX_CHANGE_COUNT = 1 << 17;
const MAX_FORMER_ID_COUNT = 1024;

/** A leave that precedes the send `sendId`. */
interface Leave {
  readonly sendId: number;
  readonly target: Target;
  /** It is random, because the cluster has the leaves of all clients in one table. */
  readonly leaveId: Buffer;
}

function isElection(target: Target): boolean {
  return typeof target === "string" && target.endsWith(ELECTION_SUFFIX);
}

export class Resumption implements PendingFrames {
  /** Where the next connection's messages begin. */
  start: Start = "now";
  /** The ids of the sends that were last discarded. Each unknown outcome has another array. */
  unknownSends: readonly number[] = [];

  /** The first frames of the current connection that it has yet to accept. */
  #openingFrames: Buffer[] = [];
  /** The joins and leaves that it has yet to accept. Each precedes the send `sendId`. */
  #changes = new Queue<{ sendId: number; frame: Buffer }>();
  /** The leaves without a view, by key. The messages up to that view are still due. */
  readonly #unansweredLeaves = new Map<string, Leave>();
  /** Whether the current connection has the capability `left_targets`. */
  #isTrackingLeaves = false;
  /** The ids of the latest ended connections, if the client does not receive its own messages. */
  readonly #formerIds: bigint[] = [];
  /** Whether the connection has subscribed, so that it gets a cursor while its groups are idle. */
  #isSubscribed = false;
  /** The sends from this id on wait for the first cursor. Without one, the next connection could miss them and replies. */
  #firstHeldId = Infinity;
  #isClosing = false;
  #hasUnreportedOutcome = false;
  /** An upper bound of the size of the next subscription. */
  #targetBytes = 0;
  /** The denials that the predecessor has announced by itself. */
  #predecessorDenialCount = 0;

  constructor(
    private readonly memberships: Memberships,
    readonly sends: SendLog,
    private readonly receivesOwnMessages: boolean,
  ) {}

  get hasPendingFrame(): boolean {
    const isWaiting = this.sends.predecessorFrame !== undefined || this.#firstHeldId < Infinity;
    return isWaiting || this.getDueFrame() !== undefined;
  }

  getDueFrame(): Buffer | undefined {
    if (this.#openingFrames.length > 0 || this.sends.predecessorFrame !== undefined) return this.#openingFrames[0];
    if (this.#isChangeDue()) return this.#changes.first?.frame;
    return this.sends.firstUnsentId < this.#firstHeldId ? this.sends.unsentFrame : undefined;
  }

  markFrameWritten(requestIndex: number, endBytes: number): void {
    if (this.#openingFrames.length > 0) this.#openingFrames.shift();
    else if (this.#isChangeDue()) this.#changes.shift();
    else this.sends.recordResend(requestIndex, endBytes);
  }

  /** Returns whether a flush needs no connection. */
  isIdle(session: Session): boolean {
    return this.sends.isConfirmed(session) && !this.#hasTargets();
  }

  /** A later connection only has to send. */
  beginClose(): void {
    this.#isClosing = true;
    this.#firstHeldId = Infinity;
  }

  /** It follows `Memberships.startRejoin`. */
  openConnection(session: Session): void {
    const { memberships, sends } = this;
    this.#isTrackingLeaves = (session.capabilities & LEFT_TARGETS_CAPABILITY) !== 0;
    const leaves = this.#isClosing ? [] : [...this.#unansweredLeaves.values()];
    const joins = this.#isClosing ? [] : memberships.takePendingTargets();
    const targets = joins.filter((target) => !isElection(target));
    for (const target of targets) memberships.recordJoin(target);
    for (const { sendId, target } of leaves) {
      memberships.recordLeftTarget(target);
      targets.push(target);
      this.#changes.push({ sendId, frame: this.#encodeChange("leave", target) });
    }
    const leaveIds = this.#isTrackingLeaves ? leaves.map(({ leaveId }) => leaveId) : [];
    // The past of an election has no use, so it is joined later.
    for (const group of joins.filter(isElection)) {
      this.#changes.push({ sendId: sends.nextSendId, frame: encodeChange("join", group) });
      memberships.recordJoin(group);
    }
    this.#isSubscribed = targets.length > 0;
    this.#firstHeldId = this.#isSubscribed && (this.start === "now" || this.start === "oldest") ? 0 : Infinity;
    if (this.#isSubscribed) this.#openingFrames.push(encodeResubscribe(this.start, targets, leaveIds));
    else this.start = "now";
    if (sends.predecessorFrame !== undefined) this.#openingFrames.push(sends.predecessorFrame);
  }

  /** It precedes `SendLog.handleEnd`, and `session` must have no more events. */
  handleEnd(session: Session, connectionId: bigint): void {
    this.#openingFrames = [];
    this.#changes = new Queue();
    // A cursor before the first progress, such as a direct message's, precedes the subscription.
    if (!this.#hasTargets()) this.start = "now";
    else if (session.hasProgress) this.start = session.lastCursor ?? this.start;
    if (this.sends.predecessorFrame === undefined) this.#predecessorDenialCount = session.ownDenialCount;
    if (!this.receivesOwnMessages && this.#formerIds.push(connectionId) > MAX_FORMER_ID_COUNT) this.#formerIds.shift();
  }

  /** Applies the first cursor and the predecessor's outcome, if `session` has them. */
  applyAnswers(session: Session): void {
    if (session.hasProgress) this.#firstHeldId = Infinity;
    const { outcome } = session;
    if (this.sends.predecessorFrame === undefined || outcome === undefined) return;
    if (outcome === "unknown") {
      this.unknownSends = this.sends.abandonSends();
      this.#hasUnreportedOutcome = true;
    } else {
      this.sends.handleOutcome(outcome.requestCount);
      session.earlierDenialCount += Math.max(outcome.deniedSendCount - this.#predecessorDenialCount, 0);
    }
  }

  /** Returns whether no call has reported `unknownSends`, which then count as reported. */
  takeUnreportedOutcome(): boolean {
    const isUnreported = this.#hasUnreportedOutcome;
    this.#hasUnreportedOutcome = false;
    return isUnreported;
  }

  /** The daemon omits only the messages of the current connection. */
  isIgnoredMessage(message: Message): boolean {
    return message.isReplayed && this.#formerIds.includes(message.sender.connectionId);
  }

  /** Throws unless `targets` can be added to the next subscription, and sets its start. */
  reserveJoins(start: Start, targets: readonly Target[], hasConnection: boolean): void {
    if (start !== "now" && (hasConnection || this.memberships.targets.size > 0 || this.start !== "now")) {
      throw new RangeError("after is set, so the call must be the connection's first");
    }
    if (this.#changes.length >= MAX_CHANGE_COUNT) throw new RefusedError("send_window_full");
    this.#targetBytes += measureTargets(targets);
    if (this.#targetBytes > MAX_TARGET_BYTES) {
      const allTargets = new Map(this.memberships.targets);
      for (const [key, { target }] of this.#unansweredLeaves) allTargets.set(key, target);
      for (const target of targets) allTargets.set(getTargetKey(target), target);
      this.#targetBytes = measureTargets(allTargets.values());
    }
    if (start !== "now") this.start = start;
  }

  /** Records a join of a new target, or a leave of a joined one. */
  recordChange(type: "join" | "leave", target: Target, hasConnection: boolean): void {
    const sendId = this.sends.nextSendId;
    if (type === "join") {
      this.#unansweredLeaves.delete(getTargetKey(target));
    } else if (!isElection(target) && (hasConnection || this.start !== "now")) {
      this.#unansweredLeaves.set(getTargetKey(target), { sendId, target, leaveId: randomBytes(LEAVE_ID_BYTES) });
    }
    if (!hasConnection) return;
    const isFirstJoin = type === "join" && !this.#isSubscribed && !isElection(target);
    this.#isSubscribed ||= isFirstJoin;
    if (isFirstJoin && !this.#isClosing) this.#firstHeldId = sendId;
    this.#changes.push({
      sendId,
      frame: isFirstJoin ? encodeSubscribe("now", [target]) : this.#encodeChange(type, target),
    });
  }

  /** The connection no longer receives the target with `key`, and has no unanswered join of it. */
  handleRemoval(key: string): void {
    this.#unansweredLeaves.delete(key);
  }

  /** Returns whether the next connection would join or subscribe, if only to repeat a leave. */
  #hasTargets(): boolean {
    return this.memberships.targets.size + this.#unansweredLeaves.size > 0;
  }

  #encodeChange(type: "join" | "leave", target: Target): Buffer {
    const leave = this.#isTrackingLeaves ? this.#unansweredLeaves.get(getTargetKey(target)) : undefined;
    return leave === undefined ? encodeChange(type, target) : encodeTrackedLeave(target, leave.leaveId);
  }

  #isChangeDue(): boolean {
    return (this.#changes.first?.sendId ?? Infinity) <= this.sends.firstUnsentId;
  }
}
