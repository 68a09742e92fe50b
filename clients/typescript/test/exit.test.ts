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
}

test("resuming: an exit fails if a send waits for a connection", async (context) => {
  const statements = "new ordercast.ReconnectingConnection({ resume: true }).send('g', '')";
  const source = `import * as ordercast from "${LIBRARY_URL}"; ${statements}; process.exit(0);`;
  const env = { ORDERCAST_SOCKET: new MockDaemon(context).socketPath };
  const result = promisify(execFile)(process.execPath, ["--input-type=module", "--eval", source], { env });
  await assert.rejects(result, { code: 1, stderr: /unconfirmed send: .* reconnecting/ });
});
