/** The plain connection. */

import { Channel, DEFAULT_HOOKS } from "./channel.js";
import { Closer, recordSendFailure } from "./closer.js";
import { ClosedError } from "./errors.js";
import type { ConnectionEvent, Member } from "./events.js";
import {
  type Destinations,
  encodeChange,
  encodeSend,
  encodeSubscribe,
  listDestinations,
  type Payload,
} from "./frames.js";
import { MemberTable } from "./member-table.js";
import { type ConnectOptions, createConnectTarget, type SendOptions } from "./options.js";
import { Receiver } from "./receiver.js";
import {
  formatCursor,
  listTargets,
  type Prefix,
  parseStart,
  type Start,
  type SubscribeOptions,
  type Target,
} from "./subscriptions.js";
import type { WaitOptions } from "./waits.js";

const SEND_HOOKS = {
  complete(failure?: { error: unknown }): void {
    if (failure === undefined) return;
    recordSendFailure(failure.error);
    throw failure.error;
  },
};

/**
 * A connection to the local daemon, which `connect` returns. It never reconnects.
 *
 * Requests take effect in the order of their calls, whether or not they are awaited. Iteration yields the events until
 * `close`, or throws as `receive` does.
 */
export class Connection implements AsyncIterable<ConnectionEvent>, AsyncDisposable {
  readonly #channel: Channel;
  readonly #receiver: Receiver<ConnectionEvent>;
  readonly #closer: Closer;
  readonly #members: MemberTable;
  #isClosed = false;
  /** The joins and subscriptions that are accepted or still wait. */
  #joinCount = 0;

