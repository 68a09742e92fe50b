//! Runs `ordercast bench` while one further client floods the cluster, with one kind of message after another, and prints
//! the p99 of the workload's agreed messages in each second. See "Floods" in `docs/internals/benchmark.md`.
//!
//! Usage: measure_floods PATH_OF_ORDERCAST WORKLOAD_FILE [OPTION_OF_BENCH...]

use std::io::{BufRead, BufReader};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use ordercast::{ConnectOptions, Connection, Error, Service};

/// The members of all groups join during it.
const WARMUP_S: usize = 4;
/// The seconds before the first flood.
const BASELINE_S: usize = 3;
const FLOOD_S: usize = 3;
/// From the start of one flood to the next, so that the sender's backlog drains.
const PERIOD_S: usize = 7;
const SMALL_GROUP_COUNT: usize = 64;

struct Flood {
    name: &'static str,
    service: Service,
    groups: Vec<String>,
    payload_bytes: usize,
    connection_count: usize,
}

fn list_floods() -> [Flood; 6] {
    let small_groups = Vec::from_iter((0..SMALL_GROUP_COUNT).map(|index| format!("flood/{index}")));
    let build_flood = |name, service, groups: &[String], payload_bytes| Flood {
        name,
        service,
        groups: groups.to_vec(),
        payload_bytes,
        connection_count: 1,
    };
    [
        build_flood("safe", Service::Safe, &small_groups[..1], 700),
        build_flood("64 groups", Service::Agreed, &small_groups, 700),
        build_flood("2,000 members", Service::Agreed, &["flood/large".into()], 700),
        build_flood("1 MiB", Service::Agreed, &small_groups[..1], 1 << 20),
        build_flood("1 MiB, safe", Service::Safe, &small_groups[..1], 1 << 20),
        // These fill the send buffer that they share with clients of the workload.
        Flood { connection_count: 16, ..build_flood("16 connections", Service::Agreed, &small_groups[..1], 700) },
    ]
}

/// Spreads the members of all groups over the daemons.
fn connect_members(socket_paths: &[PathBuf]) -> Result<Vec<Connection>> {
    const LARGE_GROUP_MEMBER_COUNT: usize = 2000;
    const SMALL_GROUP_MEMBER_COUNT: usize = 4;
    let options = ConnectOptions::new().track_views(false).receive_limit_bytes(64 << 20);
    let mut members = Vec::new();
    for (index, socket_path) in (0..LARGE_GROUP_MEMBER_COUNT).zip(socket_paths.iter().rev().cycle()) {
        let mut member = options.connect(socket_path)?;
        member.join("flood/large")?;
        if index < SMALL_GROUP_COUNT * SMALL_GROUP_MEMBER_COUNT {
            member.join(&format!("flood/{}", index / SMALL_GROUP_MEMBER_COUNT))?;
        }
        members.push(member);
    }
    Ok(members)
}

fn discard_events(members: &mut [Connection], is_done: &AtomicBool) -> Result<()> {
    const READ_INTERVAL: Duration = Duration::from_millis(20);
    while !is_done.load(Ordering::Relaxed) {
        for member in members.iter_mut() {
            while member.try_receive_ref()?.is_some() {}
        }
        thread::sleep(READ_INTERVAL);
    }
    Ok(())
}

/// Sends until `end`, and returns the messages per second, up to the position of the last.
fn send_flood(socket_path: &Path, flood: &Flood, end: Instant) -> Result<f64> {
    let (mut connection, payload) = (Connection::connect(socket_path)?, vec![0; flood.payload_bytes]);
    let (start, mut sent_count) = (Instant::now(), 0);
    while let Some(timeout) = end.checked_duration_since(Instant::now()) {
        match connection.send_blocking(flood.service, &flood.groups, &payload, Some(timeout)) {
            Ok(()) => sent_count += 1,
            Err(Error::Timeout) => {}
            Err(error) => return Err(error.into()),
        }
    }
    connection.flush(Some(Duration::from_secs(30)))?;
    Ok(f64::from(sent_count) / start.elapsed().as_secs_f64())
}

