/**
 * The wait of `close`, which also runs at the exit of a process that has not closed its connections.
 *
 * `process.exit` runs no promise handler, so a loss is then written to standard error, and sets the exit code.
 */

import { writeSync } from "node:fs";
import { setImmediate as waitForEventLoop } from "node:timers/promises";
import type { Channel } from "./channel.js";
import { RefusedError, TimeoutError } from "./errors.js";
import { PendingCall, validateWaitOptions, type WaitOptions } from "./waits.js";

/** With the default `removal_timeout`, a notice or the silence timeout gives a precise error earlier. */
export const DEFAULT_CLOSE_TIMEOUT_MS = 15_000;
const EXIT_POLL_INTERVAL_MS = 1;
// In a worker thread, `process.stderr` has no descriptor.
const STDERR_DESCRIPTOR = 2;

const openClosers = new Set<Closer>();
/** The error of a send whose rejection no handler can have observed yet. */
let unobservedFailure: { error: unknown } | undefined;
let hasExitListener = false;
/** Whether `closeAtExit` has run. The application's own exit listeners can follow it. */
let hasClosedAtExit = false;

function createTimeoutError(timeoutMs: number): TimeoutError {
  return new TimeoutError(`the sends were not confirmed within timeoutMs = ${timeoutMs}, and can be lost`);
}

function reportLoss(error: unknown): void {
  process.exitCode ||= 1;
  writeSync(STDERR_DESCRIPTOR, `ordercast: the process exits with a failed or unconfirmed send: ${error}\n`);
}

function closeAtExit(): void {
  const deadline = performance.now() + DEFAULT_CLOSE_TIMEOUT_MS;
  if (unobservedFailure !== undefined) reportLoss(unobservedFailure.error);
  for (const closer of openClosers) {
    try {
      closer.closeSynchronously(deadline);
    } catch (error) {
      reportLoss(error);
    }
  }
  hasClosedAtExit = true;
}

/** Makes an exit report `error`, unless the handlers of the send's promise can run first. */
export function recordSendFailure(error: unknown): void {
  if (hasClosedAtExit) reportLoss(error);
  if (unobservedFailure !== undefined) return;
  unobservedFailure = { error };
  queueMicrotask(() => {
    unobservedFailure = undefined;
  });
}

export interface Closable {
  /** Stops new requests and events. Returns the channel whose sends need a confirmation, or throws a known loss. */
  beginClose(): Channel | undefined;
  disconnect(): void;
}

export class Closer {
  #result: Promise<void> | undefined;
  #channel: Channel | undefined;
  #call: PendingCall<void> | undefined;

  constructor(private readonly connection: Closable) {
    openClosers.add(this);
    if (!hasExitListener) process.on("exit", closeAtExit);
    hasExitListener = true;
  }

  /** Only the first call reports a failure. Later ones wait for its end. */
  async close({ timeoutMs = DEFAULT_CLOSE_TIMEOUT_MS, signal }: WaitOptions): Promise<void> {
    validateWaitOptions({ timeoutMs });
    if (this.#result !== undefined) return this.#result.catch(() => {});
    this.#result = this.#waitForConfirmation({ timeoutMs, signal }).finally(() => {
      this.connection.disconnect();
      this.cancelCloseAtExit();
      // Node reports the rejection of a send without a handler only once no microtask remains.
      return waitForEventLoop();
    });
    return this.#result;
  }

  cancelCloseAtExit(): void {
    openClosers.delete(this);
  }

  /** Settles a waiting `close` if its result is known. */
  checkProgress(): void {
    if (this.#call === undefined || this.#call.isSettled) return;
    try {
      if (this.#channel?.confirmLastSends() ?? true) this.#call.resolve();
    } catch (error) {
      recordSendFailure(error);
      this.#call.reject(error);
    }
  }

  closeSynchronously(deadline: number): void {
    if (this.#call?.isSettled) return;
    this.#call = undefined;
    const channel = this.#result === undefined ? this.connection.beginClose() : this.#channel;
    const sleepWord = new Int32Array(new SharedArrayBuffer(4));
    while (channel !== undefined && !channel.confirmLastSends()) {
      if (performance.now() >= deadline) throw createTimeoutError(DEFAULT_CLOSE_TIMEOUT_MS);
      if (channel.pollSocket()) continue;
      if (channel.isReconnecting) throw new RefusedError("reconnecting");
      Atomics.wait(sleepWord, 0, 0, EXIT_POLL_INTERVAL_MS);
    }
  }

  #waitForConfirmation(options: WaitOptions & { timeoutMs: number }): Promise<void> {
    return new Promise((resolve, reject) => {
      const call = new PendingCall(resolve, reject);
      const expireCall = () => {
        this.#channel?.pollSocket();
        call.reject(createTimeoutError(options.timeoutMs));
      };
      try {
        this.#channel = this.connection.beginClose();
      } catch (error) {
        recordSendFailure(error);
        throw error;
      }
      this.#call = call;
      this.checkProgress();
      if (options.signal?.aborted) call.reject(options.signal.reason);
      call.startWait(options, expireCall, (reason) => call.reject(reason));
    });
  }
}
