/**
 * Moves bytes between a socket and a session: the handshake, whole frames, the read-ahead and the silence timeout.
 *
 * States: not started, connecting (no `session.member`), open, write-closed (events are still readable), and ended
 * (`session.endError`). Invariant: at most one frame is partly written, and no other frame starts before its end.
 */

import { ConnectError, DaemonLostError, DaemonSilentError, TimeoutError } from "./errors.js";
import { encodeWindow } from "./frames.js";
import { Session } from "./session.js";
import { NonBlockingSocket } from "./socket.js";
import { MAX_TIMER_MS } from "./waits.js";

const CONNECT_RETRY_INTERVAL_MS = 10;
// A loop of sends need not return to the event loop, so it reads this often to learn of a full or silent daemon.
const SENDER_READ_INTERVAL_MS = 1;
// A running daemon empties the socket at once, so a full one refuses requests only after this long.
const BLOCKED_WRITE_TIMEOUT_MS = 200;
// Node reports no writability. A blocked write is retried in each iteration of the event loop, and then by a timer.
const IMMEDIATE_RETRY_DURATION_MS = 0.5;
const MAX_WRITE_RETRY_DELAY_MS = 10;

export interface ConnectTarget {
  /** Called at each attempt, because a daemon's first start can change the default. */
  readonly selectSocketPath: () => string;
  readonly hello: Buffer;
  readonly timeoutMs: number;
}

export interface Listener {
  /** Called whenever the state can have changed. */
  handleChange(): void;
  /** Only a call reports silence, so a connection without one outlasts any pause after which the daemon continues. */
  hasWaitingCall(): boolean;
}

export class Transport {
  readonly session = new Session();
  /** Whether the daemon accepts no more frames. */
  isWriteClosed = false;

  #socketPath = "";
  #socket: NonBlockingSocket | undefined;
  #partialFrame: Buffer | undefined;
  #partialOffset = 0;
  #writeBlockedTime: number | undefined;
  #isWriteRetryScheduled = false;
  #isCreditAwaited = false;
  #lastReadAttemptTime = 0;
  #lastProgressTime = performance.now();
  /** For the timeout of the handshake, and then for that of silence. */
  #timeoutTimer: NodeJS.Timeout | undefined;

  /** Only the event loop calls `listener`. */
  constructor(
    private readonly target: ConnectTarget,
    private readonly listener: Listener,
  ) {}

  get hasPartialFrame(): boolean {
    return this.#partialFrame !== undefined;
  }