  private constructor(
    channel: Channel,
    /** This connection as other clients see it. */
    readonly member: Member,
  ) {
    this.#channel = channel;
    this.#members = new MemberTable(member.connectionId);
    channel.openConnection();
    this.#receiver = new Receiver({
      takeEvent: () => this.#takeEvent(),
      pollSocket: () => channel.pollSocket(),
      getWakeupDelayMs: () => Infinity,
    });
    this.#closer = new Closer({
      beginClose: () => {
        const { isEndReported } = channel;
        this.#isClosed = true;
        channel.beginClose();
        return isEndReported ? undefined : channel;
      },
      disconnect: () => channel.disconnect(),
    });
  }

  /** Connects to the daemon. Rejects with `ConnectError`, `RejectedError`, `TimeoutError` or the signal's reason. */
  static connect(options: ConnectOptions & Pick<WaitOptions, "signal"> = {}): Promise<Connection> {
    return new Promise((resolve, reject) => {
      const { signal } = options;
      signal?.throwIfAborted();
      let connection: Connection | undefined;
      const abortHandshake = () => {
        reject(signal?.reason);
        channel.disconnect();
      };
      const handleChange = () => {
        const { member, endError } = channel.session;
        if (connection !== undefined) {
          connection.#receiver.serveCalls();
          connection.#closer.checkProgress();
        } else if (member !== undefined) {
          signal?.removeEventListener("abort", abortHandshake);
          connection = new Connection(channel, member);
          resolve(connection);
        } else if (endError !== undefined) {
          signal?.removeEventListener("abort", abortHandshake);
          reject(endError);
        }
      };
      const hasWaitingCall = () => (connection === undefined ? false : connection.#receiver.hasWaitingCall);
      const channel: Channel = new Channel(createConnectTarget(options, false), { handleChange, hasWaitingCall });
      channel.startConnection();
      signal?.addEventListener("abort", abortHandshake);
    });
  }

  /**
   * Sends up to 1 MiB to groups and direct addresses. The sender need not be a member, and `payload` is copied at once.
   *
   * Resolves once the message is accepted: it is in the kernel, and takes effect even if the process exits.
   */
  send(groups: Destinations, payload: Payload, options: SendOptions = {}): Promise<void> {
    try {
      const frame = encodeSend(listDestinations(groups), payload, options.service);
      return this.#channel.submitRequest(frame, options, SEND_HOOKS);
    } catch (error) {
      recordSendFailure(error);
      return Promise.reject(error);
    }
  }

  /** Requests to join `group`. A view or a refusal follows, unless the connection is already a member. */
  async join(group: string, options: WaitOptions = {}): Promise<void> {
    await this.#submitJoin(encodeChange("join", group), "now", options);
  }

  /** Requests to leave `group`. A view follows if the connection is a member. */
  async leave(group: string, options: WaitOptions = {}): Promise<void> {
    await this.#channel.submitRequest(encodeChange("leave", group), options, DEFAULT_HOOKS);
  }

  /**
   * Joins the groups and subscribes to the prefixes of `targets`, with no message ordered between them.
   *
   * With `after`, it must precede every other join and subscription. The messages since then are replayed, or
   * `history_unavailable` reports a gap.
   */
  async subscribe(targets: Target | readonly Target[], options: SubscribeOptions = {}): Promise<void> {
    const start = parseStart(options);
    await this.#submitJoin(encodeSubscribe(start, listTargets(targets)), start, options);
  }

  /** Ends a subscription. `unsubscribed` follows if the connection has it. */
  async unsubscribe(prefix: Prefix, options: WaitOptions = {}): Promise<void> {
    await this.#channel.submitRequest(encodeChange("leave", prefix), options, DEFAULT_HOOKS);
  }

  /**
   * Returns the cursor after which a later subscription misses and repeats nothing. It covers the received events, and
   * also advances with each `progress` event.
   */
  getLastCursor(): string | undefined {
    const { lastCursor } = this.#channel.session;
    return lastCursor && formatCursor(lastCursor);
  }

  /** Waits until every earlier request has a position. Rejects with `SendDeniedError` for unreported denials. */
  async flush(options: WaitOptions = {}): Promise<void> {
    await this.#channel.submitRequest(undefined, options, DEFAULT_HOOKS);
  }

  /**
   * Returns the next event. Rejects with `TimeoutError`, with `SendDeniedError` for a denied send, and after the last
   * event with a `ConnectionEndedError`. Cancel it with `options`: the loser of a `Promise.race` still takes an event.
   */
  receive(options: WaitOptions = {}): Promise<ConnectionEvent> {
    return this.#receiver.receiveEvent(options);
  }

  /** Returns the members of `group` by connection id, as of the last received event. A non-member gets undefined. */
  getMembers(group: string): Member[] | undefined {
    return this.#members.getMembers(group);
  }

  /**
   * Waits until every earlier send has a position, by default for up to 15 s, and disconnects, after a failure too.
   *
   * It discards events. It rejects if a send was denied or can be lost, unless an earlier call has reported that denial
   * or the connection's end.
   */
  close(options: WaitOptions = {}): Promise<void> {
    return this.#closer.close(options);
  }

  [Symbol.asyncDispose](): Promise<void> {
    return this.close();
  }

  [Symbol.asyncIterator](): AsyncIterator<ConnectionEvent, undefined> {
    return this.#receiver.createIterator();
  }

  #submitJoin(frame: Buffer, start: Start, options: WaitOptions): Promise<void> {
    if (start !== "now" && this.#joinCount > 0) {
      throw new RangeError("after is set, so the call must precede every other join");
    }
    const result = this.#channel.submitRequest(frame, options, {
      complete: (failure) => {
        if (failure !== undefined) {
          this.#joinCount--;
          throw failure.error;
        }
        if (start !== "now") this.#channel.session.beginReplay(typeof start === "string" ? undefined : start);
      },
    });
    this.#joinCount++;
    return result;
  }

  #takeEvent(): ConnectionEvent | undefined {
    if (this.#isClosed) throw new ClosedError();
    const event = this.#channel.takeEvent();
    const { endError } = this.#channel.session;
    if (event !== undefined) this.#members.applyEvent(event);
    if (event !== undefined || endError === undefined) return event;
    this.#channel.markEndReported();
    queueMicrotask(() => this.#closer.cancelCloseAtExit());
    throw endError;
  }
}

/** Connects to the daemon. See `Connection.connect`. */
export const connect = Connection.connect;
