"""The checks of the daemons' logs, reloads and exit statuses."""

# Checker.check calls its lambda at once, so a loop variable in it has the present value.
# ruff: noqa: B023

import re


class ProcessChecks:
    def check_log_events(self):
        """Every lost payload is a violation, including those that guarantees.md accepts."""
        self.checked_counts["payload_loss"] += sum(not event.is_view for event in self.first_delivery_us)
        self.checked_counts["divergence"] += len(self.run["processes"])
        for promise, pattern in (("payload_loss", "reason=payload_lost"), ("divergence", "diverged|restored from")):
            lines = {}
            for daemon, line in self.run["log_events"]:
                if re.search(pattern, line):
                    lines.setdefault(line.partition(" ")[2], f"{daemon}: {line}")
            self.violations[promise] += lines.values()

    def check_exit_status(self, record):
        """Status 0 excludes unordered requests. Status 1 needs a fault, a log line, and no `daemon_stopped` notice."""
        connections = [
            connection
            for connection in self.connections_by_daemon[record["daemon"]]
            if self.find_process(connection) is record and connection.ended_us >= record["terminated_us"]
        ]
        time_text = self.format_time(record["terminated_us"])
        self.statistics[f"exit_status/{record['exit_code']}"] += 1
        if record["exit_code"] == 1:
            is_logged = any(
                name == record["daemon"] and "request_count" in line for name, line in self.run["log_events"]
            )
            is_caused = any(
                scenario["start_us"] <= record["terminated_us"] <= scenario["recovered_us"]
                and record["daemon"] in scenario["may_disconnect"]
                and scenario["name"] not in ("terminate_all", "stop_cluster", "stop_cluster_after_restart")
                for scenario in self.run["scenarios"]
            )
            # The signal can precede the notices of an earlier generation, whose requests remain unconfirmed.
            others = self.connections_by_daemon[record["daemon"]]
            lost_generations = {item.generation for item in others if item.end_reason == "no_quorum"}
            lost_generations &= {item.generation for item in connections if item.end_reason != "daemon_stopped"}
            lost_generations.discard(self.find_scenario(record["terminated_us"])["generation"])
            if lost_generations:
                is_caused, connections = True, [item for item in connections if item.generation in lost_generations]
            is_reported = all(connection.end_reason != "daemon_stopped" for connection in connections)
            self.check(
                "daemon_exit",
                is_logged and is_caused and is_reported,
                lambda: f"{record['daemon']} exits with 1, {is_logged=} {is_caused=} {is_reported=}, {time_text}",
            )
            return
        for connection in connections:
            if connection.end_reason in ("no_quorum", "daemon_removed") and connection.profile != "slow":
                requests = self.list_effective_requests(connection)
                unconfirmed_sends = [
                    request
                    for request in requests
                    if request.kind == "send" and not request.flushed_us and request not in self.messages
                ]
                self.check(
                    "daemon_exit",
                    not unconfirmed_sends,
                    lambda: f"exit status 0, but {connection} has the unordered {unconfirmed_sends[0]}, {time_text}",
                )

    def check_reloads(self):
        """Each reload changes one host after the cluster has adopted the previous change, so it must take effect."""
        for scenario in self.run["scenarios"]:
            self.checked_counts["host_list_reload"] += scenario.get("reload_count", 0)
            for error in scenario.get("reload_errors", ()):
                self.report("host_list_reload", f"{self.format_time(scenario['start_us'])}: {error}")

    def check_processes(self):
        for record in self.run["processes"]:
            expected_codes = [None] + [-9] * bool(record["killed_us"]) + [0, 1] * bool(record["terminated_us"])
            if record["terminated_us"] and record.get("exit_code") in (0, 1):
                self.check_exit_status(record)
            is_stuck = record["killed_us"] and record["terminated_us"]
            is_expected = record.get("exit_code") in expected_codes and not is_stuck
            self.check("daemon_exit", is_expected, lambda: f"{record}, {self.format_time(record['exited_us'])}")
        for description in self.history.unexpected_records:
            self.report("notices", f"unexpected result: {description}")
        for name in self.run["incomplete_logs"]:
            self.report("recording", f"the recorder of {name} did not finish")
        has_open_connections = len({connection.daemon for connection in self.final_members}) == len(self.run["daemons"])
        self.check("recording", has_open_connections, lambda: "some daemon has no open connection at the end")
        self.check("recording", self.messages and self.run["scenarios"], lambda: "no message or scenario was recorded")
