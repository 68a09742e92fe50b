/**
 * Times one operation, and prints the seconds. See "Interfaces" in docs/internals/benchmark.md.
 *
 * Usage: node measure-client.js SOCKET_PATH typescript round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT
 * [resume]
 */

import { execFileSync } from "node:child_process";
import { connect, ReconnectingConnection } from "../src/index.js";

const GROUP = "measure";
const [, , socketPath, , operation, serviceName, payloadBytes, countText, resume] = process.argv;
const options = { service: serviceName === "SAFE" ? "safe" : "agreed" } as const;
const payload = Buffer.alloc(Number(payloadBytes), "x");
const count = Number(countText);

const settings = { socketPath, receiveLimitBytes: 64 << 20 };
const connection = resume ? new ReconnectingConnection({ ...settings, resume: true }) : await connect(settings);
const firstEvent = resume ? await connection.receive() : undefined;
if (firstEvent?.type === "connect_failed") throw firstEvent.cause;
if (operation === "round-trip" || operation === "receive") {
  await connection.join(GROUP);
  while ((await connection.receive()).type === "progress");
}
// This blocks the event loop, which would otherwise read the messages before the timing starts.
if (operation === "receive") execFileSync(process.execPath, process.argv.with(4, "send").slice(1));
const startTime = performance.now();
if (operation === "send") {
  for (let index = 0; index < count; index++) await connection.send(GROUP, payload, options);
  await connection.flush();
} else {
  for (let index = 0; operation === "join" && index < count; index++) await connection.join(`${GROUP}/${index}`);
  for (let index = 0; index < count; index++) {
    if (operation === "round-trip") await connection.send(GROUP, payload, options);
    while ((await connection.receive()).type === "progress");
  }
}
console.log((performance.now() - startTime) / 1000);
await connection.close();
