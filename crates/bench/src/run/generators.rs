//! Starts this host's generator processes and exchanges messages with them.

use std::num::NonZero;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::time::Duration;
use std::{env, process, thread};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

use crate::args::BenchArgs;
use crate::channel::{wait_for_message, write_message};
use crate::clock::Clock;
use crate::cluster::LocalCluster;
use crate::generator::protocol::{Backlog, Command, Setup};
use crate::host_result::format_history_name;
use crate::interrupt::wait_until;
use crate::plan::Plan;
use crate::process::{Process, raise_descriptor_limit};

const DESCRIPTORS_PER_CLIENT: usize = 3;
const RESERVED_DESCRIPTOR_COUNT: usize = 64;
/// Sends and deliveries per second that load one generator to about a third of a core.
const EVENT_RATE_PER_GENERATOR: f64 = 400_000.0;
/// Together, the generators of a host wake at most once in this time. See `journal/load-generator.md`.
const HOST_WAKE_INTERVAL_US: u64 = 25;
/// A shorter sleep costs more CPU than it saves.
const MIN_WAKE_INTERVAL_US: u64 = 100;

pub struct Generators {
    pub processes: Vec<Process>,
    channels: Vec<UnixStream>,
    pub wake_interval_us: u64,
    pub is_nice_set: bool,
}

impl Generators {
    /// Returns once every generator has computed its schedule.
    pub fn start(
        args: &BenchArgs,
        plan: &Plan,
        cluster: &LocalCluster,
        clock: Clock,
        host_index: usize,
        directory: &Path,
    ) -> Result<Self> {
        let workload = &plan.workload;
        // By daemon, so that the deliveries of one daemon's batch wake one generator.
        let list_clients = |daemon_index| workload.list_client_indices(daemon_index).map(|index| index as u32);
        let client_indices: Vec<_> = cluster.get_local_indices().into_iter().flat_map(list_clients).collect();
        let count = choose_generator_count(args, plan, client_indices.len())?;
        let options = &args.generators;
        let default_interval_us = Some(HOST_WAKE_INTERVAL_US * count as u64).filter(|&us| us >= MIN_WAKE_INTERVAL_US);
        let wake_interval_us = options.generator_wake_interval_us.map(u64::from).or(default_interval_us).unwrap_or(0);
        let mut generators = Self { processes: Vec::new(), channels: Vec::new(), wake_interval_us, is_nice_set: false };
        for index in 0..count {
            let (mut channel, child_channel) = UnixStream::pair()?;
            let mut command = process::Command::new(env::current_exe()?);
            command.args(["bench", "--generator"]).stdin(OwnedFd::from(child_channel));
            generators.processes.push(Process::spawn(&mut command, options.generator_cpus)?);
            drop(command);
            let client_range = index * client_indices.len() / count..(index + 1) * client_indices.len() / count;
            let setup = Setup {
                workload: workload.clone(),
                client_indices: client_indices[client_range].to_vec(),
                socket_paths: (0..workload.daemon_count).map(|index| cluster.get_socket_path(index)).collect(),
                transport: args.transport,
                clock,
                history_path: directory.join(format_history_name(host_index, index)),
                wake_interval_ns: wake_interval_us * 1000,
                nice: options.generator_nice,
            };
            write_message(&mut channel, &setup).with_context(|| describe_failure(index))?;
            generators.channels.push(channel);
        }
        generators.is_nice_set = generators.read_replies()?.into_iter().all(|is_set: bool| is_set);
        Ok(generators)
    }

    pub fn send_command(&mut self, command: &Command) -> Result<()> {
        let mut channels = self.channels.iter_mut().enumerate();
        channels
            .try_for_each(|(index, channel)| write_message(channel, command).with_context(|| describe_failure(index)))
    }

    /// Returns the reply of each generator.
    pub fn send_query<T: DeserializeOwned>(&mut self, command: &Command) -> Result<Vec<T>> {
        self.send_command(command)?;
        self.read_replies()
    }

    fn read_replies<T: DeserializeOwned>(&mut self) -> Result<Vec<T>> {
        let channels = self.channels.iter_mut().enumerate();
        channels.map(|(index, channel)| wait_for_message(channel).with_context(|| describe_failure(index))).collect()
    }

    /// Returns the first backlog that has no pending step and satisfies `is_done`, or the last before `timeout`.
    pub fn wait_for_clients(&mut self, timeout: Duration, is_done: impl Fn(&Backlog) -> bool) -> Result<Backlog> {
        let mut backlog = Backlog::default();
        wait_until(timeout, || {
            backlog = self.send_query(&Command::GetBacklog)?.into_iter().fold(Backlog::default(), Backlog::merge_with);
            Ok(backlog.pending_step.is_none() && is_done(&backlog))
        })?;
        Ok(backlog)
    }
}

fn describe_failure(index: usize) -> String {
    format!("no answer from generator {index}")
}

fn choose_generator_count(args: &BenchArgs, plan: &Plan, client_count: usize) -> Result<usize> {
    let descriptor_limit = raise_descriptor_limit()?;
    let clients_per_generator = descriptor_limit.saturating_sub(RESERVED_DESCRIPTOR_COUNT) / DESCRIPTORS_PER_CLIENT;
    ensure!(clients_per_generator > 0, "the limit of {descriptor_limit} open descriptors is too low");
    let min_count = client_count.div_ceil(clients_per_generator);
    if let Some(count) = args.generators.generator_count.map(NonZero::get) {
        ensure!(
            count >= min_count,
            "--generator-count is {count}, but {client_count} clients need {min_count} processes"
        );
        return Ok(count.min(client_count));
    }
    let workload = &plan.workload;
    let local_share = client_count as f64 / workload.client_count as f64;
    let event_rate = (plan.estimate_delivery_rate() + workload.message_rate) * local_share;
    let cpu_count = match args.generators.generator_cpus {
        Some(cpus) => cpus.get_cpu_count(),
        None => thread::available_parallelism()?.get().div_ceil(2),
    };
    Ok(((event_rate / EVENT_RATE_PER_GENERATOR).ceil() as usize).min(cpu_count).clamp(min_count, client_count))
}
