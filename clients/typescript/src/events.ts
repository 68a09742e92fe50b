/** The events of a connection, and the protocol's enumerations. Each array is indexed by the value on the wire. */

import { formatCursor, type Prefix } from "./subscriptions.js";

export const SERVICES = ["agreed", "safe"] as const;
/** Both are delivered in the one agreed order, and `safe` only after every active daemon holds the payload. */
export type Service = (typeof SERVICES)[number];

export const VIEW_CAUSES = [
  "join",
  "leave",
  "disconnect",
  "slow_reader",
  "daemon_stopped",
  "daemon_failed",
  "suspended",
  "resumed",
] as const;
/** What happened to the `changed` members of a view. */
export type ViewCause = (typeof VIEW_CAUSES)[number];

export const NOTICE_REASONS = [
  "slow_reader",
  "protocol_violation",
  "daemon_stopped",
  "daemon_removed",
  "no_quorum",
] as const;
/** Why the daemon ended a connection. */
export type NoticeReason = (typeof NOTICE_REASONS)[number];

export const REJECT_REASONS = [
  "unsupported_version",
  "invalid_handshake",
  "invalid_name",
  "name_in_use",
  "name_not_released",
  "client_limit",
  "resource_limit",
  "stopping",
] as const;
/** Why the daemon did not accept a connection. */
export type RejectReason = (typeof REJECT_REASONS)[number];

export const JOIN_REFUSALS = ["membership_limit", "invalid_group_name", "access_denied"] as const;
/** Why the daemon refused a join. */
export type JoinRefusal = (typeof JOIN_REFUSALS)[number];

export const GAP_REASONS = ["expired", "lost", "other_generation", "future_position"] as const;
/** Why the history lacks messages. */
export type GapReason = (typeof GAP_REASONS)[number];

/** Why the library refused a request. A resuming connection is `reconnecting` until it can resend. */
export type Refusal = "daemon_buffer_full" | "send_window_full" | "reconnecting";

/** Returns whether the changed members of a view with `cause` are no longer in the group. */
export function isRemoval(cause: ViewCause): boolean {
  return cause !== "join" && cause !== "suspended" && cause !== "resumed";
}

/** A connection, as other clients see it. */
export class Member {
  constructor(
    /** Unique across connections, daemons and restarts. */
    readonly connectionId: bigint,
    /** `CLIENT_NAME@DAEMON_NAME`. */
    readonly name: string,
    /** Whether safe delivery does not wait for the member's daemon. */
    readonly isSuspended: boolean,
  ) {}

  /** The destination that addresses only this connection. */
  get directAddress(): string {
    return `@${this.connectionId.toString(16).padStart(16, "0")}${this.name.slice(this.name.indexOf("@"))}`;
  }
}

/** A delivered message. */
export class Message {
  readonly type = "message";

  constructor(
    readonly generation: bigint,
    /** The index in the generation's agreed order. Positions increase, but are not consecutive. */
    readonly position: bigint,
    readonly sender: Member,
    readonly service: Service,
    /** All destinations of the message, whether or not this connection has joined them. */
    readonly groups: readonly string[],
    /** A small payload shares up to 64 KiB of memory with other events, so copy one that you retain or transfer. */
    readonly payload: Buffer,
    /** Whether it comes from the history. */
    readonly isReplayed = false,
  ) {}

  /** Identifies this event, also after a restart of the cluster. */
  get cursor(): string {
    return formatCursor(this);
  }
}

/** A change of one group's membership. */
export class View {
  readonly type = "view";

  constructor(
    readonly generation: bigint,
    readonly position: bigint,
    readonly cause: ViewCause,
    readonly group: string,
    /** The members that `cause` applies to. */
    readonly changed: readonly Member[],
    /** In this connection's own join view, every member, oldest first. Otherwise empty. */
    readonly snapshot: readonly Member[],
  ) {}

  /** Identifies this event, also after a restart of the cluster. */
  get cursor(): string {
    return formatCursor(this);
  }
}

/** A join that had no effect. It has no position, and the connection stays usable. */
export interface JoinRefused {
  readonly type: "join_refused";
  readonly group: string;
  readonly reason: JoinRefusal;
}

/** The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow. */
export interface TailMarker {
  readonly type: "tail_marker";
}

/** The messages of `prefix` start or end after `position`. That position is no cursor. */
export interface SubscriptionChange {
  readonly type: "subscribed" | "unsubscribed";
  readonly position: bigint;
  readonly prefix: Prefix;
}

/** A subscription that had no effect. The connection stays usable. */
export interface SubscriptionRefused {
  readonly type: "subscription_refused";
  readonly prefix: Prefix;
  readonly reason: JoinRefusal;
}

/** The connection has had every event up to `cursor`. After a subscription, it arrives every few seconds. */
export interface Progress {
  readonly type: "progress";
  readonly cursor: string;
  readonly isReplaying: boolean;
}

/** **Messages are missing.** The replay has ended, and the live events follow. */
export interface HistoryUnavailable {
  readonly type: "history_unavailable";
  readonly reason: GapReason;
}

/** An event of a plain connection. */
export type ConnectionEvent =
  Message | View | JoinRefused | TailMarker | SubscriptionChange | SubscriptionRefused | Progress | HistoryUnavailable;

/** A reconnecting connection has a new connection. Each group starts again with the connection's own join view. */
export interface Connected {
  readonly type: "connected";
  readonly member: Member;
}

/** The connection has ended. Unless it resumes, the application misses each group's events until its next join view. */
export interface ConnectionLost {
  readonly type: "connection_lost";
  readonly cause: Error;
  /**
   * The ids of the sends with an unknown outcome. A prefix of them is delivered. Every earlier send is ordered. It is
   * empty if the connection resumes.
   */
  readonly unknownSends: readonly number[];
}

/** An attempt to connect failed, for another reason than the previous attempt. The attempts continue. */
export interface ConnectFailed {
  readonly type: "connect_failed";
  readonly cause: Error;
}

/** A resuming connection cannot learn the outcome of some sends, so it does not resend them. */
export interface OutcomeUnknown {
  readonly type: "outcome_unknown";
  /** Their ids. A prefix of them is delivered. */
  readonly unknownSends: readonly number[];
}

/** A term of this connection in `election` starts or ends. `token` exceeds the fencing token of every earlier term. */
export interface TermChange {
  readonly type: "elected" | "deposed";
  readonly election: string;
  readonly token: bigint;
}

/** An event of a reconnecting connection. */
export type ReconnectingEvent =
  ConnectionEvent | Connected | ConnectionLost | ConnectFailed | OutcomeUnknown | TermChange;
