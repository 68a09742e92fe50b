#!/usr/bin/env python3
"""Runs scenarios/hosts.toml and its external faults on 20 network namespaces with rate-limited outbound links.

LINK_RATE sets the rate in tc's syntax, by default 1gbit. Exits with the check's status.
Needs root, Python 3.11, and Debian's iproute2 and nftables.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from itertools import pairwise
from pathlib import Path
from typing import TypedDict

import tomllib

REPOSITORY = Path(__file__).resolve().parents[2]
SCENARIO = REPOSITORY / "crates/audit/scenarios/hosts.toml"
BINARIES = REPOSITORY / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
ROUTER = f"audit-{os.getpid()}-router"
NAMESPACES = [f"audit-{os.getpid()}-{index}" for index in range(20)]
ADDRESSES = [f"10.213.{index}.2" for index in range(len(NAMESPACES))]
LINK_MTU = 60000
EXIT_SIGNALS = (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM)
INBOUND = "ip daddr $targets ip saddr != $targets"
OUTBOUND = "ip saddr $targets ip daddr != $targets"
DROP_RULES = {
    "partition": f"{INBOUND} drop; {OUTBOUND} drop",
    "drop_inbound": f"{INBOUND} drop",
    "drop_outbound": f"{OUTBOUND} drop",
    "loss": f"{OUTBOUND} numgen random mod 100 < 15 drop",
}


class Fault(TypedDict):
    action: str
    host_indices: list[int]
    start_ms: int
    end_ms: int


def run_command(*command: str | Path, script: str = "") -> str:
    return subprocess.check_output(command, input=script, text=True)


def list_process_ids(namespace: str) -> list[int]:
    return [int(line) for line in run_command("ip", "netns", "pids", namespace).split()]


def remove_namespace(namespace: str) -> None:
    for process_id in list_process_ids(namespace):
        with suppress(ProcessLookupError):
            os.kill(process_id, signal.SIGKILL)
    run_command("ip", "netns", "delete", namespace)


def create_network(cleanup: ExitStack) -> None:
    for namespace in [ROUTER, *NAMESPACES]:
        cleanup.callback(remove_namespace, namespace)
        run_command("ip", "netns", "add", namespace)
    run_command("ip", "netns", "exec", ROUTER, "tee", "/proc/sys/net/ipv4/ip_forward", script="1")
    qdisc = f"qdisc add dev eth0 root tbf rate {os.environ.get('LINK_RATE', '1gbit')} burst 128kb limit 3000000"
    for index, namespace in enumerate(NAMESPACES):
        router_script = f"""
            link add host{index} mtu {LINK_MTU} up type veth peer name eth0 mtu {LINK_MTU} netns {namespace}
            address add 10.213.{index}.1/24 dev host{index}"""
        host_script = f"""
            link set lo up
            link set eth0 up
            address add {ADDRESSES[index]}/24 dev eth0
            route add default via 10.213.{index}.1"""
        run_command("ip", "-n", ROUTER, "-batch", "-", script=router_script)
        run_command("ip", "-n", namespace, "-batch", "-", script=host_script)
        run_command("tc", "-n", namespace, *qdisc.split())


class Hosts:
    """One agent per namespace. Each leads a process group that contains its daemons."""

    def __init__(self, audit_arguments: list[str]) -> None:
        self.audit_arguments = audit_arguments
        self.start_time = int(time.time()) + 2
        self.agents: dict[int, subprocess.Popen[bytes]] = {}

    def get_time_ms(self) -> int:
        return int((time.time() - self.start_time) * 1000)

    def sleep_until(self, time_ms: int) -> None:
        time.sleep(max(0, time_ms - self.get_time_ms()) / 1000)

    def start_agent(self, index: int) -> None:
        command = ["ip", "netns", "exec", NAMESPACES[index], f"{BINARIES}/examples/audit", "run", *self.audit_arguments]
        command += [f"--host-index={index}", f"--start-time={self.start_time}"]
        self.agents[index] = subprocess.Popen(command, stdin=subprocess.DEVNULL, process_group=0)

    def kill_host(self, index: int) -> None:
        if self.agents[index].returncode is None:
            os.killpg(self.agents[index].pid, signal.SIGKILL)
            self.agents[index].wait()

    def pause_host(self, index: int) -> list[int]:
        """Returns the ids of the processes to resume, which exclude the daemons that the agent has paused."""
        agent_id = self.agents[index].pid
        os.kill(agent_id, signal.SIGSTOP)
        process_ids = []
        for process_id in set(list_process_ids(NAMESPACES[index])) - {agent_id}:
            with suppress(FileNotFoundError, ProcessLookupError):
                if "State:\tT" not in Path(f"/proc/{process_id}/status").read_text():
                    process_ids.append(process_id)
        os.killpg(agent_id, signal.SIGSTOP)
        # The agent resumes last, so that no SIGCONT cancels a pause that it then applies.
        return [*process_ids, agent_id]

    @contextmanager
    def apply_fault(self, action: str, host_indices: list[int]) -> Iterator[None]:
        if action == "kill":
            for index in host_indices:
                self.kill_host(index)
            yield
            for index in host_indices:
                self.start_agent(index)
        elif action == "pause":
            process_ids = [process_id for index in host_indices for process_id in self.pause_host(index)]
            yield
            for process_id in process_ids:
                with suppress(ProcessLookupError):
                    os.kill(process_id, signal.SIGCONT)
        else:
            targets = ", ".join(ADDRESSES[index] for index in host_indices)
            chain = f"chain forward {{ type filter hook forward priority 0; {DROP_RULES[action]}; }}"
            script = f"define targets = {{ {targets} }}\ntable ip fault {{ {chain}; }}\n"
            run_command("ip", "netns", "exec", ROUTER, "nft", "-f", "-", script=script)
            yield
            run_command("ip", "netns", "exec", ROUTER, "nft", "delete table ip fault")

    def run_schedule(self, schedule: list[Fault], output_path: Path) -> None:
        """Writes each fault to `output_path`, with a measured interval that contains its whole effect."""
        measured_faults: list[Fault] = []
        output_path.write_text("[]\n")
        for fault in schedule:
            self.sleep_until(fault["start_ms"])
            start_ms = self.get_time_ms()
            with self.apply_fault(fault["action"], fault["host_indices"]):
                self.sleep_until(fault["end_ms"])
            measured_faults.append({**fault, "start_ms": start_ms, "end_ms": self.get_time_ms()})
            output_path.write_text(json.dumps(measured_faults) + "\n")

    def sample_links(self, output_path: Path, stop_event: threading.Event) -> None:
        """Writes each outbound link's cumulative counters once a second. `drop_count` excludes the faults' drops."""
        with output_path.open("w", buffering=1) as output:
            print("time_ms,host_index,sent_bytes,drop_count", file=output)
            while not stop_event.wait(1 - time.time() % 1):
                for index, namespace in enumerate(NAMESPACES):
                    [qdisc] = json.loads(run_command("tc", "-n", namespace, "-s", "-j", "qdisc", "show", "dev", "eth0"))
                    print(self.get_time_ms(), index, qdisc["bytes"], qdisc["drops"], sep=",", file=output)


def read_schedule(path: Path, overrides: list[str]) -> list[Fault]:
    """Returns the faults that lie within `load_s` and, like the agents' own, end before its last `recovery_s`."""
    scenario = tomllib.loads(SCENARIO.read_text())
    for override in overrides:
        scenario |= tomllib.loads(override)
    first_ms = scenario["setup_s"] * 1000
    last_ms = first_ms + (scenario["load_s"] - scenario["recovery_s"]) * 1000
    faults: list[Fault] = json.loads(path.read_text())
    if any(previous["end_ms"] > fault["start_ms"] for previous, fault in pairwise(faults)):
        sys.exit(f"{path}: a fault's start_ms is under the previous fault's end_ms")
    return [fault for fault in faults if first_ms <= fault["start_ms"] and fault["end_ms"] <= last_ms]


