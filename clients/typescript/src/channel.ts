/**
 * The requests of a client: their order, flow control, confirmation, and the wait of `close`.
 *
 * A request is queued, then partly written, then settled. A flush leaves the queue for `confirmations` instead.
 * Invariant: only the first queued request is written, and it succeeds exactly if its last byte is in the socket.
 * The end of a connection fails the requests, unless the client resumes. They then wait for the next one.
 */

import { recordSendFailure } from "./closer.js";
import {
  ClosedError,
  ClosingError,
  isEndingError,
  OutcomeUnknownError,
  ReceiveBufferFullError,
  RefusedError,
  SendDeniedError,
  TimeoutError,
} from "./errors.js";
import type { ConnectionEvent, Refusal } from "./events.js";
import { encodeFlush, FrameType, getCostBytes, getFrameType } from "./frames.js";
import { Queue } from "./queue.js";
import type { Resumption } from "./resumption.js";
import type { Session } from "./session.js";
import { isTimeSliceUsed } from "./time-slice.js";
import { type ConnectTarget, type Listener, Transport } from "./transport.js";
import { PendingCall, validateWaitOptions, type WaitOptions } from "./waits.js";

// Bounds the requests of an application that does not await them.
const MAX_QUEUED_BYTES = 64 << 20;
// Covers one socket buffer, behind which a credit can be.
const MAX_POLL_READ_COUNT = 10;

export interface Failure {
  readonly error: unknown;
  /** Whether `error` is a timeout or a signal's reason, which can be the error of any connection. */
  readonly isCancellation?: true;
}

/** Returns whether the end of its connection has failed a request. */
export function isEndingFailure(failure: Failure | undefined): boolean {
  return !failure?.isCancellation && isEndingError(failure?.error);
}

export interface RequestHooks<Result> {
  /** Called when the request is the first. If it returns true, the request succeeds without being written. */
  isRedundant?(): boolean;
  /** Called in request order, with the failure if there is one. Returns or throws the call's result. */
  complete(failure?: Failure): Result;
}

export const DEFAULT_HOOKS: RequestHooks<void> = {
  complete(failure) {
    if (failure !== undefined) throw failure.error;
  },
};

/** What a reconnecting connection repeats. These frames precede the application's requests. */
export interface PendingFrames {
  readonly hasPendingFrame: boolean;
  /** Returns undefined if there is none, or if the next one waits for the daemon's answers. */
  getDueFrame(isBeforeRequest: boolean): Buffer | undefined;
  /** The socket has taken at least one byte of the due frame, which ends at `endBytes`. */
  markFrameWritten(requestIndex: number, endBytes: number): void;
}

interface Request {
  /** A flush has none. */
  readonly frame: Buffer | undefined;
  readonly hooks: RequestHooks<unknown>;
  readonly call: PendingCall<unknown>;
  /** Another call can report a denial while a flush waits, and the flush must still report it. */
  readonly reportedDenialCount: number;
  /** A timeout or a cancellation has no effect while the frame is partly written, so the request keeps it. */
  isExpired?: boolean;
  cancellation?: Failure;
}

function isSend({ frame }: Request): boolean {
  return frame !== undefined && getFrameType(frame) === FrameType.send;
}

function getQueuedBytes({ frame }: Request): number {
  return frame === undefined ? 0 : getCostBytes(frame);
}

export class Channel {
  /** That of the current connection, or of the current or next attempt. */
  session: Session;
  /** Whether a caller has learned of the connection's end, which `close` then does not report. */
  isEndReported = false;
  /** Whether this connection has ended before it accepted a join or leave, which no flush can then confirm. */
  hasUnsentChange = false;

