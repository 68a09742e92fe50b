import assert from "node:assert/strict";
import { test } from "node:test";
import { encodeChange, encodeHello, encodeSend } from "../src/frames.js";
import { connect } from "../src/index.js";

test("requests match the protocol's example", () => {
  assert.equal(encodeHello({ name: "c1" }, false).toString("hex"), "120000000101000000000100000000026331e5040000");
  assert.equal(encodeChange("join", "g").toString("hex"), "020000000467");
  assert.equal(encodeSend(["g"], "hi").toString("hex"), "0700000003000101676869");
});

test("a name with an unpaired surrogate is not replaced with another name", () => {
  assert.throws(() => encodeSend(["g\ud800"], ""), /unpaired surrogate/);
  assert.equal(encodeChange("join", "\u{1f69a}").length, 9);
});

test("arguments of other types are errors", () => {
  assert.throws(() => encodeSend(["g"], new Uint16Array(1) as never), TypeError);
  assert.throws(() => encodeSend(["g"], {} as never), TypeError);
  assert.throws(() => encodeSend([7 as never], ""), TypeError);
  assert.throws(() => encodeSend(["g"], "", "fifo" as never), RangeError);
});

test("options outside their limits are errors", async () => {
  const socketPath = "/nonexistent/ordercast.sock";
  await assert.rejects(connect({ socketPath: socketPath.padEnd(108, "x") }), /socketPath .* has 108 bytes/);
  await assert.rejects(connect({ socketPath, receiveLimitBytes: 1.5 }), /receiveLimitBytes is 1.5/);
  for (const timeoutMs of [-1, Number.NaN, 2 ** 31]) {
    await assert.rejects(connect({ socketPath, timeoutMs }), /timeoutMs is/);
  }
});
