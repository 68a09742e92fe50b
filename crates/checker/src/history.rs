//! The in-memory index of a history. Deliveries stay in the logs.

use std::fmt;
use std::hint::black_box;
use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use hashbrown::HashMap;
use ordercast_wire::event::ViewCause;
use rayon::prelude::*;
use smallvec::SmallVec;

use crate::log::{DaemonEntry, Log, Record, SetHash, TailDelivery};
use crate::subscriptions::{Span, Subscriber};
use crate::{End, MessageId};

/// A position or time after all others.
pub(crate) const NEVER: u64 = u64::MAX;

/// What a connection recorded about itself.
#[derive(Clone, Debug)]
pub struct ConnectionInfo {
    pub connection_id: u64,
    pub client_name: String,
    pub daemon_name: String,
    pub receives_own_messages: bool,
    pub is_slow_reader: bool,
    pub tag: u64,
    pub open_ns: u64,
    /// `u64::MAX` if no end was recorded.
    pub end_ns: u64,
    pub end: End,
}

impl ConnectionInfo {
    pub fn is_survivor(&self) -> bool {
        self.end == End::Drained
    }
}

impl fmt::Display for ConnectionInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (client_name, daemon_name) = (self.client_name.escape_debug(), self.daemon_name.escape_debug());
        write!(formatter, "{client_name}@{daemon_name} ({:016x})", self.connection_id)
    }
}

/// An entry can span two cache lines, of which one has `tag` and the other `is_refused`.
#[repr(C)]
pub(crate) struct SendEntry {
    pub tag: u64,
    pub send_ns: u64,
    /// One more than the last position that the sender had received.
    pub min_position: u64,
    /// `NEVER` if nobody delivered the message.
    pub position: AtomicU64,
    pub first_delivery_ns: AtomicU64,
    /// The key of the only destination, or else the index of the first in `Connection::destination_keys`.
    pub destination: u64,
    pub destination_count: u32,
    pub content_hash: u32,
    pub is_safe: bool,
    pub has_survivor_delivery: AtomicBool,
    pub is_refused: bool,
}

impl SendEntry {
    pub fn get_position(&self) -> Option<u64> {
        Some(self.position.load(Relaxed)).filter(|&position| position != NEVER)
    }
}

pub(crate) struct Delivery<'a> {
    pub recipient: usize,
    pub time_ns: u64,
    pub id: MessageId,
    pub content_hash: u32,
    pub position: u64,
    pub is_replayed: bool,
    /// The sender and its send, if they exist.
    pub send: Option<(usize, &'a SendEntry)>,
}

/// A join or leave request.
pub(crate) struct GroupRequest {
    pub earlier_send_count: usize,
    pub min_position: u64,
    pub group_key: u64,
    pub is_join: bool,
}

/// A view in which the receiving connection itself joins or leaves.
pub(crate) struct OwnView {
    pub position: u64,
    pub time_ns: u64,
    pub group_key: u64,
    pub is_join: bool,
}

#[derive(Default)]
pub(crate) struct Connection {
    pub daemon_key: u64,
    pub direct_address_key: u64,
    /// The destinations of sends with more than one.
    pub destination_keys: Vec<u64>,
    pub requests: Vec<GroupRequest>,
    pub own_views: Vec<OwnView>,
    /// The indices in `History::views` of the views that change this member, whoever received them.
    pub changing_views: Vec<usize>,
    pub received_positions: SetHash,
    /// The first position and time that show the connection's daemon to be in the cluster.
    pub first_position: u64,
    pub first_event_ns: u64,
    /// The connection must have received every event before this position for which it was eligible.
    pub end_position: u64,
    /// The messages after the tail marker, if there was one. No other field counts them.
    pub tail: Option<Vec<TailDelivery>>,
    /// The live messages during a replay, before the first join view. Only a direct address can explain one.
    pub early_deliveries: Vec<(MessageId, u64)>,
    pub reported_generation: Option<u64>,
    /// Equal for connections that share an order. Below `History::generation_ids.len()` if a view identifies it.
    pub generation: u32,
    pub last_message_position: u64,
    /// When the connection received the position before `end_position`.
    pub last_position_ns: u64,
    /// The number of sends up to the last that the connection has accepted. Later ones are refused, or wait to be resent.
    pub submitted_count: usize,
    pub subscriber: Option<Box<Subscriber>>,
    /// The connection that this one resumes.
    pub predecessor: Option<usize>,
    /// Whether a successor has replayed, or has started to replay, what this connection has missed.
    pub is_resumed: bool,
    pub has_known_outcome: bool,
    pub unknown_outcome_ns: Option<u64>,
    /// Whether a successor's outcome states that every remaining send is ordered.
    pub is_confirmed: bool,
}

