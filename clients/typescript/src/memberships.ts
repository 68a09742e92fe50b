/** The groups and prefixes of a reconnecting connection, and the pace of its repeated joins. It does no I/O. */

import type { PendingFrames } from "./channel.js";
import type { ConnectionEvent } from "./events.js";
import { encodeChange } from "./frames.js";
import { Queue } from "./queue.js";
import { getTargetKey, type Target } from "./subscriptions.js";

// Each join's view lists the whole group, so the views of unpaced joins can exceed the receive limit.
const MAX_JOIN_WINDOW = 256;
// Each overflow divides the window by 4. Messages can cause one too, so requests fail only after three in a row.
const MIN_UNPACED_JOIN_WINDOW = 16;

/** The written joins of one target whose view or refusal the application has not received. */
interface UnansweredJoins {
  count: number;
  /** How many of them can have repeated an accepted join, so that they get no answer. */
  repeatedCount: number;
}

/** The connection has left the target with `key` or was refused, and has no unanswered join of it. */
export interface Removal {
  readonly key: string;
  /** Whether it has ceased to be a target, because its latest join was refused. */
  readonly isRefused: boolean;
}

export class Memberships implements PendingFrames {
  /** By key, in the order of their joins. */
  readonly targets = new Map<string, Target>();

  /** The keys of those with a refusal that can belong to the latest join or to an earlier one. */
  readonly #refusedKeys = new Set<string>();
  /** The targets that the current connection has yet to join. */
  #pendingTargets = new Queue<Target>();
  readonly #unansweredJoins = new Map<string, UnansweredJoins>();
  /** The keys of the repeated leaves, until their first own view. The view of an earlier leave can answer their join. */
  readonly #leftKeys = new Set<string>();
  #joinWindow = MAX_JOIN_WINDOW;
  #isRejoining = false;

  get hasPendingFrame(): boolean {
    return this.#pendingTargets.length > 0;
  }

  startRejoin(): void {
    this.#pendingTargets = new Queue();
    for (const target of this.targets.values()) this.#pendingTargets.push(target);
    this.#isRejoining = this.hasPendingFrame;
    this.#unansweredJoins.clear();
    this.#refusedKeys.clear();
    this.#leftKeys.clear();
  }

  /** A request need not wait for the application to receive views, unless rejoins keep overflowing. */
  getDueFrame(isBeforeRequest: boolean): Buffer | undefined {
    const target = this.#pendingTargets.first;
    const isUnpaced = isBeforeRequest && this.#joinWindow >= MIN_UNPACED_JOIN_WINDOW;
    const isDue = isUnpaced || this.#unansweredJoins.size < this.#joinWindow;
    return target !== undefined && isDue ? encodeChange("join", target) : undefined;
  }

  markFrameWritten(): void {
    const target = this.#pendingTargets.shift();
    if (target !== undefined) this.recordJoin(target);
  }

  /** The caller joins them, and records each join. */
  takePendingTargets(): Target[] {
    const targets = this.#pendingTargets.toArray();
    this.#pendingTargets = new Queue();
    return targets;
  }

  /** Returns whether the application's latest request for `target` is a join that is not known to be refused. */
  isJoined(target: Target): boolean {
    const key = getTargetKey(target);
    return this.targets.has(key) && !this.#refusedKeys.has(key);
  }

  /** Records a join or leave of the application, which no earlier refusal may undo. */
  recordChange(type: "join" | "leave", target: Target): void {
    const key = getTargetKey(target);
    this.#refusedKeys.delete(key);
    if (type === "join") this.targets.set(key, target);
    else this.targets.delete(key);
  }

  /** Records a join that the current connection has written, or has failed to write because it has ended. */
  recordJoin(target: Target): void {
    const key = getTargetKey(target);
    const joins = this.#unansweredJoins.get(key) ?? { count: 0, repeatedCount: 0 };
    joins.count++;
    if (this.#refusedKeys.has(key)) joins.repeatedCount++;
    this.#unansweredJoins.set(key, joins);
  }

  /** Like `recordJoin`, for a target that the current connection has only for the messages before its leave. */
  recordLeftTarget(target: Target): void {
    this.#leftKeys.add(getTargetKey(target));
    this.recordJoin(target);
  }

  /** The daemon has ended the connection as a slow reader. */
  handleOverflow(): void {
    if (this.#isRejoining) this.#joinWindow = Math.max(this.#joinWindow >> 2, 1);
  }

  handleEvent(event: ConnectionEvent, ownId: bigint): Removal | undefined {
    if (!("group" in event || "prefix" in event)) return undefined;
    const key = "group" in event ? event.group : getTargetKey(event.prefix);
    if (event.type === "join_refused" || event.type === "subscription_refused") {
      this.#recordAnswer(key);
      if (this.targets.has(key)) this.#refusedKeys.add(key);
    } else if (event.type === "subscribed" || (event.type === "view" && event.snapshot.length > 0)) {
      this.#leftKeys.delete(key);
      this.#recordAnswer(key);
      return undefined;
    } else if (
      event.type === "view" &&
      (event.cause !== "leave" || !event.changed.some((member) => member.connectionId === ownId))
    ) {
      return undefined;
    } else if (this.#leftKeys.delete(key)) {
      this.#recordAnswer(key);
    }
    // A refusal can overtake the views of an earlier join and leave.
    if (this.#unansweredJoins.has(key)) return undefined;
    const isRefused = this.#refusedKeys.delete(key);
    if (isRefused) this.targets.delete(key);
    return { key, isRefused };
  }

  /** Returns whether `event` is an own join view that a leave and another join follow. Call it after `handleEvent`. */
  isSupersededView(event: ConnectionEvent): boolean {
    if (event.type !== "view" || event.snapshot.length === 0) return false;
    const joins = this.#unansweredJoins.get(event.group);
    return joins !== undefined && joins.count > joins.repeatedCount;
  }

  #recordAnswer(key: string): void {
    const joins = this.#unansweredJoins.get(key);
    if (joins !== undefined && --joins.count === 0) this.#unansweredJoins.delete(key);
    if (this.#unansweredJoins.size > 0 || this.hasPendingFrame) return;
    this.#joinWindow = MAX_JOIN_WINDOW;
    this.#isRejoining = false;
  }
}
