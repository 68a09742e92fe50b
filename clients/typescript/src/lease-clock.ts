/**
 * A monotonic clock that includes the time of a system suspension, during which a lease also expires.
 *
 * Node has no CLOCK_BOOTTIME except as the uptime, which has a resolution of 10 ms and needs a file read. A suspension
 * also advances the wall clock, so the uptime is read only when the wall clock has diverged from the monotonic one.
 */

import { uptime } from "node:os";

const MIN_DIVERGENCE_MS = 20;

/** Each function returns milliseconds. */
export interface SystemClocks {
  readMonotonicTime(): number;
  readWallTime(): number;
  readUptime(): number;
}

const SYSTEM_CLOCKS: SystemClocks = {
  readMonotonicTime: () => performance.now(),
  readWallTime: () => Date.now(),
  readUptime: () => uptime() * 1000,
};

export class LeaseClock {
  #wallOffset = Infinity;
  #uptimeOffset = -Infinity;

  constructor(private readonly clocks = SYSTEM_CLOCKS) {}

  readTime(): number {
    const { readMonotonicTime, readWallTime, readUptime } = this.clocks;
    const monotonicTime = readMonotonicTime();
    const wallOffset = readWallTime() - monotonicTime;
    if (Math.abs(wallOffset - this.#wallOffset) > MIN_DIVERGENCE_MS) {
      // In this order of the reads, a preemption cannot increase the offset.
      const uptimeOffset = readUptime() - readMonotonicTime();
      if (uptimeOffset - this.#uptimeOffset > MIN_DIVERGENCE_MS / 2) this.#uptimeOffset = uptimeOffset;
      this.#wallOffset = wallOffset;
    }
    return monotonicTime + this.#uptimeOffset;
  }
}
