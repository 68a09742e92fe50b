//! `ordercast send`.

use std::cell::RefCell;
use std::ffi::OsString;
use std::io::{self, BufReader, IsTerminal, Read};
use std::ops::Range;
use std::os::fd::AsFd;
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use nix::poll::{PollFd, PollFlags, poll};
use ordercast::wire::lease::GROUP_SUFFIX;
use ordercast::{ConnectOptions, Error, ReconnectingEvent, Service};

use crate::client::{Client, warn_about_reconnection};
use crate::lines::LineReader;
use crate::output::write_diagnostic;
use crate::socket::ConnectArgs;

const INPUT_BUFFER_BYTES: usize = 256 << 10;
/// Members can reply to the sender's direct address. Every wait discards those events at this interval, because the
/// daemon would otherwise disconnect the command as a slow reader.
const DISCARD_INTERVAL_MS: u16 = 20;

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
        write_diagnostic(format!("warning: {hint}"));
    }
    for group in args.groups.iter().filter(|group| group.find('@').is_some_and(|index| index > 0)) {
        write_diagnostic(format!(
            "warning: {group:?} is taken as a group, not as a member's name. \
             Pass a member's address from `listen --addresses`, or such a group with --group"
        ));
    }
    if let Some(group) = args.groups.iter().chain(&args.literal_groups).find(|group| group.ends_with(GROUP_SUFFIX)) {
        bail!("group {group:?} ends with {GROUP_SUFFIX:?}, which is reserved");
    }
    let options = args.timeout.into_iter().fold(ConnectOptions::new(), ConnectOptions::timeout);
    let mut sender = Sender {
        connection: args.client.connect_client(options)?,
        service: if args.safe { Service::Safe } else { Service::Agreed },
        groups: [args.groups, args.literal_groups].concat(),
        timeout: args.timeout,
        accepted_count: 0,
        receive_error: None,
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
    connection: Client,
    service: Service,
    groups: Vec<String>,
    timeout: Option<Duration>,
    accepted_count: u64,
    /// A denial or the end of the connection, which the next request reports.
    receive_error: Option<Error>,
}

/// Standard input, whose reads discard the sender's events while they wait.
struct Input<'a, 'b>(&'a RefCell<&'b mut Sender>);

impl Read for Input<'_, '_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let input = io::stdin();
        while poll(&mut [PollFd::new(input.as_fd(), PollFlags::POLLIN)], DISCARD_INTERVAL_MS)? == 0 {
            self.0.borrow_mut().discard_events();
        }
        // `Stdin` has a buffer, which `poll` does not see.
        Ok(nix::unistd::read(input, buffer)?)
    }
}

impl Sender {
    fn send_input_lines(&mut self) -> anyhow::Result<()> {
        let sender = RefCell::new(&mut *self);
        let mut lines = LineReader::new(BufReader::with_capacity(INPUT_BUFFER_BYTES, Input(&sender)));
        let input_result = loop {
            match lines.read_line() {
                Ok(Some(payload)) => sender.borrow_mut().send_message(payload)?,
                result => break result.map(drop),
            }
        };
        self.flush_messages()?;
        input_result.with_context(|| format!("stopped with {} messages sent and ordered", self.accepted_count))
    }

    fn send_message(&mut self, payload: &[u8]) -> anyhow::Result<()> {
        self.wait_for_request(|sender, timeout| {
            // Without this, an input that never ends would hide a denial.
            sender.receive_error.take().map_or(Ok(()), Err)?;
            sender.connection.send_message(sender.service, &sender.groups, payload, timeout)
        })?;
        self.accepted_count += 1;
        Ok(())
    }

    fn flush_messages(&mut self) -> anyhow::Result<()> {
        self.wait_for_request(|sender, timeout| {
            // The end of the connection is no failure if every message is ordered.
            let is_resuming = matches!(sender.connection, Client::Resuming(_));
            sender
                .receive_error
                .take_if(|error| is_resuming || matches!(error, Error::SendDenied { .. }))
                .map_or(Ok(()), Err)?;
            sender.connection.flush_requests(timeout)
        })
    }

