"""Times one operation of the Python client, and prints the seconds. See "Interfaces" in docs/internals/benchmark.md.

Usage: python measure_client.py SOCKET_PATH python|asyncio round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT
"""

import asyncio
import sys
from time import perf_counter

import ordercast

GROUP = "measure"
RECEIVE_LIMIT_BYTES = 64 << 20


def time_blocking(socket_path: str, operation: str, service: ordercast.Service, payload: bytes, count: int) -> float:
    with ordercast.connect(socket_path, receive_limit_bytes=RECEIVE_LIMIT_BYTES) as connection:
        if operation in ("round-trip", "receive"):
            connection.join(GROUP)
            connection.receive()
        start = perf_counter()
        if operation in ("send", "receive"):
            with ordercast.connect(socket_path) as sender:
                for _ in range(count):
                    sender.send(GROUP, payload, service=service, timeout=None)
                sender.flush()
        if operation == "receive":
            start = perf_counter()
        if operation == "join":
            for index in range(count):
                connection.join(f"{GROUP}/{index}")
        for _ in range(0 if operation == "send" else count):
            if operation == "round-trip":
                connection.send(GROUP, payload, service=service, timeout=None)
            connection.receive()
        return perf_counter() - start


async def time_asyncio(
    socket_path: str, operation: str, service: ordercast.Service, payload: bytes, count: int
) -> float:
    async with await ordercast.connect_async(socket_path, receive_limit_bytes=RECEIVE_LIMIT_BYTES) as connection:
        if operation in ("round-trip", "receive"):
            await connection.join(GROUP)
            await connection.receive()
        start = perf_counter()
        if operation in ("send", "receive"):
            async with await ordercast.connect_async(socket_path) as sender:
                for _ in range(count):
                    await sender.send(GROUP, payload, service=service, timeout=None)
                await sender.flush()
        if operation == "receive":
            start = perf_counter()
        if operation == "join":
            for index in range(count):
                await connection.join(f"{GROUP}/{index}")
        for _ in range(0 if operation == "send" else count):
            if operation == "round-trip":
                await connection.send(GROUP, payload, service=service, timeout=None)
            await connection.receive()
        return perf_counter() - start


if __name__ == "__main__":
    socket_path, interface, operation, service_name, payload_bytes, count = sys.argv[1:]
    arguments = (socket_path, operation, ordercast.Service[service_name], b"x" * int(payload_bytes), int(count))
    print(asyncio.run(time_asyncio(*arguments)) if interface == "asyncio" else time_blocking(*arguments))
