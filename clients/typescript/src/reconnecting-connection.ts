/** The connection that reconnects, reports each gap, and takes part in leader elections. */

import { randomBytes } from "node:crypto";
import { Closer, recordSendFailure } from "./closer.js";
import { MAX_LEASE_MS, MIN_LEASE_MS } from "./election.js";
import { ELECTION_SUFFIX } from "./elections.js";
import type { Member, ReconnectingEvent } from "./events.js";
import { type Destinations, encodeSend, encodeSubscribe, listDestinations, type Payload } from "./frames.js";
import { createConnectTarget, type ReconnectOptions, type SendOptions } from "./options.js";
import { Receiver } from "./receiver.js";
import { Reconnector } from "./reconnector.js";
import {
  formatCursor,
  listTargets,
  type Prefix,
  parseStart,
  type SubscribeOptions,
  type Target,
} from "./subscriptions.js";
import type { WaitOptions } from "./waits.js";

export const DEFAULT_LEASE_MS = 900;

export interface ElectionOptions extends WaitOptions {
  /** An integer from 50 to the cluster's `max_lease_ms`, or the default of 900. */
  leaseMs?: number | undefined;
}

/** An election attributes each own message and each denial in its group to its pending lease message. */
function validateApplicationGroup(group: Target): void {
  if (typeof group === "string" && group.endsWith(ELECTION_SUFFIX)) {
    throw new RangeError(`group ${JSON.stringify(group)} ends with "${ELECTION_SUFFIX}", which is reserved`);
  }
}

function getElectionGroup(name: string): string {
  if (typeof name !== "string") throw new TypeError(`name has the type ${typeof name}, expected string`);
  return name + ELECTION_SUFFIX;
}

/**
 * A connection that reconnects and rejoins its groups. Only `receive` and iteration renew leases.
 *
 * By default it never resends a message, and only those connect, so even a program that only sends must receive. With
 * `resume`, it misses no message and sends each exactly once, and connects whenever a request or a send needs that.
 */
export class ReconnectingConnection implements AsyncIterable<ReconnectingEvent>, AsyncDisposable {
  readonly #reconnector: Reconnector;
  readonly #receiver: Receiver<ReconnectingEvent>;
  readonly #closer: Closer;
  readonly #receivesOwnMessages: boolean;

  /** Returns at once. The daemon need not be running. */
  constructor(options: ReconnectOptions = {}) {
    // The daemon orders a connection after the previous one of its name. A name that it generates differs each time.
    const { name = `client-${randomBytes(8).toString("hex")}`, receiveOwnMessages = true, resume = false } = options;
    this.#receivesOwnMessages = receiveOwnMessages;
    this.#reconnector = new Reconnector(
      createConnectTarget({ ...options, name }, true),
      { resume, receiveOwnMessages },
      {
        hasWaitingCall: () => this.#receiver.hasWaitingCall,
        handleChange: () => {
          this.#receiver.serveCalls();
          this.#closer.checkProgress();
        },
      },
    );
    this.#receiver = new Receiver(this.#reconnector);
    this.#closer = new Closer(this.#reconnector);
  }

  /** The current connection as other clients see it, if there is one. */
  get member(): Member | undefined {
    return this.#reconnector.member;
  }

  /** Like `Connection.receive`, but the end of a connection is a `connection_lost` event. */
  receive(options: WaitOptions = {}): Promise<ReconnectingEvent> {
    return this.#receiver.receiveEvent(options);
  }

  /**
   * Like `Connection.send`. Returns the send's id, which increases across all connections.
   *
   * From the end of a connection until the next `connected` event, it rejects with `NotConnectedError`. With `resume`,
   * it instead waits, and is refused after `timeoutMs`.
   */
  send(groups: Destinations, payload: Payload, options: SendOptions = {}): Promise<number> {
    try {
      const destinations = listDestinations(groups);
      destinations.forEach(validateApplicationGroup);
      const frame = encodeSend(destinations, payload, options.service);
      return this.#reconnector.submitSend(frame, options, recordSendFailure);
    } catch (error) {
      recordSendFailure(error);
      return Promise.reject(error);
    }
  }

  /** Like `Connection.flush`, for the current connection, or with `resume`, for as many as it takes. */
  async flush(options: WaitOptions = {}): Promise<void> {
    await this.#reconnector.submitFlush(options);
  }

  /** Joins `group` on the current connection, if any, and on every later one, until the daemon refuses that. */
  async join(group: string, options: WaitOptions = {}): Promise<void> {
    validateApplicationGroup(group);
    await this.#reconnector.changeMembership("join", group, options);
  }

  /** Leaves `group`, and does not join it on later connections. */
  async leave(group: string, options: WaitOptions = {}): Promise<void> {
    validateApplicationGroup(group);
    await this.#reconnector.changeMembership("leave", group, options);
  }

  /** Like `Connection.subscribe` and `join`. `after` needs `resume`, and the call must then be the first. */
  async subscribe(targets: Target | readonly Target[], options: SubscribeOptions = {}): Promise<void> {
    const start = parseStart(options);
    const targetList = listTargets(targets);
    targetList.forEach(validateApplicationGroup);
    await this.#reconnector.subscribe(encodeSubscribe(start, targetList), start, targetList, options);
  }

  /** Like `leave`, for a prefix. */
  async unsubscribe(prefix: Prefix, options: WaitOptions = {}): Promise<void> {
    await this.#reconnector.changeMembership("leave", prefix, options);
  }

  /** See `Connection.getLastCursor`. With `resume`, it outlasts each connection. `close` does not change it. */
  getLastCursor(): string | undefined {
    const cursor = this.#reconnector.getLastCursor();
    return cursor && formatCursor(cursor);
  }

  /** See `Connection.getMembers`. */
  getMembers(group: string): Member[] | undefined {
    return this.#reconnector.getMembers(group);
  }

  /** Becomes a candidate in the election `name`. */
  async joinElection(name: string, options: ElectionOptions = {}): Promise<void> {
    const { leaseMs = DEFAULT_LEASE_MS } = options;
    if (!Number.isInteger(leaseMs) || leaseMs < MIN_LEASE_MS || leaseMs > MAX_LEASE_MS) {
      throw new RangeError(`leaseMs is ${leaseMs}, expected an integer from ${MIN_LEASE_MS} to ${MAX_LEASE_MS}`);
    }
    if (!this.#receivesOwnMessages) throw new RangeError("receiveOwnMessages is false, but an election needs true");
    const addElection = () => this.#reconnector.elections.addElection(name, leaseMs);
    await this.#reconnector.changeMembership("join", getElectionGroup(name), options, addElection);
  }

  /** Ends the candidacy and any term in the election `name`. A successor need not wait for the lease. */
  async leaveElection(name: string, options: WaitOptions = {}): Promise<void> {
    await this.#reconnector.changeMembership("leave", getElectionGroup(name), options);
  }

  /** Returns the fencing token if this connection leads the election `name` now, even before `deposed` is received. */
  getFencingToken(name: string): bigint | undefined {
    return this.#reconnector.getFencingToken(name);
  }

  /** Ends every term, and continues like `Connection.close`. It also reports unreceived `unknownSends`. */
  close(options: WaitOptions = {}): Promise<void> {
    return this.#closer.close(options);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  [Symbol.asyncIterator](): AsyncIterator<ReconnectingEvent, undefined> {
    return this.#receiver.createIterator();
  }
}