    fn discard_events(&mut self) {
        while self.receive_error.is_none() {
            let result = match &mut self.connection {
                Client::Plain(connection) => connection.try_receive_ref().map(|event| event.map(drop)),
                Client::Resuming(connection) => {
                    connection.try_receive().and_then(|event| event.map(handle_event).transpose())
                }
            };
            match result {
                Ok(Some(())) => {}
                Ok(None) => break,
                Err(error) => self.receive_error = Some(error),
            }
        }
    }

    /// Repeats `request` with a short timeout, until it has another result or `self.timeout` has passed.
    fn wait_for_request(&mut self, request: impl Fn(&mut Self, Duration) -> Result<(), Error>) -> anyhow::Result<()> {
        let interval = Duration::from_millis(DISCARD_INTERVAL_MS.into());
        let (mut first_timeout_at, mut remaining_time) = (None, self.timeout.unwrap_or(Duration::MAX));
        loop {
            self.discard_events();
            match request(self, remaining_time.min(interval)) {
                Err(Error::Timeout) if remaining_time > interval => {}
                result => return result.map_err(|error| self.explain_error(error)),
            }
            let elapsed = first_timeout_at.get_or_insert_with(Instant::now).elapsed() + interval;
            remaining_time = self.timeout.unwrap_or(Duration::MAX).saturating_sub(elapsed);
        }
    }

    /// Adds the outcome of the input to `error`, and replaces `Error::Closing` and `Error::SendsDenied` with their causes.
    fn explain_error(&mut self, mut error: Error) -> anyhow::Error {
        while let (Client::Plain(connection), Error::Closing | Error::SendsDenied { .. }) =
            (&mut self.connection, &error)
        {
            error = connection.receive_ref(self.timeout).err().unwrap_or(error);
        }
        let outcome = match (self.accepted_count, &error) {
            (_, Error::SendDenied { send_index, .. }) if matches!(self.connection, Client::Plain(_)) => {
                format!("line {} reached no group", send_index + 1)
            }
            (_, Error::SendDenied { .. } | Error::SendsDenied { .. }) => "some lines reached no group".to_owned(),
            (_, Error::OutcomeUnknown { unknown_sends: Range { start, end } }) => {
                return anyhow!(
                    "the cluster has no record of the previous connection: the first {start} lines are ordered, \
                     so is a prefix of the lines {} to {end}, and no later line was sent",
                    start + 1
                );
            }
            (0, _) => "no line was sent".to_owned(),
            (count, Error::Timeout) => {
                format!("the first {count} lines can still be ordered, and no later line was sent")
            }
            (count, _) => format!("a prefix of the first {count} lines is ordered, and no later line was sent"),
        };
        anyhow::Error::new(error).context(outcome)
    }
}

fn handle_event(event: ReconnectingEvent) -> Result<(), Error> {
    match event {
        ReconnectingEvent::OutcomeUnknown { unknown_sends } => return Err(Error::OutcomeUnknown { unknown_sends }),
        ReconnectingEvent::ConnectionLost { cause, .. } | ReconnectingEvent::ConnectFailed { cause } => {
            warn_about_reconnection(&cause)
        }
        _ => {}
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixListener;

    use ordercast::Transport;

    use super::*;

    #[test]
    fn denial_that_the_end_of_the_connection_has_discarded_is_a_failure() {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = directory.path().join("daemon.sock");
        let listener = UnixListener::bind(&socket_path).unwrap();
        let daemon = std::thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            // WELCOME, a CREDIT that counts one denial, and the NOTICE `slow_reader`.
            let frames =
                [[&[0x20][..], &[1; 20], b"\x03c@d"], [&[0x23], &[0; 9], &1u64.to_le_bytes()], [&[0x13], &[0], &[]]];
            for frame in frames.map(|parts| parts.concat()) {
                stream.write_all(&[&(frame.len() as u32).to_le_bytes()[..], &frame].concat()).unwrap();
            }
            stream
        });
        let connection =
            Client::Plain(ConnectOptions::new().transport(Transport::Socket).connect(socket_path).unwrap());
        let _daemon_stream = daemon.join().unwrap();
        let (service, groups) = (Service::Agreed, Vec::new());
        let mut sender = Sender { connection, service, groups, timeout: None, accepted_count: 1, receive_error: None };
        assert!(sender.flush_messages().is_err());
    }
}
