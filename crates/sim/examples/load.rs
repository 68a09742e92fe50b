//! Runs a workload on models of separate hosts, and prints its latencies, stages and costs. See
//! `docs/internals/host-model.md`.
//!
//! ```text
//! cargo run --profile simulation -p ordercast-sim --example load -- --preset measured --rate 60000
//! ```

use std::fs;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Parser;
use ordercast_core::Time;
use ordercast_core::status::Role;
use ordercast_sim::host_model::{HostProfile, LoadOptions, record_load, replay_load, run_load};
use ordercast_workload::overrides::Override;
use ordercast_workload::workload::Workload;

/// That of the daemon.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FEW_GROUP_COUNTS: [(&str, u32); 3] = [("truck", 4500), ("depot", 50), ("region", 2)];

#[derive(Parser)]
struct Arguments {
    /// A file in the format of `ordercast bench`.
    #[arg(default_value = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/torvane.toml"))]
    workload: PathBuf,
    /// The hosts: measured, contended, bursts, cloud or delay-only.
    #[arg(long, default_value = "measured")]
    preset: String,
    /// Gives the default workload a sixth of its memberships, whose joins take most of a run's time. Each message keeps its
    /// size and its number of recipients.
    #[arg(long, conflicts_with = "workload")]
    few_groups: bool,
    /// Sends per second. The rate of joins and leaves stays.
    #[arg(long)]
    rate: Option<f64>,
    /// The number of hosts.
    #[arg(long)]
    hosts: Option<u32>,
    /// The number of replicas, with the ring members.
    #[arg(long)]
    replicas: Option<usize>,
    #[arg(long)]
    ring_size: Option<NonZeroUsize>,
    /// Determines the load, and also each host's speed and stalls.
    #[arg(long)]
    seed: Option<u32>,
    /// In virtual time. It replaces the workload's value, as --duration-s does.
    #[arg(long, default_value_t = 1.0)]
    warmup_s: f64,
    #[arg(long, default_value_t = 2.0)]
    duration_s: f64,
    /// The longest wait for the deliveries after the load. The latencies omit later ones.
    #[arg(long, default_value_t = 30.0)]
    drain_s: f64,
    /// The share of the hosts, from 0 to 1, that send at the preset's network.weak_uplink_mbit_s.
    #[arg(long, value_name = "SHARE")]
    weak_uplinks: Option<f64>,
    /// A fault from a quarter to three quarters of the measured interval, such as pause:replica or kill:token_holder.
    #[arg(long, value_name = "ACTION:TARGET")]
    fault: Option<String>,
    /// Changes the workload, as in `ordercast bench`.
    #[arg(long = "set", value_name = "KEY=VALUE")]
    workload_overrides: Vec<Override>,
    /// Changes the preset, such as daemon.applied_item_ns=250.
    #[arg(long = "host-set", value_name = "KEY=VALUE")]
    profile_overrides: Vec<Override>,
    /// At the end of the warm-up, a second connection of each client on this many hosts resumes from its start.
    #[arg(long, value_name = "HOST_COUNT", default_value_t = 0, conflicts_with_all = ["check", "record", "replay"])]
    resume: usize,
    /// Also prints the rates, the longest waits and the events of every 50 ms.
    #[arg(long)]
    timeline: bool,
    /// Records the clients' histories and checks them.
    #[arg(long)]
    check: bool,
    /// The result does not depend on it.
    #[arg(long, default_value = "8")]
    threads: NonZeroUsize,
    /// Also writes the figures as JSON.
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    /// Writes the input of one ring member and one follower to a file, for --replay.
    #[arg(long, value_name = "FILE")]
    record: Option<PathBuf>,
    /// Runs only the recorded follower, and prints its real CPU time. The other options must be those of the recording.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["record", "report", "check"])]
    replay: Option<PathBuf>,
    /// Replays the ring member instead.
    #[arg(long, requires = "replay")]
    member: bool,
}

impl Arguments {
    fn load_workload(&self) -> Result<Workload> {
        let mut overrides =
            vec![Override::new("warmup_s", self.warmup_s), Override::new("duration_s", self.duration_s)];
        overrides.extend(self.rate.map(|rate| Override::new("message_rate", rate)));
        overrides.extend(self.hosts.map(|host_count| Override::new("daemon_count", host_count)));
        overrides.extend(self.seed.map(|seed| Override::new("seed", seed)));
        for (class, group_count) in FEW_GROUP_COUNTS.into_iter().filter(|_| self.few_groups) {
            overrides.push(Override::new(&format!("group_class.{class}.group_count"), group_count));
        }
        if let Some(fault) = &self.fault {
            let (action, target) = fault.split_once(':').with_context(|| format!("--fault {fault:?} has no colon"))?;
            let [at_s, duration_s] = [0.25, 0.5].map(|share| share * self.duration_s);
            let table = format!("action={action:?}, target={target:?}, at_s={at_s}, duration_s={duration_s}");
            overrides.push(format!("fault=[{{{table}}}]").parse()?);
        }
        overrides.extend_from_slice(&self.workload_overrides);
        Workload::load(&self.workload, &overrides)
    }

    fn load_profile(&self) -> Result<HostProfile> {
        let weak_uplinks = self.weak_uplinks.map(|share| Override::new("network.weak_uplink_share", share));
        HostProfile::load_preset(
            &self.preset,
            &Vec::from_iter(weak_uplinks.into_iter().chain(self.profile_overrides.clone())),
        )
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let options = LoadOptions {
        workload: arguments.load_workload()?,
        profile: arguments.load_profile()?,
        ring_size: arguments.ring_size.map(NonZeroUsize::get),
        replica_count: arguments.replicas,
        drain_timeout: Duration::try_from_secs_f64(arguments.drain_s).context("invalid --drain-s")?,
        is_checked: arguments.check,
        resuming_host_count: arguments.resume,
    };
    let started_at = Instant::now();
    let print_progress = |now: Time, text: &str| {
        eprintln!("{:6.2} s real, {:6.2} s virtual: {text}", started_at.elapsed().as_secs_f64(), now.0 as f64 / 1e9);
    };
    if let Some(path) = &arguments.replay {
        let bytes = fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
        let recording = postcard::from_bytes(&bytes).with_context(|| format!("{path:?} is no recording"))?;
        let role = if arguments.member { Role::RingMember } else { Role::Replica };
        println!("{}", replay_load(&options, &recording, role, &print_progress)?);
        return Ok(());
    }
    let pool = rayon::ThreadPoolBuilder::new().num_threads(arguments.threads.get()).build()?;
    let report = match &arguments.record {
        None => pool.install(|| run_load(&options, &print_progress))?,
        Some(path) => {
            let (report, recording) = pool.install(|| record_load(&options, &print_progress))?;
            fs::write(path, postcard::to_stdvec(&recording)?).with_context(|| format!("cannot write {path:?}"))?;
            report
        }
    };
    print!("{report}");
    if arguments.timeline {
        print!("{}", report.timeline);
    }
    if let Some(path) = &arguments.report {
        fs::write(path, serde_json::to_string_pretty(&report)?).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(())
}
