//! Runs one connection of the Rust client for the conformance suite. `README.md` specifies the commands.
//!
//! Usage: `conformance_driver [tokio-]socket|[tokio-]shared-memory`

mod reconnecting;

use std::io::{self, BufRead};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use ordercast::{
    AsyncConnection, ConnectOptions, Connection, Cursor, Error, Event, Member, Prefix, Service, Start, Target,
    Transport,
};
use reconnecting::ReconnectingClient;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Deserialize)]
#[serde(tag = "command", rename_all = "snake_case", deny_unknown_fields)]
enum Command {
    Connect(Endpoint),
    Open(Endpoint),
    Send {
        groups: Vec<String>,
        #[serde(with = "hex")]
        payload: Vec<u8>,
        service: Service,
        timeout: f64,
    },
    Join {
        group: String,
    },
    Leave {
        group: String,
    },
    Subscribe(Subscription),
    Unsubscribe {
        #[serde(with = "PrefixFields")]
        prefix: Prefix,
    },
    GetLastCursor,
    Flush {
        timeout: f64,
    },
    Receive {
        timeout: f64,
    },
    GetMembers {
        group: String,
    },
    JoinElection {
        name: String,
        lease: f64,
    },
    LeaveElection {
        name: String,
    },
    GetFencingToken {
        name: String,
    },
    TimeExchange(Exchange),
    SendMessages {
        group: String,
        payload_bytes: usize,
        count: usize,
    },
    ReceiveMessages {
        count: usize,
    },
    Close {
        timeout: f64,
    },
}

#[derive(Deserialize)]
struct Endpoint {
    socket_path: Option<PathBuf>,
    name: Option<String>,
    receive_own_messages: bool,
    receive_limit_bytes: Option<usize>,
    #[serde(default)]
    resume: bool,
}

