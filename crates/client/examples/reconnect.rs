//! A subscriber falls behind, receives the notice, and reconnects. The new connection has missed events, so the
//! application must refresh the state that it derived from them. `ReconnectingConnection` does the other steps itself.
//!
//! Usage: `cargo run --example reconnect [SOCKET_PATH]`

use std::path::Path;
use std::time::Duration;
use std::{env, thread};

use ordercast::{ConnectOptions, Connection, Error, Event, RejectReason, Result, Service, get_default_socket_path};

const GROUP: &str = "example/positions";
const MAX_ATTEMPT_COUNT: u32 = 8;

/// Connects, with exponential back-off while the daemon restarts, and returns after the join view.
fn subscribe(socket_path: &Path) -> Result<Connection> {
    let options = ConnectOptions::new().name("example-subscriber").receive_limit_bytes(64 << 10);
    let mut attempt_count = 0;
    let mut connection = loop {
        attempt_count += 1;
        match options.connect(socket_path) {
            Err(
                Error::Connect { .. }
                | Error::DaemonLost
                | Error::Timeout
                | Error::Rejected { reason: RejectReason::Stopping | RejectReason::NameNotReleased, .. },
            ) if attempt_count < MAX_ATTEMPT_COUNT => thread::sleep(Duration::from_millis(10 << attempt_count)),
            result => break result?,
        }
    };
    connection.join(GROUP)?;
    connection.receive(None)?;
    Ok(connection)
}

pub fn run_example(socket_path: &Path) -> Result<()> {
    let mut subscriber = subscribe(socket_path)?;
    let mut publisher = Connection::connect(socket_path)?;
    // The publisher sends until a view tells it that the daemon has disconnected the idle subscriber.
    publisher.join(GROUP)?;
    while publisher.get_members(GROUP).is_none_or(|members| members.len() > 1) {
        publisher.send_blocking(Service::Agreed, &[GROUP], &[0; 2000], None)?;
        publisher.receive(None)?;
    }
    publisher.flush(None)?;

    let mut message_count = 0;
    loop {
        match subscriber.receive(None) {
            Ok(Event::Message(message)) if message.payload == b"current state" => break,
            Ok(Event::Message(_)) => message_count += 1,
            Ok(_) => {}
            Err(error @ (Error::Disconnected(_) | Error::DaemonLost | Error::DaemonSilent)) => {
                println!("after {message_count} messages without a gap: {error}");
                subscriber = subscribe(socket_path)?;
                publisher.send_blocking(Service::Agreed, &[GROUP], b"current state", None)?;
            }
            Err(error) => return Err(error),
        }
    }
    println!("reconnected as {}, and received the current state", subscriber.get_name());
    Ok(())
}

fn main() -> Result<()> {
    run_example(&env::args_os().nth(1).map_or_else(get_default_socket_path, Into::into))
}
