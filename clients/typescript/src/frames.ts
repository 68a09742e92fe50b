/** The frame types and limits of docs/internals/client-protocol.md, and the encoders of the client's frames. */

import { SERVICES, type Service } from "./events.js";
import { Prefix, type Start, type Target } from "./subscriptions.js";

export const MAX_PAYLOAD_BYTES = 1 << 20;
export const MAX_GROUPS_PER_SEND = 64;
export const MAX_GROUP_NAME_BYTES = 255;
export const MAX_CLIENT_NAME_BYTES = 64;
export const MAX_TARGET_BYTES = MAX_PAYLOAD_BYTES;

export const FrameType = {
  hello: 0x01,
  send: 0x03,
  join: 0x04,
  leave: 0x05,
  flush: 0x06,
  subscribe: 0x07,
  unsubscribe: 0x08,
  predecessor: 0x09,
  window: 0x0a,
  trackedLeave: 0x0b,
  resubscribe: 0x0c,
  message: 0x10,
  view: 0x11,
  joinRefused: 0x12,
  notice: 0x13,
  sendDenied: 0x14,
  tailMarker: 0x15,
  subscription: 0x16,
  subscriptionRefused: 0x17,
  replayed: 0x18,
  progress: 0x19,
  historyUnavailable: 0x1a,
  outcome: 0x1b,
  leaseDenied: 0x1c,
  welcome: 0x20,
  reject: 0x21,
  credit: 0x23,
  fragment: 0x24,
} as const;

export const LENGTH_BYTES = 4;
export const HEADER_BYTES = 5;
export const LEAVE_ID_BYTES = 8;

const PROTOCOL_VERSION = 1;
const REQUEST_OVERHEAD_BYTES = 128;
const MAX_U32 = 2 ** 32 - 1;
// `denials`, `single_process`, `tail`, `grant` and `subscriptions`. Node cannot receive a backlog file's descriptor.
const CAPABILITIES = (1 << 0) | (1 << 2) | (1 << 5) | (1 << 6) | (1 << 7);
// `claims` and `lease_denials`.
const ELECTION_CAPABILITIES = (1 << 1) | (1 << 9);
export const LEFT_TARGETS_CAPABILITY = 1 << 11;
// `resending` and `left_targets`.
const RESUMING_CAPABILITIES = (1 << 8) | LEFT_TARGETS_CAPABILITY;
export const RECEIVE_WINDOW_CAPABILITY = 1 << 10;
const DIRECT_ADDRESS_PREFIX = /^@[0-9a-f]{16}@/;
const UNPAIRED_SURROGATE = /\p{Surrogate}/u;

/** One group or direct address, or up to 64 of them. */
export type Destinations = string | readonly string[];
/** A string is sent as UTF-8. */
export type Payload = Uint8Array | string;

export function getFrameType(frame: Buffer): number | undefined {
  return frame[LENGTH_BYTES];
}

/** Returns what `frame` takes of the send window. */
export function getCostBytes(frame: Buffer): number {
  const type = getFrameType(frame);
  const isRequest =
    type !== FrameType.hello && type !== FrameType.flush && type !== FrameType.predecessor && type !== FrameType.window;
  return isRequest ? REQUEST_OVERHEAD_BYTES + frame.length - HEADER_BYTES : 0;
}

function allocateFrame(type: number, bodyBytes: number): Buffer {
  const frame = Buffer.allocUnsafe(HEADER_BYTES + bodyBytes);
  frame.writeUInt32LE(1 + bodyBytes, 0);
  frame[LENGTH_BYTES] = type;
  return frame;
}

/** Validates `name`, and returns its size in UTF-8. */
function measureName(name: string, parameter: string, maxBytes: number): number {
  if (typeof name !== "string") throw new TypeError(`${parameter} has the type ${typeof name}, expected string`);
  const byteCount = Buffer.byteLength(name);
  if (byteCount < 1 || byteCount > maxBytes) {
    throw new RangeError(`${parameter} has ${byteCount} bytes in UTF-8, expected 1 to ${maxBytes}`);
  }
  // The encoder would substitute U+FFFD, which is a different name.
  if (byteCount > name.length && UNPAIRED_SURROGATE.test(name)) {
    throw new RangeError(`${parameter} ${JSON.stringify(name)} has an unpaired surrogate`);
  }
  return byteCount;
}

export interface HelloFields {
  name?: string | undefined;
  receiveOwnMessages?: boolean | undefined;
  receiveLimitBytes?: number | undefined;
  resume?: boolean | undefined;
}

