/**
 * The state of a reconnecting connection. Only `takeEvent` moves it between its states.
 *
 * States: waiting for `retryTime` (no channel), connecting (a channel, no member), connected, and closed. Invariant:
 * each connection has its own channel, so no request continues on a later connection.
 */

import { Channel, type RequestHooks } from "./channel.js";
import type { Closable } from "./closer.js";
import { Elections } from "./elections.js";
import {
  ClosedError,
  DisconnectedError,
  isEndingError,
  LeaseDeniedError,
  NotConnectedError,
  RejectedError,
  SendDeniedError,
} from "./errors.js";
import type { ConnectionEvent, Member, ReconnectingEvent } from "./events.js";
import { encodeMembershipChange } from "./frames.js";
import { Memberships } from "./memberships.js";
import { Queue } from "./queue.js";
import type { EventSource } from "./receiver.js";
import type { ConnectTarget, Listener } from "./transport.js";
import { validateWaitOptions, type WaitOptions } from "./waits.js";

const MIN_RETRY_DELAY_MS = 10;
const MAX_RETRY_DELAY_MS = 500;

function isPermanentFailure(error: Error): boolean {
  return error instanceof RejectedError && (error.reason === "unsupported_version" || error.reason === "invalid_name");
}

export class Reconnector implements EventSource<ReconnectingEvent>, Closable {
  member: Member | undefined;
  /** The library's own events: at most two for each term, and one for each connection. */
  readonly #events = new Queue<ReconnectingEvent>();
  readonly elections = new Elections((change) => this.#events.push(change));

  readonly #memberships = new Memberships();
  #channel: Channel | undefined;
  #isClosed = false;
  #retryTime = 0;
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  #reportedFailure: string | undefined;
  /** Whether a call has failed because of the end of the last connection. */
  #isLossReported = false;
  #nextSendId = 0;
  /** For each of the latest sends that is not known to be ordered, `sentBytes` after it. The window bounds them. */
  #unconfirmedOffsets = new Queue<number>();

  constructor(
    private readonly target: ConnectTarget,
    private readonly listener: Listener,
  ) {}

  getMembers(group: string): Member[] | undefined {
    return this.member && this.#channel?.session.getMembers(group);
  }

  getFencingToken(name: string): bigint | undefined {
    const isOpen = this.member !== undefined && this.#channel?.session.endError === undefined;
    return isOpen ? this.elections.getToken(name) : undefined;
  }

  /** `onFailure` is called as soon as the result is known. */
  submitSend(frame: Buffer, options: WaitOptions, onFailure: (error: unknown) => void): Promise<number> {
    const channel = this.#getConnectedChannel();
    return channel.submitRequest(frame, options, {
      complete: (failure) => {
        if (failure !== undefined) {
          onFailure(failure.error);
          throw this.#convertError(failure.error);
        }
        this.#removeConfirmedOffsets(channel);
        this.#unconfirmedOffsets.push(channel.session.sentBytes);
        return this.#nextSendId++;
      },
    });
  }

  submitFlush(options: WaitOptions): Promise<void> {
    return this.#getConnectedChannel().submitRequest(undefined, options, {
      complete: (failure) => {
        if (failure !== undefined) throw this.#convertError(failure.error);
      },
    });
  }

  /** The change also succeeds without a connection. `onSuccess` is called in the order of the requests. */
  async changeMembership(type: "join" | "leave", group: string, options: WaitOptions, onSuccess?: () => void) {
    const frame = encodeMembershipChange(type, group);
    const memberships = this.#memberships;
    const channel = this.member && this.#channel;
    const hooks: RequestHooks<void> = {
      // The daemon can refuse a repeated join although the connection stays a member.
      isRedundant: () => type === "join" && memberships.isJoined(group),
      complete: (failure) => {
        if (failure !== undefined && channel !== undefined) {
          if (this.#isClosed || !isEndingError(failure.error)) throw this.#convertError(failure.error);
          channel.hasUnsentChange = true;
        }
        if (type === "leave") this.elections.removeElection(group);
        else if (channel !== undefined && !memberships.isJoined(group)) memberships.recordJoin(group);
        memberships.recordChange(type, group);
        onSuccess?.();
      },
    };
    this.#requireOpen();
    if (channel !== undefined) return channel.submitRequest(frame, options, hooks);
    validateWaitOptions(options);
    hooks.complete();
  }

  takeEvent(): ReconnectingEvent | undefined {
    for (;;) {
      this.#requireOpen();
      const { member } = this;
      const channel = member && this.#channel;
      if (channel !== undefined && this.elections.getScanDelayMs() <= 0) this.#scanElections(channel, false);
      if (this.#events.length > 0) return this.#events.shift();
      if (member === undefined || channel === undefined) {
        if (!this.#advanceAttempt()) return undefined;
        continue;
      }
      const event = this.#takeChannelEvent(channel);
      if (event !== undefined) {
        if (!this.#consumeEvent(event, channel, member.connectionId)) return event;
      } else if (channel.session.endError !== undefined) {
        this.#recordLoss(channel, channel.session.endError);
      } else if (!this.elections.hasDeferredClaim) {
        return undefined;
      } else if (!channel.pollSocket()) {
        this.#scanElections(channel, true);
      }
    }
  }

  pollSocket(): boolean {
    return this.#channel?.pollSocket() ?? false;
  }

  getWakeupDelayMs(): number {
    return this.#channel === undefined ? this.#retryTime - performance.now() : this.elections.getScanDelayMs();
  }

  beginClose(): Channel | undefined {
    const channel = this.member && this.#channel;
    const isReported = channel?.isEndReported ?? this.#isLossReported;
    this.#isClosed = true;
    this.member = undefined;
    this.#channel?.beginClose();
    this.listener.handleChange();
    if (isReported) return undefined;
    for (const event of this.#events.toArray()) {
      if (event.type === "connection_lost" && event.unknownSends.length > 0) throw event.cause;
    }
    return channel;
  }

  disconnect(): void {
    this.#channel?.disconnect();
  }

  #requireOpen(): void {
    if (this.#isClosed) throw new ClosedError();
  }

  #getConnectedChannel(): Channel {
    this.#requireOpen();
    if (this.member !== undefined && this.#channel !== undefined) return this.#channel;
    this.#isLossReported = true;
    throw new NotConnectedError();
  }

  #convertError(error: unknown): unknown {
    return isEndingError(error) && !this.#isClosed ? new NotConnectedError({ cause: error }) : error;
  }

  #scanElections(channel: Channel, isDrained: boolean): void {
    this.elections.scanElections((frame) => channel.tryRequest(frame), isDrained);
  }

  #takeChannelEvent(channel: Channel): ConnectionEvent | undefined {
    try {
      return channel.takeEvent();
    } catch (error) {
      const isDenial = error instanceof SendDeniedError || error instanceof LeaseDeniedError;
      if (isDenial && error.group !== undefined) this.elections.handleDenial(error.group);
      throw error;
    }
  }

  /** Updates the memberships and the elections, and returns whether `event` is not for the application. */
  #consumeEvent(event: ConnectionEvent, channel: Channel, ownId: bigint): boolean {
    const memberships = this.#memberships;
    const refusedGroup = memberships.handleEvent(event, ownId);
    if (refusedGroup !== undefined) this.elections.removeElection(refusedGroup);
    const isConsumed = this.elections.handleEvent(event, ownId, memberships.isSupersededView(event));
    if (event.type !== "message" && memberships.hasPendingJoin) channel.advanceRequests();
    return isConsumed;
  }

  #removeConfirmedOffsets({ session }: Channel): void {
    while ((this.#unconfirmedOffsets.first ?? Infinity) <= session.confirmedBytes) this.#unconfirmedOffsets.shift();
  }

  /** The channel must have no more events. */
  #recordLoss(channel: Channel, cause: Error): void {
    // No flush covers an earlier connection, so the denials that its end has discarded are reported here.
    const denialError = channel.session.takeDenialError();
    if (denialError !== undefined) throw denialError;
    this.#removeConfirmedOffsets(channel);
    const { length } = this.#unconfirmedOffsets;
    const unknownSends = Array.from({ length }, (_, index) => this.#nextSendId - length + index);
    this.#unconfirmedOffsets = new Queue();
    if (cause instanceof DisconnectedError && cause.reason === "slow_reader") this.#memberships.handleOverflow();
    this.elections.withdrawCandidacies();
    this.#events.push({ type: "connection_lost", cause, unknownSends });
    this.#isLossReported = channel.isEndReported;
    this.member = undefined;
    this.#scheduleAttempt();
  }

  #scheduleAttempt(): void {
    this.#channel?.disconnect();
    this.#channel = undefined;
    this.#retryTime = performance.now() + this.#retryDelayMs;
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  /** Returns whether the attempt has ended. */
  #advanceAttempt(): boolean {
    if (this.#channel === undefined && performance.now() < this.#retryTime) return false;
    this.#channel ??= new Channel(this.target, this.listener);
    const { member, endError } = this.#channel.session;
    if (member !== undefined) {
      this.member = member;
      this.#retryDelayMs = MIN_RETRY_DELAY_MS;
      this.#reportedFailure = undefined;
      this.#events.push({ type: "connected", member });
      this.#memberships.startRejoin();
      this.#channel.pendingJoins = this.#memberships;
      this.#channel.advanceRequests();
      return true;
    }
    if (endError === undefined) return false;
    this.#scheduleAttempt();
    if (isPermanentFailure(endError)) throw endError;
    if (endError.message !== this.#reportedFailure) this.#events.push({ type: "connect_failed", cause: endError });
    this.#reportedFailure = endError.message;
    return true;
  }
}
