"""Times reconnection, elections and state transfer through each interface, and prints Markdown tables.

Usage: python measure_failover.py RELEASE_DIRECTORY [exchange|rejoin|elections|failover|transfer]...
"""

import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from importlib import import_module
from pathlib import Path
from typing import Any

import ordercast

# The test helpers have no annotations.
support: Any = import_module("support")
DIRECTORY, RELEASE_DIRECTORY = Path(__file__).parent, Path(sys.argv[1])
RUST_DRIVER = RELEASE_DIRECTORY / "examples/conformance_driver"
PYTHON_DRIVER = [sys.executable, DIRECTORY / "python_driver.py"]
DRIVERS: dict[str, list[Any]] = {
    "Rust": [RUST_DRIVER, "shared-memory"],
    "Rust, socket": [RUST_DRIVER, "socket"],
    "tokio": [RUST_DRIVER, "tokio-shared-memory"],
    "Python": [*PYTHON_DRIVER, "blocking"],
    "asyncio": [*PYTHON_DRIVER, "asyncio"],
}
EXAMPLES: dict[str, list[Any]] = {
    "Rust": [RELEASE_DIRECTORY / "examples/dispatch_table"],
    "Python": [sys.executable, DIRECTORY.parent / "python/examples/dispatch_table.py"],
}


@contextmanager
def start_cluster(daemon_count: int, settings: str = "") -> Iterator[tuple[Any, ExitStack]]:
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = support.Cluster(RELEASE_DIRECTORY / "ordercast", directory, daemon_count, settings)
        stack.callback(cluster.kill_daemons)
        cluster.wait_until_formed()
        yield cluster, stack


def start_client(stack: ExitStack, driver: list[Any], socket_path: str, command: str = "open") -> Any:
    client = support.Client(driver)
    stack.callback(client.kill_process)
    client.connect(socket_path, command=command)
    return client


def measure_exchange(driver: list[Any]) -> Iterator[tuple[str, str]]:
    with start_cluster(1) as (cluster, stack):
        clients = [start_client(stack, driver, cluster.socket_paths[0], command) for command in ("connect", "open")]
        for index, client in enumerate(clients):
            client.run_command("join", group=f"g{index}")
            client.receive_type("view")
        for payload_bytes, batch_size, batch_count in ((100, 1, 2000), (100, 1000, 20), (1 << 20, 1, 50)):
            shape = {"payload_bytes": payload_bytes, "batch_size": batch_size, "batch_count": batch_count}
            runs = [
                [client.run_command("time_exchange", group=f"g{i}", **shape) for i, client in enumerate(clients)]
                for _ in range(7)
            ]
            times = [statistics.median(seconds) / batch_size / batch_count * 1e6 for seconds in zip(*runs, strict=True)]
            yield f"{payload_bytes} B in batches of {batch_size}, us", "{:.1f} / {:.1f}".format(*times)


def measure_rejoin(driver: list[Any]) -> Iterator[tuple[str, str]]:
    for group_count in (1, 10_000):
        with start_cluster(1) as (cluster, stack):
            client = start_client(stack, driver, cluster.socket_paths[0])
            for index in range(group_count):
                client.run_command("join", group=f"g{index}")
            client.receive_type("connected")
            cluster.restart_daemon(0)
            cluster.wait_until_formed()
            # A new generation orders nothing at first.
            time.sleep(1)
            client.receive_type("connection_lost")
            start_time = time.monotonic()
            client.receive_type("connected")
            client.flush()
            yield f"Rejoin {group_count} groups, ms", f"{(time.monotonic() - start_time) * 1000:.0f}"


