//! The commands that follow `open`, which creates a reconnecting connection.

use std::path::PathBuf;
use std::time::Duration;

use ordercast::{
    AsyncReconnectingConnection, ConnectOptions, Error, Event, ReconnectingConnection, ReconnectingEvent, Service,
};
use serde_json::{Value, json};
use tokio::runtime::Runtime;

use crate::{Command, MEASUREMENT_TIMEOUT, format_error, format_event, format_members, run_future, time_exchange};

pub enum ReconnectingClient<'a> {
    Blocking(ReconnectingConnection),
    Tokio(AsyncReconnectingConnection, &'a Runtime),
}

impl<'a> ReconnectingClient<'a> {
    pub fn new(
        runtime: Option<&'a Runtime>,
        socket_path: Option<PathBuf>,
        options: ConnectOptions,
    ) -> Result<Self, Error> {
        let _context = runtime.map(Runtime::enter);
        Ok(match (runtime, socket_path) {
            (None, Some(path)) => Self::Blocking(ReconnectingConnection::new(path, options)?),
            (None, None) => Self::Blocking(ReconnectingConnection::with_default_socket(options)?),
            (Some(runtime), Some(path)) => Self::Tokio(AsyncReconnectingConnection::new(path, options)?, runtime),
            (Some(runtime), None) => Self::Tokio(AsyncReconnectingConnection::with_default_socket(options)?, runtime),
        })
    }

    pub fn run_command(&mut self, command: Command) -> Result<Value, Error> {
        let convert_seconds = Duration::from_secs_f64;
        match command {
            Command::Send { groups, payload, service, timeout } => {
                return self.send_message(service, &groups, &payload, convert_seconds(timeout)).map(Value::from);
            }
            Command::Receive { timeout } => {
                let event = self.receive_event(convert_seconds(timeout))?;
                return Ok(format_own_event(event, self.get_inner()));
            }
            Command::GetLastCursor => return Ok(json!(self.get_inner().get_last_cursor())),
            Command::GetMembers { group } => {
                return Ok(json!(self.get_inner().get_members(&group).map(format_members)));
            }
            Command::Subscribe(subscription) => {
                let (start, targets) = subscription.parse_arguments()?;
                self.get_inner().subscribe(start, &targets)?
            }
            Command::Unsubscribe { prefix } => self.get_inner().unsubscribe(&prefix)?,
            Command::GetFencingToken { name } => return Ok(json!(self.get_inner().get_fencing_token(&name))),
            Command::Join { group } => self.get_inner().join(&group)?,
            Command::Leave { group } => self.get_inner().leave(&group)?,
            Command::JoinElection { name, lease } => self.get_inner().join_election(&name, convert_seconds(lease))?,
            Command::LeaveElection { name } => self.get_inner().leave_election(&name)?,
            Command::Flush { timeout } => match self {
                Self::Blocking(connection) => connection.flush(Some(convert_seconds(timeout)))?,
                Self::Tokio(connection, runtime) => run_future(runtime, convert_seconds(timeout), connection.flush())?,
            },
            Command::SendMessages { group, payload_bytes, count } => {
                let (groups, payload) = ([group], vec![b'x'; payload_bytes]);
                for _ in 0..count {
                    self.send_message(Service::Agreed, &groups, &payload, MEASUREMENT_TIMEOUT)?;
                }
            }
            Command::ReceiveMessages { mut count } => {
                while count > 0 {
                    let event = self.receive_event(MEASUREMENT_TIMEOUT)?;
                    count -= usize::from(matches!(event, ReconnectingEvent::Received(Event::Message(_))));
                }
            }
            Command::TimeExchange(exchange) => {
                return time_exchange(
                    self,
                    exchange,
                    |client, groups, payload, timeout| client.send_message(Service::Agreed, groups, payload, timeout),
                    Self::receive_event,
                );
            }
            _ => return Err(Error::InvalidArgument("a reconnecting connection does not have this command".into())),
        }
        Ok(Value::Null)
    }

    pub fn close(self, timeout: Duration) -> Result<(), Error> {
        match self {
            Self::Blocking(connection) => connection.close(Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.close()),
        }
    }

    fn get_inner(&mut self) -> &mut ReconnectingConnection {
        match self {
            Self::Blocking(connection) => connection,
            Self::Tokio(connection, _) => connection.get_inner(),
        }
    }

    fn send_message(
        &mut self,
        service: Service,
        groups: &[String],
        payload: &[u8],
        timeout: Duration,
    ) -> Result<u64, Error> {
        match self {
            Self::Blocking(connection) => connection.send_blocking(service, groups, payload, Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.send(service, groups, payload)),
        }
    }

    fn receive_event(&mut self, timeout: Duration) -> Result<ReconnectingEvent, Error> {
        match self {
            Self::Blocking(connection) => connection.receive(Some(timeout)),
            Self::Tokio(connection, runtime) => run_future(runtime, timeout, connection.receive()),
        }
    }
}

fn format_own_event(event: ReconnectingEvent, connection: &ReconnectingConnection) -> Value {
    match event {
        ReconnectingEvent::Received(event) => format_event(event, connection.get_cursor(0).generation),
        ReconnectingEvent::OutcomeUnknown { unknown_sends } => {
            json!({"type": "outcome_unknown", "unknown_sends": Vec::from_iter(unknown_sends)})
        }
        ReconnectingEvent::Connected { member } => json!({"type": "connected", "member": format_members([&member])[0]}),
        ReconnectingEvent::ConnectionLost { cause, unknown_sends } => {
            json!({"type": "connection_lost", "cause": format_error(cause), "unknown_sends": Vec::from_iter(unknown_sends)})
        }
        ReconnectingEvent::ConnectFailed { cause } => json!({"type": "connect_failed", "cause": format_error(cause)}),
        ReconnectingEvent::Elected { election, token } => {
            json!({"type": "elected", "election": election, "token": token})
        }
        ReconnectingEvent::Deposed { election, token } => {
            json!({"type": "deposed", "election": election, "token": token})
        }
        event => json!({"type": "other", "message": format!("{event:?}")}),
    }
}
