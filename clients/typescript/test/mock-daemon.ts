/** A scripted daemon on a socket in a temporary directory. */

import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { createServer, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import type { TestContext } from "node:test";
import { FrameType, getCostBytes, getFrameType } from "../src/frames.js";
import { type Connection, connect } from "../src/index.js";

export function encodeInteger(value: number, byteCount: 4 | 8): Buffer {
  const bytes = Buffer.alloc(8);
  bytes.writeBigUInt64LE(BigInt(value));
  return bytes.subarray(0, byteCount);
}

export function encodeFrame(type: number, ...fields: (Buffer | number[] | string)[]): Buffer {
  const body = Buffer.concat(fields.map((field) => Buffer.from(field as string)));
  return Buffer.concat([encodeInteger(1 + body.length, 4), Buffer.of(type), body]);
}

export function encodeWelcome({ sendWindowBytes = 1 << 30, receiveLimitBytes = 1 << 20 } = {}): Buffer {
  const limits = [sendWindowBytes, receiveLimitBytes, 600_000].map((limit) => encodeInteger(limit, 4));
  const grant = [encodeInteger(0, 4), encodeInteger(7, 8)];
  return encodeFrame(FrameType.welcome, encodeInteger(1234, 8), ...limits, [5], "c1@d1", ...grant);
}

export function encodeMessage(position: number, payload: Buffer | string): Buffer {
  const sender = [encodeInteger(1234, 8), [0, 5], "c1@d1"];
  return encodeFrame(FrameType.message, encodeInteger(position, 8), ...sender, [0, 1, 1], "g", payload);
}

/** The daemon's side of one connection. It reads only within `readFrame`. */
export class Peer {
  #receivedCostBytes = 0;
  #input = Buffer.alloc(0);
  readonly #chunks: AsyncIterator<Buffer>;

  constructor(readonly socket: Socket) {
    this.#chunks = socket[Symbol.asyncIterator]();
  }

  /** Returns undefined at the end of the stream. */
  async readFrame(): Promise<Buffer | undefined> {
    const length = await this.#readBytes(4);
    const rest = length && (await this.#readBytes(length.readUInt32LE()));
    const frame = length && rest && Buffer.concat([length, rest]);
    this.#receivedCostBytes += frame === undefined ? 0 : getCostBytes(frame);
    return frame;
  }

  confirmRequests(): void {
    this.socket.write(encodeFrame(FrameType.credit, encodeInteger(this.#receivedCostBytes, 8), [0]));
  }

  /** Answers each FLUSH until the end of the stream, and returns the payloads of the sends to a one-letter group. */
  async servePayloads(): Promise<string[]> {
    const payloads = [];
    for (let frame = await this.readFrame(); frame !== undefined; frame = await this.readFrame()) {
      if (getFrameType(frame) === FrameType.send) payloads.push(frame.toString("utf8", 9).trimEnd());
      if (getFrameType(frame) === FrameType.flush) this.confirmRequests();
    }
    return payloads;
  }

  async #readBytes(byteCount: number): Promise<Buffer | undefined> {
    while (this.#input.length < byteCount) {
      const { done, value } = await this.#chunks.next();
      if (done) return undefined;
      this.#input = Buffer.concat([this.#input, value]);
    }
    const bytes = this.#input.subarray(0, byteCount);
    this.#input = this.#input.subarray(byteCount);
    return bytes;
  }
}

export class MockDaemon {
  readonly socketPath: string;
  readonly #server = createServer();

  constructor(private readonly context: TestContext) {
    const directory = mkdtempSync(join(tmpdir(), "ordercast-"));
    this.socketPath = join(directory, "s");
    this.#server.listen(this.socketPath);
    context.after(() => {
      this.#server.close();
      rmSync(directory, { recursive: true });
    });
  }

  /** Returns the next connection, once its HELLO has arrived. */
  async acceptPeer(welcome: Buffer | null = encodeWelcome()): Promise<Peer> {
    const [socket] = (await once(this.#server, "connection")) as [Socket];
    // A client that closes with unread events causes ECONNRESET.
    socket.on("error", () => {});
    this.context.after(() => socket.destroy());
    const peer = new Peer(socket);
    await peer.readFrame();
    if (welcome !== null) socket.write(welcome);
    return peer;
  }
}

export async function connectToMock(context: TestContext, welcome?: Buffer): Promise<[Connection, Peer]> {
  const daemon = new MockDaemon(context);
  const [connection, peer] = await Promise.all([
    connect({ socketPath: daemon.socketPath }),
    daemon.acceptPeer(welcome),
  ]);
  // Some tests never confirm their sends.
  context.after(() => connection.close({ timeoutMs: 0 }).catch(() => {}));
  return [connection, peer];
}
