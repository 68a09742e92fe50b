/**
 * The protocol state of one connection. It does no I/O and reads no clock.
 *
 * Control frames take effect when they arrive. Events stay encoded until the application takes them, so
 * `bufferedBytes` is their size in memory.
 */

import { markAsUntransferable } from "node:worker_threads";
import { EventDecoder, FieldReader } from "./decoder.js";
import { DisconnectedError, ProtocolError, RejectedError, SendDeniedError } from "./errors.js";
import { type ConnectionEvent, Member, NOTICE_REASONS, REJECT_REASONS, type Refusal } from "./events.js";
import {
  FrameType,
  getCostBytes,
  getFrameType,
  HEADER_BYTES,
  LENGTH_BYTES,
  RECEIVE_WINDOW_CAPABILITY,
} from "./frames.js";
import { Queue } from "./queue.js";
import { type Cursor, parseCursor } from "./subscriptions.js";

const MAX_FRAME_LENGTH = 32_769;
const MAX_EVENT_LENGTH = 1 << 30;
const WINDOW_UPDATE_BYTES = 256 << 10;
// The unreceived messages within a receive window never reach twice the receive limit plus this.
const WINDOW_BUFFER_BYTES = 5 << 20;
const EVENT_TYPES: ReadonlySet<number | undefined> = new Set([
  FrameType.message,
  FrameType.view,
  FrameType.joinRefused,
  FrameType.sendDenied,
  FrameType.tailMarker,
  FrameType.subscription,
  FrameType.subscriptionRefused,
  FrameType.replayed,
  FrameType.progress,
  FrameType.historyUnavailable,
  FrameType.leaseDenied,
]);

/** Returns the size of the frame at `offset`, with its length field. */
function readFrameBytes(bytes: Buffer, offset: number, maxLength = MAX_FRAME_LENGTH): number {
  const length = bytes.readUInt32LE(offset);
  if (length < 1 || length > maxLength) throw new RangeError(`length is ${length}, expected 1 to ${maxLength}`);
  return LENGTH_BYTES + length;
}

export class Session {
  /** Set by the handshake. */
  member: Member | undefined;
  generation = 0n;
  /** The bits that the daemon has granted. */
  capabilities = 0;
  silenceTimeoutMs = Infinity;
  receiveLimitBytes = Infinity;
  /** The value of `bufferedBytes` at which the socket is no longer read. */
  maxBufferedBytes = Infinity;
  /** What to throw after the last event. */
  endError: Error | undefined;
  /** The total cost of the accepted requests, and that of their confirmed prefix. */
  sentBytes = 0;
  confirmedBytes = 0;
  requestCount = 0;
  /** Once it has arrived: the predecessor's first `requestCount` requests are ordered or refused. */
  outcome: { requestCount: number; deniedSendCount: number } | "unknown" | undefined;
  /** Whether a progress event has arrived, which the application need not have taken. */
  hasProgress = false;
  /** That of the last taken message, view or progress event before any tail marker. */
  lastCursor: Cursor | undefined;
  /** The size of the events that the application has not taken. */
  bufferedBytes = 0;
  /** The denied sends of the client's earlier connections. */
  earlierDenialCount = 0;
  /** The denied sends that a call has reported, including those of earlier connections. */
  reportedDenialCount = 0;

  #deniedSendCount = 0;
  #takenDenialCount = 0;
  #sendWindowBytes = 0;
  /** The size of the complete frames after WELCOME. */
  #streamBytes = 0;
  /** The consumed bytes at which the next WINDOW frame is due. */
  #nextWindowBytes = Infinity;
  #isDaemonFull = false;
  #isDiscarding = false;
  /** Until a requested replay's first progress, an earlier direct message would move the cursor past it. */
  #awaitsReplay = false;
  #decoder = new EventDecoder(0n);
  readonly #incompleteFrame = Buffer.allocUnsafeSlow(LENGTH_BYTES + MAX_FRAME_LENGTH);
  #incompleteBytes = 0;
  #fragmentedEvent: Buffer | undefined;
  #fragmentedBytes = 0;
  /** Each has one or more complete event frames. */
  #batches = new Queue<Buffer>();
  #batchOffset = 0;

  get isReceiveBufferFull(): boolean {
    return this.bufferedBytes >= this.maxBufferedBytes;
  }

  /** It covers the buffered events of an ended connection, and the rest in its socket. */
  get maxReadAheadBytes(): number {
    return Math.max(2 * this.receiveLimitBytes, this.maxBufferedBytes);
  }