def exit_on_signal(signal_number: int, _frame: object) -> None:
    # A second signal must not interrupt the cleanup.
    for exit_signal in EXIT_SIGNALS:
        signal.signal(exit_signal, signal.SIG_IGN)
    sys.exit(128 + signal_number)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory, which must not exist")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="replaces a scenario key")
    default_schedule = SCENARIO.with_name("hosts-external-faults.json")
    parser.add_argument("--external-faults", type=Path, default=default_schedule, help="replaces the schedule")
    arguments = parser.parse_args()
    schedule = read_schedule(arguments.external_faults, arguments.set)
    directory = arguments.directory.resolve()
    directory.mkdir(parents=True)
    key_path, faults_path = directory / "cluster.key", directory / "external-faults.json"
    run_command(BINARIES / "ordercast", "keygen", key_path)
    overrides = [f"hosts={ADDRESSES}", "daemon_config='shaper = { one_way_delay_us = 1000 }'", *arguments.set]
    audit_arguments = [str(SCENARIO), str(directory), f"--key-file={key_path}", f"--executable={BINARIES}/ordercast"]
    audit_arguments += [f"--set={override}" for override in overrides]

    for exit_signal in EXIT_SIGNALS:
        # `nohup` ignores SIGHUP.
        if signal.getsignal(exit_signal) != signal.SIG_IGN:
            signal.signal(exit_signal, exit_on_signal)
    with ExitStack() as cleanup:
        create_network(cleanup)
        hosts = Hosts(audit_arguments)
        for index in range(len(NAMESPACES)):
            hosts.start_agent(index)
            cleanup.callback(hosts.kill_host, index)
        hosts.sleep_until(0)
        if any(agent.poll() is not None for agent in hosts.agents.values()):
            sys.exit("an agent exited before the start time")
        executor, stop_event = cleanup.enter_context(ThreadPoolExecutor()), threading.Event()
        cleanup.callback(stop_event.set)
        sampler = executor.submit(hosts.sample_links, directory / "links.csv", stop_event)
        hosts.run_schedule(schedule, faults_path)
        # An agent that fails leaves an unfinished history, which the check reports.
        for agent in hosts.agents.values():
            agent.wait()
    if error := sampler.exception():
        print(f"links.csv is incomplete: {error}", file=sys.stderr)
    return subprocess.call([BINARIES / "examples/audit", "check", *audit_arguments, f"--external-faults={faults_path}"])


if __name__ == "__main__":
    sys.exit(main())
