/**
 * The state of a reconnecting connection. `takeEvent` moves it between its states, and if it resumes, so does each change
 * while a request or an unconfirmed send waits.
 *
 * States: waiting for `retryTime`, connecting, connected (a member), and closed.
 */

import { Channel, type Failure, isEndingFailure, type RequestHooks } from "./channel.js";
import { type Closable, recordSendFailure } from "./closer.js";
import { Elections } from "./elections.js";
import {
  ClosedError,
  DisconnectedError,
  LeaseDeniedError,
  NotConnectedError,
  OutcomeUnknownError,
  ReceiveBufferFullError,
  RejectedError,
  SendDeniedError,
} from "./errors.js";
import { EventQueue } from "./event-queue.js";
import type { ConnectionEvent, Member, ReconnectingEvent } from "./events.js";
import { encodeChange } from "./frames.js";
import { MemberTable } from "./member-table.js";
import { Memberships } from "./memberships.js";
import type { EventSource } from "./receiver.js";
import { Resumption } from "./resumption.js";
import { SendLog } from "./send-log.js";
import { type Cursor, getTargetKey, type Start, type Target } from "./subscriptions.js";
import type { ConnectTarget, Listener } from "./transport.js";
import { validateWaitOptions, type WaitOptions } from "./waits.js";

const MIN_RETRY_DELAY_MS = 10;
const MAX_RETRY_DELAY_MS = 500;
// Between two checks of a receive for the end of the connection behind its events.
const HANGUP_CHECK_INTERVAL_MS = 500;

function isPermanentFailure(error: Error): boolean {
  return error instanceof RejectedError && (error.reason === "unsupported_version" || error.reason === "invalid_name");
}

export class Reconnector implements EventSource<ReconnectingEvent>, Closable {
  readonly elections = new Elections((change) => this.#queueEvent(change));

  readonly #events = new EventQueue();
  readonly #members = new MemberTable();
  readonly #memberships = new Memberships();
  readonly #sends: SendLog;
  /** Undefined without the option. */
  readonly #resumption: Resumption | undefined;
  readonly #channel: Channel;
  #member: Member | undefined;
  #isClosed = false;
  /** The application's cursor at the start of `close`, which discards events and can reconnect. */
  #finalCursor: Cursor | undefined;
  #isConnecting = false;
  #retryTime = 0;
  #retryDelayMs = MIN_RETRY_DELAY_MS;
  #retryTimer: NodeJS.Timeout | undefined;
  #reportedFailure: string | undefined;
  /** The channel reports changes within a transition, which must not start another one. */
  #isInTransition = false;
  #hasDeferredChange = false;
  #hangupCheckTime = 0;
  /** Whether the last such check has found no usable connection. */
  #wasDisconnected = false;

  constructor(
    target: ConnectTarget,
    { resume, receiveOwnMessages }: { resume: boolean; receiveOwnMessages: boolean },
    private readonly listener: Listener,
  ) {
    this.#sends = new SendLog(resume);
    this.#resumption = resume ? new Resumption(this.#memberships, this.#sends, receiveOwnMessages) : undefined;
    this.#channel = new Channel(target, { ...listener, handleChange: () => this.#handleChange() }, this.#resumption);
  }

  get member(): Member | undefined {
    return this.#isClosed ? undefined : this.#member;
  }

  getMembers(group: string): Member[] | undefined {
    return this.#members.getMembers(group);
  }

  getFencingToken(name: string): bigint | undefined {
    const isOpen = this.member !== undefined && this.#channel.session.endError === undefined;
    const token = isOpen ? this.elections.getToken(name) : undefined;
    return token === undefined || this.#channel.hasHangup() ? undefined : token;
  }

  getLastCursor(): Cursor | undefined {
    if (this.#isClosed) return this.#finalCursor;
    const entry = this.#events.first;
    return entry === undefined ? this.#getStreamCursor() : entry.earlierCursor;
  }

  /** `onFailure` is called as soon as the result is known. */
  submitSend(frame: Buffer, options: WaitOptions, onFailure: (error: unknown) => void): Promise<number> {
    this.#requireConnection();
    return this.#channel.submitRequest(frame, options, {
      complete: (failure) => {
        if (failure === undefined) return this.#sends.recordSend(frame, this.#channel.session);
        onFailure(failure.error);
        throw this.#convertFailure(failure);
      },
    });
  }

