//! One replica of a table that assigns loads to trucks. `docs/failover.md` describes the messages, which
//! clients/python/examples/dispatch_table.py shares.
//!
//! Usage: `cargo run --example dispatch_table REPLICA_COUNT [SOCKET_PATH]`

use std::collections::{BTreeMap, HashMap};
use std::env;
use std::time::{Duration, Instant};

use ordercast::{
    ConnectOptions, DEFAULT_LEASE, Error, Event, Message, ReconnectingConnection, ReconnectingEvent, Result, Service,
    get_default_socket_path,
};

const GROUP: &str = "dispatch/table";
const MAX_COMMAND_BYTES: usize = 200;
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
    table: Table,
    updates: Vec<[String; 3]>,
}

struct Replica {
    connection: ReconnectingConnection,
    replica_count: usize,
    table: Table,
    is_synchronized: bool,
    transfer: Option<Transfer>,
    /// `None` while a request is on its way, and while none is needed.
    next_request_at: Option<Instant>,
    /// By connection id, the update count of each replica that waits for the table.
    waiting_replicas: HashMap<u64, u64>,
}

impl Replica {
    fn run_step(&mut self) -> Result<()> {
        if self.next_request_at.take_if(|time| *time <= Instant::now()).is_some() {
            self.transfer = None;
            self.send_text(GROUP, &format!("request {}", self.table.update_count))?;
        }
        match self.connection.receive(self.next_request_at.map(|time| time - Instant::now()))? {
            ReconnectingEvent::Connected { .. } => self.next_request_at = Some(Instant::now()),
            ReconnectingEvent::ConnectionLost { cause, .. } => {
                println!("disconnected: {cause}");
                (self.is_synchronized, self.transfer, self.next_request_at) = (false, None, None);
                self.waiting_replicas.clear();
                self.connection.leave_election(GROUP)?;
            }
            ReconnectingEvent::Received(Event::Message(message)) => self.handle_message(&message)?,
            ReconnectingEvent::Received(Event::View(view)) if view.cause.is_removal() => {
                view.changed.iter().for_each(|member| _ = self.waiting_replicas.remove(&member.connection_id));
            }
            ReconnectingEvent::Received(Event::View(_)) => {}
            ReconnectingEvent::Elected { token, .. } => println!("elected {token}"),
            ReconnectingEvent::Deposed { token, .. } => println!("deposed {token}"),
            event => eprintln!("{event:?}"),
        }
        Ok(())
    }

    fn handle_message(&mut self, message: &Message) -> Result<()> {
        let text = str::from_utf8(&message.payload).unwrap_or_default();
        let (command, body) = text.split_once('\n').unwrap_or((text, ""));
        // The replicas apply only what all of them receive.
        let is_shared = message.groups == [GROUP] && command.len() <= MAX_COMMAND_BYTES;
        match command.split(' ').collect::<Vec<_>>()[..] {
            ["set", load, version, truck] if is_shared && self.is_synchronized => {
                self.table.apply_update(load, version, truck);
                if let Some(token) = self.connection.get_fencing_token(GROUP) {
                    let (version, truck) = self.table.rows.get(load).map_or((0, "-"), |row| (row.0, &row.1));
                    let reply = format!("{load} {version} {truck} {token}");
                    self.send_text(&message.sender.format_direct_address(), &reply)?;
                }
            }
            ["set", load, version, truck] if is_shared => {
                self.transfer
                    .iter_mut()
                    .for_each(|transfer| transfer.updates.push([load, version, truck].map(Into::into)));
            }
            ["print"] if self.is_synchronized => {
                println!("table {:?}", self.table.format_rows().collect::<Vec<_>>().join(","));
            }
            ["request", update_count] if is_shared => {
                self.handle_request(message, update_count.parse().unwrap_or(0))?
            }
            ["rows", request_position] => self.handle_rows(request_position, body),
            ["end", request_position, recipient_id, update_count] => {
                self.waiting_replicas.remove(&recipient_id.parse().unwrap_or(0));
                if let Some(transfer) = self.transfer.take_if(|transfer| transfer.request_position == request_position)
                {
                    self.table = Table { update_count: update_count.parse().unwrap_or(0), ..transfer.table };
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

    fn handle_request(&mut self, request: &Message, update_count: u64) -> Result<()> {
        let sender_id = request.sender.connection_id;
        self.waiting_replicas.insert(sender_id, update_count);
        if self.connection.get_fencing_token(GROUP).is_some() {
            return self.donate_table(request);
        }
        let connection = self.connection.get_connection().ok_or(Error::NotConnected)?;
        if sender_id != connection.get_connection_id() {
            return Ok(());
        }
        // If every replica waits, as after a cold start or a loss of quorum, the one with the most updates continues.
        let member_ids = connection.get_members(GROUP).into_iter().flatten().map(|member| member.connection_id);
        let ranks: Option<Vec<_>> = member_ids.map(|id| Some((*self.waiting_replicas.get(&id)?, id))).collect();
        let ranks = ranks.unwrap_or_default();
        if ranks.len() >= self.replica_count && ranks.iter().max() == Some(&(update_count, sender_id)) {
            return self.start_serving();
        }
        self.transfer = Some(Transfer { request_position: request.position.to_string(), ..Transfer::default() });
        self.next_request_at = Some(Instant::now() + TRANSFER_TIMEOUT);
        Ok(())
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

    /// Only a replica with the current table is a candidate, so the leader can always donate it.
    fn start_serving(&mut self) -> Result<()> {
        println!("synchronized {}", self.table.rows.len());
        (self.is_synchronized, self.next_request_at) = (true, None);
        // The flush frees the send window, which could otherwise refuse the join.
        self.connection.flush(None)?;
        self.connection.join_election(GROUP, DEFAULT_LEASE)
    }

    fn send_text(&mut self, destination: &str, text: &str) -> Result<()> {
        self.connection.send_blocking(Service::Agreed, &[destination], text.as_bytes(), None).map(drop)
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let replica_count = env::args().nth(1).ok_or("usage: dispatch_table REPLICA_COUNT [SOCKET_PATH]")?.parse()?;
    let socket_path = env::args_os().nth(2).map_or_else(get_default_socket_path, Into::into);
    let mut connection = ReconnectingConnection::new(socket_path, ConnectOptions::new().receive_limit_bytes(64 << 20))?;
    connection.join(GROUP)?;
    let mut replica = Replica {
        connection,
        replica_count,
        table: Table::default(),
        is_synchronized: false,
        transfer: None,
        next_request_at: None,
        waiting_replicas: HashMap::new(),
    };
    loop {
        match replica.run_step() {
            // A `ConnectionLost` event follows `NotConnected`.
            Ok(()) | Err(Error::Timeout | Error::NotConnected) => {}
            Err(error) => return Err(error.into()),
        }
    }
}
