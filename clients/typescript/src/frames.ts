/** The frame types and limits of docs/client-protocol.md, and the encoders of the client's frames. */

import { SERVICES, type Service } from "./events.js";

export const MAX_PAYLOAD_BYTES = 1 << 20;
export const MAX_GROUPS_PER_SEND = 64;
export const MAX_GROUP_NAME_BYTES = 255;
export const MAX_CLIENT_NAME_BYTES = 64;
/** The group that lists every daemon as a member. */
export const DAEMON_GROUP = "$daemons";

export const FrameType = {
  hello: 0x01,
  send: 0x03,
  join: 0x04,
  leave: 0x05,
  flush: 0x06,
  message: 0x10,
  view: 0x11,
  joinRefused: 0x12,
  notice: 0x13,
  sendDenied: 0x14,
  tailMarker: 0x15,
  leaseDenied: 0x1c,
  welcome: 0x20,
  reject: 0x21,
  credit: 0x23,
  fragment: 0x24,
} as const;

export const LENGTH_BYTES = 4;
export const HEADER_BYTES = 5;

const PROTOCOL_VERSION = 1;
const REQUEST_OVERHEAD_BYTES = 128;
const MAX_U32 = 2 ** 32 - 1;
// `denials`, `single_process`, `tail` and `grant`. Node cannot receive the descriptor of `backlog_file`.
const CAPABILITIES = (1 << 0) | (1 << 2) | (1 << 5) | (1 << 6);
// `claims` and `lease_denials`.
const ELECTION_CAPABILITIES = (1 << 1) | (1 << 9);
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
  const isRequest = type === FrameType.send || type === FrameType.join || type === FrameType.leave;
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
  frame.writeUInt32LE(CAPABILITIES | (sendsClaims ? ELECTION_CAPABILITIES : 0), offset);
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
  for (const group of groups) {
    const nameBytes = frame.write(group, offset + 1);
    offset = frame.writeUInt8(nameBytes, offset) + nameBytes;
  }
  frame.set(bytes, offset);
  return frame;
}

export function encodeMembershipChange(type: "join" | "leave", group: string): Buffer {
  const frame = allocateFrame(FrameType[type], measureName(group, "group", MAX_GROUP_NAME_BYTES));
  if (group.startsWith("@")) {
    throw new RangeError(`group ${JSON.stringify(group)} starts with "@", so it is a direct address`);
  }
  frame.write(group, HEADER_BYTES);
  return frame;
}

export function encodeFlush(refusedCount: number): Buffer {
  const frame = allocateFrame(FrameType.flush, 8);
  frame.writeBigUInt64LE(BigInt(refusedCount), HEADER_BYTES);
  return frame;
}
