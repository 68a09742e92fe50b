#!/usr/bin/env python3
"""Runs Ordercast daemons in network namespaces under load and seeded faults, and checks the clients' histories.

From 20 daemons the cluster has followers. With --replica-count below --daemons it also has leaves, and with over 45
replicas, followers that relay the log. No client joins every group, so most payloads have no additional copy.
`--self-test` runs fixed scenarios, then corrupts the record and expects each check to fail.

Run it as root. It needs iproute2, nftables, util-linux, and cargo unless --recorder is given.
The exit code is 0 if no promise is violated, 1 if one is, and 2 if the run could not be completed.
"""

import argparse
import gc
import json
import math
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True

from checker import PROMISES, Checker  # noqa: E402
from cluster import TOOL_DIRECTORY, Cluster, Workload, get_time_us, wait_until  # noqa: E402
from corruptions import evaluate_corruptions  # noqa: E402
from history import load_history  # noqa: E402
from scenarios import DEFAULT_SCENARIO_NAMES, NON_VOTER_SCENARIO_NAMES, SCENARIO_NAMES, TRAFFIC_MODES, ScenarioRunner  # noqa: E402

SELF_TEST_SCENARIO_NAMES = ["single_long_pause", "ring_crash", "terminate_all", "stop_cluster"]
SELF_TEST_SCENARIO_NAMES += ["minority_stop", "crash_loop"]
# A stall of the machine can violate these.
TIME_PROMISES = {"fault_views", "pause_containment", "notice_time", "fault_wait", "delivery_time", "progress_time"}
# The daemon excuses the burst after its own stall, which the record does not always show.
TIME_PROMISES.add("slow_reader")
REPOSITORY_DIRECTORY = TOOL_DIRECTORY.parent.parent


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, help="the ordercast executable")
    parser.add_argument("--recorder", type=Path, help="the recorder executable; by default cargo builds it")
    parser.add_argument("--mixed-binary", type=Path, help="each start of a daemon selects this or --binary")
    parser.add_argument("--setting", action="append", default=[], metavar="KEY=VALUE", help="for every daemon")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="no scenario starts after this many seconds")
    parser.add_argument("--daemons", type=int, default=20)
    parser.add_argument("--voters", type=int, help="the length of `hosts`; the other daemons are non-voters")
    parser.add_argument("--ring-size", default="9", help='a number or "all"')
    parser.add_argument("--replica-count", type=int, help="by default every daemon is a replica from 20 daemons")
    parser.add_argument("--failure-domains", type=int, default=0, help="the number of racks")
    parser.add_argument(
        "--many-group-clients", type=int, default=0, help="in 4,000 groups, and twice as many that resume"
    )
    parser.add_argument("--without-sessions", action="store_true", help="no client resumes, replays or has a prefix")
    parser.add_argument("--replaying-clients", type=int, default=4, help="clients that replay on changing daemons")
    parser.add_argument(
        "--max-crash-count", type=int, help="in 75 s; SIGTERM replaces further kills. 4 loses no history"
    )
    parser.add_argument("--send-rate", type=float, default=1500, help="calls per second, without bursts and probes")
    parser.add_argument("--link-delay-us", type=int, default=0, help="adds delay, jitter and loss through [shaper]")
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIO_NAMES, metavar="NAME", help=" ".join(SCENARIO_NAMES))
    parser.add_argument("--traffic-modes", nargs="+", choices=TRAFFIC_MODES, default=["normal", *TRAFFIC_MODES])
    parser.add_argument("--output-directory", type=Path, help="keep the record here; by default only a failure is kept")
    parser.add_argument("--recheck", type=Path, metavar="DIRECTORY", help="check a kept record instead of running")
    parser.add_argument("--ignore-times", action="store_true", help="print what a stall can cause, but do not fail")
    parser.add_argument("--self-test", action="store_true", help="also corrupt the history, and expect detections")
    arguments = parser.parse_args()
    if not arguments.binary and not arguments.recheck:
        parser.error("either --binary or --recheck is required")
    if not 5 <= arguments.daemons <= 98:
        parser.error(f"--daemons is {arguments.daemons}, expected 5 to 98")
    return arguments


def build_recorder():
    """Returns the path of the recorder's executable."""
    command = ["cargo", "build", "--locked", "--quiet", "--message-format", "json"]
    command += ["--package", "ordercast-recorder", "--example", "recorder"]
    output = subprocess.run(command, cwd=REPOSITORY_DIRECTORY, check=True, stdout=subprocess.PIPE, text=True).stdout
    return next(filter(None, (json.loads(line).get("executable") for line in output.splitlines())))


def measure_scheduling_delays(delays, stop_event):
    """Records wake-ups that are over 50 ms late, which tells a stalled host from a slow cluster."""
    previous_us = get_time_us()
    while not stop_event.wait(0.01):
        now_us = get_time_us()
        if now_us - previous_us > 60_000:
            delays.append((previous_us, now_us - previous_us))
        previous_us = now_us


