/**
 * A Unix socket with synchronous, non-blocking reads and writes.
 *
 * `net.Socket.write` is unsuitable. It buffers what the kernel does not take, so a request could be neither refused nor
 * known to be accepted. After EPIPE it closes the socket, which discards the last events and the notice.
 */

import { readSync, statSync, writeSync } from "node:fs";
import { createConnection, type Socket } from "node:net";
import { dirname, join } from "node:path";

const SYSTEM_SOCKET_PATH = "/run/ordercast/ordercast.sock";
const MAX_PATH_BYTES = 107;
// All sockets share it, because the handler consumes each input before the next read.
const readBuffer = Buffer.allocUnsafeSlow(1 << 16);

function hasServiceDirectory(): boolean {
  return statSync(dirname(SYSTEM_SOCKET_PATH), { throwIfNoEntry: false })?.isDirectory() ?? false;
}

/** Returns the socket path of a daemon whose configuration has no `socket_path`. */
export function getDefaultSocketPath(): string {
  const { ORDERCAST_SOCKET, XDG_RUNTIME_DIR, HOME } = process.env;
  if (ORDERCAST_SOCKET) return ORDERCAST_SOCKET;
  if (hasServiceDirectory()) return SYSTEM_SOCKET_PATH;
  if (XDG_RUNTIME_DIR) return join(XDG_RUNTIME_DIR, "ordercast.sock");
  return HOME ? join(HOME, ".ordercast.sock") : SYSTEM_SOCKET_PATH;
}

/** Reads the environment once. The result looks for the directory that a service's first start creates. */
export function createSocketSelector(socketPath: string | undefined): () => string {
  const { ORDERCAST_SOCKET } = process.env;
  const initialPath = socketPath ?? getDefaultSocketPath();
  const prefersServiceSocket = socketPath === undefined && !ORDERCAST_SOCKET;
  validateSocketPath(initialPath);
  return () => (prefersServiceSocket && hasServiceDirectory() ? SYSTEM_SOCKET_PATH : initialPath);
}

/** Node would truncate a longer path, and would open a TCP connection for an empty one. */
function validateSocketPath(path: string): void {
  const byteCount = Buffer.byteLength(path);
  if (byteCount < 1 || byteCount > MAX_PATH_BYTES) {
    throw new RangeError(`socketPath ${JSON.stringify(path)} has ${byteCount} bytes, expected 1 to ${MAX_PATH_BYTES}`);
  }
}

export interface SocketHandler {
  handleConnect(): void;
  handleConnectError(error: NodeJS.ErrnoException): void;
  /** Receives each input of the event loop. An empty one is the end of the stream. */
  handleInput(bytes: Buffer): void;
}

/** Runs a system call. Its stack trace would cost more than the call, and the callers discard the error. */
function runSystemCall(call: () => number): number | "blocked" | "closed" {
  const { stackTraceLimit } = Error;
  Reflect.set(Error, "stackTraceLimit", 0);
  try {
    return call();
  } catch (error) {
    const { code } = error as NodeJS.ErrnoException;
    return code === "EPIPE" || code === "ECONNRESET" ? "closed" : "blocked";
  } finally {
    Reflect.set(Error, "stackTraceLimit", stackTraceLimit);
  }
}

export class NonBlockingSocket {
  readonly #socket: Socket;
  #descriptor: number | undefined;
  #isReading = true;

  constructor(path: string, handler: SocketHandler) {
    const callback = (byteCount: number) => {
      handler.handleInput(readBuffer.subarray(0, byteCount));
      return true;
    };
    this.#socket = createConnection({ path, allowHalfOpen: true, onread: { buffer: readBuffer, callback } });
    this.#socket.on("connect", () => {
      this.#descriptor = (this.#socket as { _handle?: { fd?: number } })._handle?.fd;
      if (this.#descriptor !== undefined) handler.handleConnect();
      else handler.handleConnectError(new Error("this runtime does not expose the socket's descriptor"));
    });
    this.#socket.on("end", () => callback(0));
    this.#socket.on("error", (error) => {
      if (this.#descriptor === undefined) handler.handleConnectError(error);
      else callback(0);
    });
  }

  /** Selects whether the event loop reads. */
  setReading(isReading: boolean): void {
    if (isReading === this.#isReading) return;
    this.#isReading = isReading;
    if (isReading) this.#socket.resume();
    else this.#socket.pause();
  }

  /** Returns the available bytes, if any, which are valid until the next read. They are empty at the stream's end. */
  readBytes(): Buffer | undefined {
    const descriptor = this.#descriptor;
    if (descriptor === undefined) return undefined;
    const result = this.#socket.destroyed ? "closed" : runSystemCall(() => readSync(descriptor, readBuffer));
    return result === "blocked" ? undefined : readBuffer.subarray(0, result === "closed" ? 0 : result);
  }

  /** Writes `bytes` from `offset`, and returns how many the kernel has taken. */
  writeBytes(bytes: Buffer, offset: number): number | "blocked" | "closed" {
    const descriptor = this.#descriptor;
    if (descriptor === undefined || this.#socket.destroyed) return "closed";
    return runSystemCall(() => writeSync(descriptor, bytes, offset));
  }

  close(): void {
    this.#socket.destroy();
  }
}
