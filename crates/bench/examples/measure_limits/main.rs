//! Drives a cluster to each limit of `docs/configuration.md` and of the requests. It prints the CPU time of the longest
//! iteration of any daemon's event loop, and the largest daemon's peak memory: in use, during a promotion, and at the
//! clients' exit. See "Limits" in `docs/internals/benchmark.md`.
//!
//! Usage: measure_limits PATH_OF_ORDERCAST [CASE...]

mod cases;
mod clients;

use std::time::Duration;
use std::{env, fmt, fs, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use ordercast_bench::{ClusterOptions, LocalCluster};
use ordercast_daemon::admin::Role;

use cases::{CASES, Case};
use clients::Clients;

const DAEMON_COUNT: usize = 4;
/// A long timeout keeps the roles on a busy machine.
const SETTINGS: [&str; 4] =
    ["ring_size=3", "log_level=\"debug\"", "suspicion_timeout_ms=1000", "removal_timeout_ms=30000"];
const TIMEOUT: Duration = Duration::from_secs(120);
/// Exceeds the interval in which a daemon logs its longest iteration.
const LOG_DELAY: Duration = Duration::from_millis(1600);
/// A daemon that uses less CPU time within [`LOG_DELAY`] has completed the work of a phase.
const MAX_IDLE_CPU_TIME: Duration = Duration::from_millis(100);
/// The default `suspicion_timeout`.
const MAX_ITERATION_TIME: Duration = Duration::from_millis(100);

struct Measurement {
    iteration_time: Duration,
    peak_kib: u64,
}

impl fmt::Display for Measurement {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:.0} ms, {} MiB", self.iteration_time.as_secs_f64() * 1000.0, self.peak_kib >> 10)
    }
}

struct Meter {
    cluster: LocalCluster,
    /// How much of each daemon's log belongs to earlier phases.
    log_offsets: [usize; DAEMON_COUNT],
}

fn find_number(text: &str, key: &str) -> Option<u64> {
    text.split_once(key)?.1.split_whitespace().next()?.parse().ok()
}

impl Meter {
    fn read_cpu_time(&self) -> Duration {
        (0..DAEMON_COUNT).filter_map(|index| self.cluster.read_cpu_time(index)).sum()
    }

    /// Waits until the daemons are idle, and returns the maxima since the last call.
    fn end_phase(&mut self) -> Result<Measurement> {
        for _ in 0..TIMEOUT.div_duration_f64(LOG_DELAY) as usize {
            let start_time = self.read_cpu_time();
            thread::sleep(LOG_DELAY);
            if self.read_cpu_time().saturating_sub(start_time) < MAX_IDLE_CPU_TIME * DAEMON_COUNT as u32 {
                break;
            }
        }
        let (mut times_us, mut peak_kib) = (Vec::new(), 0);
        for (index, offset) in self.log_offsets.iter_mut().enumerate() {
            let log = fs::read_to_string(self.cluster.get_log_path(index))?;
            let lines = log.get(std::mem::replace(offset, log.len())..).context("a log has shrunk")?.lines();
            times_us.extend(lines.filter_map(|line| find_number(line, "cpu_time_us=")));
            let directory = format!("/proc/{}", self.cluster.get_pid(index));
            let status = fs::read_to_string(format!("{directory}/status"))?;
            peak_kib = peak_kib.max(find_number(&status, "VmHWM:").context("a daemon has exited")?);
            // This resets VmHWM.
            fs::write(format!("{directory}/clear_refs"), "5")?;
        }
        let time_us = times_us.into_iter().max().context("no daemon has logged its longest iteration")?;
        Ok(Measurement { iteration_time: Duration::from_micros(time_us), peak_kib })
    }

    fn list_daemons(&self, role: Role) -> Result<Vec<usize>> {
        let statuses = Result::<Vec<_>>::from_iter((0..DAEMON_COUNT).map(|index| self.cluster.query_status(index)))?;
        Ok((0..DAEMON_COUNT).filter(|&index| statuses[index].status.role == role).collect())
    }
}

/// The clients are on a ring member, which has both the sequencer's work and that of their deliveries.
fn measure_case(executable: &str, case: &Case) -> Result<[Measurement; 3]> {
    let directory = tempfile::tempdir()?;
    let options = ClusterOptions {
        daemon_overrides: SETTINGS.iter().map(|setting| setting.parse().expect("the setting is valid")).collect(),
        ..ClusterOptions::new(executable, directory.path(), DAEMON_COUNT)
    };
    let mut meter = Meter { cluster: LocalCluster::start(options)?, log_offsets: [0; DAEMON_COUNT] };
    meter.cluster.wait_until_formed(TIMEOUT)?;
    meter.end_phase()?;
    let (members, leaves) = (meter.list_daemons(Role::RingMember)?, meter.list_daemons(Role::Leaf)?);
    let mut clients = Clients::new(&mut meter.cluster, members[0], leaves[0]);
    (case.reach_limit)(&mut clients)?;
    let open_clients = clients.into_open_clients();
    let use_measurement = meter.end_phase()?;
    let failed_index = *meter.list_daemons(Role::RingMember)?.last().context("no daemon is a ring member")?;
    meter.cluster.send_signal(failed_index, Signal::SIGKILL)?;
    meter.cluster.wait_for_exit(failed_index, TIMEOUT)?;
    meter.cluster.restart_daemon(failed_index)?;
    meter.cluster.wait_until_formed(TIMEOUT)?;
    let snapshot_measurement = meter.end_phase()?;
    drop(open_clients);
    Ok([use_measurement, snapshot_measurement, meter.end_phase()?])
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(env::args().skip(1));
    let (executable, names) = arguments.split_first().context("usage: measure_limits PATH_OF_ORDERCAST [CASE...]")?;
    for name in names {
        ensure!(CASES.iter().any(|case| case.name == name), "no case has the name {name:?}");
    }
    println!("| Case | Load | In use | Promotion | Exit |\n| --- | --- | --- | --- | --- |");
    let mut failed_names = Vec::new();
    for case in CASES.iter().filter(|case| names.is_empty() || names.iter().any(|name| name == case.name)) {
        let result = measure_case(executable, case);
        if !result.as_ref().is_ok_and(|row| row.iter().all(|each| each.iteration_time < MAX_ITERATION_TIME)) {
            failed_names.push(case.name);
        }
        let cells =
            result.map_or_else(|error| format!("{error:#}"), |row| row.map(|each| each.to_string()).join(" | "));
        println!("| `{}` | {} | {cells} |", case.name, case.description);
    }
    ensure!(failed_names.is_empty(), "these cases have failed, or reached {MAX_ITERATION_TIME:?}: {failed_names:?}");
    Ok(())
}
