/** The elections of one connection: their groups and their clock. */

import { Election } from "./election.js";
import type { ConnectionEvent, TermChange } from "./events.js";
import { encodeSend } from "./frames.js";
import { LeaseClock } from "./lease-clock.js";

export const ELECTION_SUFFIX = "#election";
// A scan visits every election, so deadlines that are this close share one.
const MIN_SCAN_INTERVAL_MS = 2;

export class Elections {
  /** Whether a claim waits for the end of the queued events. */
  hasDeferredClaim = false;

  readonly #electionsByGroup = new Map<string, Election>();
  readonly #clock = new LeaseClock();
  /** No election's deadline is earlier. */
  #deadline = Infinity;
  #scanTime = -Infinity;

  constructor(private readonly reportChange: (change: TermChange) => void) {}

  addElection(name: string, leaseMs: number): void {
    const group = name + ELECTION_SUFFIX;
    const election = this.#electionsByGroup.get(group) ?? new Election(name, leaseMs, this.reportChange);
    if (election.leaseMs !== leaseMs) {
      throw new RangeError(
        `leaseMs is ${leaseMs}, but the candidacy has ${election.leaseMs}; leave the election first`,
      );
    }
    this.#electionsByGroup.set(group, election);
  }

  /** `group` need not be that of an election. */
  removeElection(group: string): void {
    this.#electionsByGroup.get(group)?.withdrawCandidacy(this.#clock.readTime());
    this.#electionsByGroup.delete(group);
  }

  withdrawCandidacies(): void {
    for (const election of this.#electionsByGroup.values()) election.withdrawCandidacy(this.#clock.readTime());
    this.#deadline = Infinity;
  }

  /** For a connection that can renew no lease. The event `deposed` then precedes its remaining events. */
  endTerms(): void {
    if (this.#deadline !== Infinity) this.withdrawCandidacies();
  }

  getToken(name: string): bigint | undefined {
    return this.#electionsByGroup.get(name + ELECTION_SUFFIX)?.getToken(this.#clock.readTime());
  }

  getScanDelayMs(): number {
    if (this.#deadline === Infinity) return Infinity;
    return Math.max(this.#deadline, this.#scanTime + MIN_SCAN_INTERVAL_MS) - this.#clock.readTime();
  }

  /** Ends the expired terms, and sends the messages that are due. `isDrained` means that no event is unread. */
  scanElections(tryRequest: (frame: Buffer) => boolean, isDrained: boolean): void {
    const now = this.#clock.readTime();
    this.hasDeferredClaim = false;
    this.#deadline = Infinity;
    for (const [group, election] of this.#electionsByGroup) {
      if (!isDrained && election.deferClaim(now)) this.hasDeferredClaim = true;
      else election.handleTime(now, (payload, service) => tryRequest(encodeSend([group], payload, service)));
      this.#updateDeadline(election);
    }
    this.#scanTime = this.#clock.readTime();
  }

  /** Handles a denied send to `group`, which need not be that of an election. */
  handleDenial(group: string): void {
    const election = this.#electionsByGroup.get(group);
    if (election === undefined) return;
    election.handleDenial(this.#clock.readTime());
    this.#updateDeadline(election);
  }

  /**
   * Returns whether `event` belongs to an election, and so not to the application.
   *
   * A candidacy does not start at a superseded join view, because a later candidacy could take its claim for its own.
   */
  handleEvent(event: ConnectionEvent, ownId: bigint, isSupersededView: boolean): boolean {
    if (event.type !== "view" && (event.type !== "message" || event.groups.length > 1)) return false;
    const group = event.type === "view" ? event.group : event.groups[0];
    if (!group?.endsWith(ELECTION_SUFFIX)) return false;
    const election = this.#electionsByGroup.get(group);
    if (election === undefined || isSupersededView) return true;
    if (event.type === "view") election.handleView(event, ownId, this.#clock.readTime());
    else election.handleMessage(event, ownId, this.#clock.readTime());
    this.#updateDeadline(election);
    return true;
  }

  #updateDeadline(election: Election): void {
    this.#deadline = Math.min(this.#deadline, election.getDeadline());
  }
}
