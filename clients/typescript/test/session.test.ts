import assert from "node:assert/strict";
import { test } from "node:test";
import { FrameType } from "../src/frames.js";
import { DisconnectedError, ProtocolError } from "../src/index.js";
import { Session } from "../src/session.js";
import { encodeFrame, encodeInteger, encodeMessage, encodeWelcome } from "./mock-daemon.js";

const CREDIT = encodeFrame(FrameType.credit, encodeInteger(263, 8), [0]);

/** Returns the cursor and the payload of each message, or the type of another event. */
function takeEvents(session: Session): string[] {
  const events = [];
  for (let event = session.takeEvent(); event !== undefined; event = session.takeEvent()) {
    events.push(event.type === "message" ? `${event.cursor} ${event.payload}` : event.type);
  }
  return events;
}

test("every size of the reads gives the same events", () => {
  const fragmented = encodeMessage(11, "fragmented");
  const stream = Buffer.concat([
    encodeWelcome(),
    encodeMessage(10, "hi"),
    encodeFrame(FrameType.fragment, fragmented.subarray(0, 20)),
    CREDIT,
    encodeFrame(FrameType.fragment, fragmented.subarray(20)),
    encodeFrame(FrameType.tailMarker),
    encodeMessage(12, ""),
    encodeFrame(FrameType.notice, [4]),
  ]);
  const expected = ["0000000000000007-10 hi", "0000000000000007-11 fragmented", "tail_marker", "0000000000000007-12 "];
  for (let readBytes = 1; readBytes <= stream.length; readBytes++) {
    const session = new Session();
    for (let offset = 0; offset < stream.length; offset += readBytes) {
      const input = Buffer.from(stream.subarray(offset, offset + readBytes));
      session.handleBytes(input);
      input.fill(0xff);
    }
    assert.deepEqual(takeEvents(session), expected, `readBytes = ${readBytes}`);
    assert.deepEqual([session.confirmedBytes, session.bufferedBytes], [263, 0]);
    assert.deepEqual(session.endError, new DisconnectedError("no_quorum"));
  }
});

const firstFragment = encodeFrame(FrameType.fragment, encodeMessage(2, "x").subarray(0, 20));
for (const [description, frame] of Object.entries({
  "an empty frame": encodeInteger(0, 4),
  "an oversized frame": encodeInteger(32_770, 4),
  "an unknown type": encodeFrame(0x7f),
  "an unknown reason": encodeFrame(FrameType.notice, [5]),
  "a truncated credit": encodeFrame(FrameType.credit, [1]),
  "a truncated message": encodeFrame(FrameType.message, encodeInteger(2, 8)),
  "an event between fragments": firstFragment,
  "an excess fragment": Buffer.concat([firstFragment, firstFragment]),
})) {
  test(`${description} ends the stream after the earlier events`, () => {
    const session = new Session();
    session.handleBytes(Buffer.concat([encodeWelcome(), encodeMessage(1, "valid"), frame, encodeMessage(3, "late")]));
    assert.deepEqual(takeEvents(session), ["0000000000000007-1 valid"]);
    assert.ok(session.endError instanceof ProtocolError);
  });
}
