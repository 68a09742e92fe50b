/** The waiting `receive` calls of a connection. An event leaves its source only to settle the oldest call. */

import { ClosedError, TimeoutError } from "./errors.js";
import { Queue } from "./queue.js";
import { isTimeSliceUsed } from "./time-slice.js";
import { PendingCall, validateWaitOptions, type WaitOptions } from "./waits.js";

export interface EventSource<Event> {
  /** Returns the next event without waiting, if there is one, or throws the call's error. */
  takeEvent(): Event | undefined;
  /** Reads the socket once, and returns whether the state changed. */
  pollSocket(): boolean;
  /** Returns when `takeEvent` has work even without input. */
  getWakeupDelayMs(): number;
}

export class Receiver<Event> {
  readonly #calls = new Queue<PendingCall<Event>>();
  #wakeupTimer: NodeJS.Timeout | undefined;
  /** `takeEvent` can cause a nested call of `serveCalls`, which must not take a later event first. */
  #isTaking = false;

  constructor(private readonly source: EventSource<Event>) {}

  get hasWaitingCall(): boolean {
    return this.#calls.length > 0;
  }

  receiveEvent(options: WaitOptions): Promise<Event> {
    try {
      validateWaitOptions(options);
      const mustYield = isTimeSliceUsed();
      const event = this.#calls.length === 0 && !mustYield ? this.#takeEvent() : undefined;
      return event === undefined ? this.#waitForEvent(options, mustYield) : Promise.resolve(event);
    } catch (error) {
      return Promise.reject(error);
    }
  }

  /** Returns an iterator that ends when the application closes the connection. */
  createIterator(): AsyncIterator<Event, undefined> {
    const wrapEvent = (value: Event) => ({ done: false, value }) as const;
    const handleError = (error: unknown) => {
      if (error instanceof ClosedError) return { done: true, value: undefined } as const;
      throw error;
    };
    return { next: () => this.receiveEvent({}).then(wrapEvent, handleError) };
  }

  serveCalls(): void {
    if (this.#isTaking) return;
    clearTimeout(this.#wakeupTimer);
    for (let call = this.#calls.first; call !== undefined; call = this.#calls.first) {
      try {
        const event = this.#takeEvent();
        if (event === undefined) break;
        call.resolve(event);
      } catch (error) {
        call.reject(error);
      }
      this.#calls.shift();
    }
    const delayMs = this.#calls.length > 0 ? this.source.getWakeupDelayMs() : Infinity;
    if (delayMs !== Infinity) this.#wakeupTimer = setTimeout(() => this.serveCalls(), Math.max(delayMs, 0));
  }

  #takeEvent(): Event | undefined {
    this.#isTaking = true;
    try {
      return this.source.takeEvent();
    } finally {
      this.#isTaking = false;
    }
  }

  #waitForEvent(options: WaitOptions, mustYield: boolean): Promise<Event> {
    return new Promise((resolve, reject) => {
      const call = new PendingCall(resolve, reject);
      const withdrawCall = (error: unknown) => {
        this.#calls.remove(call);
        call.reject(error);
        this.serveCalls();
      };
      const expireCall = () => {
        while (!call.isSettled && this.source.pollSocket());
        if (call.isSettled) return;
        // A loop of receives with a timeout of 0 must let the event loop connect, and run its other work.
        setImmediate(() => {
          const message = `no event arrived within timeoutMs = ${options.timeoutMs}`;
          if (!call.isSettled) withdrawCall(new TimeoutError(message));
        });
      };
      this.#calls.push(call);
      if (mustYield) setImmediate(() => this.serveCalls());
      else this.serveCalls();
      call.startWait(options, expireCall, withdrawCall);
    });
  }
}
