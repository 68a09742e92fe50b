/** A process that exits without `close` must deliver its sends, or fail. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { MockDaemon } from "./mock-daemon.js";

const LIBRARY_URL = new URL("../src/index.js", import.meta.url);
const CONNECT_STATEMENTS = {
  plain: "const connection = await ordercast.connect();",
  reconnecting: "const connection = new ordercast.ReconnectingConnection(); await connection.receive();",
};

for (const [kind, connectStatement] of Object.entries(CONNECT_STATEMENTS)) {
  const runProgram = ({ socketPath }: MockDaemon, statements: string) => {
    const source = `import * as ordercast from "${LIBRARY_URL}"; ${connectStatement} ${statements}; process.exit(0);`;
    const env = { ORDERCAST_SOCKET: socketPath };
    return promisify(execFile)(process.execPath, ["--input-type=module", "--eval", source], { env });
  };

  for (const lastStatement of ["", "connection.close()"]) {
    test(`${kind}: an exit writes the sends that were not awaited, after "${lastStatement}"`, async (context) => {
      const daemon = new MockDaemon(context);
      const loop = "for (let index = 0; index < 5000; index++) connection.send('g', String(index));";
      const result = runProgram(daemon, loop + lastStatement);
      const expected = Array.from({ length: 5000 }, (_, index) => String(index));
      assert.deepEqual(await (await daemon.acceptPeer()).servePayloads(), expected);
      assert.equal((await result).stderr, "");
    });
  }

  test(`${kind}: an exit fails if the daemon crashes before it confirms a send`, async (context) => {
    const daemon = new MockDaemon(context);
    const result = runProgram(daemon, "await connection.send('g', '')");
    const peer = await daemon.acceptPeer();
    await peer.readFrame();
    peer.socket.destroy();
    await assert.rejects(result, { code: 1, stderr: /unconfirmed send: DaemonLostError/ });
  });

  test(`${kind}: an exit fails for a rejected send only if no handler has run`, async (context) => {
    const daemon = new MockDaemon(context);
    for (const statements of ["connection.send('', '')", "connection.send('', ''); await connection.close()"]) {
      const result = assert.rejects(runProgram(daemon, statements), { code: 1, stderr: /group has 0 bytes/ });
      await Promise.all([daemon.acceptPeer(), result]);
    }
    const handledSend = "try { await connection.send('', '') } catch {}";
    const [, { stderr }] = await Promise.all([daemon.acceptPeer(), runProgram(daemon, handledSend)]);
    assert.equal(stderr, "");
  });

  test(`${kind}: an exit fails for the rejected send of a later exit listener`, async (context) => {
    const daemon = new MockDaemon(context);
    const result = runProgram(daemon, "process.on('exit', () => connection.send('g', ''))");
    await Promise.all([daemon.acceptPeer(), assert.rejects(result, { code: 1, stderr: /send: ClosedError/ })]);
  });

  for (const call of ["leave('g')", "flush()", "receive()"]) {
    test(`${kind}: an exit fails for a lost send after ${call} that was not awaited`, async (context) => {
      const daemon = new MockDaemon(context);
      const waitForCrash = "await new Promise((resolve) => process.stdin.once('data', () => setTimeout(resolve, 20)))";
      const result = runProgram(daemon, `await connection.send('g', ''); ${waitForCrash}; connection.${call}`);
      const peer = await daemon.acceptPeer();
      await peer.readFrame();
      peer.socket.destroy().on("close", () => result.child.stdin?.end("crashed"));
      await assert.rejects(result, { code: 1, stderr: /unconfirmed send: DaemonLostError/ });
    });
  }

  test(`${kind}: an exit succeeds once a handler has seen the loss of a send`, async (context) => {
    const daemon = new MockDaemon(context);
    const result = runProgram(daemon, "await connection.send('g', ''); try { await connection.flush() } catch {}");
    const peer = await daemon.acceptPeer();
    await peer.readFrame();
    peer.socket.destroy();
    assert.equal((await result).stderr, "");
  });
}

test("the exit of a worker thread reports a rejected send", async (context) => {
  const statements = "new ordercast.ReconnectingConnection().send('g', ''); process.exit(0);";
  const url = `data:text/javascript,import * as ordercast from "${LIBRARY_URL}"; ${statements}`;
  const source = `new worker_threads.Worker(new URL(${JSON.stringify(url)})).on("exit", process.exit);`;
  const env = { ORDERCAST_SOCKET: new MockDaemon(context).socketPath };
  const result = promisify(execFile)(process.execPath, ["--eval", source], { env });
  await assert.rejects(result, { code: 1, stderr: /unconfirmed send: NotConnectedError/ });
});

test("resuming: an exit fails if a send waits for a connection", async (context) => {
  const statements = "new ordercast.ReconnectingConnection({ resume: true }).send('g', '')";
  const source = `import * as ordercast from "${LIBRARY_URL}"; ${statements}; process.exit(0);`;
  const env = { ORDERCAST_SOCKET: new MockDaemon(context).socketPath };
  const result = promisify(execFile)(process.execPath, ["--input-type=module", "--eval", source], { env });
  await assert.rejects(result, { code: 1, stderr: /unconfirmed send: .* reconnecting/ });
});