  submitFlush(options: WaitOptions): Promise<void> {
    this.#requireConnection();
    const resumption = this.#resumption;
    const earlierUnknownSends = resumption?.unknownSends;
    return this.#channel.submitRequest(undefined, options, {
      complete: (failure) => {
        if (failure !== undefined) throw this.#convertFailure(failure);
        // Another call has reported them while the flush waited.
        if (resumption !== undefined && resumption.unknownSends !== earlierUnknownSends) {
          throw new OutcomeUnknownError(resumption.unknownSends);
        }
      },
    });
  }

  /** The change also succeeds without a connection. `onSuccess` is called in the order of the requests. */
  async changeMembership(type: "join" | "leave", target: Target, options: WaitOptions, onSuccess?: () => void) {
    const frame = encodeChange(type, target);
    const hooks: RequestHooks<void> = {
      // A resumption writes the changes by itself. The daemon can refuse a repeated join of a member.
      isRedundant: () => this.#resumption !== undefined || (type === "join" && this.#memberships.isJoined(target)),
      complete: (failure) => {
        if (failure !== undefined) {
          if (this.#isClosed || !isEndingFailure(failure)) throw failure.error;
          this.#channel.hasUnsentChange = true;
        }
        if (type === "join") this.#resumption?.reserveJoins("now", [target], this.#member !== undefined);
        this.#recordChange(type, target);
        onSuccess?.();
      },
    };
    this.#requireOpen();
    if (this.#member ?? this.#resumption) return this.#channel.submitRequest(frame, options, hooks);
    validateWaitOptions(options);
    hooks.complete();
  }

  async subscribe(frame: Buffer, start: Start, targets: readonly Target[], options: WaitOptions): Promise<unknown> {
    const resumption = this.#resumption;
    if (resumption === undefined) {
      if (start !== "now") throw new RangeError("after is set, which needs the option resume");
      return Promise.all(targets.map((target) => this.changeMembership("join", target, options)));
    }
    return this.#channel.submitRequest(frame, options, {
      isRedundant: () => true,
      complete: (failure) => {
        if (failure !== undefined) throw failure.error;
        resumption.reserveJoins(start, targets, this.#member !== undefined);
        for (const target of targets) this.#recordChange("join", target);
      },
    });
  }

  takeEvent(): ReconnectingEvent | undefined {
    this.#requireOpen();
    this.#isInTransition = true;
    try {
      if (this.#resumption !== undefined && performance.now() >= this.#hangupCheckTime) this.#reconnectBehindEvents();
      const event = this.#advanceToEvent();
      if (event !== undefined && event.type !== "message") this.#handleReceivedEvent(event);
      return event;
    } finally {
      this.#isInTransition = false;
    }
  }

  pollSocket(): boolean {
    return this.#channel.pollSocket();
  }

  getWakeupDelayMs(): number {
    const isWaiting = this.#member === undefined && !this.#isConnecting;
    return isWaiting ? this.#retryTime - performance.now() : this.elections.getScanDelayMs();
  }

  beginClose(): Channel | undefined {
    const { isEndReported } = this.#channel;
    this.#finalCursor = this.getLastCursor();
    this.#isClosed = true;
    this.#resumption?.beginClose();
    this.#channel.beginClose();
    if (isEndReported && this.#resumption === undefined) return undefined;
    this.#events.throwUnreportedLoss();
    return this.#channel;
  }

  disconnect(): void {
    clearTimeout(this.#retryTimer);
    this.#channel.disconnect();
  }

  #handleReceivedEvent(event: ReconnectingEvent): void {
    this.#members.applyEvent(event);
    if (event.type === "connection_lost" && event.unknownSends.length > 0) recordSendFailure(event.cause);
    else if (event.type === "outcome_unknown") recordSendFailure(new OutcomeUnknownError(event.unknownSends));
  }

  #requireOpen(): void {
    if (this.#isClosed) throw new ClosedError();
  }

  #requireConnection(): void {
    this.#requireOpen();
    if (this.#member !== undefined || this.#resumption !== undefined) return;
    this.#channel.markEndReported();
    throw new NotConnectedError();
  }

  #convertFailure(failure: Failure): unknown {
    const { error } = failure;
    return isEndingFailure(failure) && !this.#isClosed ? new NotConnectedError({ cause: error }) : error;
  }

  /** Returns the cursor after the queued events. */
  #getStreamCursor(): Cursor | undefined {
    const start = this.#resumption?.start;
    return this.#channel.session.lastCursor ?? (typeof start === "object" ? start : undefined);
  }

  #queueEvent(event: ReconnectingEvent): void {
    this.#events.addEvent(event, this.#getStreamCursor());
  }

  #recordChange(type: "join" | "leave", target: Target): void {
    const memberships = this.#memberships;
    const key = getTargetKey(target);
    const hasEffect = type === "join" ? !memberships.isJoined(target) : memberships.targets.has(key);
    if (hasEffect) this.#resumption?.recordChange(type, target, this.#member !== undefined);
    if (type === "leave") this.elections.removeElection(key);
    else if (hasEffect && this.#member !== undefined) memberships.recordJoin(target);
    memberships.recordChange(type, target);
  }

  #handleChange(): void {
    if (!this.#isInTransition) {
      this.listener.handleChange();
      if (this.#needsRestoration()) this.#restoreConnection();
    } else if (!this.#hasDeferredChange) {
      this.#hasDeferredChange = true;
      queueMicrotask(() => {
        this.#hasDeferredChange = false;
        this.#handleChange();
      });
    }
  }

  #needsRestoration(): boolean {
    const channel = this.#channel;
    return channel.isReconnecting && (channel.hasWaitingRequest || !this.#sends.isConfirmed(channel.session));
  }

  /** The events of an ended connection precede the next one. */
  #restoreConnection(): void {
    this.#isInTransition = true;
    try {
      while (this.#needsRestoration() && (this.#member ? this.#readEventAhead(this.#member) : this.#advanceAttempt()));
    } catch (error) {
      this.#channel.failRequests(error);
    } finally {
      this.#isInTransition = false;
    }
    clearTimeout(this.#retryTimer);
    if (this.#member === undefined && !this.#isConnecting) {
      this.#retryTimer = setTimeout(() => this.#handleChange(), Math.max(this.getWakeupDelayMs(), 0));
    }
    this.listener.handleChange();
  }

  /** Advances a reconnection that unreceived events have delayed since the last check, or the cursor could expire. */
  #reconnectBehindEvents(): void {
    const channel = this.#channel;
    const wasDisconnected = this.#wasDisconnected;
    this.#hangupCheckTime = performance.now() + HANGUP_CHECK_INTERVAL_MS;
    this.#wasDisconnected = this.#member === undefined ? this.#events.first !== undefined : channel.hasHangup();
    if (this.#wasDisconnected) this.elections.endTerms();
    if (!(wasDisconnected && this.#wasDisconnected)) return;
    try {
      while (
        channel.isReconnecting &&
        (this.#member ? this.#readEventAhead(this.#member) || channel.pollSocket() : this.#advanceAttempt())
      );
    } catch (error) {
      if (!(error instanceof ReceiveBufferFullError)) throw error;
    }
  }

  /** Returns whether the state has changed. */
  #readEventAhead({ connectionId }: Member): boolean {
    const { session } = this.#channel;
    this.elections.endTerms();
    if (!this.#isClosed && this.#events.exceedsLimit(session.maxReadAheadBytes)) {
      throw new ReceiveBufferFullError("the events before the next connection");
    }
    const earlierCursor = this.#getStreamCursor();
    const { reportedDenialCount } = session;
    let event: ConnectionEvent | undefined;
    try {
      event = this.#takeChannelEvent();
    } catch {
      // A later call reports the denial.
      session.reportedDenialCount = reportedDenialCount;
      return true;
    }
    if (event === undefined) {
      if (session.endError === undefined) return false;
      this.#recordLoss(session.endError, connectionId);
    } else if (!this.#consumeEvent(event, connectionId)) {
      this.#events.addEvent(event, earlierCursor);
    }
    return true;
  }

  /** Returns undefined if the next event needs a wait. */
  #advanceToEvent(): ReconnectingEvent | undefined {
    const channel = this.#channel;
    for (;;) {
      const { session } = channel;
      const member = this.#member;
      if (member !== undefined && this.elections.getScanDelayMs() <= 0) this.#scanElections(false);
      // An ended connection has no event for these denials.
      if (session.reportedDenialCount < session.earlierDenialCount) throw session.takeDenialError();
      if (this.#events.first !== undefined) return this.#events.removeEvent();
      if (this.#resumption?.takeUnreportedOutcome()) {
        return { type: "outcome_unknown", unknownSends: this.#resumption.unknownSends };
      }
      if (member === undefined) {
        if (!this.#advanceAttempt()) return undefined;
        continue;
      }
      const event = this.#takeChannelEvent();
      if (event !== undefined) {
        if (!this.#consumeEvent(event, member.connectionId)) return event;
      } else if (session.endError !== undefined) {
        this.#recordLoss(session.endError, member.connectionId);
      } else if (!this.elections.hasDeferredClaim) {
        return undefined;
      } else if (!channel.pollSocket()) {
        this.#scanElections(true);
      }
    }
  }

  #scanElections(isDrained: boolean): void {
    this.elections.scanElections((frame) => this.#channel.tryRequest(frame), isDrained);
  }

  #takeChannelEvent(): ConnectionEvent | undefined {
    try {
      return this.#channel.takeEvent();
    } catch (error) {
      const isDenial = error instanceof SendDeniedError || error instanceof LeaseDeniedError;
      if (isDenial && error.group !== undefined) this.elections.handleDenial(error.group);
      throw error;
    }
  }

  /** Updates the memberships and the elections, and returns whether `event` is not for the application. */
  #consumeEvent(event: ConnectionEvent, ownId: bigint): boolean {
    if (event.type === "message") {
      return this.#resumption?.isIgnoredMessage(event) || this.elections.handleEvent(event, ownId, false);
    }
    const memberships = this.#memberships;
    const removal = memberships.handleEvent(event, ownId);
    if (removal?.isRefused) this.elections.removeElection(removal.key);
    if (removal !== undefined) this.#resumption?.handleRemoval(removal.key);
    const isConsumed = this.elections.handleEvent(event, ownId, memberships.isSupersededView(event));
    if (memberships.hasPendingFrame) this.#channel.advanceRequests();
    return isConsumed;
  }

  /** The channel must have no more events. */
  #recordLoss(cause: Error, connectionId: bigint): void {
    const { session } = this.#channel;
    this.elections.withdrawCandidacies();
    this.#scheduleAttempt();
    this.#member = undefined;
    this.#resumption?.handleEnd(session, connectionId);
    if (cause instanceof DisconnectedError && cause.reason === "slow_reader") this.#memberships.handleOverflow();
    this.#queueEvent({ type: "connection_lost", cause, unknownSends: this.#sends.handleEnd(session, connectionId) });
    this.#channel.advanceRequests();
  }

  #scheduleAttempt(): void {
    this.#channel.resetConnection();
    this.#isConnecting = false;
    this.#retryTime = performance.now() + this.#retryDelayMs;
    this.#retryDelayMs = Math.min(2 * this.#retryDelayMs, MAX_RETRY_DELAY_MS);
  }

  /** Returns whether the attempt has ended. */
  #advanceAttempt(): boolean {
    if (!this.#isConnecting) {
      if (performance.now() < this.#retryTime) return false;
      this.#isConnecting = true;
      this.#channel.startConnection();
    }
    const { member, generation, endError } = this.#channel.session;
    if (member !== undefined && (this.#resumption === undefined || generation !== 0n)) {
      this.#openConnection(member);
      return true;
    }
    // The notice follows that WELCOME. No successor could learn the outcome of a send that preceded it.
    const cause = member === undefined ? endError : new DisconnectedError("no_quorum");
    if (cause === undefined) return false;
    this.#scheduleAttempt();
    if (isPermanentFailure(cause)) throw cause;
    if (cause.message !== this.#reportedFailure) this.#queueEvent({ type: "connect_failed", cause });
    this.#reportedFailure = cause.message;
    return true;
  }

  #openConnection(member: Member): void {
    this.#member = member;
    this.#retryDelayMs = MIN_RETRY_DELAY_MS;
    this.#reportedFailure = undefined;
    this.#memberships.startRejoin();
    this.#resumption?.openConnection(this.#channel.session);
    this.#queueEvent({ type: "connected", member });
    this.#channel.openConnection(this.#resumption ?? this.#memberships);
    this.#channel.advanceRequests();
  }
}
