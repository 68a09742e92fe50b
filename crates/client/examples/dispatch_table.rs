//! One replica of a table that assigns loads to trucks. `docs/internals/dispatch-table.md` describes the messages,
//! which clients/python/examples/dispatch_table.py shares.
//!
//! Usage: `cargo run --example dispatch_table REPLICA_COUNT [SOCKET_PATH]`

use std::collections::{BTreeMap, HashMap, HashSet};
use std::env;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use ordercast::{
    ConnectOptions, DEFAULT_LEASE, Error, Event, Member, Message, ReconnectingConnection, ReconnectingEvent, Result,
    Service,
};

const GROUP: &str = "dispatch/table";
/// Anyone can listen to `GROUP`. Only replicas join this group.
const REPLICA_GROUP: &str = "dispatch/table/replicas";
const MAX_COMMAND_BYTES: usize = 200;
/// Beyond this, the leader drops its oldest reply, and the client resends.
const MAX_REPLY_COUNT: usize = 100_000;
const ROWS_PER_MESSAGE: usize = 1000;
/// A replica requests the table again after this long without rows, as when its donor has crashed.
const TRANSFER_TIMEOUT: Duration = Duration::from_millis(500);

/// The version and the truck of each load.
#[derive(Default)]
struct Table {
    rows: BTreeMap<String, (u64, String)>,
    update_count: u64,
}

impl Table {
    /// Applies only a load's next version, so a client can resend a command whose outcome is unknown.
    fn apply_update(&mut self, load: &str, version: &str, truck: &str) {
        let next_version = self.rows.get(load).map_or(1, |row| row.0 + 1);
        if version == next_version.to_string() {
            self.rows.insert(load.into(), (next_version, truck.into()));
            self.update_count += 1;
        }
    }

    fn format_rows(&self) -> impl Iterator<Item = String> {
        self.rows.iter().map(|(load, (version, truck))| format!("{load} {version} {truck}"))
    }
}

/// The table as of this replica's request, and the updates that follow the request.
#[derive(Default)]
struct Transfer {
    request_position: String,
    /// The replicas at the request's position.
    replica_ids: Vec<u64>,
    /// By connection id, the update count of each replica that has answered that it waits too.
    waiting_replicas: HashMap<u64, u64>,
    table: Table,
    updates: Vec<[String; 3]>,
}

/// The leader's reply to one `set`, until a majority of the replicas has applied that.
struct Reply {
    address: String,
    row: String,
    replica_ids: HashSet<u64>,
}

struct Replica {
    connection: ReconnectingConnection,
    replica_count: usize,
    table: Table,
    is_synchronized: bool,
    transfer: Option<Transfer>,
    /// `None` while a request is on its way, and while nothing has to be repeated.
    next_request_at: Option<Instant>,
    /// By the position of the `set`.
    replies: BTreeMap<u64, Reply>,
}

impl Replica {
    fn run_step(&mut self) -> Result<()> {
        if self.next_request_at.take_if(|time| *time <= Instant::now()).is_some() {
            self.transfer = None;
            self.send_requests()?;
        }
        match self.connection.receive(self.next_request_at.map(|time| time - Instant::now()))? {
            ReconnectingEvent::Connected { .. } => self.next_request_at = Some(Instant::now()),
            ReconnectingEvent::ConnectionLost { cause, .. } => {
                println!("disconnected: {cause}");
                self.stop_serving();
                self.connection.leave_election(GROUP)?;
            }
            ReconnectingEvent::Received(Event::Message(message)) => self.handle_message(&message)?,
            ReconnectingEvent::Received(Event::TailMarker) => self.stop_serving(),
            ReconnectingEvent::Received(Event::View(_)) => {}
            ReconnectingEvent::Received(refusal @ Event::JoinRefused { .. }) => self.schedule_retry(refusal),
            ReconnectingEvent::Elected { token, .. } => println!("elected {token}"),
            ReconnectingEvent::Deposed { token, .. } => println!("deposed {token}"),
            event => eprintln!("{event:?}"),
        }
        Ok(())
    }

    /// Updates can be missing from here on, so applying a later one could give another table.
    fn stop_serving(&mut self) {
        self.is_synchronized = false;
        self.transfer = None;
        self.next_request_at = None;
        self.replies.clear();
    }

    /// The process must not exit, because it can have the only copy of the table.
    fn schedule_retry(&mut self, cause: impl Debug) {
        eprintln!("{cause:?}");
        self.next_request_at.get_or_insert(Instant::now() + TRANSFER_TIMEOUT);
    }

