//! One host, and the scheduler that gives its cores to its threads in the order in which they became ready.

use std::time::Duration;

use fastrand::Rng;
use ordercast_checker::End;
use ordercast_core::metrics::{PathRecorder, PathTotals};
use ordercast_core::status::{Counters, Role, State};
use ordercast_core::{Config, Time};

use super::clients::Clients;
use super::cluster::Environment;
use super::cpu::{Cpu, CpuUsage, Thread};
use super::daemon::Daemon;
use super::interface::{Interface, InterfaceUsage};
use super::output::{ModelOutput, OutputState};
use super::profile::HostProfile;
use crate::HostIndex;

/// What one host has done in the measured interval.
pub(super) struct HostUsage {
    /// `None` unless one process had this role at both ends of the interval.
    pub role: Option<Role>,
    pub cpu: CpuUsage,
    pub interface: InterfaceUsage,
    pub path: PathTotals,
    /// At both ends of the interval, if one process spans it.
    pub counters: Option<[Counters; 2]>,
    pub real_time: Duration,
}

pub(super) struct Host {
    pub daemon: Option<Daemon>,
    pub clients: Clients,
    pub output_state: OutputState,
    pub cpu: Cpu,
    /// The daemon does not run before this time.
    pub paused_until: Time,
    index: HostIndex,
    config: Config,
    interface: Interface,
    /// The daemon's role and counters at the start of the measured interval, unless that process has ended.
    interval_start: Option<(Role, Counters)>,
    rng: Rng,
}

impl Host {
    pub fn new(index: HostIndex, config: Config, profile: &HostProfile, is_recorded: bool, mut rng: Rng) -> Self {
        Self {
            daemon: None,
            clients: Clients::new(index, is_recorded),
            output_state: OutputState::default(),
            paused_until: Time(0),
            index,
            cpu: Cpu::new(&profile.cpu, rng.fork()),
            interface: Interface::new(index, config.hosts.len(), &profile.network, rng.fork()),
            config,
            interval_start: None,
            rng,
        }
    }

    pub fn start_daemon(&mut self, now: Time) {
        while self.interface.read_packet(now).is_some() {}
        self.daemon = Some(Daemon::new(self.config.clone(), now, self.rng.fork()));
    }

    pub fn kill_daemon(&mut self, now: Time) {
        self.config.tuning.inherited_presence = self.daemon.take().and_then(|daemon| daemon.node.get_presence());
        self.interval_start = None;
        self.clients.end_all_clients(now, End::ConnectionLost);
        self.clients.are_detached = true;
    }

    pub fn begin_stop(&mut self) {
        self.daemon.iter_mut().for_each(|daemon| daemon.node.begin_stop());
        self.clients.are_detached = true;
    }

    pub fn get_role(&self) -> Option<Role> {
        self.daemon.as_ref().map(|daemon| daemon.node.get_role())
    }

    /// Runs the jobs that start before `deadline`. Every packet that arrives before it has been posted.
    pub fn run_until(&mut self, environment: &Environment, deadline: Time) {
        if !environment.profile.cpu.has_member_bursts
            && self.cpu.bursts.get_start() < deadline
            && self.get_role() == Some(Role::RingMember)
        {
            self.cpu.bursts.schedule_burst(deadline);
        }
        environment.take_packets(self.index, deadline, |packet| self.interface.receive_packet(packet));
        loop {
            let get_ready_time =
                |(work_at, thread): (Time, Thread)| (work_at.max(self.cpu.get_thread_end(thread)), thread);
            let (ready_at, thread) = self.list_work_times().map(get_ready_time).into_iter().min().expect("3 threads");
            let was_idle = ready_at > self.cpu.get_thread_end(thread);
            let Some(now) = self.cpu.begin_job(thread, ready_at, deadline) else { return };
            // A wake-up is a job of its own, so that the next one also handles the input that has arrived meanwhile.
            match thread {
                Thread::Tunnel if was_idle => _ = self.cpu.run_work(environment.profile.tunnel.wake_up_ns),
                Thread::Daemon if was_idle => {
                    self.cpu.run_work(environment.profile.daemon.wake_up_ns);
                    self.cpu.delay_thread(environment.profile.daemon.wake_up_delay_ns);
                }
                Thread::Tunnel => self.interface.run_tunnel(environment, &mut self.cpu, now),
                Thread::Daemon => self.run_iteration(environment, now),
                Thread::Clients => self.clients.read_events(environment, &mut self.cpu),
            }
        }
    }

    #[inline]
    fn list_work_times(&self) -> [(Time, Thread); 3] {
        let (socket_time, request_time) = (self.interface.get_socket_time(), self.clients.get_request_time());
        let daemon_time = self.daemon.as_ref().map(|daemon| daemon.get_wake_time(socket_time, request_time));
        [
            (self.interface.get_tunnel_time(), Thread::Tunnel),
            (daemon_time.unwrap_or(Time::NEVER).max(self.paused_until), Thread::Daemon),
            (self.clients.get_wake_time(), Thread::Clients),
        ]
    }

    fn run_iteration(&mut self, environment: &Environment, now: Time) {
        let mut output = ModelOutput {
            now,
            host: self.index,
            environment,
            state: &mut self.output_state,
            cpu: &mut self.cpu,
            interface: &mut self.interface,
            clients: &mut self.clients,
            cost_ns: environment.profile.daemon.iteration_ns,
            sent_packet_count: 0,
        };
        let daemon = self.daemon.as_mut().expect("a ready thread has a process");
        daemon.run_iteration(&mut output);
        if daemon.node.get_state() == State::Stopped {
            self.kill_daemon(now);
        }
    }

    pub fn begin_interval(&mut self) {
        self.cpu.usage = CpuUsage::default();
        self.interface.usage = InterfaceUsage::default();
        self.output_state.path = PathRecorder::default();
        if let Some(daemon) = &mut self.daemon {
            daemon.real_time = Duration::ZERO;
            self.interval_start = Some((daemon.node.get_role(), daemon.counters.clone()));
        }
    }

    pub fn end_interval(&mut self, duration: Duration) -> HostUsage {
        let ends = self.interval_start.take().zip(self.daemon.as_ref());
        HostUsage {
            role: ends.as_ref().map(|((role, _), _)| *role).filter(|&role| Some(role) == self.get_role()),
            cpu: self.cpu.usage,
            interface: self.interface.usage,
            path: self.output_state.path.get_totals(duration),
            real_time: ends.as_ref().map_or(Duration::ZERO, |(_, daemon)| daemon.real_time),
            counters: ends.map(|((_, counters), daemon)| [counters, daemon.counters.clone()]),
        }
    }
}
