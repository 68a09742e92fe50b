//! All clients of one generator: their descriptors, reconnects, retries and read rates.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::OwnedFd;

use anyhow::{Context as _, Result};
use ordercast::{Connection, RawDescriptors};
use ordercast_checker::{End, Recorder};
use ordercast_shm::prefetch_value;
use ordercast_wire::limits::DAEMON_GROUP;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::background_writer::BackgroundWriter;
use super::client::{Client, Context, ReadResult, Reading, Request};
use super::connector::{self, Connector, format_client_name};
use super::feed::index_clients;
use super::protocol::{Outcome, Progress, SendCounts, Setup};
use super::resumption::Resumption;
use crate::clock::{MILLISECOND_NS, SECOND_NS};
use crate::cluster::format_daemon_name;
use crate::payload::PayloadPool;
use crate::plan::Plan;
use crate::schedule::{Operation, OperationKind};

/// The period of [`Population::handle_tick`].
pub const TICK_NS: u64 = 5 * MILLISECOND_NS;
/// Each connection reads at least once in this time, which is when the client library detects a silent daemon.
const IDLE_READ_INTERVAL_NS: u64 = 5 * SECOND_NS;
/// Events that one connection may read before the others and the schedule get a turn.
const READ_BUDGET: usize = 64;
/// Set in the epoll token of a socket. The other bits are the client's index in this generator.
const SOCKET_TOKEN_BIT: u64 = 1 << 32;

struct SlowReader {
    local_index: usize,
    receive_limit_bytes: Option<u64>,
    reads_per_tick: f64,
    /// The fraction of a read that is carried over to the next tick.
    read_credit: f64,
}

pub struct Population {
    setup: Setup,
    pub epoll: OwnedFd,
    pub context: Context,
    clients: Vec<Client>,
    /// Maps a client index to the index in `clients`.
    local_indices: Vec<Option<u32>>,
    /// Indices in `clients` with group indices, group by group, so that a member reads many join views per wake-up.
    initial_memberships: Vec<(usize, u32)>,
    slow_readers: Vec<SlowReader>,
    connector: Connector,
    /// Clients that may have unread events for which no descriptor will become ready.
    unread_clients: VecDeque<usize>,
    /// Clients with a refused join or leave.
    blocked_clients: Vec<usize>,
    down_daemons: Vec<usize>,
    tick_count: u64,
    marker_round: u32,
}

