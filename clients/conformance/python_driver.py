"""Runs one connection of the Python client for the conformance suite. README.md specifies the commands.

Usage: python_driver.py blocking|asyncio
"""

import asyncio
import inspect
import json
import os
import sys
from enum import Enum
from functools import partial
from threading import Thread
from time import perf_counter, sleep
from typing import Any

import ordercast

EVENT_TYPES: dict[type, str] = {
    ordercast.Message: "message",
    ordercast.View: "view",
    ordercast.JoinRefused: "join_refused",
    ordercast.TailMarker: "tail_marker",
    ordercast.Subscribed: "subscribed",
    ordercast.Unsubscribed: "unsubscribed",
    ordercast.SubscriptionRefused: "subscription_refused",
    ordercast.Progress: "progress",
    ordercast.HistoryUnavailable: "history_unavailable",
    ordercast.OutcomeUnknown: "outcome_unknown",
    ordercast.Connected: "connected",
    ordercast.ConnectionLost: "connection_lost",
    ordercast.ConnectFailed: "connect_failed",
    ordercast.Elected: "elected",
    ordercast.Deposed: "deposed",
}
ERROR_NAMES: dict[type[Exception], str] = {
    ordercast.RefusedError: "refused",
    ordercast.SendDeniedError: "send_denied",
    ordercast.DisconnectedError: "disconnected",
    ordercast.RejectedError: "rejected",
    ordercast.DaemonLostError: "daemon_lost",
    ordercast.DaemonSilentError: "daemon_silent",
    ordercast.ClosingError: "closing",
    ordercast.NotConnectedError: "not_connected",
    ordercast.OutcomeUnknownError: "outcome_unknown",
    ordercast.ConnectError: "connect",
    TimeoutError: "timeout",
    ValueError: "invalid_argument",
}


def convert_to_json(value: object) -> object:
    if isinstance(value, ordercast.Member):
        return {**value._asdict(), "direct_address": value.direct_address}
    if isinstance(value, ordercast.ReconnectingEvent):
        names = [*value.__match_args__, *(name for name in ("cursor", "is_replayed") if hasattr(value, name))]
        fields = {name: convert_to_json(getattr(value, name)) for name in names}
        return {"type": EVENT_TYPES[type(value)], **fields}
    if isinstance(value, ordercast.Cursor):
        return str(value)
    if isinstance(value, ordercast.Prefix):
        return vars(value)
    if isinstance(value, Exception):
        return format_error(value)
    if isinstance(value, list | tuple | range):
        return [convert_to_json(element) for element in value]
    if isinstance(value, Enum):
        return value.name.lower()
    return value.hex() if isinstance(value, bytes) else value


def format_error(error: Exception) -> dict[str, object]:
    reason = convert_to_json(getattr(error, "reason", getattr(error, "unknown_sends", None)))
    return {"error": ERROR_NAMES.get(type(error), "other"), "reason": reason, "message": str(error)}


async def resolve_result(result: Any) -> Any:
    return await result if inspect.isawaitable(result) else result


async def time_exchange(connection: Any, group: str, payload_bytes: int, batch_size: int, batch_count: int) -> float:
    """Returns the seconds that it takes to send each batch to a joined group and to receive it."""
    is_async = inspect.iscoroutinefunction(connection.send)
    calls = [partial(connection.send, group, bytes(payload_bytes), timeout=None), connection.receive]
    start_time = perf_counter()
    for call in calls * batch_count:
        for _ in range(batch_size):
            _result = await call() if is_async else call()
    return perf_counter() - start_time


async def send_messages(connection: Any, group: str, payload_bytes: int, count: int) -> None:
    is_async, payload = inspect.iscoroutinefunction(connection.send), b"x" * payload_bytes
    for _ in range(count):
        result = connection.send(group, payload, timeout=None)
        if is_async:
            await result


async def receive_messages(connection: Any, count: int) -> None:
    is_async = inspect.iscoroutinefunction(connection.receive)
    while count:
        count -= type(await connection.receive() if is_async else connection.receive()) is ordercast.Message


def wait_for_queued_request(connection: Any) -> None:
    while not connection._scheduler.request_queue:
        sleep(0.001)


async def flush_behind_send(connection: Any, group: str, timeout: float) -> None:
    send_message = partial(connection.send, group, b"", timeout=None)
    if inspect.iscoroutinefunction(connection.send):
        await asyncio.wait([asyncio.create_task(send_message())], timeout=0)
    else:
        Thread(target=send_message, daemon=True).start()
        wait_for_queued_request(connection)
    await resolve_result(connection.flush(timeout))


async def run_commands(connect: Any, reconnecting_class: Any) -> None:
    connection: Any = None
    for line in sys.stdin:
        arguments = json.loads(line)
        command = arguments.pop("command")
        if command == "send":
            arguments["payload"] = bytes.fromhex(arguments["payload"])
            arguments["service"] = ordercast.Service[arguments["service"].upper()]
        elif command == "subscribe":
            arguments["after"] = None if (start := arguments.pop("start")) == "now" else start
            targets = arguments["targets"]
            arguments["targets"] = [each if isinstance(each, str) else ordercast.Prefix(**each) for each in targets]
        elif command == "unsubscribe":
            arguments["prefix"] = ordercast.Prefix(**arguments["prefix"])
        try:
            if command == "connect":
                connection = await resolve_result(connect(**arguments))
                result = connection.member
            elif command == "open":
                connection, result = reconnecting_class(**arguments), None
            elif command == "set_socket_variable":
                os.environ["ORDERCAST_SOCKET"], result = arguments["socket_path"], None
            elif command in ("time_exchange", "send_messages", "receive_messages", "flush_behind_send"):
                result = await globals()[command](connection, **arguments)
            elif command == "close":
                result = await resolve_result(getattr(connection, "aclose", connection.close)(**arguments))
            else:
                result = await resolve_result(getattr(connection, command)(**arguments))
            reply: dict[str, object] = {"result": convert_to_json(result)}
        except (ordercast.OrdercastError, TimeoutError, ValueError) as error:
            reply = format_error(error)
        print(json.dumps(reply), flush=True)


if __name__ == "__main__":
    if sys.argv[1] == "asyncio":
        asyncio.run(run_commands(ordercast.connect_async, ordercast.AsyncReconnectingConnection))
    else:
        asyncio.run(run_commands(ordercast.connect, ordercast.ReconnectingConnection))
