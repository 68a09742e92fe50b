"""Seeded scenarios. Each is one or more faults, followed by a wait for recovery.

The seed fixes the sequence of scenarios and their parameters. Targets also depend on the ring that the cluster chose.
"""

import itertools
import math
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from cluster import get_time_us, run_command, wait_until
from faults import REMOVAL_TIMEOUT_S, FaultInjector

RECOVERY_TIMEOUT_S = 45
COMMIT_COPIES = 5
TRAFFIC_MODES = ["normal", "single_recipient", "burst", "bulk", "heavy", "safe", "idle", "idle_after_onset"]


class ScenarioRunner(FaultInjector):
    def run_single_pause(self):
        duration_s = self.random.choice([self.draw_duration(), self.draw_duration(), 2])
        self.hold_fault("pause", [self.draw_target()], duration_s)

    def run_single_long_pause(self):
        self.hold_fault("pause", [self.draw_target()], 2)

    def run_single_kill(self):
        self.hold_fault("kill", [self.draw_target()], self.random.choice([0, self.draw_duration(4), 12]))

    def run_single_terminate(self):
        self.hold_fault("terminate", [self.draw_target()], self.draw_duration(2))

    def run_single_isolation(self):
        direction = self.random.choice(["both", "inbound", "outbound"])
        self.hold_fault(direction, [self.draw_target()], self.draw_duration())

    def run_single_near_timeout(self):
        kind = self.random.choice(["pause", "both", "inbound", "outbound"])
        self.hold_fault(kind, [self.draw_target()], self.random.uniform(8.5, 9.8))

    def run_single_at_timeout(self):
        kind = self.random.choice(["pause", "both", "inbound", "outbound"])
        self.hold_fault(kind, [self.draw_target()], self.random.uniform(9.8, 9.95))

    def run_single_beyond_timeout(self):
        kind = self.random.choice(["pause", "pause", "both", "inbound", "outbound"])
        self.hold_fault(kind, [self.draw_target()], self.random.choice([self.random.uniform(10, 13), 15]))

    def run_minority_failure(self):
        total_count = self.random.randint(2, (len(self.names) - 1) // 2)
        daemons = self.draw_daemons(self.get_tolerated_member_count(), total_count)
        kind = self.random.choice(["kill", "pause", "both", "inbound", "outbound", "terminate"])
        self.hold_fault(kind, daemons, self.random.choice([self.draw_duration(), self.random.uniform(1, 13)]))

    def run_minority_stop(self):
        daemons = self.draw_daemons(self.get_tolerated_member_count(), (len(self.names) - 1) // 2)
        self.hold_fault("terminate", daemons, 2)

    def run_ring_majority_loss(self):
        member_count = len(self.ring) // 2 + 1
        kind = self.random.choice(["kill", "pause", "both"])
        self.hold_fault(kind, self.draw_daemons(member_count, member_count), self.random.choice([0.5, 3, 7, 15]))

    def run_ring_majority_crash(self):
        member_count = len(self.ring) // 2 + 1
        self.hold_fault("kill", self.draw_daemons(member_count, member_count), 0.5)

    def run_host_majority_loss(self):
        member_count = self.random.choice([0, self.get_tolerated_member_count(), len(self.ring)])
        total_count = len(self.names) // 2 + 1
        daemons = self.draw_daemons(max(member_count, total_count - len(self.leaves)), total_count)
        kind = self.random.choice(["kill", "pause", "both", "terminate"])
        self.hold_fault(kind, daemons, self.random.choice([0.5, 3, 7, 15]))

    def run_majority_near_timeout(self):
        member_count = len(self.ring) // 2 + 1
        daemons = self.draw_daemons(member_count, self.random.choice([member_count, len(self.names) // 2 + 1]))
        self.hold_fault(self.random.choice(["pause", "both"]), daemons, self.random.uniform(8.5, 9.8))

    def run_terminate_all(self):
        """Stops the whole cluster, as operations.md requires for some changes. The signals are up to 0.4 s apart."""
        daemons = self.random.choice(
            [self.random.sample(self.names, len(self.names)), self.names, self.ring + self.leaves]
        )
        interval_s = self.random.choice([0, 0.001, 0.01, 0.03, 0.06, 0.15, 0.4])
        self.scenario.update(kind="terminate", targets=daemons, interval_s=interval_s, may_disconnect=self.names)
        for name in daemons[:-1]:
            self.cluster.signal_daemon(name, signal.SIGTERM)
            time.sleep(interval_s)
        self.cluster.signal_daemon(daemons[-1], signal.SIGTERM)
        with self.end_daemons("terminate", daemons):
            pass

    def run_rolling_restart(self):
        """Restarts one daemon at a time, and waits as `ordercast wait` does."""
        self.scenario["targets"] = self.draw_daemons(4, 6)
        for name in self.scenario["targets"]:
            with self.end_daemons("terminate", [name]):
                pass
            wait_until(lambda: (self.cluster.query_active_status() or {}).get("is_ring_complete"), 5, 0.01)

    def run_key_rotation(self):
        key_path, new_key_path = self.cluster.directory / "cluster.key", self.cluster.directory / "new.key"
        run_command(self.cluster.binary, "keygen", str(new_key_path))
        old_key, new_key = key_path.read_text(), new_key_path.read_text()
        new_key_path.unlink()
        for key_text in (old_key + new_key, new_key + old_key, new_key):
            key_path.write_text(key_text)
            self.reload_host_list(self.names, self.names)
            time.sleep(0.5)

    def run_random_partition(self):
        daemons = sorted(self.random.sample(self.names, self.random.randint(2, len(self.names) // 2)))
        direction = self.random.choice(["both", "inbound", "outbound"])
        self.hold_fault(direction, daemons, self.random.choice([self.draw_duration(), self.random.uniform(1, 15)]))

    def run_partition_with_restart(self):
        """One side of a symmetric partition restarts, and so can attempt to found a generation."""
        side = self.draw_daemons(self.random.randint(1, len(self.ring)), (len(self.names) - 1) // 2)
        restarted_daemons = self.random.choice([side, self.list_others(side)])
        self.scenario.update(targets=side, restarted=restarted_daemons, may_disconnect=self.names)
        with self.partition_daemons(side):
            time.sleep(self.random.choice([0, self.draw_duration(2)]))
            with self.end_daemons("kill", restarted_daemons):
                pass
            time.sleep(self.random.uniform(3, 8))

    def hold_link_fault(self, fault, duration_s, may_disconnect):
        with fault:
            time.sleep(duration_s)
        self.scenario["duration_s"] = (self.faults[-1]["end_us"] - self.faults[-1]["start_us"]) / 1e6
        if self.scenario["duration_s"] >= REMOVAL_TIMEOUT_S:
            self.scenario["may_disconnect"] = may_disconnect

    def run_bridged_partition(self):
        bridge = self.draw_target()
        others = self.list_others([bridge])
        self.random.shuffle(others)
        split_index = self.random.randint(2, len(others) // 2)
        first_side, second_side = others[:split_index], others[split_index:]
        self.scenario.update(targets=first_side, bridge=bridge)
        fault = self.drop_datagrams("bridge", first_side, [(first_side, second_side), (second_side, first_side)])
        self.hold_link_fault(fault, self.random.uniform(1, 14), self.names)

    def run_broken_link(self):
        source = self.draw_target()
        destination = (self.cluster.query_status(source) or {}).get("upstream")
        if source in self.ring or not destination:
            destination = self.ring[(self.ring.index(source) + 1) % len(self.ring) if source in self.ring else 0]
        directions = [([source], [destination]), ([destination], [source])]
        directions = self.random.choice([directions, directions[:1], directions[1:]])
        self.scenario["targets"] = [source, destination]
        fault = self.drop_datagrams("link", [source, destination], directions)
        self.hold_link_fault(fault, self.random.uniform(1, 12), [source, destination])

    def run_packet_loss(self):
        daemons, percent = [self.draw_target()], self.random.choice([3, 10, 25, 50])
        directions = self.list_directions(daemons, self.random.choice(["both", "inbound", "outbound"]))
        condition = f"numgen random mod 100 < {percent}"
        variant = self.random.choice(["one_daemon", "all_links", "large_datagrams"])
        if variant == "all_links":
            daemons, directions = self.names, [(self.names, self.names)]
            condition = f"numgen random mod 100 < {self.random.choice([1, 5, 15])}"
        elif variant == "large_datagrams":
            condition = "meta length > 1200"
        self.scenario.update(kind=variant, targets=daemons, condition=condition)
        fault = self.drop_datagrams("loss", daemons, directions, condition)
        self.hold_link_fault(fault, self.random.uniform(2, 8), daemons)

    def run_rate_limit(self):
        target, rate_mbit = self.draw_target(), self.random.choice([2, 20, 100, 200])
        self.scenario.update(targets=[target], rate_mbit=rate_mbit)
        self.hold_link_fault(self.limit_rate(target, rate_mbit), self.random.uniform(2, 8), [target])

    def run_repeated_pause(self):
        target, kind = self.draw_target(), self.random.choice(["pause", "both"])
        self.scenario.update(kind=kind, targets=[target])
        for _ in range(self.random.randint(5, 12)):
            with self.create_fault(kind, [target]):
                time.sleep(self.draw_duration(0.6))
            time.sleep(self.draw_duration(0.6))

    def hold_fault_sequence(self, wait_for_next_target):
        targets, kinds = [self.random.choice([self.ring[0], self.random.choice(self.ring)])], []
        with ExitStack() as stack:
            for remaining_count in reversed(range(self.random.randint(2, 4))):
                kinds.append(self.random.choice(["kill", "pause", "both", "inbound", "outbound"]))
                stack.enter_context(self.create_fault(kinds[-1], targets[-1:]))
                if remaining_count:
                    targets.append(wait_for_next_target(targets))
            time.sleep(self.draw_duration(3))
        self.scenario.update(targets=targets, kinds=kinds)
        if len(targets) > self.get_tolerated_member_count():
            self.scenario["may_disconnect"] = self.names

    def run_reformation_faults(self):
        """Each further fault hits the next ring member 80 to 170 ms later, around the expiry of the token timeout."""

        def wait_for_next_target(targets):
            time.sleep(self.random.uniform(0.08, 0.17))
            candidates = [name for name in self.ring if name not in targets] or self.list_others(targets)
            return self.random.choice([candidates[0], self.random.choice(candidates)])

        self.hold_fault_sequence(wait_for_next_target)

    def run_promotion_faults(self):
        """Each further fault hits the leader or a new member, just after the ring has shrunk or has been refilled."""

        def wait_for_next_target(targets):
            observer, waits_for_addition = self.list_others(targets)[-1], self.random.random() < 0.5

            def query_changed_ring():
                ring = (self.cluster.query_status(observer) or {}).get("ring", [])
                is_changed = targets[-1] not in ring and (not waits_for_addition or len(ring) >= len(self.ring))
                return ring if is_changed else []

            ring = [name for name in wait_until(query_changed_ring, 1.2, 0.002) if name not in targets]
            time.sleep(self.random.choice([0, self.random.uniform(0, 0.05), self.random.uniform(0, 0.3)]))
            # Status does not name the learner, so the first leaves by name approximate it.
            added_daemons = [name for name in ring if name not in self.ring]
            added_daemons = added_daemons or [name for name in self.leaves if name not in targets][:2]
            return self.random.choice(ring[:1] + added_daemons or self.list_others(targets))

        self.hold_fault_sequence(wait_for_next_target)

    def run_reload_during_partition(self):
        """Adds or removes one host while the cluster is split as evenly as possible, then restores the list."""
        side = sorted(self.random.sample(self.names, len(self.names) // 2))
        sides = self.random.sample([side, self.list_others(side)], 2)
        hosts = self.list_others([self.random.choice(sides[1])])
        if self.random.random() < 0.3:
            hosts = [*self.names, self.cluster.spare_name]
        reloaded_daemons = self.random.choice([sides[0], sides[0], self.names])
        restarted_daemons = self.random.choice([[], sides[0], sides[1], self.names])
        self.scenario.update(targets=side, hosts=hosts, reloaded=reloaded_daemons, restarted=restarted_daemons)
        self.scenario["may_disconnect"] = self.names
        with self.partition_daemons(side):
            time.sleep(self.draw_duration(2))
            self.reload_host_list(reloaded_daemons, hosts)
            time.sleep(self.draw_duration(2))
            if restarted_daemons:
                with self.end_daemons("kill", restarted_daemons):
                    pass
            time.sleep(self.random.choice([2, 5, 13]))
        time.sleep(self.draw_duration(1))
        self.reload_host_list(self.list_others(reloaded_daemons), hosts)
        self.scenario["intermediate_end_us"] = self.faults[-1]["end_us"]
        self.wait_for_host_list(self.names, hosts)
        self.reload_host_list(self.names, self.names)
        self.wait_for_host_list(self.names, self.names)

    def run_host_replacement_during_partition(self):
        """Retires a host and adds another, as operations.md describes. One daemon is cut off during the addition."""
        target = self.draw_target()
        others = self.list_others([target])
        reduced_hosts = self.list_others([self.random.choice(others)])
        final_hosts = [*reduced_hosts, self.cluster.spare_name]
        self.scenario.update(targets=[target], hosts=final_hosts)
        self.reload_host_list(self.names, reduced_hosts)
        self.wait_for_host_list(self.names, reduced_hosts)
        with self.partition_daemons([target]):
            self.reload_host_list(others, final_hosts)
            self.wait_for_host_list(others, final_hosts)
        # The partition lasts until the adoption, which can take over removal_timeout (bug 1634).
        if (self.faults[-1]["end_us"] - self.faults[-1]["start_us"]) / 1e6 >= REMOVAL_TIMEOUT_S:
            self.scenario["may_disconnect"] = [target]
        wait_until(self.cluster.query_active_status, RECOVERY_TIMEOUT_S)
        self.reload_host_list([target], final_hosts)
        self.wait_for_host_list(self.names, final_hosts)
        for hosts in (reduced_hosts, self.names):
            self.reload_host_list(self.names, hosts)
            self.wait_for_host_list(self.names, hosts)

    def wait_for_host_list(self, daemons, hosts):
        """Records each daemon that does not adopt the list, and restarts it so that the run can continue."""

        def list_pending_statuses():
            statuses = {name: self.cluster.query_status(name) or {} for name in daemons}
            return {
                name: status
                for name, status in statuses.items()
                if (status.get("state"), status.get("configured_daemon_count")) != ("active", len(hosts))
                or not status["is_host_list_current"]
            }

        def is_settled():
            return all(status.get("reload_error") for status in list_pending_statuses().values())

        self.scenario["reload_count"] = self.scenario.get("reload_count", 0) + len(daemons)
        wait_until(is_settled, RECOVERY_TIMEOUT_S, 0.2)
        if list_pending_statuses():
            # A second SIGHUP shows whether the refusal is permanent.
            time.sleep(2)
            self.reload_host_list(list(list_pending_statuses()), hosts)
            time.sleep(0.5)
        if statuses := list_pending_statuses():
            errors = [
                f"{name} is {status.get('state')}: {status.get('reload_error')}" for name, status in statuses.items()
            ]
            self.scenario.setdefault("reload_errors", []).extend(errors)
            for name in statuses:
                with self.end_daemons("terminate", [name]):
                    pass
                wait_until(self.cluster.query_active_status, RECOVERY_TIMEOUT_S)
            wait_until(lambda: not list_pending_statuses(), RECOVERY_TIMEOUT_S, 0.2)

    def run_overload(self):
        daemons, duration_s = self.random.sample(self.names, 3), self.random.uniform(1, 3)
        self.scenario["targets"] = daemons

        def start_senders():
            for daemon, library in itertools.product(daemons, ["rust_shared_memory", "rust_socket"]):
                self.workload.start_recorder(daemon, "overload", library, duration_s)

        with self.record_fault("overload", daemons, start_senders, lambda: None):
            time.sleep(duration_s)

    def run_overload_during_fault(self):
        """The clients of an unreachable daemon fill their windows and its send buffer."""
        target, duration_s = self.draw_target(), self.random.uniform(3, 6)
        kind = self.random.choice(["both", "both", "pause"])
        self.scenario.update(kind=kind, targets=[target])
        for library in ["rust_shared_memory", "rust_socket", "rust_shared_memory"]:
            self.workload.start_recorder(target, "overload", library, duration_s)
        time.sleep(0.1)
        with self.create_fault(kind, [target]):
            time.sleep(duration_s)

    def run_terminate_during_fault(self):
        """SIGTERM reaches a daemon that has accepted sends which it cannot order yet."""
        target, duration_s = self.draw_target(), self.random.choice([0.5, 2, 6, 13])
        direction = self.random.choice(["both", "inbound", "outbound"])
        self.scenario.update(kind=direction, targets=[target], may_disconnect=[target], duration_s=duration_s)

        def restart_gracefully():
            with self.end_daemons("terminate", [target]):
                pass

        with ThreadPoolExecutor(1) as executor:
            with self.partition_daemons([target], direction):
                time.sleep(self.random.uniform(0, 0.4))
                restart = executor.submit(restart_gracefully)
                time.sleep(duration_s)
            restart.result()

    def run_concurrent_faults(self):
        """Three threads inject faults without waiting for recovery."""
        deadline, lock, reserved_daemons = time.monotonic() + self.random.uniform(8, 16), threading.Lock(), set()
        self.scenario["may_disconnect"] = self.names

        def inject_faults(generator):
            while time.monotonic() < deadline:
                ring = (self.cluster.query_status(generator.choice(self.names), 0.05) or {}).get("ring") or self.ring
                kind = generator.choice(["kill", "terminate", "pause", "pause", "both", "inbound", "outbound", "loss"])
                candidates = generator.choice([ring[:1], ring, ring, self.names])
                with lock:
                    daemons = generator.sample(candidates, min(len(candidates), generator.choice([1, 1, 2, 3])))
                    daemons = [name for name in daemons if name not in reserved_daemons]
                    reserved_daemons.update(daemons)
                if daemons:
                    condition, directions = "numgen random mod 100 < 30", self.list_directions(daemons, "both")
                    loss = self.drop_datagrams("loss", daemons, directions, condition)
                    with loss if kind == "loss" else self.create_fault(kind, daemons):
                        time.sleep(math.exp(generator.uniform(math.log(0.05), math.log(3))))
                with lock:
                    reserved_daemons.difference_update(daemons)
                time.sleep(generator.uniform(0, 0.8))

        with ThreadPoolExecutor(3) as executor:
            list(executor.map(inject_faults, [random.Random(self.random.random()) for _ in range(3)]))

    def draw_holder_group(self):
        return list(self.random.choice(self.holder_groups or [self.ring[:COMMIT_COPIES]]))

    def draw_recipients(self, excluded_daemons):
        candidates = [name for name in self.leaves if name not in excluded_daemons]
        self.scenario["recipients"] = self.random.sample(candidates, min(len(candidates), self.random.randint(1, 3)))
        return self.scenario["recipients"]

    def run_partial_holder_failure(self):
        """All but one holder of a group fail at once, which must lose no payload."""
        daemons = self.random.sample(self.draw_holder_group(), COMMIT_COPIES - 1)
        kind = self.random.choice(["kill", "kill", "pause", "both", "inbound", "outbound"])
        self.hold_fault(kind, daemons, self.random.choice([0, 1, 3, 12]))

    def run_holder_group_absence(self):
        """A whole holder group pauses, is cut off or stops gracefully, which must remove no other daemon."""
        kind = self.random.choice(["pause", "pause", "both", "inbound", "outbound", "terminate", "terminate"])
        self.hold_fault(kind, self.draw_holder_group(), self.random.choice([0.3, 1, 3, 8]))

    def run_holder_failure_with_absent_recipient(self):
        """Holders fail while the recipients of their payloads are suspended for under removal_timeout."""
        kind = self.random.choice(["kill", "terminate", "pause", "both"])
        holders = self.random.sample(self.draw_holder_group(), COMMIT_COPIES - (kind == "kill"))
        if len(set(holders) & set(self.ring)) > self.get_tolerated_member_count():
            holders.pop()
        recipients = self.draw_recipients(holders)
        self.scenario.update(kind=kind, targets=holders)
        # A stop can wait for the recipients, so their fault must not wait for it.
        with ExitStack() as holder_stack, ThreadPoolExecutor(1) as executor:
            with self.create_fault(self.random.choice(["pause", "both", "inbound"]), recipients):
                time.sleep(self.random.uniform(0.05, 2))
                holder_fault = executor.submit(holder_stack.enter_context, self.create_fault(kind, holders))
                time.sleep(self.random.uniform(0, 2))
            holder_fault.result()
            time.sleep(self.random.uniform(0, 2))

    def run_successive_holder_failures(self):
        """Replicas fail one after another in holder order, while recipients are suspended for under removal_timeout."""
        holders = [name for group in self.holder_groups for name in group] or list(self.ring)
        kind, interval_s = self.random.choice(["kill", "terminate"]), self.random.choice([0.3, 0.6, 1])
        recipients = self.draw_recipients([])
        holders = [name for name in holders if name not in recipients]
        first_index, deadline = self.random.randrange(len(holders)), time.monotonic() + 6
        self.scenario.update(kind=kind, targets=[], interval_s=interval_s)

        def restart_holders():
            for name in (holders[first_index:] + holders[:first_index])[: (len(self.names) - 1) // 2 - len(recipients)]:
                time.sleep(interval_s)
                if time.monotonic() > deadline:
                    break
                self.scenario["targets"].append(name)
                with self.end_daemons(kind, [name]):
                    pass

        with ThreadPoolExecutor(1) as executor:
            with self.create_fault(self.random.choice(["pause", "both"]), recipients):
                restarts = executor.submit(restart_holders)
                wait_until(restarts.done, 8)
            restarts.result()

    def run_full_rolling_restart(self):
        """Restarts daemons one at a time for up to 20 s, and runs `ordercast wait` after each."""
        self.scenario["targets"], deadline = [], time.monotonic() + 20
        for name in self.random.choice([self.names, self.ring + self.leaves, self.names[::-1]]):
            if time.monotonic() > deadline:
                break
            self.scenario["targets"].append(name)
            with self.end_daemons("terminate", [name]):
                pass
            run_command(self.cluster.binary, "wait", "--socket", str(self.cluster.get_socket_path(name)))

    def run_partial_partition(self):
        """One to three daemons lose their links to a part of the others, in one or both directions."""
        daemons = sorted({self.draw_target() for _ in range(self.random.randint(1, 3))})
        others = self.list_others(daemons)
        candidates = [self.ring, self.followers, self.draw_holder_group(), self.random.sample(others, len(others) // 2)]
        peers = [name for name in self.random.choice([group for group in candidates if group]) if name not in daemons]
        directions = [(daemons, peers), (peers, daemons)]
        directions = self.random.choice([directions, directions[:1], directions[1:]])
        self.scenario.update(targets=daemons, peers=peers)
        fault = self.drop_datagrams("link", daemons, directions)
        self.hold_link_fault(fault, self.random.choice([1, 3, 8, 14]), daemons)

    def run_domain_failure(self):
        """One failure domain fails, or every fifth daemon if there is none."""
        domain = self.cluster.get_failure_domain(self.random.choice(self.names))
        daemons = [name for name in self.names if self.cluster.get_failure_domain(name) == domain]
        kind = self.random.choice(["kill", "kill", "pause", "both", "terminate"])
        self.hold_fault(kind, daemons if domain else self.names[::5], self.random.choice([0, 2, 7, 12]))

    def run_tolerated_churn(self):
        """Three threads fault one daemon each at a time, for under 3 s. No other client may be disconnected."""
        deadline, lock, reserved_daemons = time.monotonic() + self.random.uniform(8, 14), threading.Lock(), set()
        candidates = self.random.choice(
            [self.names, self.leaves or self.names, self.draw_holder_group() + self.ring[:2]]
        )

        def inject_faults(generator):
            while time.monotonic() < deadline:
                kind = generator.choice(["kill", "terminate", "pause", "pause", "both", "inbound", "outbound"])
                with lock:
                    name = generator.choice([name for name in candidates if name not in reserved_daemons])
                    reserved_daemons.add(name)
                with self.create_fault(kind, [name]):
                    time.sleep(math.exp(generator.uniform(math.log(0.05), math.log(2))))
                # A daemon that is faulted again before its resumption can exceed removal_timeout.
                wait_until(lambda name=name: (self.cluster.query_status(name) or {}).get("state") == "active", 12, 0.02)
                with lock:
                    reserved_daemons.remove(name)
                time.sleep(generator.uniform(0, 0.3))

        with ThreadPoolExecutor(3) as executor:
            list(executor.map(inject_faults, [random.Random(self.random.random()) for _ in range(3)]))

    def run_rapid_faults(self):
        """Six threads apply faults of 30 to 600 ms. At most two ring members and three kills overlap."""
        deadline, lock, reserved_daemons = time.monotonic() + 15, threading.Lock(), set()

        def inject_faults(thread_index):
            generator = random.Random(f"{self.seed}/{len(self.scenarios)}/{thread_index}")
            kinds = ["pause", "pause", "both", "inbound", "outbound"] + ["kill", "terminate"] * (thread_index % 2)
            while time.monotonic() < deadline:
                ring = (self.cluster.query_status(generator.choice(self.names), 0.05) or {}).get("ring") or self.ring
                with lock:
                    candidates = ring if thread_index < 2 else self.list_others(ring)
                    candidates = [name for name in candidates if name not in reserved_daemons]
                    name = generator.choice(candidates or self.list_others(reserved_daemons))
                    reserved_daemons.add(name)
                with self.create_fault(generator.choice(kinds), [name]):
                    time.sleep(math.exp(generator.uniform(math.log(0.03), math.log(0.6))))
                with lock:
                    reserved_daemons.remove(name)
                time.sleep(generator.uniform(0, 0.8 if thread_index < 2 else 0.3))

        with ThreadPoolExecutor(6) as executor:
            list(executor.map(inject_faults, range(min(6, len(self.names) // 3))))

    def run_long_link_fault(self):
        """Random pairs of daemons cannot reach each other for 24 s. Each daemon keeps most of its links."""
        pairs = [self.random.sample(self.names, 2) for _ in range(len(self.names) * self.random.choice([1, 2, 4]) // 2)]
        directions = [([first], [second]) for first, second in pairs]
        directions += [([second], [first]) for first, second in pairs] * self.random.randint(0, 1)
        self.scenario["condition"] = f"{len(directions)}_links"
        with self.drop_datagrams("link", self.names, directions):
            time.sleep(24)

    def run_restart_with_broken_links(self):
        """A daemon restarts while it cannot reach a quarter of the others, and must become active within 20 s."""
        target = self.random.choice(self.leaves or self.names)
        peers = self.random.sample(self.list_others([target]), len(self.names) // 4)
        self.scenario.update(targets=[target], peers=peers)
        with self.drop_datagrams("link", [target], [([target], peers), (peers, [target])]):
            time.sleep(1)
            with self.end_daemons("kill", [target]):
                pass
            is_active = wait_until(lambda: (self.cluster.query_status(target) or {}).get("state") == "active", 20)
            self.scenario["has_rejoined"] = bool(is_active)

    def run_one_way_uplink(self):
        """Drops the datagrams from up to three leaves to their upstreams for 13 s. The leaves must move."""
        directions = [([name], [upstream]) for name, upstream in self.upstreams.items() if upstream][:3]
        directions = directions or [(self.followers[:1] or self.ring[:1], self.ring[1:2])]
        self.scenario["targets"] = [sources[0] for sources, _ in directions]
        with self.drop_datagrams("link", self.scenario["targets"], directions):
            time.sleep(13)

    def run_domain_pair_partition(self):
        """Two of at least three racks cannot reach each other for 24 s, in one or both directions."""
        domain_count = max(3, self.cluster.domain_count)
        first_side, second_side = (
            self.names[index::domain_count] for index in self.random.sample(range(domain_count), 2)
        )
        directions = [(first_side, second_side), (second_side, first_side)][: self.random.choice([1, 2, 2])]
        self.scenario.update(targets=first_side, peers=second_side, condition=f"{len(directions)}_directions")
        with self.drop_datagrams("bridge", first_side + second_side, directions):
            time.sleep(24)

    def run_minority_near_timeout(self):
        """The largest minority, with whole holder groups, is absent for just under removal_timeout."""
        holders = [name for group in self.holder_groups for name in group if name not in self.ring]
        members = self.random.sample(self.ring, self.random.choice([0, self.get_tolerated_member_count()]))
        daemons = (members + holders)[: (len(self.names) - 1) // 2]
        self.hold_fault(
            self.random.choice(["pause", "both", "inbound", "outbound"]), daemons, self.random.uniform(9, 9.7)
        )

    def change_timeouts(self, settings, expected_suspicion_ms):
        def is_adopted():
            statuses = [self.cluster.query_status(name) or {} for name in self.names]
            return all(status.get("has_current_settings") for status in statuses)

        self.cluster.timeout_settings = settings
        self.reload_host_list(self.names, self.names)
        time.sleep(0.3)
        self.scenario["reload_count"] = self.scenario.get("reload_count", 0) + len(self.names)
        if not wait_until(is_adopted, RECOVERY_TIMEOUT_S, 0.1):
            error = f"suspicion_timeout_ms={expected_suspicion_ms} is not adopted within {RECOVERY_TIMEOUT_S} s"
            self.scenario.setdefault("reload_errors", []).append(error)

    def run_timeout_change(self):
        """Raises and lowers the timeouts as operations.md describes, with one short fault during each change."""
        raised_ms = self.random.choice([150, 300, 450])
        steps = [({"suspicion_timeout_ms": raised_ms, "removal_timeout_ms": 15_000}, raised_ms)]
        steps += [({"previous_suspicion_timeout_ms": raised_ms}, 100), ({}, 100)]
        for settings, suspicion_ms in steps:
            kind, target = self.random.choice(["both", "inbound", "outbound"]), self.draw_target()
            with ThreadPoolExecutor(1) as executor:
                change = executor.submit(self.change_timeouts, settings, suspicion_ms)
                time.sleep(self.random.uniform(0, 0.5))
                with self.create_fault(kind, [target]):
                    time.sleep(self.draw_duration(3))
                change.result()

    def run_partition_then_majority_crash(self):
        """A minority is cut off, and the majority crashes up to 1.2 s later."""
        minority = sorted(self.random.sample(self.names, self.random.randint(1, (len(self.names) - 1) // 2)))
        self.scenario.update(kind="partition_then_kill", targets=minority, may_disconnect=self.names)
        with ExitStack() as stack:
            with self.partition_daemons(minority, self.random.choice(["both", "both", "inbound"])):
                time.sleep(self.random.choice([0.02, 0.08, 0.3, 0.6, 1.2]))
                stack.enter_context(self.end_daemons("kill", self.list_others(minority)))
            time.sleep(self.random.choice([0, 2, 14]))

    def run_ring_crash(self):
        """A majority of the ring crashes, with as many surviving hosts as possible, and no daemon has another fault."""
        member_count = self.random.randint(len(self.ring) // 2 + 1, len(self.ring))
        member_count = max(len(self.ring) // 2 + 1, min(member_count, (len(self.names) - 1) // 2))
        daemons = self.draw_daemons(member_count, member_count)
        self.hold_fault("kill", daemons, self.random.choice([0, 3, 9, 11, 16]))

    def run_ring_crash_with_second_fault(self):
        """A majority of the ring crashes. Survivors have a short fault at the crash, or around the tail's agreement."""
        daemons = self.draw_daemons(len(self.ring) // 2 + 1, len(self.ring) // 2 + 1)
        survivors = self.random.sample(
            self.list_others(daemons), min(len(self.names) - len(daemons), self.random.randint(1, 3))
        )
        kind = self.random.choice(["pause", "both", "inbound", "outbound", "kill"])
        delay_s = self.random.choice([None, 0.5, self.random.uniform(9, 12), self.random.uniform(10, 11.5)])
        self.scenario.update(kinds=["kill", kind], targets=daemons, peers=survivors, may_disconnect=self.names)
        with ExitStack() as stack:
            if delay_s is None:
                with self.create_fault(kind, survivors):
                    time.sleep(self.random.choice([0, 0.03, 0.3]))
                    stack.enter_context(self.end_daemons("kill", daemons))
            else:
                stack.enter_context(self.end_daemons("kill", daemons))
                time.sleep(delay_s)
                with self.create_fault(kind, survivors):
                    time.sleep(self.draw_duration(2))
            time.sleep(self.random.choice([0, 3]))

    def run_replay_during_partial_partition(self):
        """A daemon restarts while it cannot reach some of the holders of its clients' replays."""
        target, kind = self.draw_target(), self.random.choice(["kill", "terminate"])
        candidates = [self.draw_holder_group(), self.ring, self.random.sample(self.names, len(self.names) // 3)]
        peers = [name for name in self.random.choice(candidates) if name != target]
        directions = [([target], peers), (peers, [target])]
        directions = self.random.choice([directions, directions[:1], directions[1:]])
        duration_s = self.random.choice([2, 5, 8, 14])
        self.scenario.update(kind=kind, targets=[target], peers=peers, duration_s=duration_s)
        with ExitStack() as stack:
            with self.end_daemons(kind, [target]):
                time.sleep(self.random.uniform(0.5, 4))
                stack.enter_context(self.drop_datagrams("link", [target], directions))
            time.sleep(duration_s)

    def run_replay_on_slow_link(self):
        """A daemon restarts behind a slow or lossy link, and its clients replay through that."""
        target, rate_mbit = self.draw_target(), self.random.choice([None, 4, 20])
        self.scenario.update(targets=[target], rate_mbit=rate_mbit)
        loss = self.drop_datagrams(
            "loss", [target], self.list_directions([target], "both"), "numgen random mod 100 < 10"
        )
        with ExitStack() as stack:
            with self.end_daemons("kill", [target]):
                time.sleep(self.random.uniform(1, 5))
                stack.enter_context(self.limit_rate(target, rate_mbit) if rate_mbit else loss)
            time.sleep(self.random.uniform(4, 8))

    def run_crash_loop(self):
        """A daemon ends again during the replays and resends that follow each of its restarts."""
        target = self.draw_target()
        self.scenario["targets"] = [target]
        for _ in range(self.random.randint(3, 8)):
            with self.end_daemons(self.random.choice(["kill", "kill", "terminate"]), [target]):
                time.sleep(self.random.choice([0, 0, 1]))
            wait_until(lambda: (self.cluster.query_status(target) or {}).get("client_count"), 5, 0.005)
            time.sleep(self.draw_duration(1) - 0.05)

    def run_holder_fault_during_replay(self):
        """Up to four holders fail just as a restarted daemon's clients begin to replay."""
        target, kind = self.draw_target(), self.random.choice(["kill", "terminate", "pause", "both"])
        holders = [name for name in self.draw_holder_group() if name != target][: COMMIT_COPIES - 2]
        self.scenario.update(kind=kind, targets=[target, *holders])
        if kind == "kill" and not self.is_tolerated([target, *holders]):
            self.scenario["may_disconnect"] = self.names
        with self.end_daemons("kill", [target]):
            time.sleep(self.random.uniform(1, 6))
        wait_until(lambda: (self.cluster.query_status(target) or {}).get("client_count"), 5, 0.005)
        with self.create_fault(kind, holders):
            time.sleep(self.draw_duration(5))

    def run_reboot(self):
        """Hosts lose power, and return without their state files. They can be a majority."""
        count = self.random.choice([1, 2, (len(self.names) - 1) // 2, len(self.names) // 2 + 1, len(self.names) - 1])
        daemons = sorted(self.random.sample(self.names, count))
        self.scenario.update(
            kind="reboot", targets=daemons, may_disconnect=[] if self.is_tolerated(daemons) else self.names
        )
        with self.end_daemons("kill", daemons):
            list(map(self.cluster.delete_state_files, daemons))
            time.sleep(self.random.choice([0, 1, 5, 9.5, 12]))

    def run_non_voter_absence(self):
        """Most or all non-voters stop, pause or are cut off at once. Without any, a minority of the followers does."""
        candidates = self.list_others(self.cluster.voters) or self.leaves[: (len(self.names) - 1) // 2]
        daemons = sorted(
            self.random.sample(candidates, self.random.randint((len(candidates) + 1) // 2, len(candidates)))
        )
        kind = self.random.choice(["terminate", "terminate", "pause", "both", "inbound", "outbound"])
        self.hold_fault(kind, daemons or self.ring[:1], self.random.choice([0.3, 2, 6]))

    def stop_cluster(self, name, hold_fault):
        """Runs `ordercast stop --cluster` on `name` while `hold_fault` runs, then starts every daemon again."""
        self.scenario["may_disconnect"] = self.names

        def apply_stop():
            with ThreadPoolExecutor(1) as executor:
                fault = executor.submit(hold_fault)
                time.sleep(self.scenario.get("stop_delay_s", 0))
                self.scenario["stop"] = self.cluster.run_cluster_stop(name, 60)
                fault.result()
            wait_until(lambda: not any(map(self.cluster.is_running, self.names)), 25)
            self.scenario["stop"]["running_daemons"] = list(filter(self.cluster.is_running, self.names))
            self.signal_daemons(self.scenario["stop"]["running_daemons"], signal.SIGTERM)
            if not wait_until(lambda: not any(map(self.cluster.is_running, self.names)), 30):
                self.signal_daemons(self.names, signal.SIGKILL)
                wait_until(lambda: not any(map(self.cluster.is_running, self.names)), 30)

        with self.record_fault(
            "stop", self.names, apply_stop, lambda: list(map(self.cluster.start_daemon, self.names))
        ):
            pass

    def run_stop_cluster(self):
        self.scenario["targets"] = self.names
        self.stop_cluster(self.draw_target(), lambda: None)

    def run_stop_cluster_during_fault(self):
        """Up to three daemons are paused, cut off or behind a slow link, for less than removal_timeout."""
        daemons = sorted({self.draw_target() for _ in range(self.random.randint(1, 3))})
        kind, duration_s = (
            self.random.choice(["pause", "both", "inbound", "outbound", "rate"]),
            self.random.uniform(0.5, 7),
        )
        self.scenario.update(kind=kind, targets=daemons, duration_s=duration_s)
        self.scenario["stop_delay_s"] = self.random.choice([0, 0.05, 0.4])

        def hold_fault():
            with self.limit_rate(daemons[0], 2) if kind == "rate" else self.create_fault(kind, daemons):
                time.sleep(duration_s)

        self.stop_cluster(self.random.choice(self.list_others(daemons)), hold_fault)

    def run_stop_cluster_after_restart(self):
        """The stop begins while the clients of a restarted daemon replay and resend."""
        target = self.draw_target()
        self.scenario["targets"] = [target]
        with self.end_daemons(self.random.choice(["kill", "terminate"]), [target]):
            time.sleep(self.random.uniform(0, 4))
        wait_until(lambda: (self.cluster.query_status(target) or {}).get("state") == "active", 5, 0.005)
        time.sleep(self.random.choice([0, 0.3, 0.6, 1]))
        self.stop_cluster(self.random.choice(self.list_others([target])), lambda: None)

    # Schedule

    def update_topology(self, status):
        """Holder groups are consecutive replicas in slot order. With failure domains, this is an approximation."""
        self.ring, self.leaves = status["ring"], self.list_others(status["ring"])
        self.followers = [daemon["name"] for daemon in status["daemons"] if daemon["role"] == "replica"]
        self.upstreams = {name: (self.cluster.query_status(name) or {}).get("upstream") for name in self.names}
        holders = [daemon["name"] for daemon in status["daemons"] if daemon["role"] != "leaf"]
        holders = self.followers if len(self.followers) >= 2 * len(self.ring) else holders
        starts = range(0, len(holders) - COMMIT_COPIES + 1, COMMIT_COPIES)
        self.holder_groups = [holders[start : start + COMMIT_COPIES] for start in starts]

    def execute_scenario(self, name):
        """Selects the traffic during the faults. "idle_after_onset" ends all sends as the first fault begins."""
        mode = self.scenario["traffic_mode"] = self.random.choice(self.traffic_modes)
        if name == "ring_crash" and mode == "normal":
            mode = self.scenario["traffic_mode"] = "safe"
        if mode != "normal":
            self.workload.set_traffic_mode("burst" if mode == "idle_after_onset" else mode)
            time.sleep(self.random.choice([0.3, 1.5]))
        timer = threading.Timer(self.random.uniform(0, 0.15), self.workload.set_traffic_mode, ["idle"])
        if mode == "idle_after_onset":
            timer.start()
        getattr(self, f"run_{name}")()
        if mode.startswith("idle"):
            # Without further traffic, every accepted message must still be delivered.
            time.sleep(4)
        self.workload.set_traffic_mode("normal")
        self.scenario["traffic_resumed_us"] = get_time_us()

    def wait_for_recovery(self):
        """Returns the status once all daemons have been active for 1 s, or None after RECOVERY_TIMEOUT_S."""

        def query_stable_status():
            if not self.cluster.query_active_status():
                return None
            # A daemon that has failed repeatedly is not promoted for up to 32 s, so the ring can stay incomplete.
            wait_until(lambda: (self.cluster.query_active_status() or {}).get("is_ring_complete"), 5, 0.1)
            time.sleep(1)
            return self.cluster.query_active_status()

        time.sleep(0.5)
        return wait_until(query_stable_status, RECOVERY_TIMEOUT_S, 0.1)

    def run_scenarios(self, duration_s, scenario_names, is_single_pass=False):
        """With `is_single_pass`, it runs each scenario once, in the given order."""
        deadline, schedule_random = time.monotonic() + duration_s, random.Random(self.seed)
        status, pending_names = self.wait_for_recovery(), scenario_names[::-1] if is_single_pass else []
        while status and time.monotonic() < deadline and (pending_names or not is_single_pass):
            pending_names = pending_names or schedule_random.sample(scenario_names, len(scenario_names))
            name = pending_names.pop()
            self.random = random.Random(f"{self.seed}/{len(self.scenarios)}")
            self.update_topology(status)
            self.scenario = {"name": name, "start_us": get_time_us(), "ring": self.ring, "may_disconnect": []}
            self.scenario.update(is_ring_complete=status["is_ring_complete"], generation=status["generation"])
            self.scenario.update(followers=self.followers, upstreams=self.upstreams, holder_groups=self.holder_groups)
            self.execute_scenario(name)
            self.scenario["end_us"] = max(fault["end_us"] for fault in self.faults)
            previous_status, status = status, self.wait_for_recovery()
            if status and status["generation"] != previous_status["generation"]:
                # A new generation delivers only after one lease, and the next fault must not precede that.
                time.sleep(1.5)
            self.scenario.update(recovered_us=get_time_us(), is_recovered=bool(status))
            self.scenario["final_generation"] = status and status["generation"]
            if status and status["generation"] == previous_status["generation"]:
                self.scenario["reformation_count"] = status["ring_epoch"] - previous_status["ring_epoch"]
            if not status:
                self.scenario["statuses"] = [self.cluster.query_status(daemon) for daemon in self.names]
            self.scenarios.append(self.scenario)


SCENARIO_NAMES = [name[4:] for name in vars(ScenarioRunner) if name.startswith("run_") and name != "run_scenarios"]
FOLLOWER_SCENARIO_NAMES = SCENARIO_NAMES[SCENARIO_NAMES.index("partial_holder_failure") :]
DEFAULT_SCENARIO_NAMES = [*SCENARIO_NAMES, "single_pause", "single_isolation", "reformation_faults", "promotion_faults"]
DEFAULT_SCENARIO_NAMES += FOLLOWER_SCENARIO_NAMES
# These neither reload `hosts` nor assume that every daemon counts for quorum.
NON_VOTER_SCENARIO_NAMES = [
    name for name in SCENARIO_NAMES if name.startswith(("single_", "replay_", "stop_", "ring_"))
]
NON_VOTER_SCENARIO_NAMES += ["non_voter_absence"] * 4 + ["partial_holder_failure", "holder_group_absence", "crash_loop"]
NON_VOTER_SCENARIO_NAMES += ["random_partition", "full_rolling_restart", "concurrent_faults", "packet_loss", "reboot"]
