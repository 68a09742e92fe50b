//! Advances all hosts in parallel. A step is no longer than the shortest network delay, so no packet that a host sends
//! in one step arrives in it, and the hosts need no other synchronization.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use fastrand::Rng;
use ordercast_core::status::{Role, State};
use ordercast_core::{Node, Time};
use rayon::prelude::*;

use super::host::Host;
use super::interface::Packet;
use super::profile::HostProfile;
use super::replay::{Recording, Replay};
use crate::{HostIndex, Parameters};

/// A replica's step takes far longer than a leaf's, and replicas have adjacent indexes.
const MAX_HOSTS_PER_TASK: usize = 4;
const CONDITION_INTERVAL: Duration = Duration::from_millis(20);

/// Drops datagrams between `hosts` and the other hosts.
pub(super) struct LossRule {
    pub fault_index: usize,
    pub hosts: Vec<HostIndex>,
    pub probability: f64,
    /// Whether the datagrams to `hosts` pass.
    pub is_one_way: bool,
}

/// What all hosts share. During a step, only the mailboxes change.
pub(super) struct Environment {
    pub profile: HostProfile,
    pub group_names: Vec<String>,
    pub load_start: Time,
    pub measured_interval: Range<Time>,
    /// The targets of all faults so far.
    pub targeted_hosts: Vec<HostIndex>,
    pub loss_rules: Vec<LossRule>,
    /// By destination, the packets in flight.
    mailboxes: Vec<Mutex<Vec<Packet>>>,
}

impl Environment {
    pub fn get_host_count(&self) -> usize {
        self.mailboxes.len()
    }

    /// Every daemon reports the cluster's events. Returns one that no fault has targeted.
    pub fn select_observer(&self) -> HostIndex {
        (0..self.get_host_count()).rfind(|host| !self.targeted_hosts.contains(host)).unwrap_or(0)
    }

    pub fn lock_mailbox(&self, host: HostIndex) -> MutexGuard<'_, Vec<Packet>> {
        self.mailboxes[host].lock().expect("no thread has panicked")
    }

    pub fn post_packet(&self, packet: Packet) {
        self.lock_mailbox(packet.destination).push(packet);
    }

    /// Passes the packets that arrive at `host` before `deadline` to `receive_packet`, in order.
    pub fn take_packets(&self, host: HostIndex, deadline: Time, mut receive_packet: impl FnMut(Packet)) {
        let mut packets = self.lock_mailbox(host);
        packets.sort_unstable_by_key(|packet| Reverse((packet.time, packet.source)));
        let later_count = packets.partition_point(|packet| packet.time >= deadline);
        packets.drain(later_count..).rev().for_each(&mut receive_packet);
    }

    pub fn get_loss_probability(&self, source: HostIndex, destination: HostIndex) -> f64 {
        let is_match = |rule: &&LossRule| match [source, destination].map(|host| rule.hosts.contains(&host)) {
            [true, false] => true,
            [false, true] => !rule.is_one_way,
            _ => false,
        };
        let probabilities = self.loss_rules.iter().filter(is_match).map(|rule| rule.probability);
        probabilities.fold(self.profile.network.loss_percent / 100.0, f64::max)
    }
}

pub(super) struct ModelCluster {
    pub now: Time,
    pub hosts: Vec<Host>,
    pub environment: Environment,
    pub recording: Option<Recording>,
    /// If present, only its host runs.
    pub replay: Option<Replay>,
}

impl ModelCluster {
    /// Starts every daemon.
    pub fn new(parameters: &Parameters, profile: HostProfile, group_names: Vec<String>, is_recorded: bool) -> Self {
        let mut rng = Rng::with_seed(parameters.seed).fork();
        let create_host = |index| {
            let mut config = parameters.build_config(index);
            config.tuning.receive_buffer_bytes = profile.network.receive_buffer_bytes;
            let mut host = Host::new(index, config, &profile, is_recorded, rng.fork());
            host.start_daemon(Time(0));
            host
        };
        let hosts = (0..parameters.host_count).map(create_host).collect();
        let environment = Environment {
            profile,
            group_names,
            load_start: Time::NEVER,
            measured_interval: Time::NEVER..Time::NEVER,
            targeted_hosts: Vec::new(),
            loss_rules: Vec::new(),
            mailboxes: (0..parameters.host_count).map(|_| Mutex::default()).collect(),
        };
        Self { now: Time(0), hosts, environment, recording: None, replay: None }
    }

    /// Starts the pauses of the profile on evenly spaced hosts, which include the founder, and its bursts on all.
    pub fn begin_pauses(&mut self) {
        self.hosts.iter_mut().for_each(|host| host.cpu.bursts.schedule_burst(self.now));
        let (profile, host_count) = (&self.environment.profile.cpu, self.hosts.len());
        let pausing_count = (profile.pausing_share.min(1.0) * host_count as f64).round() as usize;
        for host in (0..pausing_count).map(|index| index * host_count / pausing_count) {
            self.hosts[host].cpu.begin_pauses(self.now, profile);
            self.environment.targeted_hosts.push(host);
        }
    }

    pub fn run_until(&mut self, deadline: Time) {
        let step = Duration::from_micros(self.environment.profile.network.zone_delay_us);
        while self.now < deadline {
            self.now = deadline.min(self.now + step);
            if let Some(replay) = &mut self.replay {
                replay.run_step(&mut self.hosts[replay.get_host_index()], &self.environment, step, self.now);
                continue;
            }
            self.recording.iter_mut().for_each(|recording| recording.record_packets(&self.environment, self.now));
            let hosts = self.hosts.par_iter_mut().with_max_len(MAX_HOSTS_PER_TASK);
            hosts.for_each(|host| host.run_until(&self.environment, self.now));
        }
    }

    /// Runs until `condition` holds, or for `timeout`. Returns whether it holds.
    pub fn wait_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while self.now < deadline && !condition(self) {
            self.run_until(self.now + CONDITION_INTERVAL);
        }
        condition(self)
    }

    /// Runs in the same steps as a [`Self::wait_until`] that has ended at `deadline`.
    pub fn run_in_slices(&mut self, deadline: Time) {
        self.wait_until(deadline - self.now, |_| false);
    }

    pub fn iterate_nodes(&self) -> impl Iterator<Item = &Node> {
        self.hosts.iter().filter_map(|host| Some(&host.daemon.as_ref()?.node))
    }

    pub fn list_hosts_with_role(&self, role: Role) -> Vec<HostIndex> {
        (0..self.hosts.len()).filter(|&index| self.hosts[index].get_role() == Some(role)).collect()
    }

    pub fn is_every_daemon_active(&self) -> bool {
        self.iterate_nodes().all(|node| node.get_state() == State::Active && node.can_bind_connections())
    }

    /// Whether the cluster has all its daemons and roles.
    pub fn is_formed(&self) -> bool {
        self.is_every_daemon_active()
            && self.iterate_nodes().next().map(Node::get_status).is_some_and(|status| {
                status.is_ring_complete
                    && status.replica_count >= status.target_replica_count
                    && status.active_daemon_count == self.hosts.len()
            })
    }

    /// Whether every request is confirmed, and no client has had an event for `silence`.
    pub fn is_idle(&self, silence: Duration) -> bool {
        let is_silent = |host: &Host| host.clients.last_event_at + silence <= self.now;
        self.is_every_daemon_active() && self.hosts.iter().all(|host| is_silent(host) && host.clients.is_idle())
    }
}
