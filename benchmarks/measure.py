#!/usr/bin/env python3
"""Runs `ordercast bench` for the given data sets, and replaces their CSV files. `plot.py` draws them.

The data sets of other systems need a binary from `cargo build --release --features ordercast-cli/peers`.
"""

import argparse
import csv
import json
import math
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parent.parent
RESULT_DIRECTORY = REPOSITORY / "benchmarks" / "results"

SYSTEM_OPTIONS = {
    "ordercast": [],
    "ordercast-flat": ["--ring-size", "all"],
    "corosync": ["--peer", "corosync"],
    "jetstream": ["--peer", "jetstream"],
    "nats": ["--peer", "nats"],
}
PEER_CPU_OPTIONS = ["--daemon-cpus", "0-11", "--generator-cpus", "12-15"]
RATES = [1000 * rate for rate in (2, 5, 10, 15, 20, 30, 50, 75, 100, 150, 200, 300, 400, 600, 800, 1000)]
REFERENCE_RATE = 10_000
REFERENCE_LOSS_PERCENT = 0.1
LATENCY_LIMIT_MS = 10
# The sweep ends at the first rate above REFERENCE_RATE whose p99 exceeds this.
OVERLOAD_LATENCY_MS = 30
REPEAT_COUNT = 3
DAEMON_COUNTS = [25, 50, 100, 200, 400]
SHORT_RUN = {"warmup_s": 1, "duration_s": 5}

Report = dict[str, Any]
Row = dict[str, float | str]


@dataclass
class Runner:
    executable: Path
    # Each run takes the next one.
    seed: int

    def run_bench(self, workload_name: str, options: Sequence[str], settings: Mapping[str, float]) -> Report:
        """Returns the report, even that of a run with violations. Exits if the run leaves none."""
        self.seed += 1
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory) / "report.json"
            command = [str(self.executable), "bench", str(REPOSITORY / "workloads" / workload_name), *options]
            command += ["--quiet", "--seed", str(self.seed), "--report", str(report_path)]
            command += [f"--set={key}={value}" for key, value in settings.items()]
            output = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
            if not report_path.exists() or report_path.stat().st_size == 0:
                sys.exit(f"no report from: {' '.join(command)}")
            report: Report = json.loads(report_path.read_text())
        if report["violation_count"] > 0:
            print(*output.splitlines()[-3:], sep="\n", file=sys.stderr)
        return report


def get_latency_ms(quantiles: Report, key: str) -> float:
    return math.inf if quantiles[key] is None else round(float(quantiles[key]), 2)


def summarize_run(report: Report) -> Row:
    """A run with a violation has infinite latencies."""
    is_valid = report["violation_count"] == 0
    quantiles = report["latency_ms"]["agreed"]
    return {
        "seed": report["workload"]["seed"],
        "violation_count": report["violation_count"],
        **{f"{key}_ms": get_latency_ms(quantiles, key) if is_valid else math.inf for key in ("p50", "p99", "p999")},
        "daemon_cores": round(report["daemon_cpu_cores"], 1),
        "generator_cores": round(report["generator_cpu_cores"], 1),
    }