#[derive(Deserialize)]
#[serde(remote = "Prefix")]
struct PrefixFields {
    prefix: String,
    shard_index: u32,
    shard_count: u32,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum TargetField {
    Group(String),
    Prefix(#[serde(with = "PrefixFields")] Prefix),
}

#[derive(Deserialize)]
struct Subscription {
    start: String,
    targets: Vec<TargetField>,
}

impl Subscription {
    fn parse_arguments(self) -> Result<(Start, Vec<Target>), Error> {
        let start = match self.start.as_str() {
            "now" => Start::Now,
            "oldest" => Start::Oldest,
            text => Start::After(text.parse().map_err(|error| Error::InvalidArgument(format!("{error}")))?),
        };
        let convert_target = |target| match target {
            TargetField::Group(group) => Target::Group(group),
            TargetField::Prefix(prefix) => Target::Prefix(prefix),
        };
        Ok((start, self.targets.into_iter().map(convert_target).collect()))
    }
}

impl Endpoint {
    fn build_options(&self, transport: Transport) -> ConnectOptions {
        let mut options = ConnectOptions::new().transport(transport).receive_own_messages(self.receive_own_messages);
        if let Some(name) = &self.name {
            options = options.name(name);
        }
        if let Some(limit_bytes) = self.receive_limit_bytes {
            options = options.receive_limit_bytes(limit_bytes);
        }
        options.resume(self.resume)
    }
}

#[derive(Deserialize)]
struct Exchange {
    group: String,
    payload_bytes: usize,
    batch_size: usize,
    batch_count: usize,
}

/// Returns the seconds that it takes to send each batch to a joined group and to receive it.
fn time_exchange<C, S, R>(
    client: &mut C,
    exchange: Exchange,
    send_message: impl Fn(&mut C, &[String], &[u8], Duration) -> Result<S, Error>,
    receive_event: impl Fn(&mut C, Duration) -> Result<R, Error>,
) -> Result<Value, Error> {
    let (groups, payload, timeout) = ([exchange.group], vec![0; exchange.payload_bytes], MEASUREMENT_TIMEOUT);
    let start = Instant::now();
    for _ in 0..exchange.batch_count {
        (0..exchange.batch_size).try_for_each(|_| send_message(client, &groups, &payload, timeout).map(drop))?;
        (0..exchange.batch_size).try_for_each(|_| receive_event(client, timeout).map(drop))?;
    }
    Ok(start.elapsed().as_secs_f64().into())
}

fn format_members<'a>(members: impl IntoIterator<Item = &'a Member>) -> Vec<Value> {
    let format_member = |member: &Member| {
        let Member { connection_id, is_suspended, name } = member;
        let direct_address = member.format_direct_address();
        json!({"connection_id": connection_id, "name": name, "is_suspended": is_suspended, "direct_address": direct_address})
    };
    members.into_iter().map(format_member).collect()
}

fn format_event(event: Event, generation: u64) -> Value {
    let format_cursor = |position| Cursor { generation, position };
    let format_prefix = |Prefix { prefix, shard_index, shard_count }| json!({"prefix": prefix, "shard_index": shard_index, "shard_count": shard_count});
    match event {
        Event::Message(message) => json!({
            "type": "message",
            "position": message.position,
            "sender": format_members([&message.sender])[0],
            "service": message.service,
            "groups": message.groups,
            "payload": hex::encode(message.payload),
            "cursor": format_cursor(message.position),
            "is_replayed": message.is_replayed,
        }),
        Event::View(view) => json!({
            "type": "view",
            "position": view.position,
            "generation": view.generation,
            "cause": view.cause,
            "group": view.group,
            "changed": format_members(&view.changed),
            "snapshot": format_members(&view.snapshot),
            "cursor": format_cursor(view.position),
        }),
        Event::JoinRefused { group, reason } => json!({"type": "join_refused", "group": group, "reason": reason}),
        Event::TailMarker => json!({"type": "tail_marker"}),
        Event::Subscribed { position, prefix } => {
            json!({"type": "subscribed", "position": position, "prefix": format_prefix(prefix)})
        }
        Event::Unsubscribed { position, prefix } => {
            json!({"type": "unsubscribed", "position": position, "prefix": format_prefix(prefix)})
        }
        Event::SubscriptionRefused { prefix, reason } => {
            json!({"type": "subscription_refused", "prefix": format_prefix(prefix), "reason": reason})
        }
        Event::Progress { position, is_replaying } => {
            json!({"type": "progress", "cursor": format_cursor(position), "is_replaying": is_replaying})
        }
        Event::HistoryUnavailable { reason } => json!({"type": "history_unavailable", "reason": reason}),
    }
}

fn format_error(error: Error) -> Value {
    let (name, reason) = match &error {
        Error::Refused(ordercast::Refusal::DaemonBufferFull) => ("refused", json!("daemon_buffer_full")),
        Error::Refused(ordercast::Refusal::SendWindowFull) => ("refused", json!("send_window_full")),
        Error::Refused(ordercast::Refusal::Reconnecting) => ("refused", json!("reconnecting")),
        Error::OutcomeUnknown { unknown_sends } => ("outcome_unknown", json!(Vec::from_iter(unknown_sends.clone()))),
        Error::Disconnected(reason) => ("disconnected", json!(reason)),
        Error::Rejected { reason, .. } => ("rejected", json!(reason)),
        Error::SendDenied { .. } | Error::SendsDenied { .. } => ("send_denied", Value::Null),
        Error::Timeout => ("timeout", Value::Null),
        Error::DaemonLost => ("daemon_lost", Value::Null),
        Error::DaemonSilent => ("daemon_silent", Value::Null),
        Error::Closing => ("closing", Value::Null),
        Error::NotConnected => ("not_connected", Value::Null),
        Error::Connect { .. } => ("connect", Value::Null),
        Error::InvalidArgument(_) => ("invalid_argument", Value::Null),
        _ => ("other", Value::Null),
    };
    json!({"error": name, "reason": reason, "message": error.to_string()})
}

/// A connection through one of the library's two interfaces.
enum Client<'a> {
    Blocking(Connection),
    Tokio(AsyncConnection, &'a Runtime),
}

/// Cancels `future` after `timeout`, as a tokio application would.
fn run_future<T>(
    runtime: &Runtime,
    timeout: Duration,
    future: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    runtime.block_on(async { tokio::time::timeout(timeout, future).await.unwrap_or(Err(Error::Timeout)) })
}

impl<'a> Client<'a> {
    fn connect_client(
        runtime: Option<&'a Runtime>,
        socket_path: PathBuf,
        options: ConnectOptions,
    ) -> Result<Self, Error> {
        Ok(match runtime {
            None => Self::Blocking(options.connect(socket_path)?),
            Some(runtime) => Self::Tokio(runtime.block_on(AsyncConnection::connect(socket_path, options))?, runtime),
        })
    }

    fn get_connection(&self) -> &Connection {
        match self {
            Self::Blocking(connection) => connection,
            Self::Tokio(connection, _) => connection.get_connection(),
        }
    }

    /// With a `timeout` of zero, returns a refusal instead of waiting.
    fn send_message(
        &mut self,
        service: Service,
        groups: &[String],
        payload: &[u8],
        timeout: Duration,
    ) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) if timeout.is_zero() => connection.send(service, groups, payload),
            Self::Blocking(connection) => connection.send_blocking(service, groups, payload, Some(timeout)),
            Self::Tokio(connection, _) if timeout.is_zero() => connection.try_send(service, groups, payload),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.send(service, groups, payload)),
        }
    }

    fn join_group(&mut self, group: &str) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) => connection.join(group),
            Self::Tokio(connection, runtime) => runtime.block_on(connection.join(group)),
        }
    }

    fn leave_group(&mut self, group: &str) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) => connection.leave(group),
            Self::Tokio(connection, runtime) => runtime.block_on(connection.leave(group)),
        }
    }

    fn flush_requests(&mut self, timeout: Duration) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) => connection.flush(Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.flush()),
        }
    }

    fn close(self, timeout: Duration) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) => connection.close(Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.close()),
        }
    }

    fn receive_event(&mut self, timeout: Duration) -> Result<Event, Error> {
        match self {
            Self::Blocking(connection) => connection.receive(Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.receive()),
        }
    }
}

