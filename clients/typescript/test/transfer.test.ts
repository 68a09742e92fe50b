/** Bug 2700: the transfer of a payload's buffer to a worker detaches that buffer. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { FrameType } from "../src/frames.js";
import { Message } from "../src/index.js";
import { Session } from "../src/session.js";
import { encodeFrame, encodeInteger, encodeMessage, encodeWelcome } from "./mock-daemon.js";

const OTHER_ENVELOPE = [encodeInteger(99, 8), [0, 5], "c2@d2", [1, 1, 1], "h"];
const OTHER_MESSAGE = encodeFrame(FrameType.message, encodeInteger(2, 8), ...OTHER_ENVELOPE, "next");

function encodeFragments(frame: Buffer): Buffer[] {
  return [frame.subarray(0, 20_000), frame.subarray(20_000)].map((part) => encodeFrame(FrameType.fragment, part));
}

for (const [kind, frames] of Object.entries({
  "its own buffer": encodeFragments(encodeMessage(1, Buffer.alloc(40_000))),
  "a shared buffer": [encodeMessage(1, Buffer.alloc(20_000))],
})) {
  test(`the transfer of a payload with ${kind} does not change the next message`, () => {
    const session = new Session();
    session.handleBytes(Buffer.concat([encodeWelcome(), ...frames, OTHER_MESSAGE]));
    const { payload } = session.takeEvent() as Message;
    try {
      structuredClone(payload, { transfer: [payload.buffer as ArrayBuffer] });
    } catch (error) {
      // Node 20 copies an untransferable buffer, and later versions refuse it.
      assert.equal((error as Error).name, "DataCloneError");
    }
    assert.equal(payload.length, kind === "its own buffer" ? 0 : 20_000);
    const message = session.takeEvent();
    assert.ok(message instanceof Message);
    const fields = [message.sender.name, message.service, message.groups, message.payload.toString()];
    assert.deepEqual(fields, ["c2@d2", "safe", ["h"], "next"]);
  });
}
