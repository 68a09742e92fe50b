//! Appends what clients do and observe to one log.

use std::fs::File;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hashbrown::HashSet;
use ordercast_wire::event::{Members, Message, NoticeReason, View};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{SubscriptionEvent, SubscriptionRequest};
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;

use crate::log::{ENDS, Log, SetHash, hash_name, kind, mix_bits};

/// 64 KiB: the buffer stays in the CPU cache, and one write takes tens of microseconds.
const CHUNK_WORDS: usize = 8192;
const MAX_CONNECTION_COUNT: u32 = 1 << 24;

/// A connection's index in its recorder, counted from 0. A reconnect gets a new one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ConnectionHandle(pub u32);

/// The constant properties of a connection.
#[derive(Clone, Copy, Debug)]
pub struct ConnectionOptions<'a> {
    /// The id that the daemon assigned.
    pub connection_id: u64,
    pub client_name: &'a str,
    pub daemon_name: &'a str,
    pub receives_own_messages: bool,
    /// Whether the client reads slowly on purpose, so that a `SlowReader` notice is expected.
    pub is_slow_reader: bool,
    /// Any value. [`ConnectionInfo::tag`](crate::ConnectionInfo::tag) returns it.
    pub tag: u64,
}

/// One call of the client's send function.
#[derive(Clone, Copy, Debug)]
pub struct SendAttempt<'a, G> {
    /// The number of earlier attempts on this connection and its predecessors, refused ones included. Put it in the payload.
    pub send_index: u32,
    pub service: Service,
    /// Group names and direct addresses.
    pub groups: &'a [G],
    pub payload: &'a [u8],
    pub is_refused: bool,
    /// Any value, such as the scheduled time. [`Sample::send_tag`](crate::Sample::send_tag) returns it.
    pub tag: u64,
}

/// How a connection's history ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum End {
    /// Open at the end of the drain, with every event read: a survivor.
    Drained,
    /// Open, but the final marker did not arrive in time. Always a violation, and the default without a recorded end.
    DrainTimeout,
    /// The client closed the connection or exited.
    Closed,
    /// The stream ended without a notice.
    ConnectionLost,
    /// The client library gave up on a silent daemon.
    DaemonSilent,
    /// The stream had an invalid frame. Always a violation.
    InvalidFrame,
    Notice(NoticeReason),
}

/// Records the histories of any number of connections. Each connection's records must be in its local order.
///
/// `time_ns` is a time before the call for a request, and a time after its arrival for an event.
/// A write error is reported by [`Recorder::finish_log`].
#[derive(Default)]
pub struct Recorder {
    words: Vec<u64>,
    time_ns: u64,
    connection_count: u32,
    /// The open connections that have received the tail marker.
    marked_connections: HashSet<ConnectionHandle>,
    /// The keys of the destinations whose names the log has, so that the checker can match them with prefixes.
    named_keys: HashSet<u64>,
    file: Option<(Box<dyn Write + Send>, PathBuf)>,
    write_error: Option<io::Error>,
}

impl Recorder {
    /// Returns a recorder that keeps its log in memory.
    pub fn new() -> Self {
        Self::default()
    }

    /// Returns a recorder that writes its log to `path`, and uses a constant amount of memory.
    pub fn create_file(path: &Path) -> io::Result<Self> {
        Ok(Self::with_writer(Box::new(File::create(path)?), path.to_owned()))
    }

    /// Like [`Recorder::create_file`], with a `writer` whose bytes are in the file at `path` once it is flushed.
    pub fn with_writer(writer: Box<dyn Write + Send>, path: PathBuf) -> Self {
        Self { words: Vec::with_capacity(2 * CHUNK_WORDS), file: Some((writer, path)), ..Self::default() }
    }

    /// Writes the remaining records and returns the log.
    pub fn finish_log(mut self) -> io::Result<Log> {
        self.write_chunk();
        match (self.write_error, self.file) {
            (Some(error), _) => Err(error),
            (None, Some((mut writer, path))) => writer.flush().map(|()| Log::File(path)),
            (None, None) => Ok(Log::Memory(self.words)),
        }
    }

    /// Records a completed handshake.
    pub fn record_open(&mut self, time_ns: u64, options: ConnectionOptions<'_>) -> ConnectionHandle {
        assert!(self.connection_count < MAX_CONNECTION_COUNT, "a log holds {MAX_CONNECTION_COUNT} connections");
        let connection = ConnectionHandle(self.connection_count);
        self.connection_count += 1;
        let flags = u64::from(options.receives_own_messages) | u64::from(options.is_slow_reader) << 1;
        self.push_header(kind::OPEN, connection, time_ns);
        self.words.extend([options.connection_id, options.tag, flags]);
        self.push_text(options.client_name);
        self.push_text(options.daemon_name);
        connection
    }