  #transport: Transport;
  #pendingFrames: PendingFrames | undefined;
  /** Undefined unless the requests outlast their connection. */
  #resumption: Resumption | undefined;
  /** Whether the owner has accepted the handshake. */
  #isOpen = false;
  #openCount = 0;
  #requests = new Queue<Request>();
  #queuedBytes = 0;
  #partialRequest: Request | undefined;
  /** The queued requests whose timeout has expired. They are refused once the first request has a refusal. */
  readonly #expiredRequests = new Set<Request>();
  /** For each waiting flush, the value of `confirmedBytes` that completes it. */
  readonly #confirmations = new Map<Request, number>();
  #flushTargetBytes = 0;
  #flushRequestedBytes = 0;
  #lastSendBytes = 0;
  #refusedCount = 0;
  #isClosing = false;
  /** The first failure of a send that was queued when `close` began. */
  #closeFailure: Failure | undefined;

  /** `listener` knows the waiting receives. */
  constructor(
    private readonly target: ConnectTarget,
    private readonly listener: Listener,
    resumption?: Resumption,
  ) {
    this.#resumption = resumption;
    this.#transport = this.#createTransport();
    this.session = this.#transport.session;
  }

  get isWritable(): boolean {
    return this.#isOpen && !this.#transport.isWriteClosed;
  }

  /** Whether a request needs the next connection, which only the event loop can make. */
  get isReconnecting(): boolean {
    return this.#resumption !== undefined && !this.isWritable;
  }

  get hasWaitingRequest(): boolean {
    return this.#requests.length + this.#confirmations.size > 0;
  }

  startConnection(): void {
    this.#transport.startConnection();
  }

  hasHangup(): boolean {
    return this.#transport.hasHangup();
  }

  /** Allows requests to be written, after the handshake. */
  openConnection(pendingFrames?: PendingFrames): void {
    this.#pendingFrames = pendingFrames;
    this.#isOpen = true;
    this.#openCount++;
    this.isEndReported = false;
    this.hasUnsentChange = false;
  }

