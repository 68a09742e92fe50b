/** A client's unconfirmed sends, across its connections. The send window bounds their size. It does no I/O. */

import { encodePredecessor } from "./frames.js";
import { Queue } from "./queue.js";
import type { Session } from "./session.js";

/** A send, as the connection that has accepted it counts it. */
interface Entry {
  /** Undefined if it is never resent. */
  readonly frame: Buffer | undefined;
  readonly requestIndex: number;
  /** The total cost of the requests up to this one. */
  readonly endBytes: number;
}

export class SendLog {
  nextSendId = 0;
  /** Names the connection whose outcome is awaited. */
  predecessorFrame: Buffer | undefined;

  /** With the current connection, or with the predecessor. */
  #submitted = new Queue<Entry>();
  /** The later sends, which have to be resent. */
  #unsentFrames = new Queue<Buffer>();

  constructor(private readonly keepsFrames: boolean) {}

  get unsentFrame(): Buffer | undefined {
    return this.#unsentFrames.first;
  }

  get firstUnsentId(): number {
    return this.nextSendId - this.#unsentFrames.length;
  }

  /** Returns whether every send is known to be ordered, or was discarded. */
  isConfirmed(session: Session): boolean {
    this.#removeConfirmedSends(session);
    return this.#submitted.length + this.#unsentFrames.length === 0;
  }

  /** Records the last request that `session` has accepted, and returns its id. */
  recordSend(frame: Buffer, session: Session): number {
    this.#removeConfirmedSends(session);
    const keptFrame = this.keepsFrames ? frame : undefined;
    this.#submitted.push({ frame: keptFrame, requestIndex: session.requestCount - 1, endBytes: session.sentBytes });
    return this.nextSendId++;
  }

  recordResend(requestIndex: number, endBytes: number): void {
    this.#submitted.push({ frame: this.#unsentFrames.shift(), requestIndex, endBytes });
  }

  /** Returns the ids of the sends with an unknown outcome, which is none if it keeps the frames. */
  handleEnd(session: Session, connectionId: bigint): number[] {
    this.#removeConfirmedSends(session);
    if (!this.keepsFrames) return this.abandonSends();
    if (this.#submitted.length > 0) this.predecessorFrame ??= encodePredecessor(session.generation, connectionId);
    return [];
  }

  /** The predecessor's first `requestCount` requests are ordered, and no other ever is. */
  handleOutcome(requestCount: number): void {
    const frames = new Queue<Buffer>();
    for (const { frame, requestIndex } of this.#submitted.toArray()) {
      if (frame !== undefined && requestIndex >= requestCount) frames.push(frame);
    }
    for (const frame of this.#unsentFrames.toArray()) frames.push(frame);
    this.#replaceSends(frames);
  }

  /** Removes all sends, and returns their ids. */
  abandonSends(): number[] {
    const firstId = this.firstUnsentId - this.#submitted.length;
    this.#replaceSends(new Queue());
    return Array.from({ length: this.nextSendId - firstId }, (_, index) => firstId + index);
  }

  #replaceSends(unsentFrames: Queue<Buffer>): void {
    this.#submitted = new Queue();
    this.#unsentFrames = unsentFrames;
    this.predecessorFrame = undefined;
  }

  #removeConfirmedSends({ confirmedBytes }: Session): void {
    if (this.predecessorFrame !== undefined) return;
    while ((this.#submitted.first?.endBytes ?? Infinity) <= confirmedBytes) this.#submitted.shift();
  }
}