    #[inline]
    pub fn record_send(&mut self, connection: ConnectionHandle, time_ns: u64, send: SendAttempt<'_, impl AsRef<str>>) {
        let content_hash = hash_content(send.service, send.groups.iter().map(AsRef::as_ref), send.payload);
        let flags = u64::from(send.service == Service::Safe) | u64::from(send.is_refused) << 1;
        for group in send.groups.iter().map(AsRef::as_ref) {
            if self.named_keys.insert(hash_name(group)) {
                self.push_header(kind::GROUP_NAME, connection, time_ns);
                self.push_text(group);
            }
        }
        self.push_header(kind::SEND, connection, time_ns);
        self.words.extend([content_hash | u64::from(send.send_index), send.tag, flags, send.groups.len() as u64]);
        self.words.extend(send.groups.iter().map(|group| hash_name(group.as_ref())));
    }

    /// Records a join request, even one for a group that the connection has already joined.
    pub fn record_join(&mut self, connection: ConnectionHandle, time_ns: u64, group: &str) {
        self.push_header(kind::JOIN, connection, time_ns);
        self.push_text(group);
    }

    /// Records a leave request, even one for a group that the connection has not joined.
    pub fn record_leave(&mut self, connection: ConnectionHandle, time_ns: u64, group: &str) {
        self.push_header(kind::LEAVE, connection, time_ns);
        self.push_text(group);
    }

    /// Records that the daemon refused the connection's latest join request for `group`.
    pub fn record_join_refusal(&mut self, connection: ConnectionHandle, time_ns: u64, group: &str) {
        self.push_header(kind::JOIN_REFUSAL, connection, time_ns);
        self.push_text(group);
    }

    /// Records a delivery in 32 bytes. `send_index` is the one that the sender put in the payload.
    #[inline]
    pub fn record_delivery(&mut self, connection: ConnectionHandle, time_ns: u64, send_index: u32, message: &Message) {
        let is_in_tail = !self.marked_connections.is_empty() && self.marked_connections.contains(&connection);
        self.push_header(if is_in_tail { kind::TAIL_DELIVERY } else { kind::DELIVERY }, connection, time_ns);
        self.push_message(send_index, message);
    }

    /// Like [`Recorder::record_delivery`], for a REPLAYED frame.
    pub fn record_replayed_delivery(
        &mut self,
        connection: ConnectionHandle,
        time_ns: u64,
        send_index: u32,
        message: &Message,
    ) {
        self.push_header(kind::REPLAYED_DELIVERY, connection, time_ns);
        self.push_message(send_index, message);
    }

    /// Records a SUBSCRIBE, which includes the joins of its groups, or an UNSUBSCRIBE. `generation` is that of WELCOME.
    pub fn record_subscription_request(
        &mut self,
        connection: ConnectionHandle,
        time_ns: u64,
        generation: u64,
        request: &SubscriptionRequest,
    ) {
        let mut frame = Vec::new();
        request.write(&mut frame);
        self.push_header(kind::SUBSCRIPTION_REQUEST, connection, time_ns);
        self.words.push(generation);
        self.push_bytes(&frame);
    }

    /// Records any such event except a replayed message.
    pub fn record_subscription_event(&mut self, connection: ConnectionHandle, time_ns: u64, event: &SubscriptionEvent) {
        assert!(!matches!(event, SubscriptionEvent::Replayed(_)), "a replayed message needs record_replayed_delivery");
        let mut frame = Vec::new();
        event.write(&mut frame);
        self.push_header(kind::SUBSCRIPTION_EVENT, connection, time_ns);
        self.push_bytes(&frame);
    }

    /// Records that `connection`, which has no other record yet, resumes the client's previous connection. It must then
    /// subscribe after that one's cursor to all of its groups and prefixes, and continues its `send_index`.
    pub fn record_predecessor(&mut self, connection: ConnectionHandle, time_ns: u64, predecessor: ConnectionHandle) {
        self.push_header(kind::PREDECESSOR, connection, time_ns);
        self.words.push(predecessor.0.into());
    }

    /// Records an OUTCOME, or that the predecessors have no unconfirmed request. It precedes every accepted send.
    ///
    /// `first_resent_index` is the `send_index` of the first message that the connection has to send again, or if there
    /// is none, of its next attempt. It is `None` if the outcome is unknown.
    pub fn record_outcome(&mut self, connection: ConnectionHandle, time_ns: u64, first_resent_index: Option<u32>) {
        self.push_header(kind::OUTCOME, connection, time_ns);
        self.words.push(first_resent_index.map_or(u64::MAX, u64::from));
    }

