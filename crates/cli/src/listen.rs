//! `ordercast listen`.

use std::borrow::Cow;
use std::convert::Infallible;
use std::io::Write;
use std::time::Duration;

use anyhow::bail;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ordercast::wire::DecodeError;
use ordercast::wire::event::{Member, Members, Message, View};
use ordercast::wire::request::GroupNames;
use ordercast::{ConnectOptions, Connection, Cursor, Error, EventRef, Service, ViewCause};
use serde::{Serialize, Serializer};

use crate::escape::{append_escaped, escape_text, join_names};
use crate::output::{VariantName, check_output_open, write_output};
use crate::socket::ConnectArgs;

/// While events keep arriving, lines are written in batches of about this size.
const BATCH_BYTES: usize = 64 << 10;
/// How often an idle listener checks that its output still has a reader.
const OUTPUT_CHECK_INTERVAL: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
#[command(after_help = "Without --json, a line has tab-separated, escaped fields: the position, the groups, \
    the service or cause, the sender or changed members, and the payload. \
    After a disconnect the command prints the notice and exits with 1.")]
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
    /// The groups to join. The members of `$daemons` are the cluster's daemons
    #[arg(value_name = "GROUP", required = true)]
    groups: Vec<String>,
}

pub fn run_listen(args: ListenArgs) -> anyhow::Result<()> {
    let mut connection = args.client.connect_client(ConnectOptions::new().receive_limit_bytes(args.receive_limit))?;
    for group in &args.groups {
        match join_group(&mut connection, group) {
            Ok(()) => {}
            Err(error @ Error::InvalidArgument(_)) => return Err(error.into()),
            // The connection has ended. `print_events` prints its remaining events and the notice.
            Err(_) => break,
        }
    }
    let mut printer = Printer {
        generation: connection.get_cursor(0).generation,
        is_json: args.json,
        labels: Labels { shows_addresses: args.addresses },
        batch: Vec::new(),
    };
    let Err(error) = print_events(&mut connection, &mut printer);
    if let Some(error) = error.downcast_ref() {
        printer.append_disconnect(error)?;
    }
    // A failure to print the notice must not replace the error, which determines the exit code.
    let _ = printer.write_batch();
    Err(error)
}

pub fn join_group(connection: &mut Connection, group: &str) -> Result<(), Error> {
    loop {
        match connection.join(group) {
            Err(Error::Refused(_)) => connection.wait_until_sendable(None)?,
            result => return result,
        }
    }
}

fn print_events(connection: &mut Connection, printer: &mut Printer) -> anyhow::Result<Infallible> {
    loop {
        while let Some(event) = connection.try_receive_ref()? {
            printer.append_event(event)?;
        }
        printer.write_batch()?;
        match connection.receive_ref(Some(OUTPUT_CHECK_INTERVAL)) {
            Err(Error::Timeout) => check_output_open()?,
            result => printer.append_event(result?)?,
        }
    }
}

/// Formats events, and writes only whole lines.
struct Printer {
    generation: u64,
    is_json: bool,
    labels: Labels,
    batch: Vec<u8>,
}

impl Printer {
    fn append_event(&mut self, event: EventRef<'_>) -> anyhow::Result<()> {
        match event {
            EventRef::Message(message) if self.is_json => {
                self.append_json(&JsonEvent::from_message(message, self.generation, self.labels))?
            }
            EventRef::View(view) if self.is_json => self.append_json(&JsonEvent::from_view(view, self.labels)?)?,
            EventRef::Message(message) => self.append_message_text(message)?,
            EventRef::View(view) => self.append_view_text(view)?,
            EventRef::JoinRefused { group, reason } => bail!("cannot join {group:?}: {reason}"),
            EventRef::TailMarker if self.is_json => self.append_json(&JsonEvent::TailMarker)?,
            EventRef::TailMarker => writeln!(self.batch, "-\t-\ttail_marker")?,
        }
        if self.batch.len() >= BATCH_BYTES { self.write_batch() } else { Ok(()) }
    }

    fn append_disconnect(&mut self, error: &Error) -> anyhow::Result<()> {
        let reason = match error {
            Error::Disconnected(reason) => &reason.to_string(),
            Error::DaemonLost => "daemon_lost",
            Error::DaemonSilent => "daemon_silent",
            _ => "client_error",
        };
        if self.is_json {
            return self.append_json(&JsonEvent::Disconnect { reason });
        }
        Ok(writeln!(self.batch, "-\t-\tdisconnect\t{reason}")?)
    }

