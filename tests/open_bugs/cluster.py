"""Daemons on distinct loopback addresses, with their files in the current directory."""

import signal
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import ordercast
from harness import run_command, wait_until
from socket_client import Client, query_daemon


def get_address(index):
    return f"127.0.{1 + index // 200}.{1 + index % 200}"


def get_socket_path(index):
    return f"d{index:03}.sock"


def connect_library(index, **options):
    return ordercast.connect(get_socket_path(index), **options)


def connect_client(index, **options):
    return Client(get_socket_path(index), **options)


def read_status(index):
    """Returns an empty dictionary if the daemon does not answer."""
    try:
        return query_daemon(get_socket_path(index), "status")
    except OSError:
        return {}


def list_history_holders(indexes, min_bytes):
    """Returns the daemons among `indexes` whose history has at least `min_bytes`."""
    metrics = {index: query_daemon(get_socket_path(index), "metrics") for index in indexes}
    return [index for index in indexes if metrics[index]["protocol"]["history_bytes"] >= min_bytes]


def list_ring_members(index):
    return [int(name[1:]) for name in wait_until("a ring", lambda: read_status(index).get("ring"))]


def delete_state_files(indexes):
    """Has the effect of a reboot, because a file in /dev/shm counts only with its link or copy beside the socket."""
    for index in indexes:
        for path in Path().glob(f"{get_socket_path(index)}.*"):
            path.unlink()


class Cluster:
    """`settings` is TOML text for every daemon, and `extra_settings` for single ones. Both use dotted keys for tables.

    The last `non_voter_count` daemons are not in `hosts`. `failure_domains` is empty, or has the label of each host.
    """

    def __init__(self, executable, daemon_count, settings="", non_voter_count=0, failure_domains=()):
        self.executable, self.indexes, self.host_count = executable, range(daemon_count), daemon_count - non_voter_count
        self.settings, self.extra_settings, self.failure_domains = settings, {}, failure_domains
        self.processes, self.environment = {}, None
        run_command(executable, "keygen", "cluster.key")

    def write_config(self, index):
        lines = [f'name = "d{index:03}"', 'key_file = "cluster.key"', f'socket_path = "{get_socket_path(index)}"']
        lines += ['metrics_address = "off"', "tuning.ring_member_nice = 0"]
        lines += [self.settings, self.extra_settings.get(index, "")]
        if index >= self.host_count:
            lines.append(f'address = "{get_address(index)}"')
        lines.append("hosts = [")
        for host in range(self.host_count):
            label = f', failure_domain = "{self.failure_domains[host]}"' if self.failure_domains else ""
            lines.append(f'{{ name = "d{host:03}", address = "{get_address(host)}"{label} }},')
        path = Path(f"d{index:03}.toml").resolve()
        path.write_text("\n".join([*lines, "]\n"]))
        return path

    def start_daemons(self, indexes):
        for index in indexes:
            with open(f"d{index:03}.log", "a") as log:
                command = [self.executable, "daemon", "--config", self.write_config(index)]
                self.processes[index] = subprocess.Popen(command, stdout=log, stderr=log, env=self.environment)

    def start_cluster(self):
        self.start_daemons(self.indexes)
        self.wait_until_complete()
        return self

    def is_complete(self):
        return all(
            status.get("state") == "active"
            and status["active_daemon_count"] == len(self.indexes)
            and status["is_ring_complete"]
            and status["replica_count"] >= status["target_replica_count"]
            for status in map(read_status, self.indexes)
        )

    def wait_until_complete(self):
        """Waits until every daemon is active and every role is assigned, and again after the first role changes."""
        for delay_s in (0, 1.5):
            time.sleep(delay_s)
            wait_until("a complete cluster", self.is_complete)

    def wait_for_role(self, role):
        """Returns the indexes of the daemons with `role`, once there is one."""
        return wait_until(role, lambda: [index for index in self.indexes if read_status(index).get("role") == role])

    def signal_daemons(self, indexes, signal_number):
        for index in indexes:
            self.processes[index].send_signal(signal_number)

    def end_daemons(self, indexes, signal_number=signal.SIGKILL):
        self.signal_daemons(indexes, signal_number)
        for index in indexes:
            self.processes[index].wait(90)

    def pause_daemon(self, index, duration_s):
        self.signal_daemons([index], signal.SIGSTOP)
        time.sleep(duration_s)
        self.signal_daemons([index], signal.SIGCONT)

    @contextmanager
    def throttle_daemon(self, index, pause_s=0.08, run_s=0.01):
        """Pauses the daemon periodically, as a CPU quota does."""
        stop_event = threading.Event()

        def repeat_pauses():
            while not stop_event.wait(run_s):
                self.pause_daemon(index, pause_s)

        thread = threading.Thread(target=repeat_pauses)
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()

    def set_partition(self, indexes, condition="", other_indexes=()):
        """Drops the datagrams that match `condition` between `indexes` and `other_indexes`, by default all others."""
        inside = ", ".join(get_address(index) for index in indexes)
        outside = ", ".join(get_address(index) for index in other_indexes or self.indexes if index not in indexes)
        lines = ["flush ruleset", "table ip faults {", "chain input {", "type filter hook input priority 0;"]
        for sources, destinations in [(inside, outside), (outside, inside)]:
            lines.append(f"ip saddr {{ {sources} }} ip daddr {{ {destinations} }} {condition} drop")
        run_command("nft", "--file", "-", input_text="\n".join([*lines, "}", "}\n"]))


def limit_uplinks(indexes, rate, queue):
    """`rate` and `queue` have the syntax of `tc`."""
    lines = ["qdisc add dev lo root handle 1: htb"]
    for number, index in enumerate(indexes, 1):
        lines += [
            f"class add dev lo parent 1: classid 1:{number} htb rate {rate} quantum 1514",
            f"qdisc add dev lo parent 1:{number} {queue}",
            f"filter add dev lo parent 1: protocol ip u32 match ip src {get_address(index)}/32 flowid 1:{number}",
        ]
    run_command("tc", "-batch", "-", input_text="\n".join(lines) + "\n")
