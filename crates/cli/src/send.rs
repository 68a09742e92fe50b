//! `ordercast send`.

use std::ffi::OsString;
use std::io::{self, BufReader, IsTerminal};
use std::time::Duration;

use anyhow::{Context, ensure};
use ordercast::{ConnectOptions, Connection, Error, Service};

use crate::lines::LineReader;
use crate::socket::ConnectArgs;

const INPUT_BUFFER_BYTES: usize = 256 << 10;

#[derive(clap::Args)]
#[command(after_help = "A line ends with LF or CRLF, which is not sent, and may hold any other bytes. \
    The command waits while the daemon refuses sends, and exits with 0 only once every message is ordered.")]
pub struct SendArgs {
    #[command(flatten)]
    client: ConnectArgs,
    /// Deliver each message only after every active daemon holds it
    #[arg(long)]
    safe: bool,
    /// Send TEXT as one message, and do not read standard input
    #[arg(long, short, value_name = "TEXT", allow_hyphen_values = true)]
    message: Option<OsString>,
    /// The longest wait for the connection, for one message's acceptance, or for the ordering at the end
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    timeout: Option<Duration>,
    /// A destination, even if it resembles a text or a member's name
    #[arg(long = "group", value_name = "GROUP")]
    literal_groups: Vec<String>,
    /// The destinations of each message: groups, or the direct addresses that `listen --addresses` prints
    #[arg(value_name = "GROUP", required_unless_present = "literal_groups")]
    groups: Vec<String>,
}

pub fn run_send(args: SendArgs) -> anyhow::Result<()> {
    let text_hint = args.groups.iter().skip(1).find(|group| group.contains(char::is_whitespace)).map(|group| {
        format!("{group:?} is taken as a group. Pass a text with --message, or such a group with --group")
    });
    if let Some(hint) = &text_hint {
        ensure!(args.message.is_some() || !io::stdin().is_terminal(), "{hint}");
        eprintln!("warning: {hint}");
    }
    for group in args.groups.iter().filter(|group| group.find('@').is_some_and(|index| index > 0)) {
        eprintln!(
            "warning: {group:?} is taken as a group, not as a member's name. \
             Pass a member's address from `listen --addresses`, or such a group with --group"
        );
    }
    let options = args.timeout.into_iter().fold(ConnectOptions::new(), ConnectOptions::timeout);
    let mut sender = Sender {
        connection: args.client.connect_client(options)?,
        service: if args.safe { Service::Safe } else { Service::Agreed },
        groups: [args.groups, args.literal_groups].concat(),
        timeout: args.timeout,
        accepted_count: 0,
    };
    if let Some(message) = args.message {
        sender.send_message(message.as_encoded_bytes())?;
        return sender.flush_messages();
    }
    sender.send_input_lines()?;
    ensure!(text_hint.is_none() || sender.accepted_count > 0, "no line was sent, because standard input is empty");
    Ok(())
}

struct Sender {
    connection: Connection,
    service: Service,
    groups: Vec<String>,
    timeout: Option<Duration>,
    accepted_count: u64,
}

impl Sender {
    fn send_input_lines(&mut self) -> anyhow::Result<()> {
        let mut lines = LineReader::new(BufReader::with_capacity(INPUT_BUFFER_BYTES, io::stdin().lock()));
        let input_result = loop {
            match lines.read_line() {
                Ok(Some(payload)) => self.send_message(payload)?,
                result => break result,
            }
        };
        self.flush_messages()?;
        input_result.with_context(|| format!("stopped with {} messages sent and ordered", self.accepted_count))?;
        Ok(())
    }

    fn send_message(&mut self, payload: &[u8]) -> anyhow::Result<()> {
        // Without this, an input that never ends would hide a denial.
        self.connection.try_receive_ref().map(drop).map_err(|error| self.explain_error(error))?;
        let result = self.connection.send_blocking(self.service, &self.groups, payload, self.timeout);
        result.map_err(|error| self.explain_error(error))?;
        self.accepted_count += 1;
        Ok(())
    }

    fn flush_messages(&mut self) -> anyhow::Result<()> {
        self.connection.flush(self.timeout).map_err(|error| self.explain_error(error))
    }

    /// Adds the outcome of the input to `error`, and replaces `Error::Closing` and `Error::SendsDenied` with their causes.
    fn explain_error(&mut self, mut error: Error) -> anyhow::Error {
        while matches!(error, Error::Closing | Error::SendsDenied { .. }) {
            error = self.connection.receive_ref(self.timeout).err().unwrap_or(error);
        }
        let outcome = match (self.accepted_count, &error) {
            (_, Error::SendDenied { send_index, .. }) => format!("line {} reached no group", send_index + 1),
            (0, _) => "no line was sent".to_owned(),
            (count, Error::Timeout) => {
                format!("the first {count} lines can still be ordered, and no later line was sent")
            }
            (count, _) => format!("a prefix of the first {count} lines is ordered, and no later line was sent"),
        };
        anyhow::Error::new(error).context(outcome)
    }
}
