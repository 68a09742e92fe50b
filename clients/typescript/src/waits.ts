/** The timeout and the cancellation of a call. */

// `setTimeout` replaces a longer delay with 1 ms.
export const MAX_TIMER_MS = 2 ** 31 - 1;

/** Limits how long a call waits. */
export interface WaitOptions {
  /** Without it, the call waits until it completes or the connection ends. */
  timeoutMs?: number | undefined;
  /** Rejects the call with the signal's reason. No event is lost, and a rejected request was not sent. */
  signal?: AbortSignal | undefined;
}

/** Throws if the call must not start. */
export function validateWaitOptions({ timeoutMs = 0, signal }: WaitOptions): void {
  const isValid = typeof timeoutMs === "number" && timeoutMs >= 0 && timeoutMs <= MAX_TIMER_MS;
  if (!isValid && timeoutMs !== Infinity) {
    throw new RangeError(`timeoutMs is ${timeoutMs}, expected 0 to ${MAX_TIMER_MS} or Infinity`);
  }
  signal?.throwIfAborted();
}

/** A call's promise, with its timer and its abort listener. */
export class PendingCall<Result> {
  isSettled = false;
  #timer: NodeJS.Timeout | undefined;
  #removeListener: (() => void) | undefined;

  constructor(
    private readonly resolvePromise: (result: Result) => void,
    private readonly rejectPromise: (error: unknown) => void,
  ) {}

  /** Starts to watch `options`, unless the call is settled. A timeout of 0 expires before this returns. */
  startWait({ timeoutMs = Infinity, signal }: WaitOptions, onTimeout: () => void, onAbort: (reason: unknown) => void) {
    if (this.isSettled) return;
    if (signal !== undefined) {
      const listener = () => onAbort(signal.reason);
      signal.addEventListener("abort", listener);
      this.#removeListener = () => signal.removeEventListener("abort", listener);
    }
    if (timeoutMs === 0) onTimeout();
    else if (timeoutMs !== Infinity) this.#timer = setTimeout(onTimeout, timeoutMs);
  }

  resolve(result: Result): void {
    this.#stopWait();
    this.resolvePromise(result);
  }

  reject(error: unknown): void {
    this.#stopWait();
    this.rejectPromise(error);
  }

  #stopWait(): void {
    this.isSettled = true;
    clearTimeout(this.#timer);
    this.#removeListener?.();
  }
}
