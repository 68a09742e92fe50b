/** Decodes the daemon's frames. A malformed frame is a `RangeError`. */

import { LeaseDeniedError, SendDeniedError } from "./errors.js";
import {
  type ConnectionEvent,
  GAP_REASONS,
  JOIN_REFUSALS,
  Member,
  Message,
  SERVICES,
  type Service,
  VIEW_CAUSES,
  View,
} from "./events.js";
import { FrameType, HEADER_BYTES, LENGTH_BYTES } from "./frames.js";
import { formatCursor, Prefix } from "./subscriptions.js";

/** Reads the fields in `bytes` from `offset` to `end`. */
export class FieldReader {
  constructor(
    readonly bytes: Buffer,
    public offset: number,
    readonly end: number,
  ) {}

  get remainingBytes(): number {
    return this.end - this.offset;
  }

  /** Returns the offset of the skipped bytes. */
  skipBytes(byteCount: number): number {
    if (byteCount > this.remainingBytes) {
      throw new RangeError(`a field has ${byteCount} bytes, but its frame has only ${this.remainingBytes} more`);
    }
    this.offset += byteCount;
    return this.offset - byteCount;
  }

  readU8(): number {
    return this.bytes.readUInt8(this.skipBytes(1));
  }

  readU32(): number {
    return this.bytes.readUInt32LE(this.skipBytes(4));
  }

  readU64(): bigint {
    return this.bytes.readBigUInt64LE(this.skipBytes(8));
  }

  readEnum<Value>(values: readonly Value[], field: string): Value {
    const index = this.readU8();
    const value = values[index];
    if (value === undefined) throw new RangeError(`${field} is ${index}, expected 0 to ${values.length - 1}`);
    return value;
  }

  readBool(field: string): boolean {
    return this.readEnum([false, true], field);
  }

  /** Reads UTF-8, by default to the end of the frame. */
  readText(byteCount = this.remainingBytes): string {
    return this.bytes.toString("utf8", this.skipBytes(byteCount), this.offset);
  }

  readName(): string {
    return this.readText(this.readU8());
  }

  readPrefix(): Prefix {
    return new Prefix(this.readName(), this.readU32(), this.readU32());
  }

  readMember(): Member {
    const connectionId = this.readU64();
    const isSuspended = this.readBool("is_suspended");
    return new Member(connectionId, this.readName(), isSuspended);
  }

  readMembers(byteCount: number): Member[] {
    const reader = new FieldReader(this.bytes, this.skipBytes(byteCount), this.offset);
    const members = [];
    while (reader.remainingBytes > 0) members.push(reader.readMember());
    return members;
  }

  /** Skips `expected` if the next bytes equal it, and returns whether they do. */
  skipPrefix(expected: Uint8Array): boolean {
    if (expected.length > this.remainingBytes) return false;
    for (let index = 0; index < expected.length; index++) {
      if (this.bytes[this.offset + index] !== expected[index]) return false;
    }
    this.offset += expected.length;
    return true;
  }
}

/** The fields of a message between its position and its payload. */
interface Envelope {
  readonly encoded: Uint8Array;
  readonly sender: Member;
  readonly service: Service;
  readonly groups: readonly string[];
}

export type Denial = SendDeniedError | LeaseDeniedError;

export class EventDecoder {
  /** Consecutive messages with an equal envelope share its objects. */
  #lastEnvelope: Envelope | undefined;

  constructor(private readonly generation: bigint) {}

  /** Decodes the event frame in `bytes` from `start` to `end`. */
  decodeEvent(bytes: Buffer, start: number, end: number): ConnectionEvent | Denial {
    const reader = new FieldReader(bytes, start + HEADER_BYTES, end);
    const type = bytes[start + LENGTH_BYTES];
    switch (type) {
      case FrameType.message:
      case FrameType.replayed: {
        const position = reader.readU64();
        const { sender, service, groups } = this.#readEnvelope(reader);
        const payload = bytes.subarray(reader.offset, end);
        return new Message(this.generation, position, sender, service, groups, payload, type === FrameType.replayed);
      }
      case FrameType.view: {
        const position = reader.readU64();
        const generation = reader.readU64();
        const cause = reader.readEnum(VIEW_CAUSES, "cause");
        const group = reader.readName();
        const changed = reader.readMembers(reader.readU32());
        return new View(generation, position, cause, group, changed, reader.readMembers(reader.remainingBytes));
      }
      case FrameType.joinRefused: {
        const reason = reader.readEnum(JOIN_REFUSALS, "reason");
        return { type: "join_refused", group: reader.readText(), reason };
      }
      case FrameType.subscription: {
        const position = reader.readU64();
        const isSubscribed = reader.readBool("is_subscribed");
        return { type: isSubscribed ? "subscribed" : "unsubscribed", position, prefix: reader.readPrefix() };
      }
      case FrameType.subscriptionRefused: {
        const reason = reader.readEnum(JOIN_REFUSALS, "reason");
        return { type: "subscription_refused", prefix: reader.readPrefix(), reason };
      }
      case FrameType.progress: {
        const cursor = formatCursor({ generation: this.generation, position: reader.readU64() });
        return { type: "progress", cursor, isReplaying: reader.readBool("is_replaying") };
      }
      case FrameType.historyUnavailable:
        return { type: "history_unavailable", reason: reader.readEnum(GAP_REASONS, "reason") };
      case FrameType.sendDenied: {
        const sendIndex = Number(reader.readU64());
        return new SendDeniedError(reader.readText(), sendIndex);
      }
      case FrameType.leaseDenied: {
        reader.readU64();
        const maxLeaseMs = reader.readU32();
        return new LeaseDeniedError(reader.readText(), maxLeaseMs);
      }
      case FrameType.tailMarker:
        return { type: "tail_marker" };
      default:
        throw new RangeError(`frame type ${type} is not an event`);
    }
  }

  #readEnvelope(reader: FieldReader): Envelope {
    if (this.#lastEnvelope !== undefined && reader.skipPrefix(this.#lastEnvelope.encoded)) return this.#lastEnvelope;
    const start = reader.offset;
    const sender = reader.readMember();
    const service = reader.readEnum(SERVICES, "service");
    const groups = [];
    for (let count = reader.readU8(); count > 0; count--) groups.push(reader.readName());
    // A copy, because the application can transfer the buffer, which it shares with the payload.
    const encoded = Buffer.from(reader.bytes.subarray(start, reader.offset));
    this.#lastEnvelope = { encoded, sender, service, groups: Object.freeze(groups) };
    return this.#lastEnvelope;
  }
}