def record_run(arguments, directory):
    python_client_directory = REPOSITORY_DIRECTORY / "clients/python/src"
    recorder_binary = arguments.recorder.resolve() if arguments.recorder else build_recorder()
    binary, is_gso_preserved = str(arguments.binary.resolve()), arguments.seed % 2 == 0
    cluster = Cluster(
        binary,
        directory,
        arguments.daemons,
        arguments.ring_size,
        is_gso_preserved,
        arguments.link_delay_us,
        arguments.replica_count,
        arguments.failure_domains,
    )
    cluster.additional_settings = arguments.setting
    cluster.binaries += [str(arguments.mixed_binary.resolve())] if arguments.mixed_binary else []
    cluster.set_voter_count(arguments.voters or arguments.daemons)
    workload = Workload(cluster, recorder_binary, python_client_directory, arguments.seed, arguments.send_rate)
    traffic_modes = ["normal"] if arguments.self_test else arguments.traffic_modes
    runner = ScenarioRunner(cluster, workload, arguments.seed, traffic_modes, arguments.max_crash_count)
    scheduling_delays, stop_event = [], threading.Event()
    try:
        cluster.create_network()
        for name in cluster.names:
            cluster.start_daemon(name)
        if not wait_until(cluster.query_active_status, 30):
            raise RuntimeError(f"the cluster did not form within 30 s; see {directory}")
        workload.start_recorders(arguments.many_group_clients)
        if not arguments.without_sessions:
            workload.start_session_recorders(arguments.replaying_clients, arguments.many_group_clients)
        threading.Thread(target=measure_scheduling_delays, args=(scheduling_delays, stop_event), daemon=True).start()
        time.sleep(1.5)
        if arguments.self_test:
            runner.run_scenarios(math.inf, SELF_TEST_SCENARIO_NAMES, is_single_pass=True)
        else:
            default_names = NON_VOTER_SCENARIO_NAMES if arguments.voters else DEFAULT_SCENARIO_NAMES
            runner.run_scenarios(arguments.duration, arguments.scenarios or default_names)
        run = {"incomplete_logs": workload.finish_recording(), "seed": arguments.seed, "daemons": cluster.names}
        run.update(ring_size=arguments.ring_size, faults=runner.faults, scenarios=runner.scenarios)
        run.update(processes=cluster.process_records, scheduling_delays=scheduling_delays, command=sys.argv)
        run.update(traffic_changes=workload.traffic_changes, voters=cluster.voters)
        run.update(wall_clock_offset_us=time.time_ns() // 1000 - get_time_us())
        (directory / "run.json").write_text(json.dumps(run, indent=1))
    finally:
        handlers = {number: signal.signal(number, signal.SIG_IGN) for number in (signal.SIGINT, signal.SIGTERM)}
        stop_event.set()
        workload.destroy()
        cluster.destroy()
        for number, handler in handlers.items():
            signal.signal(number, handler)


def print_results(checker):
    for index, scenario in enumerate(checker.run["scenarios"]):
        keys = ["role", "kind", "kinds", "targets", "duration_s", "condition", "rate_mbit", "reformation_count"]
        keys += ["traffic_mode", "interval_s", "recipients", "recovery_s", "healthy_delay_s", "catch_up_s"]
        print(f"scenario {index} {scenario['name']}:", *(f"{key}={scenario[key]}" for key in keys if key in scenario))
    print("statistics:", *(f"{key}={count}" for key, count in sorted(checker.statistics.items())))
    print("host scheduling delays over 50 ms:", [delay // 1000 for _, delay in checker.run["scheduling_delays"]])
    for key, values in sorted(checker.measurements.items()):
        print(
            f"{key}: count={len(values)} median={statistics.median(values) / 1000:.0f} max={max(values) / 1000:.0f} ms"
        )
    for promise in PROMISES:
        violations = checker.violations.get(promise, [])
        print(f"{promise:28} checked={checker.checked_counts[promise]:<10} violations={len(violations)}")
        for description in violations[:5]:
            print(f"    {description}")
    for bug_number, descriptions in sorted(checker.known_reports.items()):
        print(f"known bug {bug_number}: reports={len(descriptions)}")
        for description in descriptions[:5]:
            print(f"    {description}")


def check_record(arguments, directory):
    """Returns whether the record passes, and the summary line."""
    gc.disable()
    checker = Checker(load_history(directory)).run_checks()
    print_results(checker)
    keys = ("checked_counts", "statistics", "measurements", "violations", "known_reports")
    (directory / "results.json").write_text(json.dumps({key: getattr(checker, key) for key in keys}))
    violation_counts = {promise: len(items) for promise, items in checker.violations.items() if items}
    run, is_passing = checker.run, violation_counts.keys() <= (TIME_PROMISES if arguments.ignore_times else set())
    summary = f"seed={run['seed']} daemons={len(run['daemons'])} ring_size={run['ring_size']}"
    summary += f" scenarios={len(run['scenarios'])} faults={len(run['faults'])} connections={len(checker.connections)}"
    summary += f" events={checker.checked_counts['one_order']} violations={violation_counts or 0}"
    summary += f" known_bugs={sorted(checker.known_reports)}"
    if arguments.self_test:
        outcomes = evaluate_corruptions(checker)
        for name, promise, is_detected, description in outcomes:
            print(
                f"corruption {name}: {'detected' if is_detected else 'NOT DETECTED'} by {promise}: {description[:160]}"
            )
        detected_count = sum(outcome[2] for outcome in outcomes)
        summary += f" corruptions_detected={detected_count}/{len(outcomes)}"
        is_passing &= detected_count == len(outcomes)
    return is_passing, summary


def run_tool():
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    kept_directory = arguments.recheck or arguments.output_directory
    directory = (kept_directory or Path(tempfile.mkdtemp(prefix=f"record-seed{arguments.seed}-"))).resolve()
    try:
        if not arguments.recheck:
            directory.mkdir(parents=True, exist_ok=not kept_directory)
            record_run(arguments, directory)
        is_passing, summary = check_record(arguments, directory)
    except (Exception, KeyboardInterrupt) as error:
        traceback.print_exc(file=sys.stdout)
        print(f"ERROR seed={arguments.seed} {error!r} record={directory}")
        return 2
    if is_passing and not kept_directory:
        shutil.rmtree(directory)
    print(f"PASS {summary}" if is_passing else f"FAIL {summary} record={directory}")
    return 0 if is_passing else 1


if __name__ == "__main__":
    sys.exit(run_tool())
