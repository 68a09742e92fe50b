"""Times replays, prefixes and resending through each interface, and prints a Markdown table.

Usage: python measure_resumption.py RELEASE_DIRECTORY [receive|send|resend]...
"""

import os
import signal
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from time import perf_counter
from typing import Any

import ordercast

from measure_failover import DRIVERS, RELEASE_DIRECTORY, print_table, start_cluster, support

# The size and the number of messages. Their frames fit in the receive limit.
INPUTS = [(100, 1), (100, 200_000), (65_536, 500)]
# These fit in the send window and in a socket's buffer.
RESENT_INPUTS = [(100, 1), (100, 200), (65_536, 2)]
RECEIVE_LIMIT_BYTES = 64 << 20
RUN_COUNT = 3


class Library:
    """One connection of a driver."""

    def __init__(self, stack: ExitStack, driver: list[Any], socket_path: str, resumes: bool) -> None:
        self.client = support.Client(driver)
        stack.callback(self.client.kill_process)
        options = {"command": "open", "resume": True} if resumes else {}
        self.client.connect(socket_path, receive_limit_bytes=RECEIVE_LIMIT_BYTES, **options)

    def subscribe(self, group: str, source: str, cursor: str = "") -> None:
        target = {"prefix": group, "shard_index": 0, "shard_count": 1} if source == "prefix" else group
        self.client.run_command("subscribe", start=cursor if source == "replay" else "now", targets=[target])
        if source != "replay":
            self.client.receive_type("subscribed" if source == "prefix" else "view")

    def receive_messages(self, count: int) -> None:
        self.client.run_command("receive_messages", count=count)

    def send_messages(self, group: str, payload_bytes: int, count: int) -> None:
        self.client.run_command("send_messages", group=group, payload_bytes=payload_bytes, count=count)

    def flush_messages(self) -> None:
        self.client.flush()


class Command:
    """`listen --json`, or `send`. A replay includes the start of the process."""

    def __init__(self, stack: ExitStack, driver: list[Any], socket_path: str, resumes: bool) -> None:
        self.stack, self.options = stack, ["--socket", socket_path, *["--reconnect"] * resumes]
        self.process: Any = None

    def start_process(self, *arguments: str) -> None:
        command = [str(RELEASE_DIRECTORY / "ordercast"), *arguments, *self.options]
        pipes: Any = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
        self.process = self.stack.enter_context(subprocess.Popen(command, bufsize=0, **pipes))
        self.stack.callback(self.process.kill)

    def subscribe(self, group: str, source: str, cursor: str = "") -> None:
        self.start_process(
            "listen", "--json", *{"replay": ["--after", cursor], "prefix": ["--prefix"]}.get(source, []), group
        )
        if source != "replay":
            self.process.stdout.readline()
            self.process.send_signal(signal.SIGSTOP)

    def receive_messages(self, count: int) -> None:
        self.process.send_signal(signal.SIGCONT)
        while count > 0:
            data = os.read(self.process.stdout.fileno(), 1 << 20)
            assert data, "listen has exited"
            count -= data.count(b"\n")

    def send_messages(self, group: str, payload_bytes: int, count: int) -> None:
        if self.process is None:
            self.start_process("send", group)
        self.process.stdin.write((b"x" * payload_bytes + b"\n") * count)

    def flush_messages(self) -> None:
        self.process.stdin.close()
        assert self.process.wait() == 0


def create_client(stack: ExitStack, driver: list[Any], socket_path: str, resumes: bool) -> Library | Command:
    return (Library if driver else Command)(stack, driver, socket_path, resumes)


def format_median(time_run: Callable[[], float]) -> str:
    return f"{statistics.median(time_run() for _ in range(RUN_COUNT)) * 1000:.1f}"


def send_text(cluster: Any, group: str, payload_bytes: int, count: int) -> None:
    with tempfile.TemporaryFile() as lines:
        lines.write((b"x" * payload_bytes + b"\n") * count)
        lines.seek(0)
        subprocess.run(
            [cluster.executable, "send", "--socket", cluster.socket_paths[1], group], stdin=lines, check=True
        )


def time_receive(cluster: Any, driver: list[Any], resumes: bool, source: str, shape: tuple[int, int]) -> float:
    """Live messages wait in the daemon before the start, so the sender's rate does not count."""
    with ExitStack() as stack:
        client, group = create_client(stack, driver, cluster.socket_paths[0], resumes), f"g/{perf_counter()}/"
        if source != "replay":
            client.subscribe(group, source)
        with ordercast.connect(cluster.socket_paths[0]) as connection:
            connection.join("cursor")
            connection.receive()
            cursor = str(connection.get_last_cursor())
        send_text(cluster, group, *shape)
        start_time = perf_counter()
        if source == "replay":
            client.subscribe(group, source, cursor)
        client.receive_messages(shape[1])
        return perf_counter() - start_time


def time_send(cluster: Any, driver: list[Any], resumes: bool, shape: tuple[int, int]) -> float:
    with ExitStack() as stack:
        client = create_client(stack, driver, cluster.socket_paths[0], resumes)
        client.send_messages("g", 1, 1)
        start_time = perf_counter()
        client.send_messages("g", *shape)
        client.flush_messages()
        return perf_counter() - start_time


def time_resend(cluster: Any, driver: list[Any], shape: tuple[int, int]) -> float:
    """From the restart of a daemon that has crashed with the messages until they are ordered."""
    with ExitStack() as stack:
        observer = Library(stack, DRIVERS["Rust"], cluster.socket_paths[1], resumes=False)
        observer.subscribe("g", "group")
        client = create_client(stack, driver, cluster.socket_paths[0], resumes=True)
        client.send_messages("g", 1, 1)
        observer.receive_messages(1)
        with cluster.pause_daemons(0):
            client.send_messages("g", *shape)
            start_time = perf_counter()
            cluster.kill_daemon(0)
        cluster.restart_daemon(0)
        client.flush_messages()
        seconds = perf_counter() - start_time
        cluster.wait_until_formed()
        return seconds


def measure_receive(driver: list[Any]) -> Iterator[tuple[str, str]]:
    for shape in INPUTS:
        for source in ("group", "prefix", "replay"):
            with start_cluster(3) as (cluster, _):
                times = [
                    format_median(partial(time_receive, cluster, driver, each, source, shape)) for each in (False, True)
                ]
            yield f"Receive {shape[1]} x {shape[0]} B, {source}, ms", " / ".join(times)


def measure_send(driver: list[Any]) -> Iterator[tuple[str, str]]:
    with start_cluster(3) as (cluster, _):
        for shape in INPUTS:
            times = [format_median(partial(time_send, cluster, driver, resumes, shape)) for resumes in (False, True)]
            yield f"Send {shape[1]} x {shape[0]} B, ms", " / ".join(times)


def measure_resend(driver: list[Any]) -> Iterator[tuple[str, str]]:
    with start_cluster(3) as (cluster, _):
        for shape in RESENT_INPUTS:
            yield f"Resend {shape[1]} x {shape[0]} B, ms", format_median(partial(time_resend, cluster, driver, shape))


if __name__ == "__main__":
    interfaces = {"Rust": DRIVERS["Rust"], "Python": DRIVERS["Python"], "asyncio": DRIVERS["asyncio"], "Command": []}
    for name in sys.argv[2:] or ["receive", "send", "resend"]:
        print_table({heading: dict(globals()[f"measure_{name}"](driver)) for heading, driver in interfaces.items()})
