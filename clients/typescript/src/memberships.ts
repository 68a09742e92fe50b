/** The groups of a reconnecting connection, and the pace of its repeated joins. It does no I/O. */

import type { PendingJoins } from "./channel.js";
import type { ConnectionEvent } from "./events.js";
import { encodeMembershipChange } from "./frames.js";
import { Queue } from "./queue.js";

// Each join's view lists the whole group, so the views of unpaced joins can exceed the receive limit.
const MAX_JOIN_WINDOW = 256;
// Each overflow divides the window by 4. Messages can cause one too, so requests fail only after three in a row.
const MIN_UNPACED_JOIN_WINDOW = 16;

/** The written joins of one group whose view or refusal the application has not received. */
interface UnansweredJoins {
  count: number;
  /** How many of them can have repeated an accepted join, so that they get no answer. */
  repeatedCount: number;
}

export class Memberships implements PendingJoins {
  /** In the order of their joins. */
  readonly #groups = new Set<string>();
  /** Those of `groups` with a refusal that can belong to the latest join or to an earlier one. */
  readonly #refusedGroups = new Set<string>();
  /** The groups that the current connection has yet to join. */
  #pendingGroups = new Queue<string>();
  readonly #unansweredJoins = new Map<string, UnansweredJoins>();
  #joinWindow = MAX_JOIN_WINDOW;
  #isRejoining = false;

  get hasPendingJoin(): boolean {
    return this.#pendingGroups.length > 0;
  }

  startRejoin(): void {
    this.#pendingGroups = new Queue();
    for (const group of this.#groups) this.#pendingGroups.push(group);
    this.#isRejoining = this.hasPendingJoin;
    this.#unansweredJoins.clear();
    this.#refusedGroups.clear();
  }

  /** A request need not wait for the application to receive views, unless rejoins keep overflowing. */
  getDueJoin(isBeforeRequest: boolean): Buffer | undefined {
    const group = this.#pendingGroups.first;
    const isUnpaced = isBeforeRequest && this.#joinWindow >= MIN_UNPACED_JOIN_WINDOW;
    const isDue = isUnpaced || this.#unansweredJoins.size < this.#joinWindow;
    return group !== undefined && isDue ? encodeMembershipChange("join", group) : undefined;
  }

  markJoinWritten(): void {
    const group = this.#pendingGroups.shift();
    if (group !== undefined) this.recordJoin(group);
  }

  /** Returns whether the application's latest request for `group` is a join that is not known to be refused. */
  isJoined(group: string): boolean {
    return this.#groups.has(group) && !this.#refusedGroups.has(group);
  }

  /** Records a join or leave of the application, which no earlier refusal may undo. */
  recordChange(type: "join" | "leave", group: string): void {
    this.#refusedGroups.delete(group);
    if (type === "join") this.#groups.add(group);
    else this.#groups.delete(group);
  }

  /** Records a join that the current connection has written, or has failed to write because it has ended. */
  recordJoin(group: string): void {
    const joins = this.#unansweredJoins.get(group) ?? { count: 0, repeatedCount: 0 };
    joins.count++;
    if (this.#refusedGroups.has(group)) joins.repeatedCount++;
    this.#unansweredJoins.set(group, joins);
  }

  /** The daemon has ended the connection as a slow reader. */
  handleOverflow(): void {
    if (this.#isRejoining) this.#joinWindow = Math.max(this.#joinWindow >> 2, 1);
  }

  /** Returns a group that is no longer joined, because `event` shows that its latest join was refused. */
  handleEvent(event: ConnectionEvent, ownId: bigint): string | undefined {
    if (event.type === "message" || event.type === "tail_marker") return undefined;
    const { group } = event;
    if (event.type === "join_refused") {
      this.#recordAnswer(group);
      if (this.#groups.has(group)) this.#refusedGroups.add(group);
    } else if (event.snapshot.length > 0) {
      this.#recordAnswer(group);
      return undefined;
    } else if (event.cause !== "leave" || !event.changed.some((member) => member.connectionId === ownId)) {
      return undefined;
    }
    // A refusal can overtake the views of an earlier join and leave.
    if (this.#unansweredJoins.has(group) || !this.#refusedGroups.has(group)) return undefined;
    this.recordChange("leave", group);
    return group;
  }

  /** Returns whether `event` is an own join view that a leave and another join follow. Call it after `handleEvent`. */
  isSupersededView(event: ConnectionEvent): boolean {
    if (event.type !== "view" || event.snapshot.length === 0) return false;
    const joins = this.#unansweredJoins.get(event.group);
    return joins !== undefined && joins.count > joins.repeatedCount;
  }

  #recordAnswer(group: string): void {
    const joins = this.#unansweredJoins.get(group);
    if (joins !== undefined && --joins.count === 0) this.#unansweredJoins.delete(group);
    if (this.#unansweredJoins.size > 0 || this.hasPendingJoin) return;
    this.#joinWindow = MAX_JOIN_WINDOW;
    this.#isRejoining = false;
  }
}