  /** Closes the socket, and prepares the next connection. */
  resetConnection(): void {
    this.#transport.endConnection(new ClosedError());
    this.advanceRequests();
    const requests = this.#listRequests();
    this.#confirmations.clear();
    this.#requests = new Queue();
    for (const request of requests) this.#requests.push(request);
    const { earlierDenialCount, ownDenialCount, reportedDenialCount } = this.session;
    this.#transport = this.#createTransport();
    this.session = this.#transport.session;
    this.session.earlierDenialCount = earlierDenialCount + ownDenialCount;
    this.session.reportedDenialCount = reportedDenialCount;
    if (this.#isClosing) this.session.discardEvents();
    this.#isOpen = false;
    this.#flushTargetBytes = 0;
    this.#flushRequestedBytes = 0;
    this.#lastSendBytes = 0;
    this.#refusedCount = 0;
  }

  /** It must precede the rejection of a call. An exit before the handlers of that can run must still report a loss. */
  markEndReported(): void {
    const openCount = this.#openCount;
    queueMicrotask(() => {
      // The rejection says nothing of a connection that has opened since.
      if (this.#openCount === openCount) this.isEndReported = true;
    });
  }

  /** Rejects the requests that wait for the next connection. */
  failRequests(error: unknown): void {
    for (const request of this.#listRequests()) {
      this.#settleRequest(request, request.hooks.isRedundant?.() ? undefined : { error });
    }
  }

  /** Queues a request, or a flush if `frame` is undefined. */
  submitRequest<Result>(frame: Buffer | undefined, options: WaitOptions, hooks: RequestHooks<Result>): Promise<Result> {
    validateWaitOptions(options);
    if (this.#isClosing) throw new ClosedError();
    if (frame !== undefined && this.#queuedBytes >= MAX_QUEUED_BYTES) throw this.#countRefusal("send_window_full");
    return new Promise((resolve, reject) => {
      const call = new PendingCall(resolve as (result: unknown) => void, reject);
      const request = { frame, hooks, call, reportedDenialCount: this.session.reportedDenialCount };
      this.#requests.push(request);
      this.#queuedBytes += getQueuedBytes(request);
      if (this.#requests.length === 1) {
        if (this.#transport.isSenderReadDue) this.#transport.readSocket();
        if (isTimeSliceUsed()) setImmediate(() => this.advanceRequests());
        else this.advanceRequests();
      }
      call.startWait(
        options,
        () => {
          // A loop of requests with a timeout of 0 must let the event loop connect.
          if (this.isReconnecting) setImmediate(() => this.#expireRequest(request, options));
          else this.#expireRequest(request, options);
        },
        (reason) => this.#withdrawRequest(request, reason),
      );
    });
  }

  /** Writes a request of the library itself if that needs no wait, and returns whether it did. */
  tryRequest(frame: Buffer): boolean {
    return this.session.getRefusal(frame) === undefined && this.#transport.startFrame(frame);
  }

  /** See `Session.takeEvent`. */
  takeEvent(): ConnectionEvent | undefined {
    const earlierError = this.session.endError;
    try {
      return this.session.takeEvent();
    } finally {
      const { endError } = this.session;
      if (endError !== undefined && endError !== earlierError) {
        this.#transport.endConnection(endError);
        this.advanceRequests();
      }
      this.#transport.updateReading();
    }
  }

  /** Reads once without waiting, and returns whether the state changed. */
  pollSocket(): boolean {
    const hasChanged = this.#transport.readSocket();
    this.advanceRequests();
    return hasChanged;
  }

  /** Writes what the socket and flow control allow, and settles the calls whose result is known. */
  advanceRequests(): void {
    let refusal = this.#writeFrames();
    let readCount = 0;
    while (refusal !== undefined && this.#expiredRequests.size > 0) {
      if (readCount++ >= MAX_POLL_READ_COUNT || !this.#transport.readSocket()) this.#refuseExpiredRequests(refusal);
      refusal = this.#writeFrames();
    }
    while (refusal !== undefined && this.#isBlockedByEvents(refusal) && this.#partialRequest === undefined) {
      const request = this.#requests.first;
      if (request === undefined) break;
      this.#settleRequest(request, { error: new ReceiveBufferFullError() });
      refusal = this.#writeFrames();
    }
    if (this.#confirmations.size > 0) this.#settleConfirmations();
    this.#transport.updateReading(refusal !== undefined || this.#confirmations.size > 0);
    this.listener.handleChange();
  }

  /** From now on, no request is queued and every event is discarded. */
  beginClose(): void {
    this.#isClosing = true;
    this.session.discardEvents();
    this.advanceRequests();
  }

  /** Returns whether the queued requests are written and the sends are ordered. Throws if a send can be lost. */
  confirmLastSends(): boolean {
    const resumption = this.#resumption;
    if (this.#requests.length > 0 || resumption?.sends.isConfirmed(this.session) === false) return false;
    if (this.session.confirmedBytes < this.#lastSendBytes) {
      if (this.session.endError !== undefined) throw this.session.endError;
      return false;
    }
    if (resumption?.takeUnreportedOutcome()) throw new OutcomeUnknownError(resumption.unknownSends);
    if (this.#closeFailure !== undefined) throw this.#closeFailure.error;
    const denialError = this.session.takeDenialError();
    if (denialError !== undefined) throw denialError;
    return true;
  }

  /** Closes the socket at once, and rejects the waiting calls. */
  disconnect(): void {
    this.#resumption = undefined;
    this.#transport.endConnection(new ClosedError());
    this.session.discardEvents();
    this.advanceRequests();
  }

  #createTransport(): Transport {
    return new Transport(this.target, {
      handleChange: () => this.advanceRequests(),
      hasWaitingCall: () => this.hasWaitingRequest || this.#isClosing || this.listener.hasWaitingCall(),
    });
  }

  #listRequests(): Request[] {
    return [...this.#confirmations.keys(), ...this.#requests.toArray()];
  }

  /**
   * A resuming client makes space in the buffer of a connection that has ended. Unlike a credit or an outcome, the first
   * cursor can be beyond the receive window, so that wait fails at the receive limit.
   */
  #isBlockedByEvents(refusal?: Refusal): boolean {
    const { bufferedBytes, receiveLimitBytes, maxBufferedBytes, hasProgress } = this.session;
    const awaitsEvent = refusal === "reconnecting" && !hasProgress;
    return bufferedBytes >= (awaitsEvent ? receiveLimitBytes : maxBufferedBytes) && !this.isReconnecting;
  }

  /** Returns why the next request cannot be written, unless that is only a briefly full socket. */
  #writeFrames(): Refusal | undefined {
    const transport = this.#transport;
    while (transport.finishFrame() && !transport.isWriteClosed) {
      if (this.#partialRequest !== undefined) this.#settleRequest(this.#partialRequest);
      this.#settleLocalRequests();
      if (!this.#isOpen) break;
      if (this.#isFlushFrameDue()) {
        if (!transport.startFrame(encodeFlush(this.#refusedCount))) break;
        this.#flushRequestedBytes = this.session.sentBytes;
        continue;
      }
      const request = this.#requests.first;
      if (request?.hooks.isRedundant?.()) {
        this.#settleRequest(request);
        continue;
      }
      const dueFrame = this.#pendingFrames?.getDueFrame(request !== undefined);
      if (request !== undefined && dueFrame === undefined && this.#pendingFrames?.hasPendingFrame) {
        if (this.#resumption !== undefined) return "reconnecting";
        this.#settleRequest(request, { error: new ReceiveBufferFullError("the views of the repeated joins") });
        continue;
      }
      const frame = dueFrame ?? request?.frame;
      if (frame === undefined) {
        if (request === undefined) return undefined;
        this.#awaitConfirmation(request);
        continue;
      }
      const refusal = this.session.getRefusal(frame);
      if (refusal !== undefined) return refusal;
      const { requestCount, sentBytes } = this.session;
      if (!transport.startFrame(frame)) break;
      if (dueFrame !== undefined) {
        const endBytes = sentBytes + getCostBytes(frame);
        this.#pendingFrames?.markFrameWritten(requestCount, endBytes);
        if (getFrameType(frame) === FrameType.send) this.#lastSendBytes = endBytes;
      } else {
        this.#partialRequest = request;
        if (request !== undefined) this.#expiredRequests.delete(request);
      }
    }
    return this.#handleBlockedWrite();
  }

  #handleBlockedWrite(): Refusal | undefined {
    const { isWriteClosed, isWriteStalled } = this.#transport;
    const request = this.#partialRequest;
    if (isWriteClosed && this.#resumption === undefined) {
      this.#failQueuedRequests();
    } else if (isWriteClosed && request !== undefined) {
      // The daemon discards the incomplete frame, so the request is queued again.
      this.#partialRequest = undefined;
      if (request.cancellation !== undefined) this.#settleRequest(request, request.cancellation);
      else if (request.isExpired) this.#expiredRequests.add(request);
    }
    this.#settleLocalRequests();
    if (!this.isWritable) return this.#requests.length > 0 ? "reconnecting" : undefined;
    return isWriteStalled ? "send_window_full" : undefined;
  }

  /** Settles the first requests of a resuming client while their results need no daemon. */
  #settleLocalRequests(): void {
    const resumption = this.#resumption;
    if (resumption === undefined) return;
    resumption.applyAnswers(this.session);
    for (let request = this.#requests.first; request !== undefined; request = this.#requests.first) {
      if (request === this.#partialRequest) return;
      if (request.hooks.isRedundant?.()) {
        this.#settleRequest(request);
      } else if (resumption.takeUnreportedOutcome()) {
        this.#settleRequest(request, { error: new OutcomeUnknownError(resumption.unknownSends) });
      } else if (request.frame === undefined && !this.isWritable && resumption.isIdle(this.session)) {
        const error = this.session.takeDenialError(request.reportedDenialCount);
        this.#settleRequest(request, error && { error });
      } else {
        return;
      }
    }
  }

  #isFlushFrameDue(): boolean {
    const closeTargetBytes = this.#isClosing && this.#requests.length === 0 ? this.#lastSendBytes : 0;
    const coveredBytes = Math.max(this.#flushRequestedBytes, this.session.confirmedBytes);
    return Math.max(this.#flushTargetBytes, closeTargetBytes) > coveredBytes;
  }

  #failQueuedRequests(): void {
    // A flush succeeds if the connection has ordered everything before its end.
    let isComplete = this.#isOpen && !this.hasUnsentChange && !this.#pendingFrames?.hasPendingFrame;
    for (let request = this.#requests.first; request !== undefined; request = this.#requests.first) {
      if (request.frame === undefined && isComplete) {
        this.#awaitConfirmation(request);
      } else if (request.hooks.isRedundant?.()) {
        this.#settleRequest(request);
      } else {
        isComplete = false;
        this.#settleRequest(request, { error: this.#getRequestError() });
      }
    }
  }

  #getRequestError(): Error {
    for (let count = 0; count < MAX_POLL_READ_COUNT && this.#transport.readSocket(); count++);
    const { endError, bufferedBytes } = this.session;
    return endError === undefined || bufferedBytes > 0 ? new ClosingError() : endError;
  }

  #awaitConfirmation(flush: Request): void {
    this.#requests.shift();
    this.#flushTargetBytes = this.session.sentBytes;
    this.#confirmations.set(flush, this.session.sentBytes);
  }

  #settleConfirmations(): void {
    const { session } = this;
    const endError = this.#resumption === undefined ? session.endError : undefined;
    for (const [flush, targetBytes] of this.#confirmations) {
      const isConfirmed = session.confirmedBytes >= targetBytes;
      if (!isConfirmed && endError === undefined && !this.#isBlockedByEvents()) return;
      const error = isConfirmed
        ? session.takeDenialError(flush.reportedDenialCount)
        : (endError ?? new ReceiveBufferFullError());
      this.#settleRequest(flush, error && { error });
    }
  }

  #expireRequest(request: Request, { timeoutMs }: WaitOptions): void {
    if (request.call.isSettled) return;
    request.isExpired = true;
    if (request.frame === undefined) {
      this.pollSocket();
      this.#withdrawRequest(request, new TimeoutError(`the requests were not ordered within timeoutMs = ${timeoutMs}`));
    } else if (request !== this.#partialRequest) {
      this.#expiredRequests.add(request);
      this.advanceRequests();
    }
  }

  #refuseExpiredRequests(refusal: Refusal): void {
    for (const request of this.#expiredRequests) this.#settleRequest(request, { error: this.#countRefusal(refusal) });
  }

  #countRefusal(refusal: Refusal): RefusedError {
    this.#refusedCount++;
    return new RefusedError(refusal);
  }

  /** A partly written frame cannot be withdrawn, so only the silence timeout bounds the wait for it. */
  #withdrawRequest(request: Request, error: unknown): void {
    request.cancellation = { error, isCancellation: true };
    if (request.call.isSettled || request === this.#partialRequest) return;
    this.#settleRequest(request, request.cancellation);
    this.advanceRequests();
  }

  #settleRequest(request: Request, failure?: Failure): void {
    if (!this.#confirmations.delete(request)) this.#requests.remove(request);
    this.#queuedBytes -= getQueuedBytes(request);
    this.#expiredRequests.delete(request);
    if (request === this.#partialRequest) this.#partialRequest = undefined;
    if (isSend(request)) {
      if (failure === undefined) this.#lastSendBytes = this.session.sentBytes;
      if (this.#isClosing) this.#closeFailure ??= failure;
    }
    try {
      request.call.resolve(request.hooks.complete(failure));
    } catch (error) {
      if (isEndingFailure(failure)) this.markEndReported();
      if (error instanceof SendDeniedError || error instanceof OutcomeUnknownError) recordSendFailure(error);
      request.call.reject(error);
    }
  }
}