/// Returns the rate of each flood. The workload's load began at `start`.
fn run_floods(directory: &Path, start: Instant) -> Result<Vec<f64>> {
    let socket_paths = (1..).map(|number| directory.join(format!("daemon-{number}.sock")));
    let socket_paths = Vec::from_iter(socket_paths.take_while(|path| path.exists()));
    let (mut members, is_done) = (connect_members(&socket_paths)?, AtomicBool::new(false));
    let get_time = |second: usize| start + Duration::from_secs((WARMUP_S + BASELINE_S + second) as u64);
    thread::scope(|scope| {
        let reader = scope.spawn(|| discard_events(&mut members, &is_done));
        let run_flood = |(index, flood): (usize, &Flood)| {
            thread::sleep(get_time(index * PERIOD_S).saturating_duration_since(Instant::now()));
            let (socket_path, end) = (&socket_paths[socket_paths.len() / 2], get_time(index * PERIOD_S + FLOOD_S));
            thread::scope(|scope| {
                let spawn_sender = |_| scope.spawn(|| send_flood(socket_path, flood, end));
                let senders = Vec::from_iter((0..flood.connection_count).map(spawn_sender));
                senders.into_iter().map(|sender| sender.join().expect("a sender does not panic")).sum::<Result<f64>>()
            })
        };
        let rates = list_floods().iter().enumerate().map(run_flood).collect();
        is_done.store(true, Ordering::Relaxed);
        reader.join().expect("the reader does not panic").and(rates)
    })
}

fn main() -> Result<()> {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let Some((executable, bench_arguments)) = arguments.split_first() else {
        bail!("usage: measure_floods PATH_OF_ORDERCAST WORKLOAD_FILE [OPTION_OF_BENCH...]");
    };
    let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
    setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
    let (directory, (output, output_writer)) = (tempfile::tempdir()?, std::io::pipe()?);
    let (cluster_path, report_path) = (directory.path().join("cluster"), directory.path().join("report.json"));
    let duration_s = BASELINE_S + list_floods().len() * PERIOD_S;
    let mut bench = Command::new(executable)
        .arg("bench")
        .args(bench_arguments)
        .args([format!("--set=warmup_s={WARMUP_S}"), format!("--set=duration_s={duration_s}")])
        .args([Path::new("--directory"), &cluster_path, Path::new("--report"), &report_path])
        .stdout(output_writer.try_clone()?)
        .stderr(output_writer)
        .spawn()?;
    let mut lines = BufReader::new(output).lines().map_while(Result::ok).inspect(|line| eprintln!("{line}"));
    // The heading of the progress lines marks the start of the load.
    ensure!(lines.any(|line| line.contains("refused/s")), "the benchmark ended before its load: {}", bench.wait()?);
    let rates = run_floods(&cluster_path, Instant::now());
    lines.for_each(drop);
    ensure!(bench.wait()?.success(), "the benchmark has failed");

    let report: serde_json::Value = serde_json::from_slice(&fs::read(report_path)?)?;
    let seconds = report["latency_ms"]["by_second"].as_array().context("the report has no latency_ms.by_second")?;
    let list_p99 = |first: usize, count: usize| {
        Vec::from_iter(
            seconds[first..first + count].iter().map(|second| second["agreed"]["p99"].as_f64().unwrap_or(f64::NAN)),
        )
    };
    println!("{:<14} {:>9}  p99 of the workload in each second, ms", "flood", "sends/s");
    println!("{:<14} {:>9}  {:.1?}", "none", 0, list_p99(0, BASELINE_S));
    for (index, (flood, rate)) in list_floods().iter().zip(rates?).enumerate() {
        println!("{:<14} {rate:>9.1}  {:.1?}", flood.name, list_p99(BASELINE_S + index * PERIOD_S, FLOOD_S));
    }
    println!("refused {}, suspensions {}", report["refused_count"], report["suspension_count"]);
    Ok(())
}
