import type { Service } from "./events.js";
import { encodeHello } from "./frames.js";
import { createSocketSelector } from "./socket.js";
import type { ConnectTarget } from "./transport.js";
import { validateWaitOptions, type WaitOptions } from "./waits.js";

const DEFAULT_CONNECT_TIMEOUT_MS = 10_000;

/** The settings of a connection. */
export interface ConnectOptions {
  /** The daemon's socket, by default `getDefaultSocketPath()`. Each attempt to connect looks for `/run/ordercast`. */
  socketPath?: string | undefined;
  /** 1 to 64 bytes without `@`, unique among the daemon's open connections. By default it is generated. */
  name?: string | undefined;
  /** Whether the connection receives the messages that it sends, by default true. */
  receiveOwnMessages?: boolean | undefined;
  /** With this many unread bytes, the daemon ends the connection as a slow reader. By default the daemon's. */
  receiveLimitBytes?: number | undefined;
  /** For the handshake, which can take 9 s without a quorum. The default is 10 s. */
  timeoutMs?: number | undefined;
}

/** The settings of a reconnecting connection. */
export interface ReconnectOptions extends ConnectOptions {
  /** Whether it receives the messages that it has missed, and sends its unordered ones again. By default false. */
  resume?: boolean | undefined;
}

/** A send that flow control still blocks after `timeoutMs` is rejected with `RefusedError`. */
export interface SendOptions extends WaitOptions {
  /** The default is `agreed`. */
  service?: Service | undefined;
}

/** Validates `options`, and applies the defaults. */
export function createConnectTarget(options: ReconnectOptions, isReconnecting: boolean): ConnectTarget {
  const { socketPath, timeoutMs = DEFAULT_CONNECT_TIMEOUT_MS } = options;
  if (options.resume && !isReconnecting) throw new RangeError("resume is true, which needs a ReconnectingConnection");
  const selectSocketPath = createSocketSelector(socketPath);
  validateWaitOptions({ timeoutMs });
  return { selectSocketPath, hello: encodeHello(options, isReconnecting), timeoutMs };
}
