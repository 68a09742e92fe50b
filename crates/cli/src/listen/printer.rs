//! The lines that `listen` prints.

use std::borrow::Cow;
use std::io::Write;

use anyhow::bail;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use ordercast::wire::event::Member as MemberRef;
use ordercast::{
    Cursor, Error, Event, EventRef, HistoryGap, Member, Prefix, Service, SubscriptionEvent, View, ViewCause,
};
use serde::{Serialize, Serializer};

use crate::escape::{append_escaped, escape_text, join_names};
use crate::output::{VariantName, write_output};

/// While events keep arriving, lines are written in batches of about this size.
const BATCH_BYTES: usize = 64 << 10;

/// Formats events, and writes only whole lines.
pub struct Printer {
    /// That of the current connection.
    pub generation: u64,
    is_json: bool,
    shows_addresses: bool,
    shows_progress: bool,
    batch: Vec<u8>,
}

/// A message that borrows from an owned event or from the receive buffer.
struct MessageLine<'a, G> {
    position: u64,
    sender: MemberRef<'a>,
    groups: G,
    service: Service,
    payload: &'a [u8],
    is_replayed: bool,
}

impl Printer {
    pub fn new(is_json: bool, shows_addresses: bool, shows_progress: bool) -> Self {
        Self { generation: 0, is_json, shows_addresses, shows_progress, batch: Vec::new() }
    }

    pub fn append_borrowed_event(&mut self, event: EventRef<'_>) -> anyhow::Result<()> {
        let (EventRef::Message(message) | EventRef::Subscription(SubscriptionEvent::Replayed(message))) = event else {
            return self.append_event(&event.try_into()?);
        };
        self.append_message(MessageLine {
            position: message.position,
            sender: message.sender,
            groups: message.content.groups,
            service: message.content.service,
            payload: message.content.payload,
            is_replayed: matches!(event, EventRef::Subscription(_)),
        })
    }

    /// Fails after an event that ends the command.
    pub fn append_event(&mut self, event: &Event) -> anyhow::Result<()> {
        match *event {
            Event::Message(ref message) => self.append_message(MessageLine {
                position: message.position,
                sender: borrow_member(&message.sender),
                groups: message.groups.iter().map(String::as_str),
                service: message.service,
                payload: &message.payload,
                is_replayed: message.is_replayed,
            }),
            Event::View(ref view) => self.append_view(view),
            Event::JoinRefused { ref group, reason } => bail!("cannot join {group:?}: {reason}"),
            Event::SubscriptionRefused { ref prefix, reason } => {
                bail!("cannot subscribe to the prefix {:?}: {reason}", prefix.prefix)
            }
            Event::TailMarker => self.append_line(&JsonEvent::TailMarker, "-\t-\ttail_marker"),
            Event::Subscribed { position, prefix: Prefix { ref prefix, shard_index, shard_count } } => {
                let text = format!("{position}\t{}\tsubscribed\t{shard_index}/{shard_count}", escape_text(prefix));
                let cursor = self.get_cursor(position);
                self.append_line(&JsonEvent::Subscribed { position, prefix, shard_index, shard_count, cursor }, &text)
            }
            Event::Progress { position, is_replaying } if self.shows_progress => {
                let cursor = self.get_cursor(position);
                self.append_line(
                    &JsonEvent::Progress { position, is_replaying, cursor },
                    &format!("{position}\t-\tprogress\t{cursor}"),
                )
            }
            Event::Progress { .. } | Event::Unsubscribed { .. } => Ok(()),
            Event::HistoryUnavailable { reason } => {
                self.append_line(
                    &JsonEvent::HistoryUnavailable { reason },
                    &format!("-\t-\thistory_unavailable\t{reason}"),
                )?;
                bail!("cannot replay every message: {}", describe_gap(reason))
            }
        }
    }

    pub fn append_disconnect(&mut self, error: &Error, is_reconnecting: bool) -> anyhow::Result<()> {
        let reason = match error {
            Error::Disconnected(reason) => &reason.to_string(),
            Error::DaemonLost => "daemon_lost",
            Error::DaemonSilent => "daemon_silent",
            _ => "client_error",
        };
        match is_reconnecting {
            true => self.append_line(&JsonEvent::Reconnecting { reason }, &format!("-\t-\treconnecting\t{reason}")),
            false => self.append_line(&JsonEvent::Disconnect { reason }, &format!("-\t-\tdisconnect\t{reason}")),
        }
    }

    pub fn write_batch(&mut self) -> anyhow::Result<()> {
        let result = write_output(&self.batch);
        self.batch.clear();
        result
    }