    fn append_message_text(&mut self, message: Message<'_>) -> anyhow::Result<()> {
        let Message { position, sender, content } = message;
        let batch = &mut self.batch;
        write!(batch, "{position}")?;
        for (index, group) in content.groups.enumerate() {
            batch.extend_from_slice(if index == 0 { b"\t" } else { b", " });
            append_escaped(batch, group.as_bytes())?;
        }
        write!(batch, "\t{}\t", VariantName(content.service))?;
        append_escaped(batch, self.labels.format_member(sender).as_bytes())?;
        batch.push(b'\t');
        append_escaped(batch, content.payload)?;
        batch.push(b'\n');
        Ok(())
    }

    fn append_view_text(&mut self, view: View<'_>) -> anyhow::Result<()> {
        let changed = join_names(self.labels.list_members(view.changed, |_| true)?.iter().map(AsRef::as_ref));
        write!(self.batch, "{}\t{}\t{}\t{changed}", view.position, escape_text(view.group), view.cause)?;
        let members = self.labels.list_members(view.snapshot, |_| true)?;
        if !members.is_empty() {
            write!(self.batch, " (members: {})", join_names(members.iter().map(AsRef::as_ref)))?;
        }
        Ok(writeln!(self.batch)?)
    }

    fn append_json(&mut self, event: &JsonEvent<'_>) -> anyhow::Result<()> {
        serde_json::to_writer(&mut self.batch, event)?;
        Ok(writeln!(self.batch)?)
    }

    fn write_batch(&mut self) -> anyhow::Result<()> {
        let result = write_output(&self.batch);
        self.batch.clear();
        result
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum JsonEvent<'a> {
    Message {
        position: u64,
        sender: Cow<'a, str>,
        #[serde(serialize_with = "serialize_groups")]
        groups: GroupNames<'a>,
        service: Service,
        #[serde(skip_serializing_if = "Option::is_none")]
        payload: Option<&'a str>,
        #[serde(skip_serializing_if = "Option::is_none")]
        payload_base64: Option<String>,
        cursor: Cursor,
    },
    Membership {
        position: u64,
        group: &'a str,
        joined: Vec<Cow<'a, str>>,
        left: Vec<Cow<'a, str>>,
        cause: ViewCause,
        /// Only in the listener's own join.
        #[serde(skip_serializing_if = "Vec::is_empty")]
        members: Vec<Cow<'a, str>>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        suspended: Vec<Cow<'a, str>>,
        #[serde(skip_serializing_if = "Vec::is_empty")]
        resumed: Vec<Cow<'a, str>>,
        cursor: Cursor,
    },
    TailMarker,
    Disconnect {
        reason: &'a str,
    },
}

impl<'a> JsonEvent<'a> {
    fn from_message(Message { position, sender, content }: Message<'a>, generation: u64, labels: Labels) -> Self {
        let payload = simdutf8::basic::from_utf8(content.payload).ok();
        let payload_base64 = payload.is_none().then(|| BASE64_STANDARD.encode(content.payload));
        let (sender, groups, service) = (labels.format_member(sender), content.groups, content.service);
        Self::Message {
            position,
            sender,
            groups,
            service,
            payload,
            payload_base64,
            cursor: Cursor { generation, position },
        }
    }

    fn from_view(view: View<'a>, labels: Labels) -> Result<Self, DecodeError> {
        let View { position, generation, group, cause, changed, snapshot, .. } = view;
        Ok(Self::Membership {
            position,
            group,
            joined: labels.list_members(changed, |_| cause == ViewCause::Join)?,
            left: labels.list_members(changed, |_| cause.is_removal())?,
            cause,
            members: labels.list_members(snapshot, |_| true)?,
            suspended: match cause {
                ViewCause::Suspended => labels.list_members(changed, |_| true)?,
                _ => labels.list_members(snapshot, |member| member.is_suspended)?,
            },
            resumed: labels.list_members(changed, |_| cause == ViewCause::Resumed)?,
            cursor: Cursor { generation, position },
        })
    }
}

fn serialize_groups<S: Serializer>(groups: &GroupNames<'_>, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(*groups)
}

/// How the output identifies a member.
#[derive(Clone, Copy)]
struct Labels {
    shows_addresses: bool,
}

impl Labels {
    fn format_member(self, member: Member<'_>) -> Cow<'_, str> {
        // The members of `$daemons` whose names start with `@` are daemons, which have no address.
        if self.shows_addresses && !member.name.starts_with('@') {
            member.format_direct_address().into()
        } else {
            member.name.into()
        }
    }

    fn list_members<'a>(
        self,
        members: Members<'a>,
        is_listed: impl Fn(&Member) -> bool,
    ) -> Result<Vec<Cow<'a, str>>, DecodeError> {
        let listed_members = members.filter(|member| member.as_ref().map_or(true, &is_listed));
        listed_members.map(|member| Ok(self.format_member(member?))).collect()
    }
}