impl Population {
    pub fn new(setup: Setup, plan: &Plan) -> Result<Self> {
        let workload = &setup.workload;
        let local_indices = index_clients(workload.client_count, &setup.client_indices);
        let create_client =
            |index: &u32| Client::new(*index, plan.slow_readers.contains_key(index), Resumption::new(workload, *index));
        let clients: Vec<_> = setup.client_indices.iter().map(create_client).collect();
        let mut initial_memberships = Vec::new();
        for (group_index, group) in (0..).zip(&plan.groups) {
            let local_members = group.members.iter().filter_map(|&member| local_indices[member as usize]);
            initial_memberships.extend(local_members.map(|local_index| (local_index as usize, group_index)));
        }
        // The checker needs the daemon membership. Two observers are usually on different daemons.
        let mut group_names = plan.format_group_names();
        let mut normal_readers = (0..clients.len()).filter(|&index| !clients[index].is_slow_reader);
        let observers = [normal_readers.next(), normal_readers.next_back()].into_iter().flatten();
        initial_memberships.extend(observers.map(|local_index| (local_index, group_names.len() as u32)));
        group_names.push(DAEMON_GROUP.to_owned());

        let group_rates = plan.estimate_group_rates();
        let slow_readers = plan.slow_readers.iter().filter_map(|(&client_index, &table_index)| {
            let local_index = local_indices[client_index as usize]? as usize;
            let readers = &workload.slow_readers[table_index];
            let memberships = initial_memberships.iter().filter(|(index, _)| *index == local_index);
            let arrival_rate: f64 = memberships.map(|&(_, group_index)| group_rates[group_index as usize]).sum();
            let reads_per_tick = readers.read_rate_factor * arrival_rate * TICK_NS as f64 / SECOND_NS as f64;
            Some(SlowReader {
                local_index,
                receive_limit_bytes: readers.receive_limit_bytes,
                reads_per_tick,
                read_credit: 0.0,
            })
        });
        let slow_readers = slow_readers.collect();

        let path = &setup.history_path;
        let history_file = File::create(path).with_context(|| format!("cannot create {path:?}"))?;
        let context = Context {
            clock: setup.clock,
            load_start_ns: None,
            warmup_us: workload.convert_to_load_time_us(0.0) as u32,
            group_names,
            payloads: PayloadPool::new(workload),
            recorder: Recorder::with_writer(Box::new(BackgroundWriter::new(history_file)), path.clone()),
            progress: Progress::default(),
            outcome: Outcome {
                send_counts: vec![SendCounts::default(); workload.duration_s as usize + 2],
                ..Outcome::default()
            },
            last_activity_ns: 0,
        };
        Ok(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            connector: Connector::start(setup.clone()),
            setup,
            context,
            clients,
            local_indices,
            initial_memberships,
            slow_readers,
            unread_clients: VecDeque::new(),
            blocked_clients: Vec::new(),
            down_daemons: Vec::new(),
            tick_count: 0,
            marker_round: 0,
        })
    }

    pub fn connect_clients(&mut self) -> Result<()> {
        (0..self.clients.len()).try_for_each(|index| self.request_connection(index))
    }

    pub fn join_initial_groups(&mut self) -> Result<()> {
        let mut memberships = std::mem::take(&mut self.initial_memberships).into_iter();
        memberships.try_for_each(|(index, group_index)| {
            self.submit_request(index, Request::Join { group_index, scheduled_us: None })
        })
    }

    pub fn start_load(&mut self, start_ns: u64) {
        self.context.load_start_ns = Some(start_ns);
        self.context.progress = Progress::default();
        self.slow_readers.iter().for_each(|reader| self.clients[reader.local_index].reading = Reading::Throttled);
    }

    #[inline]
    pub fn execute_operation(&mut self, operation: &Operation) -> Result<()> {
        let (index, group_index) = (operation.client_index as usize, operation.group_index);
        match operation.kind {
            OperationKind::Send(send) => self.clients[index].send_message(operation, send, &mut self.context),
            OperationKind::Join => {
                self.submit_request(index, Request::Join { group_index, scheduled_us: Some(operation.time_us) })
            }
            OperationKind::Leave => self.submit_request(index, Request::Leave { group_index }),
        }
    }

    fn submit_request(&mut self, index: usize, request: Request) -> Result<()> {
        let was_blocked = self.clients[index].has_unsent_requests();
        self.clients[index].queue_request(request, &mut self.context);
        if was_blocked { Ok(()) } else { self.submit_queued_requests(index) }
    }

    fn submit_queued_requests(&mut self, index: usize) -> Result<()> {
        self.clients[index].submit_requests(&mut self.context)?;
        if self.clients[index].has_unsent_requests() {
            self.blocked_clients.push(index);
        }
        Ok(())
    }

    /// A delivery or a send is mostly cache misses: on the client, and then on its queue. Each pass overlaps those
    /// of the ready descriptors and the due operations.
    #[inline]
    pub fn prefetch_clients(&self, tokens: impl Iterator<Item = u64> + Clone, operations: &[Operation]) {
        let readers = tokens.filter_map(|token| self.clients.get(token as u32 as usize));
        let senders = operations.iter().map(|operation| &self.clients[operation.client_index as usize]);
        readers.clone().chain(senders.clone()).for_each(prefetch_value);
        readers.filter_map(|client| client.connection.as_ref()).for_each(Connection::prefetch_events);
        senders.filter_map(|client| client.connection.as_ref()).for_each(Connection::prefetch_requests);
    }

    /// Handles the readiness of a descriptor that this registered with `epoll`.
    #[inline]
    pub fn handle_readiness(&mut self, token: u64) -> Result<()> {
        let index = token as u32 as usize;
        let client = &mut self.clients[index];
        let (Reading::Normal, Some(connection)) = (client.reading, &mut client.connection) else { return Ok(()) };
        if token & SOCKET_TOKEN_BIT != 0 {
            connection.check_daemon();
        }
        if self.read_client(index, READ_BUDGET)? {
            self.unread_clients.push_back(index);
        }
        Ok(())
    }

    /// Continues with the clients that exhausted their read budget. Returns whether any remain.
    pub fn read_unread_clients(&mut self, max_client_count: usize) -> Result<bool> {
        for _ in 0..max_client_count {
            let Some(index) = self.unread_clients.pop_front() else { break };
            self.handle_readiness(index as u64)?;
        }
        // Both a descriptor and this queue can add a client again, so duplicates are removed to bound the queue.
        if self.unread_clients.len() > 2 * self.clients.len() {
            self.unread_clients =
                self.unread_clients.drain(..).collect::<hashbrown::HashSet<_>>().into_iter().collect();
        }
        Ok(!self.unread_clients.is_empty())
    }

    /// Returns whether the budget was exhausted.
    #[inline]
    fn read_client(&mut self, index: usize, budget: usize) -> Result<bool> {
        match self.clients[index].read_events(budget, &mut self.context)? {
            ReadResult::Empty => Ok(false),
            ReadResult::BudgetExhausted => Ok(true),
            ReadResult::Ended(end) => {
                self.context.progress.disconnect_count += 1;
                self.close_connection(index, end)?;
                self.request_connection(index).map(|()| false)
            }
        }
    }

    /// Adopts new connections, retries refused requests, lets slow readers read and looks for silent daemons.
    pub fn handle_tick(&mut self) -> Result<()> {
        while let Ok((index, result)) = self.connector.results.try_recv() {
            match result {
                Ok(connection) => self.adopt_connection(index, connection)?,
                Err(message) => self.clients[index].control.connect_error = Some(message),
            }
        }
        for index in std::mem::take(&mut self.blocked_clients) {
            self.submit_queued_requests(index)?;
        }
        for reader_index in 0..self.slow_readers.len() {
            let reader = &mut self.slow_readers[reader_index];
            let (index, credit) = (reader.local_index, reader.read_credit + reader.reads_per_tick);
            reader.read_credit = credit.fract();
            if self.clients[index].reading == Reading::Throttled {
                self.read_client(index, credit as usize)?;
            }
        }
        let period_ticks = IDLE_READ_INTERVAL_NS / TICK_NS;
        self.tick_count += 1;
        let mut due_indices =
            (self.tick_count % period_ticks..self.clients.len() as u64).step_by(period_ticks as usize);
        due_indices.try_for_each(|index| self.handle_readiness(index))
    }

    fn request_connection(&mut self, local_index: usize) -> Result<()> {
        let client = &mut self.clients[local_index];
        if client.connection.is_some() || client.control.is_connecting || client.control.kill_count > 0 {
            return Ok(());
        }
        client.control.is_connecting = true;
        let slow_reader = self.slow_readers.iter().find(|reader| reader.local_index == local_index);
        let request = connector::Request {
            local_index,
            receive_limit_bytes: slow_reader.and_then(|reader| reader.receive_limit_bytes),
        };
        self.connector.requests.send(request).context("the connector thread has ended")
    }

    fn adopt_connection(&mut self, index: usize, connection: Connection) -> Result<()> {
        let client = &mut self.clients[index];
        (client.control.is_connecting, client.control.connect_error) = (false, None);
        if client.control.kill_count > 0 {
            return Ok(());
        }
        let flags = EventFlags::IN | EventFlags::ET;
        let RawDescriptors { socket, event, .. } = connection.get_raw_descriptors();
        epoll::add(&self.epoll, socket, EventData::new_u64(index as u64 | SOCKET_TOKEN_BIT), flags | EventFlags::OUT)?;
        epoll::add(&self.epoll, event, EventData::new_u64(index as u64), flags)?;
        let daemon_name = format_daemon_name(self.setup.workload.get_daemon_index(client.client_index));
        client.open_connection(connection, &daemon_name, &mut self.context)?;
        self.unread_clients.push_back(index);
        self.submit_queued_requests(index)
    }

    fn close_connection(&mut self, index: usize, end: End) -> Result<()> {
        let Some(connection) = self.clients[index].end_connection(end, &mut self.context) else { return Ok(()) };
        // Closing is not enough: the daemon's copy of a descriptor keeps it registered.
        let RawDescriptors { socket, event, .. } = connection.get_raw_descriptors();
        Ok([event, socket].into_iter().try_for_each(|descriptor| epoll::delete(&self.epoll, descriptor))?)
    }

    pub fn set_clients_killed(&mut self, client_indices: &[u32], is_killed: bool) -> Result<()> {
        for &client_index in client_indices {
            let Some(index) = self.local_indices[client_index as usize].map(|index| index as usize) else { continue };
            if is_killed {
                self.clients[index].control.kill_count += 1;
                self.close_connection(index, End::Closed)?;
            } else {
                self.clients[index].control.kill_count -= 1;
                self.request_connection(index)?;
            }
        }
        Ok(())
    }

    pub fn begin_drain(&mut self, down_daemons: Vec<usize>) -> Result<()> {
        self.down_daemons = down_daemons;
        for index in 0..self.clients.len() {
            if std::mem::replace(&mut self.clients[index].reading, Reading::Normal) != Reading::Normal {
                self.handle_readiness(index as u64 | SOCKET_TOKEN_BIT)?;
            }
        }
        Ok(())
    }

    pub fn request_markers(&mut self) -> Result<()> {
        self.marker_round += 1;
        (0..self.clients.len())
            .try_for_each(|index| self.submit_request(index, Request::Marker { round: self.marker_round }))
    }

    /// Describes the first client that waits for a connection, a join view or the order of a request.
    pub fn find_waiting_client(&mut self) -> Option<String> {
        self.clients.iter_mut().filter(|client| client.reading != Reading::AtMarker).find_map(|client| {
            let daemon_index = self.setup.workload.get_daemon_index(client.client_index);
            let has_unanswered_requests = client.has_unanswered_requests();
            let reason = match &mut client.connection {
                None if client.control.kill_count > 0 || self.down_daemons.contains(&daemon_index) => return None,
                None => client.control.connect_error.as_deref().unwrap_or("not connected"),
                Some(_) if has_unanswered_requests => "a join has no view",
                Some(connection) => match connection.is_flushed() {
                    Ok(true) => return None,
                    Ok(false) => "a request is not ordered",
                    Err(_) => "the connection is ending",
                },
            };
            Some(format!("{}@{}: {reason}", format_client_name(client.client_index), format_daemon_name(daemon_index)))
        })
    }

    /// Ends the history of every open connection, and completes the file. Also returns the open connections.
    pub fn finish_history(mut self) -> Result<(Outcome, Vec<Connection>)> {
        let mut connections = Vec::new();
        for client in &mut self.clients {
            let end = if client.reading == Reading::AtMarker { End::Drained } else { End::DrainTimeout };
            connections.extend(client.end_connection(end, &mut self.context));
        }
        self.context.recorder.finish_log().with_context(|| format!("cannot write {:?}", self.setup.history_path))?;
        Ok((self.context.outcome, connections))
    }
}
