/**
 * A loop of calls that complete at once runs only microtasks, so it would starve timers and other sockets.
 * Such calls wait for the next iteration of the event loop once they have used a time slice.
 */

const TIME_SLICE_MS = 2;

let sliceEndTime: number | undefined;

/** Returns whether the first call of this iteration of the event loop was over a time slice ago. */
export function isTimeSliceUsed(): boolean {
  if (sliceEndTime !== undefined) return performance.now() > sliceEndTime;
  sliceEndTime = performance.now() + TIME_SLICE_MS;
  setImmediate(() => {
    sliceEndTime = undefined;
  });
  return false;
}
