/** The library's errors. An invalid argument is a `RangeError` or a `TypeError`. */

import type { NoticeReason, Refusal, RejectReason } from "./events.js";

/** The base class of the library's errors. */
export class OrdercastError extends Error {
  override name = this.constructor.name;
}

/** The call did not complete within its `timeoutMs`. */
export class TimeoutError extends OrdercastError {}

/** No daemon accepts connections at the socket path. `cause` is the system error. */
export class ConnectError extends OrdercastError {}

/** The daemon did not accept the connection. */
export class RejectedError extends OrdercastError {
  constructor(
    readonly reason: RejectReason,
    detail: string,
  ) {
    super(`the daemon rejected the connection with ${reason}: ${detail}`);
  }
}

/** The request was not sent. Retry it before any later request. */
export class RefusedError extends OrdercastError {
  constructor(readonly reason: Refusal) {
    super(`the request was refused with ${reason}`);
  }
}

/**
 * The daemon's access rules do not allow an accepted message, so it reaches nobody. The connection stays usable.
 *
 * `receive` reports each such message, with its `group` and the number of the connection's earlier messages. `flush`
 * and `close` report once those that no call has reported, and both fields are then undefined.
 */
export class SendDeniedError extends OrdercastError {
  constructor(
    readonly group?: string,
    readonly sendIndex?: number,
  ) {
    const subject = group === undefined ? "some of the accepted sends" : `a send to ${JSON.stringify(group)}`;
    super(`the daemon's access rules do not allow ${subject}`);
  }
}

/** The daemon has denied a claim or a renewal with a lease above the cluster's limit. The candidacy continues. */
export class LeaseDeniedError extends RangeError {
  override name = "LeaseDeniedError";

  constructor(
    readonly group: string,
    readonly maxLeaseMs: number,
  ) {
    super(`the lease in ${JSON.stringify(group)} exceeds the cluster's max_lease_ms = ${maxLeaseMs}`);
  }
}

/** The call cannot wait until some events are received. No event is lost, and a request was not sent. */
export class ReceiveBufferFullError extends OrdercastError {
  constructor(subject = "the unreceived events") {
    super(`${subject} reach receiveLimitBytes; receive some first`);
  }
}

/** The request was not sent, because the connection is ending. Receive until the `ConnectionEndedError`. */
export class ClosingError extends OrdercastError {
  constructor() {
    super("the request was not sent, because the connection is ending");
  }
}

/** Replaces the event `outcome_unknown` if a request comes first. That request was not sent. */
export class OutcomeUnknownError extends OrdercastError {
  constructor(
    /** The ids of the sends, of which a prefix is delivered. */
    readonly unknownSends: readonly number[],
  ) {
    super(`the outcome of ${unknownSends.length} sends is unknown, so they are not resent`);
  }
}

/** A reconnecting connection has no open connection. A request was not sent. */
export class NotConnectedError extends OrdercastError {
  constructor(options?: ErrorOptions) {
    super("there is no connection to the daemon; receive until the next connected event", options);
  }
}

/** The connection has ended. The outcome of each request after the last completed flush is unknown. */
export class ConnectionEndedError extends OrdercastError {}

/** The daemon ended the connection with a notice. The events before it have no gap, up to any tail marker. */
export class DisconnectedError extends ConnectionEndedError {
  constructor(readonly reason: NoticeReason) {
    super(`the daemon ended the connection with ${reason}`);
  }
}

/** The daemon crashed: its socket closed without a notice. */
export class DaemonLostError extends ConnectionEndedError {
  constructor() {
    super("the daemon closed the connection without a notice");
  }
}

/** The daemon is paused or stuck: it sent nothing, not even a heartbeat, for its silence timeout. */
export class DaemonSilentError extends ConnectionEndedError {
  constructor(silenceTimeoutMs: number) {
    super(`the daemon sent nothing for ${silenceTimeoutMs} ms`);
  }
}

/** The daemon sent an invalid frame. */
export class ProtocolError extends ConnectionEndedError {
  constructor(cause: Error) {
    super(`the daemon sent an invalid frame: ${cause.message}`, { cause });
  }
}

/** This process closed the connection. */
export class ClosedError extends ConnectionEndedError {
  constructor() {
    super("the connection is closed");
  }
}

/** Returns whether `error` reports that a connection accepts no more requests. */
export function isEndingError(error: unknown): boolean {
  return error instanceof ClosingError || error instanceof ConnectionEndedError;
}