    fn append_message<'a>(
        &mut self,
        message: MessageLine<'a, impl Iterator<Item = &'a str> + Clone>,
    ) -> anyhow::Result<()> {
        let MessageLine { position, sender, groups, service, payload: bytes, is_replayed } = message;
        let (sender, cursor) = (self.format_member(sender), self.get_cursor(position));
        let batch = &mut self.batch;
        if self.is_json {
            let payload = simdutf8::basic::from_utf8(bytes).ok();
            let payload_base64 = payload.is_none().then(|| BASE64_STANDARD.encode(bytes));
            let event = JsonMessage { position, sender, groups, service, payload, payload_base64, cursor, is_replayed };
            serde_json::to_writer(batch, &event)?;
        } else {
            write!(batch, "{position}")?;
            for (index, group) in groups.enumerate() {
                batch.extend_from_slice(if index == 0 { b"\t" } else { b", " });
                append_escaped(batch, group.as_bytes())?;
            }
            write!(batch, "\t{}{}\t", VariantName(service), if is_replayed { ", replayed" } else { "" })?;
            append_escaped(batch, sender.as_bytes())?;
            batch.push(b'\t');
            append_escaped(batch, bytes)?;
        }
        self.end_line()
    }

    fn append_view(&mut self, view: &View) -> anyhow::Result<()> {
        let View { position, generation, cause, ref group, ref changed, ref snapshot } = *view;
        let members = self.list_members(snapshot, |_| true);
        if self.is_json {
            let event = JsonEvent::Membership {
                position,
                group,
                joined: self.list_members(changed, |_| cause == ViewCause::Join),
                left: self.list_members(changed, |_| cause.is_removal()),
                cause,
                members,
                suspended: match cause {
                    ViewCause::Suspended => self.list_members(changed, |_| true),
                    _ => self.list_members(snapshot, |member| member.is_suspended),
                },
                resumed: self.list_members(changed, |_| cause == ViewCause::Resumed),
                cursor: Cursor { generation, position },
            };
            serde_json::to_writer(&mut self.batch, &event)?;
        } else {
            let changed = join_names(self.list_members(changed, |_| true).iter().map(AsRef::as_ref));
            write!(self.batch, "{position}\t{}\t{cause}\t{changed}", escape_text(group))?;
            if !members.is_empty() {
                write!(self.batch, " (members: {})", join_names(members.iter().map(AsRef::as_ref)))?;
            }
        }
        self.end_line()
    }

    fn append_line(&mut self, event: &JsonEvent<'_>, text: &str) -> anyhow::Result<()> {
        match self.is_json {
            true => serde_json::to_writer(&mut self.batch, event)?,
            false => self.batch.extend_from_slice(text.as_bytes()),
        }
        self.end_line()
    }

    fn end_line(&mut self) -> anyhow::Result<()> {
        self.batch.push(b'\n');
        if self.batch.len() >= BATCH_BYTES { self.write_batch() } else { Ok(()) }
    }

    fn get_cursor(&self, position: u64) -> Cursor {
        Cursor { generation: self.generation, position }
    }

    fn format_member<'a>(&self, member: MemberRef<'a>) -> Cow<'a, str> {
        // The members of `$daemons` whose names start with `@` are daemons, which have no address.
        if self.shows_addresses && !member.name.starts_with('@') {
            member.format_direct_address().into()
        } else {
            member.name.into()
        }
    }

    fn list_members<'a>(&self, members: &'a [Member], is_listed: impl Fn(&&Member) -> bool) -> Vec<Cow<'a, str>> {
        members.iter().filter(is_listed).map(|member| self.format_member(borrow_member(member))).collect()
    }
}

fn borrow_member(member: &Member) -> MemberRef<'_> {
    MemberRef { connection_id: member.connection_id, is_suspended: member.is_suspended, name: &member.name }
}

fn describe_gap(reason: HistoryGap) -> &'static str {
    match reason {
        HistoryGap::Expired => "the cursor is older than the cluster's history",
        HistoryGap::Lost => "every replica that held a part of the history has failed",
        HistoryGap::OtherGeneration => "the cursor is from another cluster, or from before a restart of this one",
        HistoryGap::FuturePosition => "the cluster has not reached the cursor's position",
    }
}

#[derive(Serialize)]
#[serde(tag = "type", rename = "message", bound = "G: Iterator<Item = &'a str> + Clone")]
struct JsonMessage<'a, G> {
    position: u64,
    sender: Cow<'a, str>,
    #[serde(serialize_with = "serialize_groups")]
    groups: G,
    service: Service,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
    cursor: Cursor,
    is_replayed: bool,
}

#[derive(Serialize)]
#[serde(tag = "type", rename_all = "snake_case")]
enum JsonEvent<'a> {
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
    Subscribed {
        position: u64,
        prefix: &'a str,
        shard_index: u32,
        shard_count: u32,
        cursor: Cursor,
    },
    Progress {
        position: u64,
        is_replaying: bool,
        cursor: Cursor,
    },
    HistoryUnavailable {
        reason: HistoryGap,
    },
    TailMarker,
    Reconnecting {
        reason: &'a str,
    },
    Disconnect {
        reason: &'a str,
    },
}

fn serialize_groups<'a, S: Serializer>(
    groups: &(impl Iterator<Item = &'a str> + Clone),
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(groups.clone())
}
