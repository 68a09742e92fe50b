"""Times the access rules through each interface, and the operator's commands, and prints Markdown tables.

Usage: python measure_operations.py RELEASE_DIRECTORY [access|operations]...
"""

import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from threading import Event, Thread
from typing import Any

import ordercast

from measure_failover import DRIVERS, RELEASE_DIRECTORY, print_table, start_client, start_cluster

LINE_COUNT = 200_000


def time_command(cluster: Any, index: int, *arguments: str, stdin: bytes = b"") -> float:
    start_time = time.monotonic()
    command = [cluster.executable, *arguments, "--socket", cluster.socket_paths[index]]
    subprocess.run(command, input=stdin, stdout=subprocess.DEVNULL, check=True)
    return time.monotonic() - start_time


def format_rules(prefix_count: int) -> str:
    prefixes = ", ".join(f'"g{index}/"' for index in range(prefix_count))
    return f"[[access]]\njoin = [{prefixes}]\nsend = [{prefixes}]" if prefix_count else ""


def measure_access(interface: str) -> Iterator[tuple[str, str]]:
    """The runs with and without rules alternate, and the shortest of each counts."""
    with ExitStack() as stack:
        clusters = {count: stack.enter_context(start_cluster(1, format_rules(count)))[0] for count in (0, 3, 10_000)}

        def build_timer(cluster: Any) -> Callable[[], float]:
            if interface == "Command":
                lines = (b"x" * 100 + b"\n") * LINE_COUNT
                return lambda: time_command(cluster, 0, "send", "g0/", stdin=lines) / LINE_COUNT
            client = start_client(stack, DRIVERS[interface], cluster.socket_paths[0], "connect")
            client.join_group("g0/")
            shape = {"payload_bytes": 100, "batch_size": 1000, "batch_count": 20}
            return lambda: float(client.run_command("time_exchange", group="g0/", **shape)) / 20_000

        timers = [build_timer(cluster) for cluster in clusters.values()]
        runs = [[timer() for timer in timers] for _ in range(15)]
        for prefix_count, seconds in zip(clusters, zip(*runs, strict=True), strict=True):
            yield f"{prefix_count} prefixes, us per message", f"{min(seconds) * 1e6:.2f}"


def reload_daemons(cluster: Any, old_text: str, new_text: str) -> float:
    """Returns the seconds from the first reload until the cluster uses the new text."""
    start_time = time.monotonic()
    for index in range(len(cluster.processes)):
        cluster.replace_settings(index, old_text, new_text)
    time_command(cluster, 0, "wait")
    return time.monotonic() - start_time


def upgrade_daemon(cluster: Any, index: int) -> None:
    process = cluster.processes[index]
    process.terminate()
    process.wait()
    cluster.processes[index] = subprocess.Popen([RELEASE_DIRECTORY / "ordercast-next", *process.args[1:]])
    time_command(cluster, index, "wait")


def record_round_trips(socket_path: Path, is_finished: Event, round_trips: list[float]) -> None:
    """Safe messages wait for every daemon, so they show any stall."""
    with ordercast.connect(socket_path) as connection:
        connection.join("probe")
        connection.receive()
        while not is_finished.wait(0.002):
            start_time = time.monotonic()
            connection.send("probe", b"", service=ordercast.Service.SAFE)
            connection.receive()
            round_trips.append(time.monotonic() - start_time)


def measure_operations(description: str) -> Iterator[tuple[str, str]]:
    daemon_count = int(description.split()[0])
    settings = f'log_level = "error"\nreplica_count = {daemon_count // 4}\nsuspicion_timeout_ms = 100\n# version'
    with start_cluster(daemon_count, settings) as (cluster, _):
        time.sleep(2)
        for command in ("status", "hosts", "clients --cluster", "groups --cluster", "reload"):
            yield f"`{command}`, s", f"{min(time_command(cluster, 0, *command.split()) for _ in range(3)):.3f}"
        with cluster.pause_daemons(1):
            yield "`hosts` with a paused daemon, s", f"{time_command(cluster, 0, 'hosts'):.2f}"
        cluster.wait_until_formed()
        yield "Raise the timeout to 1 s, s", f"{reload_daemons(cluster, '_ms = 100', '_ms = 1000'):.2f}"
        decrease = "_ms = 100\nprevious_suspicion_timeout_ms = 1000"
        yield "Lower it to 0.1 s, s", f"{reload_daemons(cluster, '_ms = 1000', decrease):.2f}"
        reload_daemons(cluster, decrease, "_ms = 100")

        config_lines = cluster.processes[0].args[-1].read_text().splitlines()
        all_hosts = next(line for line in config_lines if line.startswith("hosts"))
        fewer_hosts = all_hosts.split(f', {{ name = "d{daemon_count * 3 // 5}"')[0] + "]"
        retirement, addition = f"{fewer_hosts}\nprevious_{all_hosts}", f"{all_hosts}\nprevious_{fewer_hosts}"
        yield "Retire 40% of the hosts, s", f"{reload_daemons(cluster, all_hosts, retirement):.2f}"
        yield "Add them again, s", f"{reload_daemons(cluster, retirement, addition):.2f}"
        reload_daemons(cluster, addition, all_hosts)

        start_time, is_finished = time.monotonic(), Event()
        round_trips: list[float] = []
        upgrade_daemon(cluster, 0)
        thread = Thread(target=record_round_trips, args=(cluster.socket_paths[0], is_finished, round_trips))
        thread.start()
        for index in range(1, daemon_count):
            upgrade_daemon(cluster, index)
        yield "Upgrade every daemon in turn, s", f"{time.monotonic() - start_time:.1f}"
        yield "Raise the protocol version, s", f"{reload_daemons(cluster, '# version', 'protocol_version = 9'):.2f}"
        is_finished.set()
        thread.join()
        yield "Longest safe round trip during both, ms", f"{max(round_trips) * 1000:.0f}"


if __name__ == "__main__":
    tables = {
        "access": (measure_access, [*DRIVERS, "Command"]),
        "operations": (measure_operations, ["5 daemons", "100 daemons"]),
    }
    for name in sys.argv[2:] or tables:
        measure_column, headings = tables[name]
        print_table({heading: dict(measure_column(heading)) for heading in headings})