fn run_command<'a>(
    slot: &mut Option<Client<'a>>,
    runtime: Option<&'a Runtime>,
    transport: Transport,
    command: Command,
) -> Result<Value, Error> {
    if let Command::Connect(endpoint) = command {
        let options = endpoint.build_options(transport);
        let socket_path = endpoint.socket_path.unwrap_or_else(ordercast::get_default_socket_path);
        let connection = slot.insert(Client::connect_client(runtime, socket_path, options)?).get_connection();
        let (connection_id, name) = (connection.get_connection_id(), connection.get_name());
        let direct_address = connection.get_direct_address();
        return Ok(
            json!({"connection_id": connection_id, "name": name, "is_suspended": false, "direct_address": direct_address}),
        );
    }
    let client = slot.as_mut().expect("the first command is connect");
    match command {
        Command::Send { groups, payload, service, timeout } => {
            client.send_message(service, &groups, &payload, Duration::from_secs_f64(timeout))?
        }
        Command::Join { group } => client.join_group(&group)?,
        Command::Leave { group } => client.leave_group(&group)?,
        Command::Subscribe(subscription) => match (client, subscription.parse_arguments()?) {
            (Client::Blocking(connection), (start, targets)) => connection.subscribe(start, &targets)?,
            (Client::Tokio(connection, runtime), (start, targets)) => {
                runtime.block_on(connection.subscribe(start, &targets))?
            }
        },
        Command::Unsubscribe { prefix } => match client {
            Client::Blocking(connection) => connection.unsubscribe(&prefix)?,
            Client::Tokio(connection, runtime) => runtime.block_on(connection.unsubscribe(&prefix))?,
        },
        Command::GetLastCursor => return Ok(json!(client.get_connection().get_last_cursor())),
        Command::Flush { timeout } => client.flush_requests(Duration::from_secs_f64(timeout))?,
        Command::Receive { timeout } => {
            let event = client.receive_event(Duration::from_secs_f64(timeout))?;
            return Ok(format_event(event, client.get_connection().get_cursor(0).generation));
        }
        Command::GetMembers { group } => {
            return Ok(json!(client.get_connection().get_members(&group).map(format_members)));
        }
        Command::SendMessages { group, payload_bytes, count } => {
            let (groups, payload) = ([group], vec![b'x'; payload_bytes]);
            (0..count).try_for_each(|_| client.send_message(Service::Agreed, &groups, &payload, MEASUREMENT_TIMEOUT))?
        }
        Command::ReceiveMessages { mut count } => {
            while count > 0 {
                count -= usize::from(matches!(client.receive_event(MEASUREMENT_TIMEOUT)?, Event::Message(_)));
            }
        }
        Command::TimeExchange(exchange) => {
            return time_exchange(
                client,
                exchange,
                |client, groups, payload, timeout| client.send_message(Service::Agreed, groups, payload, timeout),
                Client::receive_event,
            );
        }
        Command::Close { timeout } => slot.take().expect("it is open").close(Duration::from_secs_f64(timeout))?,
        _ => return Err(Error::InvalidArgument("only a reconnecting connection has this command".into())),
    }
    Ok(Value::Null)
}

fn main() -> io::Result<()> {
    let variant = std::env::args().nth(1).unwrap_or_default();
    let (runtime, transport) = match variant.strip_prefix("tokio-") {
        Some(transport) => (Some(Builder::new_current_thread().enable_all().build()?), transport),
        None => (None, variant.as_str()),
    };
    let transport = match transport {
        "socket" => Transport::Socket,
        "shared-memory" => Transport::SharedMemory,
        other => return Err(io::Error::other(format!("the transport is {other:?}, expected socket or shared-memory"))),
    };
    let (mut client, mut reconnecting_client) = (None, None);
    for line in io::stdin().lock().lines() {
        let result = match (serde_json::from_str(&line?)?, &mut reconnecting_client) {
            (Command::Open(endpoint), slot) => ReconnectingClient::new(
                runtime.as_ref(),
                endpoint.socket_path.clone(),
                endpoint.build_options(transport),
            )
            .map(|new_client| *slot = Some(new_client))
            .map(Value::from),
            (Command::Close { timeout }, slot @ Some(_)) => {
                slot.take().expect("it is open").close(Duration::from_secs_f64(timeout)).map(Value::from)
            }
            (command, Some(reconnecting_client)) => reconnecting_client.run_command(command),
            (command, None) => run_command(&mut client, runtime.as_ref(), transport, command),
        };
        println!("{}", result.map_or_else(format_error, |result| json!({"result": result})));
    }
    Ok(())
}
