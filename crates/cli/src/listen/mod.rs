//! `ordercast listen`.

mod printer;
mod signals;

use std::convert::Infallible;
use std::time::Duration;

use ordercast::{
    ConnectOptions, Connection, Cursor, Error, Prefix, ReconnectingConnection, ReconnectingEvent, Start, Target,
};

use self::printer::Printer;
use crate::client::{Client, retry_refusals, warn_about_reconnection};
use crate::output::check_output_open;
use crate::socket::ConnectArgs;

/// How often an idle listener checks that its output still has a reader.
const OUTPUT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Without --json, a line has tab-separated, escaped fields: the position, the groups, \
    the service or cause, the sender or changed members, and the payload. \
    After a disconnect without --reconnect, and after a gap in the history, the command prints the reason and exits with 1.")]
pub struct ListenArgs {
    #[command(flatten)]
    client: ConnectArgs,
    /// Print one JSON object per line
    #[arg(long)]
    json: bool,
    /// Print each member's direct address, which `send` accepts, instead of its name
    #[arg(long)]
    addresses: bool,
    /// Unread bytes at which the daemon disconnects the listener. The daemon may grant less
    #[arg(long, value_name = "BYTES", default_value_t = 64 << 20)]
    receive_limit: usize,
    /// First print the messages that were ordered after CURSOR, which is from an event of `listen --json`
    #[arg(long, value_name = "CURSOR")]
    after: Option<Cursor>,
    /// First print all messages that the history still has
    #[arg(long, conflicts_with = "after")]
    oldest: bool,
    /// Receive the messages of every group whose name starts with PREFIX, without joining. It can be repeated
    #[arg(long = "prefix", value_name = "PREFIX")]
    prefixes: Vec<String>,
    /// Receive only one of COUNT disjoint parts of the prefixes' groups. INDEX starts at 0
    #[arg(long, value_name = "INDEX/COUNT", requires = "prefixes", value_parser = parse_shard)]
    shard: Option<(u32, u32)>,
    /// Also print a cursor at the end of a replay, and every few seconds while the groups are idle
    #[arg(long)]
    progress: bool,
    /// The groups to join. The members of `$daemons` are the cluster's daemons
    #[arg(value_name = "GROUP", required_unless_present = "prefixes")]
    groups: Vec<String>,
}

fn parse_shard(text: &str) -> Result<(u32, u32), &'static str> {
    let shard = text.split_once('/').and_then(|(index, count)| Some((index.parse().ok()?, count.parse().ok()?)));
    shard.filter(|(index, count)| index < count).ok_or("expected INDEX/COUNT with INDEX from 0 to COUNT - 1, as in 0/8")
}

pub fn run_listen(args: ListenArgs) -> anyhow::Result<()> {
    signals::defer_signals_during_writes()?;
    let start = args.after.map_or(if args.oldest { Start::Oldest } else { Start::Now }, Start::After);
    let (shard_index, shard_count) = args.shard.unwrap_or((0, 1));
    let prefixes = args.prefixes.iter().map(|prefix| Prefix::new(prefix).with_shard(shard_index, shard_count).into());
    let targets: Vec<Target> = prefixes.chain(args.groups.iter().map(|group| group.as_str().into())).collect();
    let mut client = args.client.connect_client(ConnectOptions::new().receive_limit_bytes(args.receive_limit))?;
    let result = match &mut client {
        Client::Plain(connection) if start == Start::Now && args.prefixes.is_empty() && !args.progress => {
            args.groups.iter().try_for_each(|group| retry_refusals(connection, |connection| connection.join(group)))
        }
        client => client.subscribe(start, &targets),
    };
    // After another error the connection has ended, and its remaining events and the notice are printed.
    if let Err(error @ Error::InvalidArgument(_)) = result {
        return Err(error.into());
    }
    let mut printer = Printer::new(args.json, args.addresses, args.progress);
    let Err(error) = match &mut client {
        Client::Plain(connection) => print_events(connection, &mut printer),
        Client::Resuming(connection) => print_resumed_events(connection, &mut printer),
    };
    if let Some(error) = error.downcast_ref() {
        printer.append_disconnect(error, false)?;
    }
    // A failure to print the notice must not replace the error, which determines the exit code.
    let _ = printer.write_batch();
    Err(error)
}

fn print_events(connection: &mut Connection, printer: &mut Printer) -> anyhow::Result<Infallible> {
    printer.generation = connection.get_cursor(0).generation;
    loop {
        while let Some(event) = connection.try_receive_ref()? {
            printer.append_borrowed_event(event)?;
        }
        printer.write_batch()?;
        match connection.receive_ref(Some(OUTPUT_CHECK_INTERVAL)) {
            Err(Error::Timeout) => check_output_open()?,
            result => printer.append_borrowed_event(result?)?,
        }
    }
}

fn print_resumed_events(connection: &mut ReconnectingConnection, printer: &mut Printer) -> anyhow::Result<Infallible> {
    loop {
        let result = connection.try_receive().transpose();
        if result.is_none() {
            printer.write_batch()?;
        }
        match result.unwrap_or_else(|| connection.receive(Some(OUTPUT_CHECK_INTERVAL))) {
            Err(Error::Timeout) => check_output_open()?,
            Err(error) => return Err(error.into()),
            Ok(ReconnectingEvent::Received(event)) => printer.append_event(&event)?,
            Ok(ReconnectingEvent::Connected { .. }) => printer.generation = connection.get_cursor(0).generation,
            Ok(ReconnectingEvent::ConnectionLost { cause, .. }) => printer.append_disconnect(&cause, true)?,
            Ok(ReconnectingEvent::ConnectFailed { cause }) => warn_about_reconnection(&cause),
            Ok(_) => {}
        }
    }
}