impl Connection {
    pub fn list_spans(&self) -> impl Iterator<Item = &Span> {
        self.subscriber.iter().flat_map(|subscriber| &subscriber.spans)
    }

    /// Whether no replay is requested or in progress.
    #[inline]
    pub fn is_live(&self) -> bool {
        self.subscriber.as_ref().is_none_or(|subscriber| subscriber.is_live())
    }

    pub fn has_gap(&self) -> bool {
        self.subscriber.as_ref().is_some_and(|subscriber| subscriber.gap.is_some())
    }
}

/// One view, merged from every connection that received it.
pub(crate) struct ViewEntry {
    pub generation_id: u64,
    pub position: u64,
    pub group_key: u64,
    pub cause: ViewCause,
    pub changed_ids: SmallVec<[u64; 1]>,
    pub snapshot: Option<SetHash>,
    pub changed_daemons: Vec<DaemonEntry>,
    pub snapshot_daemons: Vec<DaemonEntry>,
    pub first_receive_ns: u64,
    /// The id of a connection that received it.
    pub receiver_id: u64,
}

/// `infos`, `connections`, `sends` and `first_send_indices` have one element for each connection.
#[derive(Default)]
pub(crate) struct History {
    /// Each log with the indices of its connections.
    pub logs: Vec<(Log, Range<usize>)>,
    pub infos: Vec<ConnectionInfo>,
    pub connections: Vec<Connection>,
    pub sends: Vec<Vec<SendEntry>>,
    /// The `send_index` of the first element of `sends`. A resent message belongs to the connection that has resent it.
    pub first_send_indices: Vec<u32>,
    pub connection_indices: HashMap<u64, u32>,
    /// Sorted by generation and position.
    pub views: Vec<ViewEntry>,
    /// Sorted.
    pub generation_ids: Vec<u64>,
    pub group_names: HashMap<u64, String>,
    /// Numbers destinations by key: first each connection's direct address, then the groups.
    pub destination_indices: HashMap<u64, u32>,
    pub destination_count: usize,
    /// Whether the reported positions fail to describe one order. No check may then rely on them.
    pub has_invalid_positions: bool,
}

impl History {
    #[inline]
    pub fn find_connection(&self, connection_id: u64) -> Option<usize> {
        self.connection_indices.get(&connection_id).map(|&index| index as usize)
    }

    /// Lists the connections that the connection `index` resumes, the latest first.
    pub fn list_predecessors(&self, index: usize) -> impl Iterator<Item = usize> {
        std::iter::successors(self.connections[index].predecessor, |&other| self.connections[other].predecessor)
    }

    /// Returns the latest predecessor that has received a position.
    pub fn find_last_reader(&self, index: usize) -> Option<usize> {
        self.list_predecessors(index).find(|&other| self.connections[other].end_position > 0)
    }

    /// Returns the indices of the sender and of its send.
    #[inline]
    pub fn find_send(&self, id: MessageId) -> Option<(usize, usize)> {
        let sender = self.find_connection(id.connection_id)?;
        let send_index = id.send_index.checked_sub(self.first_send_indices[sender])? as usize;
        (send_index < self.sends[sender].len()).then_some((sender, send_index))
    }

    pub fn find_destination(&self, key: u64) -> Option<usize> {
        self.destination_indices.get(&key).map(|&index| index as usize)
    }

    /// Lists the destinations of `send` that are a connection or a group that had a member.
    pub fn list_destinations<'a>(&'a self, sender: usize, send: &'a SendEntry) -> impl Iterator<Item = usize> + 'a {
        self.list_destination_keys(sender, send).iter().filter_map(|&key| self.find_destination(key))
    }

