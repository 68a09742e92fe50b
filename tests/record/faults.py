"""The faults, and the seeded selection of their targets.

A fault record has four times: `start_us` before the fault is applied, `applied_us` after that, `reverting_us` before
it is reverted, and `end_us` after that.
"""

import itertools
import math
import random
import signal
import time
from contextlib import contextmanager

from cluster import get_time_us, run_command, wait_until

REMOVAL_TIMEOUT_S = 10
# Above the history of 60 s.
CRASH_WINDOW_S = 75


class FaultInjector:
    def __init__(self, cluster, workload, seed, traffic_modes, max_crash_count):
        self.traffic_modes, self.max_crash_count, self.crash_times = traffic_modes, max_crash_count, []
        self.cluster, self.workload, self.seed = cluster, workload, seed
        self.names = cluster.names
        self.random = random.Random(seed)
        self.faults, self.scenarios = [], []
        self.table_numbers = itertools.count()
        # `leaves` are all daemons outside the ring, including the followers.
        self.scenario, self.ring, self.leaves = {}, [], []
        self.followers, self.upstreams, self.holder_groups = [], {}, []

    # Faults

    @contextmanager
    def record_fault(self, kind, daemons, apply_fault, revert_fault, **details):
        record = {"kind": kind, "daemons": list(daemons), "scenario": len(self.scenarios), **details}
        record["start_us"] = get_time_us()
        apply_fault()
        record["applied_us"] = get_time_us()
        yield
        record["reverting_us"] = get_time_us()
        revert_fault()
        record["end_us"] = get_time_us()
        self.faults.append(record)

    def signal_daemons(self, daemons, signal_number):
        for name in daemons:
            self.cluster.signal_daemon(name, signal_number)

    def pause_daemons(self, daemons):
        def apply_pause():
            self.signal_daemons(daemons, signal.SIGSTOP)
            if not wait_until(lambda: all(map(self.cluster.is_stopped, daemons)), 5, 0.001):
                raise RuntimeError(f"daemons {daemons} did not stop within 5 s of SIGSTOP")

        return self.record_fault("pause", daemons, apply_pause, lambda: self.signal_daemons(daemons, signal.SIGCONT))

    def end_daemons(self, kind, daemons):
        if kind == "kill" and self.max_crash_count is not None:
            self.crash_times = [value for value in self.crash_times if time.monotonic() - value < CRASH_WINDOW_S]
            kind = "terminate" if len(self.crash_times) + len(daemons) > self.max_crash_count else kind
            self.crash_times += [time.monotonic()] * len(daemons) * (kind == "kill")

        def apply_signal():
            # A process that has not installed its signal handlers yet cannot stop gracefully.
            for name in daemons if kind == "terminate" else ():
                if get_time_us() - self.cluster.processes[name][1]["started_us"] < 1_000_000:
                    wait_until(lambda name=name: self.cluster.query_status(name), 2, 0.01)
            self.signal_daemons(daemons, signal.SIGKILL if kind == "kill" else signal.SIGTERM)
            if not wait_until(lambda: not any(map(self.cluster.is_running, daemons)), 30, 0.001):
                self.signal_daemons(daemons, signal.SIGKILL)
                wait_until(lambda: not any(map(self.cluster.is_running, daemons)), 30, 0.001)

        return self.record_fault(kind, daemons, apply_signal, lambda: list(map(self.cluster.start_daemon, daemons)))

    def drop_datagrams(self, kind, daemons, directions, condition="", **details):
        """`directions` lists (sources, destinations) pairs. One nftables transaction installs all of them."""
        table = f"fault{next(self.table_numbers)}"

        def format_addresses(names):
            return "{ " + ", ".join(map(self.cluster.get_address, names)) + " }"

        def run_nft(script):
            run_command("ip", "netns", "exec", self.cluster.router, "nft", "-f", "-", input_text=script)

        rules = "".join(
            f"ip saddr {format_addresses(sources)} ip daddr {format_addresses(destinations)} {condition} drop\n"
            for sources, destinations in directions
        )
        script = f"table ip {table} {{\nchain forward {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n"
        details.update(directions=directions, condition=condition)
        return self.record_fault(
            kind, daemons, lambda: run_nft(script), lambda: run_nft(f"delete table ip {table}\n"), **details
        )

    def list_directions(self, daemons, direction):
        others = self.list_others(daemons)
        outbound, inbound = (list(daemons), others), (others, list(daemons))
        return {"both": [outbound, inbound], "outbound": [outbound], "inbound": [inbound]}[direction]

    def partition_daemons(self, daemons, direction="both"):
        return self.drop_datagrams("partition", daemons, self.list_directions(daemons, direction), direction=direction)

    def limit_rate(self, name, rate_mbit):
        devices = [(self.cluster.get_namespace(name), "eth0"), (self.cluster.router, name)]

        def change_qdiscs(verb, *parameters):
            for namespace, device in devices:
                run_command("tc", "-n", namespace, "qdisc", verb, "dev", device, "root", *parameters)

        parameters = ["tbf", "rate", f"{rate_mbit}mbit", "burst", "70kb", "latency", "30ms"]
        return self.record_fault(
            "rate_limit",
            [name],
            lambda: change_qdiscs("add", *parameters),
            lambda: change_qdiscs("del"),
            rate_mbit=rate_mbit,
        )

    def create_fault(self, kind, daemons):
        if kind == "pause":
            return self.pause_daemons(daemons)
        if kind in ("kill", "terminate"):
            return self.end_daemons(kind, daemons)
        return self.partition_daemons(daemons, kind)

    def reload_host_list(self, daemons, hosts):
        def apply_reload():
            for name in daemons:
                self.cluster.host_lists[name] = list(hosts)
                self.cluster.write_configuration(name)
                wait_until(lambda name=name: self.cluster.query_status(name), 2, 0.01)
                self.cluster.signal_daemon(name, signal.SIGHUP)

        with self.record_fault("reload", daemons, apply_reload, lambda: None, hosts=list(hosts)):
            pass

    # Parameters

    def list_others(self, daemons):
        return [name for name in self.names if name not in daemons]

    def draw_duration(self, maximum_s=15.0):
        return math.exp(self.random.uniform(math.log(0.05), math.log(maximum_s)))

    def draw_target(self):
        candidates_by_role = {
            "leader": self.ring[:1],
            "member": self.ring[1:],
            "follower": self.followers,
            "upstream": sorted({upstream for name, upstream in self.upstreams.items() if upstream not in (name, None)}),
            "leaf": [name for name in self.leaves if name not in self.followers],
        }
        role, candidates = self.random.choice([item for item in candidates_by_role.items() if item[1]])
        self.scenario["role"] = role
        return candidates[int(self.random.random() * len(candidates))]

    def draw_daemons(self, member_count, total_count):
        members = self.random.sample(self.ring, min(member_count, len(self.ring), total_count))
        daemons = members + self.random.sample(self.leaves, min(total_count - len(members), len(self.leaves)))
        return sorted(daemons)

    def get_tolerated_member_count(self):
        return min(4, (len(self.ring) - 1) // 2)

    def is_tolerated(self, daemons):
        member_count = len(set(daemons) & set(self.ring))
        voter_count = len(set(daemons) & set(self.cluster.voters))
        return member_count <= self.get_tolerated_member_count() and 2 * voter_count < len(self.cluster.voters)

    def hold_fault(self, kind, daemons, duration_s):
        """Applies one fault, and lists the daemons whose clients the documents allow to lose their connection."""
        self.scenario.update(kind=kind, targets=list(daemons), is_tolerated=self.is_tolerated(daemons))
        with self.create_fault(kind, daemons):
            time.sleep(duration_s)
        fault = self.faults[-1]
        self.scenario["duration_s"] = (fault["end_us"] - fault["start_us"]) / 1e6
        if kind in ("kill", "terminate") or self.scenario["duration_s"] >= REMOVAL_TIMEOUT_S:
            affected_daemons = [] if kind in ("kill", "terminate") else list(daemons)
            self.scenario["may_disconnect"] = affected_daemons if self.is_tolerated(daemons) else self.names