export function encodeHello(fields: HelloFields, sendsClaims: boolean): Buffer {
  const { name, receiveOwnMessages = true, receiveLimitBytes: limit } = fields;
  const nameBytes = name === undefined ? 0 : measureName(name, "name", MAX_CLIENT_NAME_BYTES);
  if (name?.includes("@")) throw new RangeError(`name ${JSON.stringify(name)} contains "@"`);
  if (limit !== undefined && !(Number.isInteger(limit) && limit >= 1 && limit <= MAX_U32)) {
    throw new RangeError(`receiveLimitBytes is ${limit}, expected an integer from 1 to ${MAX_U32}`);
  }
  const frame = allocateFrame(FrameType.hello, 15 + nameBytes);
  let offset = frame.writeUInt32LE(PROTOCOL_VERSION, HEADER_BYTES);
  offset = frame.writeUInt8(0, offset);
  offset = frame.writeUInt8(receiveOwnMessages ? 1 : 0, offset);
  offset = frame.writeUInt32LE(limit ?? 0, offset);
  offset = frame.writeUInt8(nameBytes, offset);
  offset += frame.write(name ?? "", offset);
  const extraCapabilities = (sendsClaims ? ELECTION_CAPABILITIES : 0) | (fields.resume ? RESUMING_CAPABILITIES : 0);
  frame.writeUInt32LE(CAPABILITIES | RECEIVE_WINDOW_CAPABILITY | extraCapabilities, offset);
  return frame;
}

export function listDestinations(groups: Destinations): readonly string[] {
  if (typeof groups === "string") return [groups];
  if (!Array.isArray(groups)) throw new TypeError("groups is neither a string nor an array of strings");
  return groups;
}

export function encodeSend(groups: readonly string[], payload: Payload, service: Service = "agreed"): Buffer {
  if (groups.length < 1 || groups.length > MAX_GROUPS_PER_SEND) {
    throw new RangeError(`groups has ${groups.length} names, expected 1 to ${MAX_GROUPS_PER_SEND}`);
  }
  const bytes = typeof payload === "string" ? Buffer.from(payload) : payload;
  if (!ArrayBuffer.isView(bytes) || bytes.BYTES_PER_ELEMENT !== 1) {
    throw new TypeError("payload is neither a Uint8Array nor a string");
  }
  if (bytes.length > MAX_PAYLOAD_BYTES) {
    throw new RangeError(`payload has ${bytes.length} bytes, expected at most ${MAX_PAYLOAD_BYTES}`);
  }
  const serviceValue = SERVICES.indexOf(service);
  if (serviceValue < 0) throw new RangeError(`service is ${JSON.stringify(service)}, expected "agreed" or "safe"`);
  let bodyBytes = 2 + bytes.length;
  for (const group of groups) {
    bodyBytes += 1 + measureName(group, "group", MAX_GROUP_NAME_BYTES);
    if (group.startsWith("@") && !DIRECT_ADDRESS_PREFIX.test(group)) {
      const expected = "@16_LOWER_CASE_HEX_DIGITS@DAEMON_NAME";
      throw new RangeError(`group ${JSON.stringify(group)} is not a direct address, expected ${expected}`);
    }
  }
  const frame = allocateFrame(FrameType.send, bodyBytes);
  let offset = frame.writeUInt8(serviceValue, HEADER_BYTES);
  offset = frame.writeUInt8(groups.length, offset);
  for (const group of groups) offset = writeName(frame, group, offset);
  frame.set(bytes, offset);
  return frame;
}

function measureJoinedName(name: string, parameter: string): number {
  const byteCount = measureName(name, parameter, MAX_GROUP_NAME_BYTES);
  if (name.startsWith("@")) {
    throw new RangeError(`${parameter} ${JSON.stringify(name)} starts with "@", so it is a direct address`);
  }
  return byteCount;
}

/** Validates `prefix`, and returns its encoded size. */
function measurePrefix({ text, shardIndex, shardCount }: Prefix): number {
  if (!Number.isInteger(shardCount) || shardCount < 1 || shardCount > MAX_U32) {
    throw new RangeError(`shardCount is ${shardCount}, expected an integer from 1 to ${MAX_U32}`);
  }
  if (!Number.isInteger(shardIndex) || shardIndex < 0 || shardIndex >= shardCount) {
    throw new RangeError(`shardIndex is ${shardIndex}, expected an integer from 0 to ${shardCount - 1}`);
  }
  return 9 + (text === "" ? 0 : measureJoinedName(text, "prefix"));
}