  get consumedBytes(): number {
    return this.#streamBytes - this.bufferedBytes;
  }

  get isWindowFrameDue(): boolean {
    return this.consumedBytes >= this.#nextWindowBytes;
  }

  get ownDenialCount(): number {
    return Math.max(this.#deniedSendCount, this.#takenDenialCount);
  }

  /** Counts a frame whose last byte is in the socket. */
  handleWrittenFrame(frame: Buffer): void {
    const costBytes = getCostBytes(frame);
    this.sentBytes += costBytes;
    if (costBytes > 0) this.requestCount++;
    else if (getFrameType(frame) === FrameType.window) this.#nextWindowBytes = this.consumedBytes + WINDOW_UPDATE_BYTES;
  }

  /** Handles the next bytes of the stream, and keeps no reference to them. A final or invalid frame sets `endError`. */
  handleBytes(bytes: Buffer): void {
    try {
      const end = this.#handleFrames(bytes, this.#completeFrame(bytes));
      if (this.endError === undefined) this.#incompleteBytes += bytes.copy(this.#incompleteFrame, 0, end);
    } catch (error) {
      this.endError = new ProtocolError(error as Error);
    }
  }

  /** Returns the next buffered event, if any. It throws a denial. An invalid frame sets `endError`. */
  takeEvent(): ConnectionEvent | undefined {
    const batch = this.#batches.first;
    if (batch === undefined) return undefined;
    const start = this.#batchOffset;
    const end = start + LENGTH_BYTES + batch.readUInt32LE(start);
    this.bufferedBytes -= end - start;
    this.#batchOffset = end % batch.length;
    if (end === batch.length) this.#batches.shift();
    let event: ConnectionEvent | Error;
    try {
      event = this.#decoder.decodeEvent(batch, start, end);
    } catch (error) {
      this.discardEvents();
      this.endError = new ProtocolError(error as Error);
      return undefined;
    }
    if (event instanceof Error) {
      this.#takenDenialCount++;
      this.reportedDenialCount = Math.max(this.reportedDenialCount, this.earlierDenialCount + this.#takenDenialCount);
      throw event;
    }
    this.#applyEvent(event);
    return event;
  }

  /** Discards the buffered events and all later ones. */
  discardEvents(): void {
    this.#isDiscarding = true;
    this.#batches = new Queue();
    this.bufferedBytes = 0;
  }

  /** Returns an error if the daemon has denied more than `reportedCount` sends, which then count as reported. */
  takeDenialError(reportedCount = this.reportedDenialCount): SendDeniedError | undefined {
    const denialCount = this.earlierDenialCount + this.#deniedSendCount;
    if (denialCount <= reportedCount) return undefined;
    this.reportedDenialCount = Math.max(this.reportedDenialCount, denialCount);
    return new SendDeniedError();
  }

  /** Returns why the request in `frame` must not be written now. */
  getRefusal(frame: Buffer): Refusal | undefined {
    if (this.#isDaemonFull && getFrameType(frame) === FrameType.send) return "daemon_buffer_full";
    const isWindowFull = this.sentBytes - this.confirmedBytes >= this.#sendWindowBytes;
    return isWindowFull && getCostBytes(frame) > 0 ? "send_window_full" : undefined;
  }

  /** Continues the incomplete frame of the previous input, and returns how many of `bytes` belong to it. */
  #completeFrame(bytes: Buffer): number {
    const frame = this.#incompleteFrame;
    let offset = 0;
    while (this.#incompleteBytes > 0 && offset < bytes.length) {
      const frameBytes = this.#incompleteBytes < LENGTH_BYTES ? LENGTH_BYTES : readFrameBytes(frame, 0);
      const copiedBytes = bytes.copy(frame, this.#incompleteBytes, offset, offset + frameBytes - this.#incompleteBytes);
      offset += copiedBytes;
      this.#incompleteBytes += copiedBytes;
      this.#incompleteBytes -= this.#handleFrames(frame.subarray(0, this.#incompleteBytes), 0);
    }
    return offset;
  }

  /** Handles the complete frames from `start`, and returns the offset after them. */
  #handleFrames(bytes: Buffer, start: number): number {
    let offset = start;
    let batchStart = start;
    try {
      while (offset + LENGTH_BYTES <= bytes.length && this.endError === undefined) {
        const end = offset + readFrameBytes(bytes, offset);
        if (end > bytes.length) break;
        const type = bytes[offset + LENGTH_BYTES];
        this.hasProgress ||= type === FrameType.progress;
        if (this.member !== undefined) this.#streamBytes += end - offset;
        const isEventExpected = this.member !== undefined && this.#fragmentedEvent === undefined;
        if (!isEventExpected || !EVENT_TYPES.has(type)) {
          this.#copyBatch(bytes, batchStart, offset);
          batchStart = end;
          this.#handleControlFrame(type, new FieldReader(bytes, offset + HEADER_BYTES, end));
        }
        offset = end;
      }
    } finally {
      // The events before an invalid frame are valid.
      this.#copyBatch(bytes, batchStart, offset);
    }
    return offset;
  }

  #copyBatch(bytes: Buffer, start: number, end: number): void {
    if (start >= end) return;
    const batch = Buffer.from(bytes.subarray(start, end));
    // The transfer of one payload to a worker would detach the other events.
    markAsUntransferable(batch.buffer);
    this.#appendBatch(batch);
  }

  #appendBatch(batch: Buffer): void {
    if (this.#isDiscarding) return;
    this.#batches.push(batch);
    this.bufferedBytes += batch.length;
  }

  #handleControlFrame(type: number | undefined, reader: FieldReader): void {
    if (this.member === undefined) {
      this.#handleHandshake(type, reader);
    } else if (type === FrameType.credit) {
      this.confirmedBytes = Number(reader.readU64());
      this.#isDaemonFull = reader.readBool("is_daemon_full");
      if (reader.remainingBytes > 0) this.#deniedSendCount = Number(reader.readU64());
    } else if (type === FrameType.fragment) {
      this.#handleFragment(reader.bytes.subarray(reader.offset, reader.end));
    } else if (type === FrameType.outcome) {
      const readCount = () => Number(reader.readU64());
      this.outcome =
        reader.remainingBytes > 0 ? { requestCount: readCount(), deniedSendCount: readCount() } : "unknown";
    } else if (type === FrameType.notice) {
      this.endError = new DisconnectedError(reader.readEnum(NOTICE_REASONS, "reason"));
    } else {
      throw new RangeError(`frame type ${type} is unexpected`);
    }
  }

