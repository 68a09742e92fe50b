/** The client library of Ordercast: ordered, reliable group messaging. */

/// <reference lib="esnext.disposable" preserve="true" />
/// <reference types="node" preserve="true" />

export { DEFAULT_CLOSE_TIMEOUT_MS } from "./closer.js";
export { Connection, connect } from "./connection.js";
export {
  ClosedError,
  ClosingError,
  ConnectError,
  ConnectionEndedError,
  DaemonLostError,
  DaemonSilentError,
  DisconnectedError,
  LeaseDeniedError,
  NotConnectedError,
  OrdercastError,
  OutcomeUnknownError,
  ProtocolError,
  ReceiveBufferFullError,
  RefusedError,
  RejectedError,
  SendDeniedError,
  TimeoutError,
} from "./errors.js";
export type {
  Connected,
  ConnectFailed,
  ConnectionEvent,
  ConnectionLost,
  GapReason,
  HistoryUnavailable,
  JoinRefusal,
  JoinRefused,
  NoticeReason,
  OutcomeUnknown,
  Progress,
  ReconnectingEvent,
  Refusal,
  RejectReason,
  Service,
  SubscriptionChange,
  SubscriptionRefused,
  TailMarker,
  TermChange,
  ViewCause,
} from "./events.js";
export { isRemoval, Member, Message, View } from "./events.js";
export type { Destinations, Payload } from "./frames.js";
export {
  MAX_CLIENT_NAME_BYTES,
  MAX_GROUP_NAME_BYTES,
  MAX_GROUPS_PER_SEND,
  MAX_PAYLOAD_BYTES,
} from "./frames.js";
export type { ConnectOptions, ReconnectOptions, SendOptions } from "./options.js";
export { DEFAULT_LEASE_MS, type ElectionOptions, ReconnectingConnection } from "./reconnecting-connection.js";
export { getDefaultSocketPath } from "./socket.js";
export { DAEMON_GROUP, Prefix, type SubscribeOptions, type Target } from "./subscriptions.js";
export type { WaitOptions } from "./waits.js";