    pub fn list_destination_keys<'a>(&'a self, sender: usize, send: &'a SendEntry) -> &'a [u64] {
        match send.destination_count as usize {
            1 => std::slice::from_ref(&send.destination),
            count => &self.connections[sender].destination_keys[send.destination as usize..][..count],
        }
    }

    pub fn get_generation(&self, view: &ViewEntry) -> u32 {
        self.generation_ids.partition_point(|&id| id < view.generation_id) as u32
    }

    pub fn is_generation_identified(&self, generation: u32) -> bool {
        (generation as usize) < self.generation_ids.len()
    }

    pub fn get_message_id(&self, sender: usize, send_index: usize) -> MessageId {
        let send_index = self.first_send_indices[sender] + send_index as u32;
        MessageId { connection_id: self.infos[sender].connection_id, send_index }
    }

    pub fn describe_group(&self, group_key: u64) -> String {
        self.group_names.get(&group_key).map_or("a group that nobody joined".into(), |name| format!("group {name:?}"))
    }

    pub fn describe_message(&self, sender: usize, send_index: usize) -> String {
        let send = &self.sends[sender][send_index];
        let service = if send.is_safe { "safe" } else { "agreed" };
        let position = send.get_position().map_or("no position".into(), |position| format!("position {position}"));
        let send_index = self.get_message_id(sender, send_index).send_index;
        format!("{service} message {send_index} of {} (sent at {} ns, {position})", self.infos[sender], send.send_ns)
    }

    pub fn describe_view(&self, view: &ViewEntry) -> String {
        let (group, changed_ids) = (self.describe_group(view.group_key), &view.changed_ids);
        let listed_ids = &changed_ids[..changed_ids.len().min(4)];
        format!("the {} view of {group} at position {} (members {listed_ids:016x?})", view.cause, view.position)
    }

    /// Calls `visit` with each delivery in `log`, whose first connection has the index `first_index`.
    ///
    /// The sends of a batch are loaded together, so that their cache misses overlap.
    pub fn visit_deliveries<'a>(
        &'a self,
        log: &Log,
        first_index: usize,
        mut visit: impl FnMut(&Delivery<'a>),
    ) -> io::Result<()> {
        const BATCH_SIZE: usize = 128;
        let mut batch = Vec::with_capacity(BATCH_SIZE);
        let mut visit_batch = |batch: &mut Vec<Delivery<'a>>| {
            for delivery in batch.iter_mut() {
                delivery.send = self.find_send(delivery.id).map(|(sender, index)| (sender, &self.sends[sender][index]));
            }
            let sends = batch.iter().filter_map(|delivery| delivery.send);
            black_box(sends.fold(0, |bits, (_, send)| bits ^ send.tag ^ u64::from(send.is_refused)));
            batch.iter().for_each(&mut visit);
            batch.clear();
        };
        log.visit_records(|handle, time_ns, record| {
            if let Record::Delivery { sender_id, send_index, content_hash, position, is_replayed } = record {
                let id = MessageId { connection_id: sender_id, send_index };
                batch.push(Delivery {
                    recipient: first_index + handle,
                    time_ns,
                    id,
                    content_hash,
                    position,
                    is_replayed,
                    send: None,
                });
                if batch.len() == BATCH_SIZE {
                    visit_batch(&mut batch);
                }
            }
            Ok(())
        })?;
        visit_batch(&mut batch);
        Ok(())
    }

    /// Calls `map` with each log and the indices of its connections.
    pub fn map_logs<T: Send>(&self, map: impl Fn(&Log, Range<usize>) -> io::Result<T> + Sync) -> io::Result<Vec<T>> {
        map_in_parallel(&self.logs, |(log, range)| map(log, range.clone())).into_iter().collect()
    }
}

/// Maps `items` on the thread pool. A single item, as in a simulation, is mapped on the calling thread.
pub(crate) fn map_in_parallel<I: Sync, T: Send>(items: &[I], map: impl Fn(&I) -> T + Sync) -> Vec<T> {
    if items.len() > 1 { items.par_iter().with_max_len(1).map(&map).collect() } else { items.iter().map(map).collect() }
}