    /// Records that the connection has accepted a predecessor's message again, with the same payload.
    pub fn record_resend(&mut self, connection: ConnectionHandle, time_ns: u64, send_index: u32) {
        self.push_header(kind::RESEND, connection, time_ns);
        self.words.push(send_index.into());
    }

    /// Records the end of the connection's gap-free events.
    pub fn record_tail_marker(&mut self, connection: ConnectionHandle, time_ns: u64) {
        self.marked_connections.insert(connection);
        self.push_header(kind::TAIL_MARKER, connection, time_ns);
    }

    /// Records a view. A malformed member list ends the connection's history with [`End::InvalidFrame`].
    #[inline]
    pub fn record_view(&mut self, connection: ConnectionHandle, time_ns: u64, view: &View) {
        let mut is_valid = true;
        let mut snapshot = SetHash::default();
        for member in view.snapshot {
            match member {
                Ok(member) => snapshot.insert_value(member.connection_id),
                Err(_) => is_valid = false,
            }
        }
        self.push_header(kind::VIEW, connection, time_ns);
        self.words.extend([view.position, view.generation, hash_name(view.group), 0]);
        let counts_index = self.words.len() - 1;
        for member in view.changed {
            match member {
                Ok(member) => self.words.push(member.connection_id),
                Err(_) => is_valid = false,
            }
        }
        let changed_count = (self.words.len() - 1 - counts_index) as u64;
        let is_daemon_group = view.group == DAEMON_GROUP;
        self.words[counts_index] =
            view.cause as u64 | u64::from(is_daemon_group) << 7 | changed_count << 8 | snapshot.count << 36;
        if snapshot.count > 0 {
            self.words.push(snapshot.sum);
        }
        if is_daemon_group {
            self.push_daemons(view.changed);
            self.push_daemons(view.snapshot);
        }
        if !is_valid {
            self.record_end(connection, time_ns, End::InvalidFrame);
        }
    }

    /// Records the end of a connection's history. Record nothing for the connection afterwards.
    pub fn record_end(&mut self, connection: ConnectionHandle, time_ns: u64, end: End) {
        self.marked_connections.remove(&connection);
        self.push_header(kind::END, connection, time_ns);
        self.words.push(ENDS.iter().position(|&other| other == end).expect("ENDS lists every variant") as u64);
    }

    #[inline]
    fn push_header(&mut self, record_kind: u8, connection: ConnectionHandle, time_ns: u64) {
        if self.words.len() >= CHUNK_WORDS && self.file.is_some() {
            self.write_chunk();
        }
        let delta_ns = i32::try_from(time_ns.wrapping_sub(self.time_ns) as i64).unwrap_or_else(|_| {
            self.words.extend([kind::TIME.into(), time_ns]);
            0
        });
        self.time_ns = time_ns;
        self.words.push(u64::from(record_kind) | u64::from(connection.0) << 8 | u64::from(delta_ns as u32) << 32);
    }

    #[inline]
    fn push_message(&mut self, send_index: u32, message: &Message) {
        let content_hash = hash_content(message.content.service, message.content.groups, message.content.payload);
        self.words.extend([content_hash | u64::from(send_index), message.sender.connection_id, message.position]);
    }

    fn push_text(&mut self, text: &str) {
        self.push_bytes(text.as_bytes());
    }

    fn push_bytes(&mut self, bytes: &[u8]) {
        self.words.push(bytes.len() as u64);
        let start = self.words.len();
        self.words.resize(start + bytes.len().div_ceil(8), 0);
        self.words[start..].as_mut_bytes()[..bytes.len()].copy_from_slice(bytes);
    }

    /// Appends a count, then the id, the key of the name and the suspension flag of each daemon in `members`.
    fn push_daemons(&mut self, members: Members<'_>) {
        let daemons = members.flatten().filter_map(|member| Some((member, member.name.strip_prefix('@')?)));
        self.words.push(daemons.clone().count() as u64);
        for (member, daemon_name) in daemons {
            self.words.extend([member.connection_id, hash_name(daemon_name), member.is_suspended.into()]);
        }
    }

    #[cold]
    fn write_chunk(&mut self) {
        let Some((file, _)) = &mut self.file else { return };
        if self.write_error.is_none() {
            let word_count = self.words.len() as u64;
            let result = file.write_all(word_count.as_bytes()).and_then(|()| file.write_all(self.words.as_bytes()));
            self.write_error = result.err();
        }
        self.words.clear();
    }
}

/// Returns a hash in the upper 32 bits.
#[inline]
fn hash_content<'a>(service: Service, groups: impl Iterator<Item = &'a str>, payload: &[u8]) -> u64 {
    let seed = rapidhash::v3::rapidhash_v3(payload) ^ service as u64;
    groups.fold(mix_bits(seed), |hash, group| mix_bits(hash ^ hash_name(group))) & !u64::from(u32::MAX)
}
