//! Runs the load of `workloads/one-daemon.toml` with one blocking process per client, for a comparison with the
//! generator. See "Interfaces" in `docs/internals/benchmark.md`.
//!
//! Usage: client_processes [PATH_OF_ORDERCAST]

use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use nix::time::{ClockId, clock_gettime};
use ordercast::{Connection, Error, EventRef, Service};
use ordercast_bench::{ClusterOptions, LocalCluster};
use serde::{Deserialize, Serialize};

const CLIENT_COUNT: usize = 150;
const GROUP_COUNT: usize = 50;
const MEMBER_COUNT: usize = 10;
const SENDS_PER_SECOND: f64 = 2.5;
const WARMUP: Duration = Duration::from_secs(3);
const DURATION: Duration = Duration::from_secs(10);
const DRAIN: Duration = Duration::from_millis(500);

#[derive(Default, Serialize, Deserialize)]
struct Outcome {
    sent_count: usize,
    /// From the scheduled time of each send.
    latencies: Vec<Duration>,
    cpu_time: Duration,
}

fn read_clock(clock: ClockId) -> Duration {
    clock_gettime(clock).expect("Linux has this clock").into()
}

fn run_client(socket_path: &str, client_index: usize, start: Duration) -> Result<Outcome> {
    let mut connection = Connection::connect(socket_path)?;
    for membership_index in (client_index..GROUP_COUNT * MEMBER_COUNT).step_by(CLIENT_COUNT) {
        connection.join(&format!("group/{}", membership_index / MEMBER_COUNT))?;
    }
    connection.flush(Some(WARMUP))?;
    thread::sleep(start.checked_sub(read_clock(ClockId::CLOCK_MONOTONIC)).context("the warm-up was too short")?);
    let mut random = fastrand::Rng::with_seed(client_index as u64);
    let draw_gap = |random: &mut fastrand::Rng| Duration::from_secs_f64(-(1.0 - random.f64()).ln() / SENDS_PER_SECOND);
    let (mut send_at, mut outcome) = (start + draw_gap(&mut random), Outcome::default());
    let initial_cpu_time = read_clock(ClockId::CLOCK_PROCESS_CPUTIME_ID);
    loop {
        let is_sending = send_at < start + DURATION;
        let deadline = if is_sending { send_at } else { start + DURATION + DRAIN };
        match connection.receive_ref(Some(deadline.saturating_sub(read_clock(ClockId::CLOCK_MONOTONIC)))) {
            Ok(EventRef::Message(message)) => {
                let scheduled_at = postcard::from_bytes(message.content.payload)?;
                outcome.latencies.push(read_clock(ClockId::CLOCK_MONOTONIC) - scheduled_at);
            }
            Ok(_) => {}
            Err(Error::Timeout) if is_sending => {
                let payload_sizes = if random.f64() < 0.7 { 200..=600 } else { 601..=2000 };
                let mut payload = vec![0; random.usize(payload_sizes)];
                // The library rounds a timeout up to a millisecond, which is no part of the delivery's latency.
                postcard::to_slice(&read_clock(ClockId::CLOCK_MONOTONIC), &mut payload)?;
                connection.send(Service::Agreed, &[format!("group/{}", random.usize(..GROUP_COUNT))], &payload)?;
                outcome.sent_count += 1;
                send_at += draw_gap(&mut random);
            }
            Err(Error::Timeout) => break,
            Err(error) => return Err(error.into()),
        }
    }
    Ok(Outcome { cpu_time: read_clock(ClockId::CLOCK_PROCESS_CPUTIME_ID) - initial_cpu_time, ..outcome })
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    if let [socket_path, client_index, start_ns] = &arguments[..] {
        let outcome = run_client(socket_path, client_index.parse()?, Duration::from_nanos(start_ns.parse()?))?;
        return Ok(serde_json::to_writer(std::io::stdout(), &outcome)?);
    }
    let (executable, directory) =
        (arguments.first().map_or("target/release/ordercast", |path| path), tempfile::tempdir()?);
    let mut cluster = LocalCluster::start(ClusterOptions::new(executable, directory.path(), 1))?;
    cluster.wait_until_formed(Duration::from_secs(60))?;
    let start = read_clock(ClockId::CLOCK_MONOTONIC) + WARMUP;
    let mut processes = Vec::new();
    for client_index in 0..CLIENT_COUNT {
        let mut command = Command::new(env::current_exe()?);
        command.arg(cluster.get_socket_path(0)).args([client_index.to_string(), start.as_nanos().to_string()]);
        processes.push(command.stdout(Stdio::piped()).spawn()?);
    }
    let read_daemon_cpu_time_at = |time: Duration| {
        thread::sleep(time.saturating_sub(read_clock(ClockId::CLOCK_MONOTONIC)));
        cluster.read_cpu_time(0).context("the daemon has exited")
    };
    let initial_cpu_time = read_daemon_cpu_time_at(start)?;
    let daemon_cores = (read_daemon_cpu_time_at(start + DURATION)? - initial_cpu_time).div_duration_f64(DURATION);
    let mut total = Outcome::default();
    for process in processes {
        let outcome: Outcome =
            serde_json::from_slice(&process.wait_with_output()?.stdout).context("a client has failed")?;
        total.sent_count += outcome.sent_count;
        total.latencies.extend(outcome.latencies);
        total.cpu_time += outcome.cpu_time;
    }
    let Outcome { sent_count, mut latencies, cpu_time } = total;
    ensure!(latencies.len() == sent_count * MEMBER_COUNT, "{sent_count} sends gave {} deliveries", latencies.len());
    latencies.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|permille| latencies[latencies.len() * permille / 1000]);
    println!("sent {sent_count}, delivered {}, p50 {p50:.2?}, p99 {p99:.2?}, p99.9 {p999:.2?}", latencies.len());
    println!("cores: daemon {daemon_cores:.3}, clients {:.3}", cpu_time.div_duration_f64(DURATION));
    Ok(())
}
