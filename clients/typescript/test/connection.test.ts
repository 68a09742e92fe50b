import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { FrameType } from "../src/frames.js";
import * as ordercast from "../src/index.js";
import { connectToMock, encodeFrame, encodeMessage, encodeWelcome, MockDaemon } from "./mock-daemon.js";

const ONE_REQUEST_WINDOW = encodeWelcome({ sendWindowBytes: 1 });
const LARGE_PAYLOAD = "large".padEnd(ordercast.MAX_PAYLOAD_BYTES);

async function receivePayload(result: Promise<ordercast.ConnectionEvent>): Promise<string> {
  return ((await result) as ordercast.Message).payload.toString();
}

test("sends that are not awaited keep their order behind a full socket, and precede close", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const payloads = Array.from({ length: 3000 }, (_, index) => String(index));
  const sends = payloads.map((payload, index) => connection.send("g", payload.padEnd(index % 100 ? 0 : 300_000)));
  const [received] = await Promise.all([peer.servePayloads(), connection.close(), ...sends]);
  assert.deepEqual(received, payloads);
});

test("a payload is copied when send is called", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const payload = Buffer.from("old");
  const sends = [connection.send("g", LARGE_PAYLOAD), connection.send("g", payload)];
  payload.write("new");
  const [received] = await Promise.all([peer.servePayloads(), connection.close(), ...sends]);
  assert.deepEqual(received, ["large", "old"]);
});

test("a cancelled or refused send is not written, but a partly written one is finished", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const controller = new AbortController();
  const partialSend = connection.send("g", LARGE_PAYLOAD, { signal: controller.signal, timeoutMs: 0 });
  const cancelledSend = connection.send("g", "cancelled", { signal: controller.signal });
  controller.abort();
  await assert.rejects(cancelledSend, { name: "AbortError" });
  await assert.rejects(
    connection.send("g", "refused", { timeoutMs: 0 }),
    new ordercast.RefusedError("send_window_full"),
  );
  const [received] = await Promise.all([
    peer.servePayloads(),
    partialSend,
    connection.send("g", "last"),
    connection.close(),
  ]);
  assert.deepEqual(received, ["large", "last"]);
});

test("a flush waits behind a send that waits for the window", async (context) => {
  const [connection, peer] = await connectToMock(context, ONE_REQUEST_WINDOW);
  await connection.send("g", "first");
  const send = connection.send("g", "second");
  const flush = connection.flush({ timeoutMs: 100 });
  await peer.readFrame();
  peer.confirmRequests();
  await Promise.all([send, assert.rejects(flush, ordercast.TimeoutError)]);
});

test("the queue of waiting requests is bounded", async (context) => {
  const [connection] = await connectToMock(context, ONE_REQUEST_WINDOW);
  await connection.send("g", "");
  const results = Promise.allSettled(Array.from({ length: 64 }, () => connection.send("g", LARGE_PAYLOAD)));
  await assert.rejects(connection.send("g", ""), ordercast.RefusedError);
  await assert.rejects(connection.close({ timeoutMs: 0 }), ordercast.TimeoutError);
  assert.ok((await results).every((result) => result.status === "rejected"));
});

test("a failed write keeps the remaining events and the notice", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const send = connection.send("g", LARGE_PAYLOAD);
  peer.socket.write(Buffer.concat([encodeMessage(1, "last"), encodeFrame(FrameType.notice, [2])]));
  peer.socket.destroy();
  await assert.rejects(send, ordercast.ClosingError);
  assert.equal(await receivePayload(connection.receive()), "last");
  await assert.rejects(connection.receive(), new ordercast.DisconnectedError("daemon_stopped"));
});

test("concurrent receives get the events in call order, and a cancelled one takes none", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const controller = new AbortController();
  const cancelledReceive = connection.receive({ signal: controller.signal });
  const payloads = Promise.all([connection.receive(), connection.receive()].map(receivePayload));
  controller.abort();
  await assert.rejects(cancelledReceive, { name: "AbortError" });
  peer.socket.write(Buffer.concat([encodeMessage(1, "first"), encodeMessage(2, "second")]));
  assert.deepEqual(await payloads, ["first", "second"]);
});

test("a flush fails at the receive limit, which loses no event", async (context) => {
  const [connection, peer] = await connectToMock(context, encodeWelcome({ receiveLimitBytes: 1 << 17 }));
  const payloads = Array.from({ length: 100 }, (_, index) => String(index).padEnd(20_000));
  await connection.send("g", "");
  for (const [index, payload] of payloads.entries()) peer.socket.write(encodeMessage(index, payload));
  await assert.rejects(connection.flush(), ordercast.ReceiveBufferFullError);
  assert.ok(peer.socket.writableLength > 1 << 20);
  for (const payload of payloads) assert.equal(await receivePayload(connection.receive()), payload);
});

test("loops of sends and of receives let the event loop run", async (context) => {
  const [connection, peer] = await connectToMock(context);
  const callCount = 10;
  peer.socket.write(Buffer.concat(Array.from({ length: callCount + 1 }, (_, index) => encodeMessage(index, ""))));
  await connection.receive();
  for (const call of [() => connection.receive(), () => connection.send("g", "")]) {
    let hasEventLoopRun = false;
    setImmediate(() => {
      hasEventLoopRun = true;
    });
    for (let index = 0; index < callCount; index++) {
      await call();
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 1);
    }
    assert.ok(hasEventLoopRun);
  }
});

test("iteration ends at close, and throws at any other end", async (context) => {
  const [closedConnection] = await connectToMock(context);
  const result = closedConnection[Symbol.asyncIterator]().next();
  await closedConnection[Symbol.asyncDispose]();
  assert.equal((await result).done, true);
  await assert.rejects(closedConnection.send("g", ""), ordercast.ClosedError);

  const [connection, peer] = await connectToMock(context);
  peer.socket.destroy();
  await assert.rejects(connection[Symbol.asyncIterator]().next(), ordercast.DaemonLostError);
});

test("a handshake that is cancelled or times out closes its socket", async (context) => {
  const daemon = new MockDaemon(context);
  const { socketPath } = daemon;
  const controller = new AbortController();
  const cancellation = assert.rejects(ordercast.connect({ socketPath, signal: controller.signal }), {
    name: "AbortError",
  });
  const peer = await daemon.acceptPeer(null);
  controller.abort();
  await cancellation;
  assert.equal(await peer.readFrame(), undefined);

  const timeout = assert.rejects(ordercast.connect({ socketPath, timeoutMs: 500 }), ordercast.TimeoutError);
  assert.equal(await (await daemon.acceptPeer(null)).readFrame(), undefined);
  await timeout;
});

test("changes that wait when a connection ends keep their order on the next one", async (context) => {
  const daemon = new MockDaemon(context);
  const connection = new ordercast.ReconnectingConnection({ socketPath: daemon.socketPath });
  const [peer] = await Promise.all([daemon.acceptPeer(ONE_REQUEST_WINDOW), connection.receive()]);
  await connection.send("g", "");
  const changes = [connection.join("a"), connection.join("b"), connection.leave("a"), connection.join("c")];
  const send = assert.rejects(connection.send("g", ""), ordercast.NotConnectedError);
  await once(peer.socket.destroy(), "close");
  await Promise.all([...changes, send]);
  assert.deepEqual(((await connection.receive()) as ordercast.ConnectionLost).unknownSends, [0]);
  const [nextPeer] = await Promise.all([daemon.acceptPeer(), connection.receive()]);
  await connection.close();
  for (const group of ["b", "c", undefined]) assert.equal((await nextPeer.readFrame())?.toString("utf8", 5), group);
});
