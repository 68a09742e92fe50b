/** Concurrent, cancelled and unawaited calls with the option `resume`. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { FrameType, getFrameType } from "../src/frames.js";
import { connect, DAEMON_GROUP, MAX_PAYLOAD_BYTES, Prefix, ReconnectingConnection } from "../src/index.js";
import { encodeFrame, encodeInteger, MockDaemon, type Peer } from "./mock-daemon.js";

const LARGE_PAYLOAD = "large".padEnd(MAX_PAYLOAD_BYTES);

function openConnection(context: TestContext, { socketPath }: MockDaemon): ReconnectingConnection {
  const connection = new ReconnectingConnection({ socketPath, resume: true });
  context.after(() => connection.close({ timeoutMs: 0 }).catch(() => {}));
  return connection;
}

/** `crashDaemon` returns the next connection, after an outcome with `counts`. */
async function sendFirstMessage(context: TestContext) {
  const daemon = new MockDaemon(context);
  const connection = openConnection(context, daemon);
  const [peer] = await Promise.all([daemon.acceptPeer(), connection.send("g", "first")]);
  const crashDaemon = async (...counts: number[]): Promise<Peer> => {
    peer.socket.destroy();
    const successor = await daemon.acceptPeer();
    assert.equal(getFrameType((await successor.readFrame()) ?? Buffer.of()), FrameType.predecessor);
    successor.socket.write(encodeFrame(FrameType.outcome, ...counts.map((count) => encodeInteger(count, 8))));
    return successor;
  };
  return { connection, crashDaemon };
}

test("waiting requests keep their call order across a crash within a frame", async (context) => {
  const { connection, crashDaemon } = await sendFirstMessage(context);
  const calls = [
    connection.send("g", "unordered"),
    connection.flush(),
    connection.send("g", LARGE_PAYLOAD),
    connection.send("g", "last"),
    connection.close(),
  ];
  assert.deepEqual(await (await crashDaemon(1, 0)).servePayloads(), ["unordered", "large", "last"]);
  assert.deepEqual(await Promise.all(calls), [1, undefined, 2, 3, undefined]);
});

test("an unconfirmed send is resent without a further call", async (context) => {
  const { crashDaemon } = await sendFirstMessage(context);
  assert.match(String(await (await crashDaemon(0, 0)).readFrame()), /first$/);
});

for (const name of ["RefusedError", "AbortError"]) {
  test(`the crash of the daemon within a frame rejects an expired or cancelled send with ${name}`, async (context) => {
    const { connection, crashDaemon } = await sendFirstMessage(context);
    // The next send must start within this call, and so needs a new time slice.
    await new Promise(setImmediate);
    const controller = new AbortController();
    const options = name === "AbortError" ? { signal: controller.signal } : { timeoutMs: 0 };
    const rejection = assert.rejects(connection.send("g", LARGE_PAYLOAD, options), { name });
    controller.abort();
    const payloads = (await crashDaemon(0, 0)).servePayloads();
    await rejection;
    await connection.close();
    assert.deepEqual(await payloads, ["first"]);
  });
}

test("an unknown outcome rejects every waiting flush", async (context) => {
  const { connection, crashDaemon } = await sendFirstMessage(context);
  const expected = { name: "OutcomeUnknownError", unknownSends: [0] };
  await Promise.all([
    assert.rejects(connection.flush(), expected),
    assert.rejects(connection.flush(), expected),
    crashDaemon(),
  ]);
  await connection.flush();
});

test("a denial in the outcome rejects the flush", async (context) => {
  const { connection, crashDaemon } = await sendFirstMessage(context);
  await Promise.all([assert.rejects(connection.flush(), { name: "SendDeniedError" }), crashDaemon(1, 1)]);
  await connection.flush();
});

test("a loop of refused sends lets the event loop connect", async (context) => {
  const daemon = new MockDaemon(context);
  const connection = openConnection(context, daemon);
  const peer = daemon.acceptPeer();
  let sendId: number | undefined;
  for (let attemptCount = 0; sendId === undefined; attemptCount++) {
    assert.ok(attemptCount < 100_000);
    sendId = await connection.send("g", "", { timeoutMs: 0 }).catch((error) => {
      assert.equal(error.reason, "reconnecting");
      return undefined;
    });
  }
  assert.equal(sendId, 0);
  await peer;
});

test("a plain connection rejects the option", async () => {
  const options = { name: "c", resume: true };
  await assert.rejects(connect(options), /needs a ReconnectingConnection/);
});

test("the shard of a group is its CRC-32", () => {
  // The check value of CRC-32 is 3,421,780,262.
  assert.ok(new Prefix("12", 262, 1000).matchesGroup("123456789"));
  assert.ok(!new Prefix("12", 263, 1000).matchesGroup("123456789"));
  assert.ok(!new Prefix("").matchesGroup(DAEMON_GROUP));
});