  #handleHandshake(type: number | undefined, reader: FieldReader): void {
    if (type === FrameType.reject) {
      this.endError = new RejectedError(reader.readEnum(REJECT_REASONS, "reason"), reader.readText());
      return;
    }
    if (type !== FrameType.welcome) throw new RangeError(`frame type ${type} is neither WELCOME nor REJECT`);
    const connectionId = reader.readU64();
    this.#sendWindowBytes = reader.readU32();
    this.receiveLimitBytes = reader.readU32();
    this.silenceTimeoutMs = reader.readU32();
    const name = reader.readName();
    if (reader.remainingBytes === 0) throw new RangeError("WELCOME has no generation, which needs daemon 0.3.0");
    this.capabilities = reader.readU32();
    const hasWindow = (this.capabilities & RECEIVE_WINDOW_CAPABILITY) !== 0;
    this.maxBufferedBytes = hasWindow ? 2 * this.receiveLimitBytes + WINDOW_BUFFER_BYTES : this.receiveLimitBytes;
    this.#nextWindowBytes = hasWindow ? WINDOW_UPDATE_BYTES : Infinity;
    this.generation = reader.readU64();
    this.#decoder = new EventDecoder(this.generation);
    this.member = new Member(connectionId, name, false);
  }

  #handleFragment(fragment: Buffer): void {
    this.#fragmentedEvent ??= Buffer.allocUnsafe(readFrameBytes(fragment, 0, MAX_EVENT_LENGTH));
    const event = this.#fragmentedEvent;
    if (this.#fragmentedBytes + fragment.length > event.length) {
      throw new RangeError(`the fragments exceed their event of ${event.length} bytes`);
    }
    this.#fragmentedBytes += fragment.copy(event, this.#fragmentedBytes);
    if (this.#fragmentedBytes < event.length) return;
    this.#fragmentedEvent = undefined;
    this.#fragmentedBytes = 0;
    this.#appendBatch(event);
  }

  beginReplay(startCursor: Cursor | undefined): void {
    this.lastCursor = startCursor;
    this.#awaitsReplay = true;
  }

  /** `subscribed` is no cursor, because it can precede the report of a gap. */
  #applyEvent(event: ConnectionEvent): void {
    const { type } = event;
    if (type === "progress") this.#awaitsReplay = false;
    if (this.#awaitsReplay) return;
    if (type === "message" || type === "view") this.lastCursor = event;
    else if (type === "progress") this.lastCursor = parseCursor(event.cursor);
  }
}