  /** Whether the socket has taken no byte for so long that requests are refused. */
  get isWriteStalled(): boolean {
    return performance.now() - (this.#writeBlockedTime ?? Infinity) >= BLOCKED_WRITE_TIMEOUT_MS;
  }

  get isSenderReadDue(): boolean {
    return performance.now() - this.#lastReadAttemptTime > SENDER_READ_INTERVAL_MS;
  }

  /** Returns whether the daemon has exited or has stopped reading, even if unread bytes precede that. */
  hasHangup(): boolean {
    this.isWriteClosed ||= this.#socket?.writeBytes(Buffer.alloc(0), 0) === "closed";
    return this.isWriteClosed;
  }

  startConnection(): void {
    const { selectSocketPath, timeoutMs } = this.target;
    this.#socketPath = selectSocketPath();
    this.#socket = this.#openSocket();
    if (timeoutMs !== Infinity) this.#timeoutTimer = setTimeout(() => this.#expireHandshake(), timeoutMs);
  }

  /** Returns whether the socket took at least the first byte. `finishFrame` writes the rest. */
  startFrame(frame: Buffer): boolean {
    return this.#partialFrame === undefined && this.#writeBytes(frame, 0);
  }

  /** Returns whether every started frame is completely in the socket. */
  finishFrame(): boolean {
    if (this.#partialFrame !== undefined) this.#writeBytes(this.#partialFrame, this.#partialOffset);
    return this.#partialFrame === undefined;
  }

  /** Reads once without waiting, and returns whether the state changed. */
  readSocket(): boolean {
    const { session } = this;
    if (session.endError !== undefined) return false;
    const now = performance.now();
    this.#lastReadAttemptTime = now;
    const bytes = session.isReceiveBufferFull ? undefined : this.#socket?.readBytes();
    if (bytes !== undefined) {
      this.#handleInput(bytes);
      return true;
    }
    // While heartbeats are not read, only a write that does not progress shows silence.
    const isObservable = !session.isReceiveBufferFull || this.hasPartialFrame;
    if (!isObservable || now - this.#lastProgressTime < session.silenceTimeoutMs) return false;
    this.endConnection(new DaemonSilentError(session.silenceTimeoutMs));
    return true;
  }

  /**
   * Moves the receive window if that is due. The event loop reads up to half of the receive limit, and the rest of the
   * buffer lets a waiting call reach its credit.
   */
  updateReading(isCreditAwaited = this.#isCreditAwaited): void {
    this.#isCreditAwaited = isCreditAwaited;
    const { session } = this;
    if (session.endError !== undefined) return;
    if (session.isWindowFrameDue && !this.isWriteClosed) this.startFrame(encodeWindow(session.consumedBytes));
    this.#socket?.setReading(
      isCreditAwaited ? !session.isReceiveBufferFull : 2 * session.bufferedBytes < session.receiveLimitBytes,
    );
  }

  /** Closes the socket. `error` applies unless the session already has an end error. */
  endConnection(error: Error): void {
    this.session.endError ??= error;
    this.isWriteClosed = true;
    clearTimeout(this.#timeoutTimer);
    this.#socket?.close();
  }

  #openSocket(): NonBlockingSocket {
    const { hello } = this.target;
    const socketPath = this.#socketPath;
    return new NonBlockingSocket(socketPath, {
      // A failed write is not an error yet, because a REJECT can be readable.
      handleConnect: () => this.startFrame(hello),
      handleConnectError: (cause) => {
        // The listener's backlog is full, and no event reports its end.
        if (cause.code === "EAGAIN") {
          setTimeout(() => this.#reopenSocket(), CONNECT_RETRY_INTERVAL_MS);
          return;
        }
        const message = `cannot connect to a daemon at ${JSON.stringify(socketPath)}: ${cause.code ?? cause.message}`;
        this.endConnection(new ConnectError(message, { cause }));
        this.listener.handleChange();
      },
      handleInput: (bytes) => {
        this.#handleInput(bytes);
        this.listener.handleChange();
      },
    });
  }

  #reopenSocket(): void {
    if (this.session.endError === undefined) this.#socket = this.#openSocket();
  }

  #handleInput(bytes: Buffer): void {
    const { session } = this;
    const wasConnecting = session.member === undefined;
    this.#lastProgressTime = performance.now();
    this.#lastReadAttemptTime = this.#lastProgressTime;
    if (session.endError === undefined) session.handleBytes(bytes);
    if (bytes.length === 0 || session.endError !== undefined) this.endConnection(new DaemonLostError());
    else if (wasConnecting && session.member !== undefined) this.#scheduleSilenceCheck();
  }

  #expireHandshake(): void {
    this.readSocket();
    if (this.session.member === undefined) {
      const { timeoutMs } = this.target;
      const subject = `the daemon at ${JSON.stringify(this.#socketPath)}`;
      this.endConnection(new TimeoutError(`${subject} did not answer within timeoutMs = ${timeoutMs}`));
    }
    this.listener.handleChange();
  }

  #scheduleSilenceCheck(): void {
    const { silenceTimeoutMs } = this.session;
    const remainingMs = this.#lastProgressTime + silenceTimeoutMs - performance.now();
    const checkSilence = () => {
      if (this.listener.hasWaitingCall()) this.readSocket();
      if (this.session.endError === undefined) this.#scheduleSilenceCheck();
      this.listener.handleChange();
    };
    clearTimeout(this.#timeoutTimer);
    const delayMs = remainingMs > 0 ? remainingMs : silenceTimeoutMs / 10;
    this.#timeoutTimer = setTimeout(checkSilence, Math.min(delayMs, MAX_TIMER_MS));
  }

  /** Returns whether the socket took a byte. */
  #writeBytes(frame: Buffer, offset: number): boolean {
    const result = this.isWriteClosed || this.#socket === undefined ? "closed" : this.#socket.writeBytes(frame, offset);
    if (result === "closed") {
      this.isWriteClosed = true;
      return false;
    }
    if (result === "blocked") {
      this.#scheduleWriteRetry();
      return false;
    }
    this.#writeBlockedTime = undefined;
    this.#partialOffset = offset + result;
    if (this.#partialOffset === frame.length) {
      this.#partialFrame = undefined;
      this.session.handleWrittenFrame(frame);
    } else {
      this.#partialFrame = frame;
      // A paused daemon's socket takes the first bytes too, so they count only while no heartbeat is read.
      if (offset > 0 || this.session.isReceiveBufferFull) this.#lastProgressTime = performance.now();
      this.#scheduleWriteRetry();
    }
    return true;
  }

  #scheduleWriteRetry(): void {
    const now = performance.now();
    this.#writeBlockedTime ??= now;
    if (this.#isWriteRetryScheduled) return;
    this.#isWriteRetryScheduled = true;
    const retryWrite = () => {
      this.#isWriteRetryScheduled = false;
      this.listener.handleChange();
    };
    const blockedMs = now - this.#writeBlockedTime;
    if (blockedMs < IMMEDIATE_RETRY_DURATION_MS) setImmediate(retryWrite);
    else setTimeout(retryWrite, Math.min(blockedMs / 4, MAX_WRITE_RETRY_DELAY_MS));
  }
}