    /// Only a replica with the current table is a candidate, so the leader can always donate it.
    fn send_requests(&mut self) -> Result<()> {
        self.connection.join(GROUP)?;
        self.connection.join(REPLICA_GROUP)?;
        if !self.is_synchronized {
            return self.send_text(GROUP, &format!("request {}", self.table.update_count));
        }
        self.connection.join_election(GROUP, DEFAULT_LEASE)
    }

    fn handle_message(&mut self, message: &Message) -> Result<()> {
        let text = str::from_utf8(&message.payload).unwrap_or_default();
        let (command, body) = text.split_once('\n').unwrap_or((text, ""));
        // The replicas apply only what all of them receive.
        let is_shared = message.groups == [GROUP] && command.len() <= MAX_COMMAND_BYTES;
        let sender_id = message.sender.connection_id;
        let is_from_replica = self.iterate_replicas().any(|member| member.connection_id == sender_id);
        match command.split(' ').collect::<Vec<_>>()[..] {
            ["set", load, version, truck] if is_shared && self.is_synchronized => {
                self.table.apply_update(load, version, truck);
                if self.connection.get_fencing_token(GROUP).is_none() {
                    return self.send_text(REPLICA_GROUP, &format!("acknowledge {}", message.position));
                }
                let (version, truck) = self.table.rows.get(load).map_or((0, "-"), |row| (row.0, &row.1));
                self.add_reply(message, format!("{load} {version} {truck}"))?;
            }
            ["set", load, version, truck] if is_shared => {
                self.transfer
                    .iter_mut()
                    .for_each(|transfer| transfer.updates.push([load, version, truck].map(Into::into)));
            }
            ["print"] if self.is_synchronized => {
                println!("table {:?}", self.table.format_rows().collect::<Vec<_>>().join(","));
            }
            ["acknowledge", position] if is_from_replica => {
                self.record_copy(position.parse().unwrap_or(0), sender_id)?
            }
            ["request", _] if is_shared => self.handle_request(message)?,
            ["waiting", request_position, update_count] if is_from_replica => {
                self.handle_waiting_replica(request_position, sender_id, update_count.parse().unwrap_or(0))?
            }
            ["rows", request_position] => self.handle_rows(request_position, body),
            ["end", request_position, _, update_count] => {
                let update_count = update_count.parse().unwrap_or(0);
                // Each update has raised one version by 1, so a lower sum means that rows were denied.
                let is_complete = |transfer: &mut Transfer| {
                    transfer.request_position == request_position
                        && transfer.table.rows.values().fold(0, |sum, row| row.0.saturating_add(sum)) == update_count
                };
                if let Some(transfer) = self.transfer.take_if(is_complete) {
                    self.table = Table { update_count, ..transfer.table };
                    for [load, version, truck] in &transfer.updates {
                        self.table.apply_update(load, version, truck);
                    }
                    self.start_serving()?;
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn iterate_replicas(&self) -> impl Iterator<Item = &Member> {
        self.connection.get_members(REPLICA_GROUP).into_iter().flatten()
    }

    fn is_own_id(&self, connection_id: u64) -> bool {
        self.connection.get_connection().is_some_and(|connection| connection.get_connection_id() == connection_id)
    }

    fn add_reply(&mut self, command: &Message, row: String) -> Result<()> {
        let reply = Reply { address: command.sender.format_direct_address(), row, replica_ids: HashSet::new() };
        self.replies.insert(command.position, reply);
        if self.replies.len() > MAX_REPLY_COUNT {
            self.replies.pop_first();
        }
        let own_id = self.connection.get_connection().ok_or(Error::NotConnected)?.get_connection_id();
        self.record_copy(command.position, own_id)
    }

    /// Processes that acknowledge one message ran at the same time, so none of them is the restart of another.
    fn record_copy(&mut self, position: u64, replica_id: u64) -> Result<()> {
        let Some(reply) = self.replies.get_mut(&position) else { return Ok(()) };
        reply.replica_ids.insert(replica_id);
        if reply.replica_ids.len() > self.replica_count / 2
            && let Some(Reply { address, row, .. }) = self.replies.remove(&position)
            && let Some(token) = self.connection.get_fencing_token(GROUP)
        {
            self.send_text(&address, &format!("{row} {token}"))?;
        }
        Ok(())
    }

    fn handle_request(&mut self, request: &Message) -> Result<()> {
        if self.connection.get_fencing_token(GROUP).is_some() {
            return self.donate_table(request);
        } else if self.is_synchronized {
            return Ok(());
        }
        if self.is_own_id(request.sender.connection_id) {
            let replica_ids = self.iterate_replicas().map(|member| member.connection_id).collect();
            let request_position = request.position.to_string();
            self.transfer = Some(Transfer { request_position, replica_ids, ..Transfer::default() });
            self.next_request_at = Some(Instant::now() + TRANSFER_TIMEOUT);
        }
        self.send_text(REPLICA_GROUP, &format!("waiting {} {}", request.position, self.table.update_count))
    }

    /// If every replica waits, as after a cold start or a loss of quorum, the one with the most updates continues.
    /// Processes that answer one request ran at the same time, so none of them is the restart of another.
    fn handle_waiting_replica(&mut self, request_position: &str, sender_id: u64, update_count: u64) -> Result<()> {
        let present_ids: Vec<_> = self.iterate_replicas().map(|member| member.connection_id).collect();
        let Some(transfer) = self.transfer.as_mut().filter(|transfer| transfer.request_position == request_position)
        else {
            return Ok(());
        };
        let counts = &mut transfer.waiting_replicas;
        counts.insert(sender_id, update_count);
        let is_complete = counts.len() >= self.replica_count
            && transfer.replica_ids.iter().chain(&present_ids).all(|id| counts.contains_key(id));
        match counts.iter().map(|(&id, &count)| (count, id)).max() {
            Some((_, best_id)) if is_complete && self.is_own_id(best_id) => self.start_serving(),
            _ => Ok(()),
        }
    }

    /// No update is applied meanwhile, so the rows are those at the request's position.
    fn donate_table(&mut self, request: &Message) -> Result<()> {
        let Message { position, sender, .. } = request;
        println!("donating {}", self.table.rows.len());
        let (address, mut rows) = ([sender.format_direct_address()], self.table.format_rows().peekable());
        while rows.peek().is_some() {
            let text =
                format!("rows {position}\n{}", rows.by_ref().take(ROWS_PER_MESSAGE).collect::<Vec<_>>().join("\n"));
            self.connection.send_blocking(Service::Agreed, &address, text.as_bytes(), None)?;
        }
        drop(rows);
        self.send_text(GROUP, &format!("end {position} {} {}", sender.connection_id, self.table.update_count))
    }

    fn handle_rows(&mut self, request_position: &str, body: &str) {
        let Some(transfer) = &mut self.transfer else { return };
        self.next_request_at = Some(Instant::now() + TRANSFER_TIMEOUT);
        for row in body.split('\n').filter(|_| transfer.request_position == request_position) {
            if let [load, version, truck] = row.split(' ').collect::<Vec<_>>()[..] {
                transfer.table.rows.insert(load.into(), (version.parse().unwrap_or(0), truck.into()));
            }
        }
    }

    fn start_serving(&mut self) -> Result<()> {
        println!("synchronized {}", self.table.rows.len());
        (self.is_synchronized, self.transfer, self.next_request_at) = (true, None, None);
        self.send_requests()
    }

    fn send_text(&mut self, destination: &str, text: &str) -> Result<()> {
        self.connection.send_blocking(Service::Agreed, &[destination], text.as_bytes(), None).map(drop)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let replica_count = env::args().nth(1).ok_or("usage: dispatch_table REPLICA_COUNT [SOCKET_PATH]")?.parse()?;
    let options = ConnectOptions::new().receive_limit_bytes(64 << 20);
    let connection = match env::args_os().nth(2) {
        Some(socket_path) => ReconnectingConnection::new(socket_path, options)?,
        None => ReconnectingConnection::with_default_socket(options)?,
    };
    let mut replica = Replica {
        connection,
        replica_count,
        table: Table::default(),
        is_synchronized: false,
        transfer: None,
        next_request_at: None,
        replies: BTreeMap::new(),
    };
    loop {
        match replica.run_step() {
            // A `ConnectionLost` event follows `NotConnected`.
            Ok(()) | Err(Error::Timeout | Error::NotConnected) => {}
            Err(
                error @ (Error::SendDenied { .. }
                | Error::SendsDenied { .. }
                | Error::Refused(_)
                | Error::InvalidArgument(_)
                | Error::ReceiveBufferFull),
            ) => replica.schedule_retry(error),
            Err(error) => return Err(error.into()),
        }
    }
}
