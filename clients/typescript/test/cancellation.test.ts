/** Bug 4724: a signal's reason was taken for the end of the connection, which `close` then did not report. */

import assert from "node:assert/strict";
import { test } from "node:test";
import { DaemonLostError, ReconnectingConnection, TimeoutError } from "../src/index.js";
import { MockDaemon } from "./mock-daemon.js";

for (const resume of [false, true]) {
  test(`close covers a send after a flush was aborted with an ending error, with resume = ${resume}`, async (context) => {
    const daemon = new MockDaemon(context);
    const connection = new ReconnectingConnection({ socketPath: daemon.socketPath, resume });
    await Promise.all([daemon.acceptPeer(), connection.receive()]);
    await connection.send("g", "unconfirmed");
    const controller = new AbortController();
    const flushError = connection.flush({ signal: controller.signal }).catch((error) => error);
    controller.abort(new DaemonLostError());
    await flushError;
    await assert.rejects(connection.close({ timeoutMs: 50 }), TimeoutError);
    assert.equal(await flushError, controller.signal.reason);
  });
}
