/**
 * The events that precede those of the current connection: the library's own, and those that it has read because the
 * next connection was behind them.
 */

import type { ReconnectingEvent } from "./events.js";
import { Queue } from "./queue.js";
import type { Cursor } from "./subscriptions.js";

// What an event and each of its members take besides a payload.
const OVERHEAD_BYTES = 64;

interface Entry {
  readonly event: ReconnectingEvent;
  readonly earlierCursor: Cursor | undefined;
}

function measureEvent(event: ReconnectingEvent | undefined): number {
  if (event?.type === "view") return OVERHEAD_BYTES * (1 + event.changed.length + event.snapshot.length);
  return OVERHEAD_BYTES + (event?.type === "message" ? event.payload.length : 0);
}

export class EventQueue {
  readonly #entries = new Queue<Entry>();
  #totalBytes = 0;

  get first(): Entry | undefined {
    return this.#entries.first;
  }

  /** One event of any size is within the limit. */
  exceedsLimit(limitBytes: number): boolean {
    return this.#totalBytes - measureEvent(this.first?.event) > limitBytes;
  }

  /** A program that never receives keeps only a few events, however often it reconnects. */
  addEvent(event: ReconnectingEvent, earlierCursor: Cursor | undefined): void {
    const lastEntry = this.#entries.last;
    const endsUnseenConnection = lastEntry?.event.type === "connected" && event.type === "connection_lost";
    if (endsUnseenConnection || (lastEntry?.event.type === "connect_failed" && event.type === "connect_failed")) {
      this.#entries.remove(lastEntry);
      this.#totalBytes -= measureEvent(lastEntry.event);
    }
    if (endsUnseenConnection) return;
    this.#entries.push({ event, earlierCursor });
    this.#totalBytes += measureEvent(event);
  }

  removeEvent(): ReconnectingEvent | undefined {
    const event = this.#entries.shift()?.event;
    if (event !== undefined) this.#totalBytes -= measureEvent(event);
    return event;
  }

  /** Throws the cause of a queued loss with unknown sends. */
  throwUnreportedLoss(): void {
    for (const { event } of this.#entries.toArray()) {
      if (event.type === "connection_lost" && event.unknownSends.length > 0) throw event.cause;
    }
  }
}