/** Validates `targets`, and returns their size in a subscription. */
export function measureTargets(targets: Iterable<Target>): number {
  let byteCount = 0;
  for (const target of targets) {
    byteCount += target instanceof Prefix ? 1 + measurePrefix(target) : 2 + measureJoinedName(target, "group");
  }
  if (byteCount > MAX_TARGET_BYTES) {
    throw new RangeError(`the groups and prefixes take ${byteCount} bytes, expected at most ${MAX_TARGET_BYTES}`);
  }
  return byteCount;
}

/** Returns the offset after the name. */
function writeName(frame: Buffer, name: string, offset: number): number {
  const nameBytes = frame.write(name, offset + 1);
  return frame.writeUInt8(nameBytes, offset) + nameBytes;
}

function writePrefix(frame: Buffer, { text, shardIndex, shardCount }: Prefix, offset: number): number {
  return frame.writeUInt32LE(shardCount, frame.writeUInt32LE(shardIndex, writeName(frame, text, offset)));
}

function writeTarget(frame: Buffer, target: Target, offset: number): number {
  if (target instanceof Prefix) return writePrefix(frame, target, frame.writeUInt8(1, offset));
  return writeName(frame, target, frame.writeUInt8(0, offset));
}

export function encodeSubscribe(start: Start, targets: readonly Target[]): Buffer {
  const frame = allocateFrame(FrameType.subscribe, (typeof start === "string" ? 1 : 17) + measureTargets(targets));
  let offset = frame.writeUInt8(typeof start === "string" ? { now: 0, oldest: 2 }[start] : 1, HEADER_BYTES);
  if (typeof start !== "string") {
    offset = frame.writeBigUInt64LE(start.position, frame.writeBigUInt64LE(start.generation, offset));
  }
  for (const target of targets) offset = writeTarget(frame, target, offset);
  return frame;
}

/** Like `encodeSubscribe`. The last of `targets` have the unanswered leaves `leaveIds`. It omits the ids that do not fit. */
export function encodeResubscribe(start: Start, targets: readonly Target[], leaveIds: readonly Buffer[]): Buffer {
  const leaveCount = Math.min(
    leaveIds.length,
    Math.floor((MAX_TARGET_BYTES - measureTargets(targets)) / LEAVE_ID_BYTES),
  );
  const subscribeFrame = encodeSubscribe(start, targets);
  if (leaveCount === 0) return subscribeFrame;
  const body = Buffer.concat([...leaveIds.slice(-leaveCount), subscribeFrame.subarray(HEADER_BYTES)]);
  const frame = allocateFrame(FrameType.resubscribe, 4 + body.length);
  body.copy(frame, frame.writeUInt32LE(leaveCount, HEADER_BYTES));
  return frame;
}

export function encodeTrackedLeave(target: Target, leaveId: Buffer): Buffer {
  const frame = allocateFrame(FrameType.trackedLeave, LEAVE_ID_BYTES + measureTargets([target]));
  writeTarget(frame, target, HEADER_BYTES + leaveId.copy(frame, HEADER_BYTES));
  return frame;
}

/** Encodes the request that starts or ends the messages of one target. */
export function encodeChange(type: "join" | "leave", target: Target): Buffer {
  if (!(target instanceof Prefix)) {
    const frame = allocateFrame(FrameType[type], measureJoinedName(target, "group"));
    frame.write(target, HEADER_BYTES);
    return frame;
  }
  if (type === "join") return encodeSubscribe("now", [target]);
  const frame = allocateFrame(FrameType.unsubscribe, measurePrefix(target));
  writePrefix(frame, target, HEADER_BYTES);
  return frame;
}

export function encodePredecessor(generation: bigint, connectionId: bigint): Buffer {
  const frame = allocateFrame(FrameType.predecessor, 16);
  frame.writeBigUInt64LE(connectionId, frame.writeBigUInt64LE(generation, HEADER_BYTES));
  return frame;
}

function encodeCount(type: number, count: number): Buffer {
  const frame = allocateFrame(type, 8);
  frame.writeBigUInt64LE(BigInt(count), HEADER_BYTES);
  return frame;
}

export function encodeFlush(refusedCount: number): Buffer {
  return encodeCount(FrameType.flush, refusedCount);
}

export function encodeWindow(consumedBytes: number): Buffer {
  return encodeCount(FrameType.window, consumedBytes);
}
