"""The checks of the times of deliveries and recoveries."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import itertools
import math
import statistics
from bisect import bisect_right
from collections import defaultdict

from rules import (
    DEGRADATION_SCENARIO_NAMES,
    MAX_FAULT_WAIT_US,
    MAX_HEALTHY_DELIVERY_US,
    MAX_MEDIAN_WAIT_US,
    REMOVAL_TIMEOUT_US,
    SECOND,
)


class TimeChecks:
    def list_probe_samples(self):
        """Returns, for each (daemon, service), (send time, time of the probe's own delivery or None, result)."""
        samples = defaultdict(list)
        for connection in sorted(self.connections, key=lambda connection: connection.opened_us):
            if connection.profile.endswith("_probe"):
                times = dict(zip(connection.events, connection.receive_times, strict=True))
                samples[connection.daemon, connection.profile[:-6]] += [
                    (request.start_us, times.get(self.messages.get(request)), request.result)
                    for request in connection.requests
                    if request.kind == "send"
                ]
        return samples

    def check_probe_latency(self):
        samples = self.list_probe_samples()
        for index, scenario in enumerate(self.run["scenarios"]):
            self.check_recovery(scenario, samples)
            is_degraded = scenario["name"] in DEGRADATION_SCENARIO_NAMES and len(scenario["targets"]) <= 2
            if scenario.get("is_tolerated") or is_degraded:
                self.check_fault_wait(index, scenario, samples)
        for key, bound_us in MAX_MEDIAN_WAIT_US.items():
            waits_us = self.measurements.get(f"onset_wait/{key}", [])
            if len(waits_us) >= 3 and statistics.median(waits_us) > bound_us:
                self.report("fault_wait", f"the median of {waits_us=} for {key} exceeds {bound_us} us")

    def check_recovery(self, scenario, samples):
        time_text, recovery_us = self.format_time(scenario["end_us"]), 0
        is_recovered = scenario["is_recovered"]
        self.check("recovery_time", is_recovered, lambda: f"not all daemons are active 45 s after {time_text}", 0)
        if "has_rejoined" in scenario:
            description = f"{scenario['targets']} does not rejoin without links to {scenario['peers']}, {time_text}"
            self.check("recovery_time", scenario["has_rejoined"], lambda: description)
        end_us = scenario.get("intermediate_end_us", scenario["end_us"])
        for key in itertools.product(self.run["daemons"], ("agreed", "safe")):
            window = [sample for sample in samples[key] if end_us <= sample[0] <= scenario["recovered_us"] - 200_000]
            # Recovery is the delivery of the first probe after which no probe is refused or lost.
            stable_samples = list(itertools.takewhile(lambda sample: sample[1], reversed(window)))
            if not stable_samples and window and scenario is not self.run["scenarios"][-1]:
                # The next scenario can end a connection whose last probes are still in flight.
                stable_samples = [sample for sample in reversed(window) if sample[1]][:1]
            delay_us = stable_samples[-1][1] - end_us if stable_samples else math.inf
            recovery_us = max(recovery_us, delay_us)
            is_timely = delay_us <= 2 * REMOVAL_TIMEOUT_US
            self.check("recovery_time", is_timely, lambda: f"{key} delivers {delay_us} us after {time_text}")
        if not scenario["traffic_mode"].startswith("idle"):
            self.measurements["recovery"].append(recovery_us)
            scenario["recovery_s"] = round(recovery_us / SECOND, 2)

    def list_blocked_daemons(self, scenario):
        """failure-handling.md: while all holders of a payload are absent, each daemon that needs it is suspended."""
        if len(scenario.get("targets", ())) < self.commit_copies:
            return []
        # A blocked daemon logs the suspension only after the fault.
        suspensions = self.run["payload_suspensions"]
        return [name for time_us, name in suspensions if scenario["start_us"] <= time_us <= scenario["recovered_us"]]

    def check_fault_wait(self, index, scenario, samples):
        fault = next(fault for fault in self.run["faults"] if fault["scenario"] == index)
        role = "multiple" if len(scenario["targets"]) > 1 else "member"
        if role == "member" and scenario["targets"][0] not in scenario["ring"]:
            role = "follower" if scenario["targets"][0] in scenario["followers"] else "leaf"
        for service in ("agreed", "safe"):
            waits = []
            for daemon in set(self.run["daemons"]) - {*scenario["targets"], *self.list_blocked_daemons(scenario)}:
                next_delivery_us = math.inf
                for start_us, delivered_us, result in reversed(samples[daemon, service]):
                    # A backlog over 0.3 s old may refuse sends, so a refused probe waits for the next accepted one.
                    if not result.startswith("refused"):
                        next_delivery_us = delivered_us or math.inf
                    if fault["start_us"] - 50_000 <= start_us <= scenario["recovered_us"] - 200_000:
                        waits.append((next_delivery_us - start_us, start_us, daemon, result))
                        self.statistics["refused_probes_on_healthy_daemons"] += result.startswith("refused")
            if not waits or scenario["traffic_mode"] not in ("normal", "burst"):
                continue
            wait_us, start_us, daemon, result = max(waits)
            if scenario["name"] in DEGRADATION_SCENARIO_NAMES:
                variant = scenario.get("kind") or scenario.get("rate_mbit", "")
                self.measurements[f"max_wait/{scenario['name']}/{variant}/{role}/{service}"].append(wait_us)
                # The documents give no bound for random loss, a broken link or a link under 100 Mbit/s.
                if variant not in ("large_datagrams", "pause", "both", 100, 200):
                    continue
            else:
                self.measurements[f"max_wait/{role}/{service}"].append(wait_us)
            onset_waits_us = [wait[0] for wait in waits if wait[1] <= fault["applied_us"] + 200_000]
            is_complete_failure = "is_tolerated" in scenario and scenario["kind"] in ("pause", "kill", "both")
            if is_complete_failure and fault["reverting_us"] - fault["applied_us"] > 300_000:
                self.measurements[f"onset_wait/{role}/{service}"].append(max(onset_waits_us, default=math.inf))
            self.check(
                "fault_wait",
                wait_us <= MAX_FAULT_WAIT_US,
                lambda: (
                    f"a probe ({service}, {result}) of {daemon} waited {wait_us} us from "
                    f"{self.format_time(start_us)}, with {fault['kind']} on {scenario['targets']} ({role})"
                ),
                len(waits),
            )

    def check_delivery_times(self):
        """Bounds the time from a send to each receipt, also if no later traffic follows the message."""
        scenarios, faulted_daemons = self.run["scenarios"], defaultdict(set)
        start_times, maxima = [scenario["start_us"] for scenario in scenarios], {}
        for fault in self.run["faults"]:
            faulted_daemons[fault["scenario"]].update(fault["daemons"] if fault["kind"] != "reload" else ())
        for index, scenario in enumerate(scenarios):
            faulted_daemons[index].update(self.list_blocked_daemons(scenario))
        for connection in self.connections:
            if connection.profile in ("slow", "overload"):
                continue
            for event, time_us in zip(connection.events, connection.receive_times, strict=True):
                request = self.requests.get(event)
                self.checked_counts["delivery_time"] += request is not None
                # check_replay_times bounds the wait for the messages of a replay, and for those behind it.
                if not request or time_us - request.start_us < 200_000 or request.start_us < connection.live_us:
                    continue
                index = bisect_right(start_times, time_us) - 1
                if index < 0:
                    continue
                is_healthy = faulted_daemons[index].isdisjoint((connection.daemon, event.sender_name.partition("@")[2]))
                origin_us = request.start_us if is_healthy else max(request.start_us, scenarios[index]["end_us"])
                # A resent message counts from the opening of the connection that has submitted it.
                sender = self.connections_by_id.get(event.sender_id)
                if sender and sender.session:
                    origin_us = max(origin_us, sender.opened_us)
                if time_us - origin_us > maxima.get((index, is_healthy), (0,))[0]:
                    maxima[index, is_healthy] = (time_us - origin_us, request.start_us, connection, event)
        for (index, is_healthy), (delay_us, start_us, connection, event) in sorted(maxima.items()):
            scenario = scenarios[index]
            scenario["healthy_delay_s" if is_healthy else "catch_up_s"] = round(delay_us / SECOND, 2)
            is_contained = scenario.get("is_tolerated") and len(faulted_daemons[index]) < 5
            bound_us = MAX_HEALTHY_DELIVERY_US
            if not (is_healthy and is_contained):
                bound_us = 2 * REMOVAL_TIMEOUT_US + (max(0, scenario["end_us"] - start_us) if is_healthy else 0)
            if delay_us > bound_us:
                description = f"{connection} waited {delay_us} us for {event}, sent {self.format_time(start_us)}"
                self.report("delivery_time", f"{description}, with {is_healthy=}")
