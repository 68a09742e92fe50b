/** Runs one connection for the conformance suite. clients/conformance/README.md specifies the commands. */

import { createInterface } from "node:readline";
import * as ordercast from "../src/index.js";

interface PrefixFields {
  prefix: string;
  shard_index: number;
  shard_count: number;
}

interface Command {
  command: string;
  socket_path: string;
  name: string;
  receive_own_messages: boolean;
  receive_limit_bytes?: number;
  resume?: boolean;
  start: string;
  targets: (string | PrefixFields)[];
  prefix: PrefixFields;
  count: number;
  group: string;
  groups: string[];
  payload: string;
  service: ordercast.Service;
  timeout?: number;
  lease: number;
  payload_bytes: number;
  batch_size: number;
  batch_count: number;
}

const ERROR_NAMES: [new (...parameters: never[]) => Error, string][] = [
  [ordercast.RefusedError, "refused"],
  [ordercast.SendDeniedError, "send_denied"],
  [ordercast.DisconnectedError, "disconnected"],
  [ordercast.RejectedError, "rejected"],
  [ordercast.DaemonLostError, "daemon_lost"],
  [ordercast.DaemonSilentError, "daemon_silent"],
  [ordercast.ClosingError, "closing"],
  [ordercast.NotConnectedError, "not_connected"],
  [ordercast.OutcomeUnknownError, "outcome_unknown"],
  [ordercast.ConnectError, "connect"],
  [ordercast.TimeoutError, "timeout"],
  [RangeError, "invalid_argument"],
];

let connection: ordercast.Connection | ordercast.ReconnectingConnection;

/** `JSON.stringify` cannot write a 64-bit integer. */
function formatJson(value: unknown): string {
  if (typeof value === "bigint") return value.toString();
  if (typeof value !== "object" || value === null) return JSON.stringify(value ?? null);
  if (Buffer.isBuffer(value)) return `"${value.toString("hex")}"`;
  if (Array.isArray(value)) return `[${value.map(formatJson)}]`;
  const formatKey = (key: string) => key.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return `{${Object.entries(getFields(value)).map(([key, field]) => `"${formatKey(key)}":${formatJson(field)}`)}}`;
}

function getFields(value: object): object {
  if (value instanceof ordercast.Member) return { ...value, directAddress: value.directAddress };
  if (value instanceof ordercast.Prefix)
    return { prefix: value.text, shardIndex: value.shardIndex, shardCount: value.shardCount };
  if (value instanceof ordercast.View) return { ...value, cursor: value.cursor };
  if (value instanceof ordercast.Message) {
    const { generation: _, ...fields } = value;
    return { ...fields, cursor: value.cursor };
  }
  if (!(value instanceof Error)) return value;
  const error = ERROR_NAMES.find(([errorClass]) => value instanceof errorClass)?.[1] ?? "other";
  const { reason, unknownSends } = value as { reason?: string; unknownSends?: number[] };
  return { error, reason: reason ?? unknownSends, message: value.message };
}

function createPrefix({ prefix, shard_index, shard_count }: PrefixFields): ordercast.Prefix {
  return new ordercast.Prefix(prefix, shard_index, shard_count);
}

async function timeExchange({ group, payload_bytes, batch_size, batch_count }: Command): Promise<number> {
  const payload = Buffer.alloc(payload_bytes);
  const startTime = performance.now();
  for (let batchIndex = 0; batchIndex < batch_count; batchIndex++) {
    for (let index = 0; index < batch_size; index++) await connection.send(group, payload);
    for (let index = 0; index < batch_size; index++) await connection.receive();
  }
  return (performance.now() - startTime) / 1000;
}

async function runCommand(command: Command): Promise<unknown> {
  const { name, group } = command;
  const timeoutMs = command.timeout === undefined ? undefined : 1000 * command.timeout;
  const options = {
    socketPath: command.socket_path,
    name,
    receiveOwnMessages: command.receive_own_messages,
    receiveLimitBytes: command.receive_limit_bytes,
    resume: command.resume,
  };
  const candidate = connection as ordercast.ReconnectingConnection;
  switch (command.command) {
    case "connect":
      connection = await ordercast.connect(options);
      return connection.member;
    case "open":
      connection = new ordercast.ReconnectingConnection(options);
      return null;
    case "set_socket_variable":
      Object.assign(process.env, { ORDERCAST_SOCKET: command.socket_path });
      return null;
    case "send":
      return connection.send(command.groups, Buffer.from(command.payload, "hex"), {
        service: command.service,
        timeoutMs,
      });
    case "join":
    case "leave":
      return connection[command.command](group);
    case "subscribe": {
      const targets = command.targets.map((target) => (typeof target === "string" ? target : createPrefix(target)));
      return connection.subscribe(targets, { after: command.start === "now" ? undefined : command.start });
    }
    case "unsubscribe":
      return connection.unsubscribe(createPrefix(command.prefix));
    case "get_last_cursor":
      return connection.getLastCursor();
    case "send_messages": {
      const payload = Buffer.alloc(command.payload_bytes, "x");
      for (let index = 0; index < command.count; index++) await connection.send(group, payload);
      return null;
    }
    case "receive_messages":
      for (let { count } = command; count > 0;) if ((await connection.receive()).type === "message") count--;
      return null;
    case "flush":
    case "receive":
    case "close":
      return connection[command.command]({ timeoutMs });
    case "flush_behind_send":
      void connection.send(group, "");
      return connection.flush({ timeoutMs });
    case "get_members":
      return connection.getMembers(group);
    case "join_election":
      return candidate.joinElection(name, { leaseMs: Math.round(1000 * command.lease) });
    case "leave_election":
      return candidate.leaveElection(name);
    case "get_fencing_token":
      return candidate.getFencingToken(name);
    case "time_exchange":
      return timeExchange(command);
    default:
      throw new Error(`the command ${command.command} is unknown`);
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line, (_, value) => value ?? undefined);
  const reply = await runCommand(command).then(
    (result) => ({ result }),
    (error) => error,
  );
  console.log(formatJson(reply));
}
process.exit();