def measure_elections(driver: list[Any]) -> Iterator[tuple[str, str]]:
    """One connection leads many elections, while another ring member pauses for 0.5 s."""
    for election_count in (1, 100, 1000):
        with start_cluster(5) as (cluster, stack):
            client = start_client(stack, driver, cluster.socket_paths[0])
            for index in range(election_count - 1):
                client.run_command("join_election", name=f"e{index}", lease=ordercast.DEFAULT_LEASE)
            candidate = support.Candidate(client, ordercast.DEFAULT_LEASE)
            time.sleep(2)
            schedule_path = Path(f"/proc/{client.process.pid}/schedstat")
            start_ns = int(schedule_path.read_text().split()[0])
            time.sleep(1)
            cpu_percent = (int(schedule_path.read_text().split()[0]) - start_ns) / 1e7
            with cluster.pause_daemons(1):
                time.sleep(0.5)
            kinds = [kind for kind, _, _ in candidate.transitions]
            counts = f"{kinds.count('elected')} / {kinds.count('deposed')}"
            yield f"{election_count} elections: CPU, elected / deposed", f"{cpu_percent:.1f}%, {counts}"


def time_failover(driver: list[Any], fault: str, candidate_count: int) -> tuple[float, float]:
    """Returns the seconds from the fault to the successor's `elected` event, and to the leader's `deposed` event."""
    with start_cluster(5) as (cluster, stack):
        candidates = []
        for index in range(candidate_count):
            client = start_client(stack, driver, cluster.socket_paths[index and 1 + index % 4])
            candidates.append(support.Candidate(client, ordercast.DEFAULT_LEASE))
            support.wait_until(candidates[0].get_token)
        time.sleep(1)
        leader, *rivals = candidates
        assert len(leader.transitions) == 1, f"the leader changed without a fault: {leader.transitions}"
        start_time = time.monotonic()
        if fault == "daemon pause":
            stack.enter_context(cluster.pause_daemons(0))
        else:
            (cluster.processes[0] if fault == "daemon crash" else leader.client.process).kill()
        successor, *_ = support.wait_until(lambda: [rival for rival in rivals if rival.get_token()])
        return successor.transitions[0][2] - start_time, leader.transitions[-1][2] - start_time


def measure_failover(driver: list[Any]) -> Iterator[tuple[str, str]]:
    for fault in ("daemon crash", "daemon pause", "leader crash"):
        for candidate_count in (2, 20):
            times = [time_failover(driver, fault, candidate_count) for _ in range(3)]
            elected_ms, deposed_ms = (f"{max(seconds) * 1000:.0f}" for seconds in zip(*times, strict=True))
            yield f"{fault}, {candidate_count}, ms", elected_ms + f" ({deposed_ms})" * (fault != "leader crash")


def measure_transfer(program: list[Any]) -> Iterator[tuple[str, str]]:
    for row_count in (10, 1_000_000):
        with start_cluster(3) as (cluster, stack), ordercast.connect(cluster.socket_paths[0]) as connection:
            donor = support.Replica([*program, "1", cluster.socket_paths[0]])
            stack.callback(donor.kill_process)
            support.wait_until(donor.is_leader)
            for index in range(row_count):
                connection.send("dispatch/table", b"set load-%d 1 truck-7" % index, timeout=None)
                if index % 1000 == 999:
                    # This paces the sender. A replica that is briefly not the leader sends no reply.
                    with suppress(TimeoutError):
                        for _ in range(1000):
                            connection.receive(1)
            start_time = time.monotonic()
            joiner = support.Replica([*program, "1", cluster.socket_paths[1]])
            stack.callback(joiner.kill_process)
            support.wait_until(joiner.is_synchronized)
            assert joiner.list_values("synchronized") == [str(row_count)]
            yield f"Transfer {row_count} rows, ms", f"{(time.monotonic() - start_time) * 1000:.0f}"


def print_table(columns: dict[str, dict[str, str]]) -> None:
    print(f"\n| | {' | '.join(columns)} |")
    for label in next(iter(columns.values())):
        print(f"| {label} | {' | '.join(column[label] for column in columns.values())} |", flush=True)


if __name__ == "__main__":
    for name in sys.argv[2:] or ["exchange", "rejoin", "elections", "failover", "transfer"]:
        programs = EXAMPLES if name == "transfer" else DRIVERS
        print_table({heading: dict(globals()[f"measure_{name}"](program)) for heading, program in programs.items()})
