//! A generator process: one event loop that simulates thousands of clients, controlled through standard input.

mod background_writer;
mod client;
mod connector;
mod feed;
mod population;
pub mod protocol;
mod resumption;

use std::io;
use std::num::NonZero;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rustix::event::epoll::{self, EventData, EventFlags};

use self::feed::Feed;
use self::population::{Population, TICK_NS};
use self::protocol::{Backlog, Command, Setup};
use crate::channel::{read_message, write_message};
use crate::plan::Plan;
use crate::readiness::wait_for_events;
use crate::schedule::Operation;

/// Most operations, and most ready descriptors, of one iteration. Under overload, sending and reading alternate.
const BATCH_SIZE: usize = 128;
const CONTROL_TOKEN: u64 = u64::MAX;

/// Runs a generator. Standard input is a Unix socket to the coordinator.
pub fn run_generator() -> Result<()> {
    let mut control = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let setup: Setup = read_message(&mut control)?;
    EventLoop::new(control, setup)?.run_until_finished()
}

struct EventLoop {
    control: UnixStream,
    population: Population,
    feed: Feed,
    wake_interval_ns: u64,
}

impl EventLoop {
    fn new(mut control: UnixStream, setup: Setup) -> Result<Self> {
        let plan = Arc::new(Plan::new(setup.workload.clone())?);
        let feed = Feed::start(plan.clone(), &setup.client_indices);
        let (wake_interval_ns, nice) = (setup.wake_interval_ns, setup.nice);
        let population = Population::new(setup, &plan)?;
        epoll::add(&population.epoll, &control, EventData::new_u64(CONTROL_TOKEN), EventFlags::IN)?;
        // Both settings apply to this thread only. A negative nice value needs a privilege, so the reply tells.
        rustix::thread::set_current_timer_slack(NonZero::new(1))?;
        let is_nice_set = rustix::process::setpriority_process(None, nice).is_ok();
        write_message(&mut control, &is_nice_set)?;
        Ok(Self { control, population, feed, wake_interval_ns })
    }

    fn run_until_finished(mut self) -> Result<()> {
        let clock = self.population.context.clock;
        let mut events = Vec::with_capacity(BATCH_SIZE);
        let (mut wake_ns, mut next_tick_ns) = (0, 0);
        loop {
            let next_operation_ns = self.execute_due_operations(clock.read_ns())?;
            let has_unread_clients = self.population.read_unread_clients(BATCH_SIZE)?;
            let now_ns = clock.read_ns();
            if now_ns >= next_tick_ns {
                next_tick_ns = (next_tick_ns + TICK_NS).max(now_ns);
                self.population.handle_tick()?;
            }
            let deadline_ns = if has_unread_clients { 0 } else { next_operation_ns.min(next_tick_ns) };
            let has_backlog = events.len() == events.capacity() || deadline_ns + self.wake_interval_ns <= now_ns;
            let earliest_wake_ns = wake_ns + self.wake_interval_ns;
            let mut timeout_ns = deadline_ns.saturating_sub(now_ns);
            if !has_backlog && now_ns < earliest_wake_ns {
                // Outside epoll, so that descriptors that become ready meanwhile are handled in one batch.
                std::thread::sleep(Duration::from_nanos(earliest_wake_ns - now_ns));
                timeout_ns = deadline_ns.saturating_sub(clock.read_ns());
            }
            wait_for_events(&self.population.epoll, &mut events, Duration::from_nanos(timeout_ns))?;
            let now_ns = clock.read_ns();
            wake_ns = if has_backlog { wake_ns } else { now_ns };
            let due_operations = self.get_due_operations(now_ns);
            self.population.prefetch_clients(events.iter().map(|event| event.data.u64()), due_operations);
            for event in &events {
                match event.data.u64() {
                    CONTROL_TOKEN => match read_message(&mut self.control)? {
                        Command::Finish => return self.finish_run(),
                        command => self.handle_command(command)?,
                    },
                    token => self.population.handle_readiness(token)?,
                }
            }
        }
    }

    /// Keeps the connections open until the coordinator has stopped the daemons.
    fn finish_run(mut self) -> Result<()> {
        let (outcome, _connections) = self.population.finish_history()?;
        write_message(&mut self.control, &outcome)?;
        io::copy(&mut self.control, &mut io::sink())?;
        Ok(())
    }

    fn get_operation_time_ns(&self, operation: &Operation) -> u64 {
        self.population
            .context
            .load_start_ns
            .map_or(u64::MAX, |start_ns| start_ns + u64::from(operation.time_us) * 1000)
    }

    /// Returns at most one batch.
    fn get_due_operations(&self, now_ns: u64) -> &[Operation] {
        let operations = self.feed.get_next_operations();
        let due_operations = operations.iter().take_while(|operation| self.get_operation_time_ns(operation) <= now_ns);
        &operations[..due_operations.take(BATCH_SIZE).count()]
    }

    /// Returns the time of the next operation.
    fn execute_due_operations(&mut self, now_ns: u64) -> Result<u64> {
        let due_count = self.get_due_operations(now_ns).len();
        for operation in &self.feed.get_next_operations()[..due_count] {
            self.population.execute_operation(operation)?;
        }
        self.feed.skip_operations(due_count);
        Ok(self.feed.get_next_operations().first().map_or(u64::MAX, |operation| self.get_operation_time_ns(operation)))
    }

    fn handle_command(&mut self, command: Command) -> Result<()> {
        let population = &mut self.population;
        match command {
            Command::Connect => population.connect_clients(),
            Command::JoinGroups => population.join_initial_groups(),
            Command::StartLoad { start_ns } => {
                population.start_load(start_ns);
                Ok(())
            }
            Command::KillClients(client_indices) => population.set_clients_killed(&client_indices, true),
            Command::RestartClients(client_indices) => population.set_clients_killed(&client_indices, false),
            Command::BeginDrain { down_daemons } => population.begin_drain(down_daemons),
            Command::RequestMarkers => population.request_markers(),
            Command::GetProgress => write_message(&mut self.control, &std::mem::take(&mut population.context.progress)),
            Command::GetBacklog => {
                let is_late = population.context.load_start_ns.is_some() && !self.feed.get_next_operations().is_empty();
                let pending_step = is_late
                    .then(|| "a generator is behind its schedule".to_owned())
                    .or_else(|| population.find_waiting_client());
                write_message(
                    &mut self.control,
                    &Backlog { pending_step, last_activity_ns: population.context.last_activity_ns },
                )
            }
            Command::Finish => unreachable!("the caller handles it"),
        }
    }
}