def measure_rates(system: str, daemon_count: int, runner: Runner) -> Iterator[Row]:
    """Sweeps every second rate, then repeats REFERENCE_RATE, with and without loss, and the highest rate held."""
    p99_by_point: dict[tuple[int, float], list[float]] = {}

    def measure_point(rate: int, loss_percent: float) -> Row:
        settings = {"daemon_count": daemon_count, "client_count": daemon_count, "message_rate": rate}
        options = SYSTEM_OPTIONS[system] + PEER_CPU_OPTIONS
        report = runner.run_bench(
            "peers-32.toml", options, {**SHORT_RUN, **settings, "network.loss_percent": loss_percent}
        )
        row: Row = {"rate": rate, "loss_percent": loss_percent, **summarize_run(report)}
        p99_by_point.setdefault((rate, loss_percent), []).append(float(row["p99_ms"]))
        return row

    for rate in RATES[::2]:
        yield measure_point(rate, 0)
        if rate >= REFERENCE_RATE and p99_by_point[rate, 0][0] > OVERLOAD_LATENCY_MS:
            break
    for loss_percent in (0, REFERENCE_LOSS_PERCENT):
        while len(p99_by_point.get((REFERENCE_RATE, loss_percent), [])) < REPEAT_COUNT:
            yield measure_point(REFERENCE_RATE, loss_percent)
    held_rates = [rate for rate in RATES if max(p99_by_point.get((rate, 0), [math.inf])) < LATENCY_LIMIT_MS]
    # The sweep omitted the rate after the highest that it held.
    candidate_count = RATES.index(held_rates[-1]) + 2 if held_rates else 0
    for rate in reversed(RATES[:candidate_count]):
        p99_values = p99_by_point.setdefault((rate, 0), [])
        while max(p99_values, default=0) < LATENCY_LIMIT_MS:
            if len(p99_values) == REPEAT_COUNT:
                return
            yield measure_point(rate, 0)


def measure_daemon_counts(system: str, runner: Runner) -> Iterator[Row]:
    """Spreads the clients and the load of torvane-light.toml over each of DAEMON_COUNTS."""
    for daemon_count in DAEMON_COUNTS:
        settings = {**SHORT_RUN, "daemon_count": daemon_count}
        report = runner.run_bench("torvane-light.toml", SYSTEM_OPTIONS[system], settings)
        safe_p99_ms = (
            get_latency_ms(report["latency_ms"]["safe"], "p99") if report["violation_count"] == 0 else math.inf
        )
        yield {"daemon_count": daemon_count, **summarize_run(report), "safe_p99_ms": safe_p99_ms}


def measure_faults(runner: Runner) -> Iterator[Row]:
    """Yields the latencies of unaffected clients in each second, with the fault that starts in it."""
    report = runner.run_bench("torvane-faults.toml", [], {})
    if report["violation_count"] > 0:
        sys.exit("torvane-faults.toml had a violation, so it has no figures")
    for second in report["latency_ms"]["by_second"]:
        fault = next((fault for fault in report["faults"] if int(fault["at_s"]) == second["second"]), None)
        yield {
            "second": second["second"],
            **{f"{key}_ms": get_latency_ms(second["agreed"], key) for key in ("p50", "p99", "max")},
            "safe_max_ms": get_latency_ms(second["safe"], "max"),
            "fault": f"{fault['action']} {len(fault['daemons'])}" if fault else "",
            "ring_member_count": fault["ring_member_count"] if fault else "",
            "end_s": round(fault["end_s"]) if fault and fault["end_s"] else "",
        }


DATA_SETS: dict[str, Callable[[Runner], Iterator[Row]]] = {
    **{
        f"{system}-{daemon_count}": partial(measure_rates, system, daemon_count)
        for daemon_count in (8, 32)
        for system in SYSTEM_OPTIONS
        # Up to the default ring size, every daemon is in the ring.
        if (system, daemon_count) != ("ordercast-flat", 8)
    },
    **{f"{system}-scale": partial(measure_daemon_counts, system) for system in ("ordercast", "ordercast-flat")},
    "faults": measure_faults,
}


def run_script() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="+", choices=DATA_SETS, metavar="NAME", help=", ".join(DATA_SETS))
    parser.add_argument("--executable", type=Path, default=REPOSITORY / "target" / "release" / "ordercast")
    parser.add_argument("--seed", type=int, default=100, help="the runs of a data set use the seeds after this one")
    arguments = parser.parse_args()
    RESULT_DIRECTORY.mkdir(exist_ok=True)
    for name in arguments.names:
        rows = []
        for row in DATA_SETS[name](Runner(arguments.executable, arguments.seed)):
            print(name, *row.values(), file=sys.stderr)
            rows.append(row)
        with (RESULT_DIRECTORY / f"{name}.csv").open("w", newline="") as file:
            writer = csv.DictWriter(file, rows[0], lineterminator="\n")
            writer.writeheader()
            writer.writerows(rows)


if __name__ == "__main__":
    run_script()
