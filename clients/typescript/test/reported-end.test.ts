/** Bug 4302: the rejection of a call without a connection counted as a report of the next connection's end. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { DaemonLostError, ReconnectingConnection, TimeoutError } from "../src/index.js";
import { encodeWelcome, MockDaemon } from "./mock-daemon.js";

test("close reports a loss after a send was rejected in the tick that opened the connection", async (context) => {
  const daemon = new MockDaemon(context);
  const connection = new ReconnectingConnection({ socketPath: daemon.socketPath });
  const [peer] = await Promise.all([
    daemon.acceptPeer(null),
    assert.rejects(connection.receive({ timeoutMs: 0 }), TimeoutError),
  ]);
  peer.socket.write(encodeWelcome());
  while (connection.member === undefined) {
    await sleep(20);
    await Promise.allSettled([connection.send("g", "rejected"), connection.receive({ timeoutMs: 0 })]);
  }
  await connection.send("g", "lost");
  const result = assert.rejects(connection.close(), DaemonLostError);
  await peer.readFrame();
  peer.socket.destroy();
  await result;
});
