/** The targets and the start of a subscription. */

import type { WaitOptions } from "./waits.js";

const CURSOR_TEXT = /^([0-9a-f]{16})-(0|[1-9][0-9]{0,19})$/;
const CRC32_POLYNOMIAL = 0xedb88320;

/** The group that lists every daemon as a member. */
export const DAEMON_GROUP = "$daemons";

/** `zlib.crc32` needs Node 20.15. */
function computeCrc32(text: string): number {
  let remainder = ~0;
  for (const byte of Buffer.from(text)) {
    remainder ^= byte;
    for (let bit = 0; bit < 8; bit++) remainder = (remainder >>> 1) ^ (remainder & 1 ? CRC32_POLYNOMIAL : 0);
  }
  return ~remainder >>> 0;
}

/**
 * The groups whose names start with `text`, and have a CRC-32 that is `shardIndex` modulo `shardCount`. A subscriber is
 * no member, and gets no views.
 */
export class Prefix {
  constructor(
    readonly text: string,
    readonly shardIndex = 0,
    readonly shardCount = 1,
  ) {}

  /** No prefix matches `$daemons` or a direct address. */
  matchesGroup(group: string): boolean {
    const isMatch = group.startsWith(this.text) && !group.startsWith("@") && group !== DAEMON_GROUP;
    return isMatch && computeCrc32(group) % this.shardCount === this.shardIndex;
  }
}

/** A group, which the connection joins, or a prefix. */
export type Target = string | Prefix;

export interface SubscribeOptions extends WaitOptions {
  /** A cursor, or `"oldest"` for all messages that the history still has. Without it, the messages start now. */
  after?: string | undefined;
}

export interface Cursor {
  readonly generation: bigint;
  readonly position: bigint;
}

export type Start = Cursor | "now" | "oldest";

export function formatCursor({ generation, position }: Cursor): string {
  return `${generation.toString(16).padStart(16, "0")}-${position}`;
}

export function parseCursor(text: string): Cursor {
  const [, generation, position] = (typeof text === "string" && CURSOR_TEXT.exec(text)) || [];
  if (position === undefined || BigInt(position) >> 64n > 0n) {
    throw new RangeError(`the cursor is ${JSON.stringify(String(text))}, expected 16_LOWER_CASE_HEX_DIGITS-POSITION`);
  }
  return { generation: BigInt(`0x${generation}`), position: BigInt(position) };
}

export function parseStart({ after }: SubscribeOptions): Start {
  if (after === undefined) return "now";
  return after === "oldest" ? after : parseCursor(after);
}

export function listTargets(targets: Target | readonly Target[]): Target[] {
  return Array.isArray(targets) ? [...targets] : [targets as Target];
}

/** Equal targets have equal keys. No group starts with `@`. */
export function getTargetKey(target: Target): string {
  return typeof target === "string" ? target : `@${target.shardIndex}/${target.shardCount}/${target.text}`;
}
