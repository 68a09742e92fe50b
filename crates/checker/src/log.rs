//! The storage of a history: records of 64-bit words, in memory or in a file of length-prefixed chunks.

use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;

use ordercast_wire::event::{NoticeReason, ViewCause};
use zerocopy::IntoBytes;

use crate::MessageId;
use crate::recorder::{ConnectionOptions, End};

/// The first byte of a record. Its first word also has a 24-bit connection index and a 32-bit signed time delta.
pub(crate) mod kind {
    pub const TIME: u8 = 0;
    pub const OPEN: u8 = 1;
    pub const SEND: u8 = 2;
    pub const JOIN: u8 = 3;
    pub const LEAVE: u8 = 4;
    pub const JOIN_REFUSAL: u8 = 5;
    pub const DELIVERY: u8 = 6;
    pub const VIEW: u8 = 7;
    pub const END: u8 = 8;
    pub const TAIL_MARKER: u8 = 9;
    pub const TAIL_DELIVERY: u8 = 10;
    pub const REPLAYED_DELIVERY: u8 = 11;
    pub const GROUP_NAME: u8 = 12;
    pub const SUBSCRIPTION_REQUEST: u8 = 13;
    pub const SUBSCRIPTION_EVENT: u8 = 14;
    pub const PREDECESSOR: u8 = 15;
    pub const OUTCOME: u8 = 16;
    pub const RESEND: u8 = 17;
}

/// Every [`End`], in the order of its encoding.
pub(crate) const ENDS: [End; 11] = [
    End::Drained,
    End::DrainTimeout,
    End::Closed,
    End::ConnectionLost,
    End::DaemonSilent,
    End::InvalidFrame,
    End::Notice(NoticeReason::SlowReader),
    End::Notice(NoticeReason::ProtocolViolation),
    End::Notice(NoticeReason::DaemonStopped),
    End::Notice(NoticeReason::DaemonRemoved),
    End::Notice(NoticeReason::NoQuorum),
];

/// Returns the key of a group name, direct address or daemon name.
#[inline]
pub(crate) fn hash_name(name: &str) -> u64 {
    rapidhash::v3::rapidhash_v3(name.as_bytes())
}

/// A bijective 64-bit mixer. A wrapping sum of its results is an order-independent hash of a set.
#[inline]
pub(crate) fn mix_bits(value: u64) -> u64 {
    let value = (value ^ (value >> 31)).wrapping_add(0x9e37_79b9_7f4a_7c15).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let value = (value ^ (value >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
    value ^ (value >> 32)
}

/// An order-independent hash of a set of 64-bit values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SetHash {
    pub count: u64,
    pub sum: u64,
}

impl SetHash {
    #[inline]
    pub fn insert_value(&mut self, value: u64) {
        self.count = self.count.wrapping_add(1);
        self.sum = self.sum.wrapping_add(mix_bits(value));
    }

    pub fn remove_value(&mut self, value: u64) {
        self.count = self.count.wrapping_sub(1);
        self.sum = self.sum.wrapping_sub(mix_bits(value));
    }
}

/// The records of one [`Recorder`](crate::Recorder).
#[derive(Clone, Debug)]
pub enum Log {
    Memory(Vec<u64>),
    /// A file that [`Recorder::create_file`](crate::Recorder::create_file) wrote and `finish_log` completed.
    File(PathBuf),
}

/// A daemon in a view of `$daemons`: its member id, the key of its name, and 1 if it is suspended.
pub(crate) type DaemonEntry = [u64; 3];

#[derive(Clone, Copy)]
pub(crate) struct ViewRecord<'a> {
    pub position: u64,
    pub generation: u64,
    pub group_key: u64,
    pub cause: ViewCause,
    pub changed_ids: &'a [u64],
    pub snapshot: Option<SetHash>,
    pub changed_daemons: &'a [DaemonEntry],
    pub snapshot_daemons: &'a [DaemonEntry],
}

/// A message after the tail marker. Its position is comparable only with those of other such deliveries.
#[derive(Clone, Copy)]
pub(crate) struct TailDelivery {
    pub id: MessageId,
    pub content_hash: u32,
    pub position: u64,
}

pub(crate) enum Record<'a> {
    Open(ConnectionOptions<'a>),
    Send {
        send_index: u32,
        content_hash: u32,
        tag: u64,
        is_safe: bool,
        is_refused: bool,
        group_keys: &'a [u64],
    },
    Request {
        group: &'a str,
        is_join: bool,
    },
    JoinRefusal {
        group: &'a str,
    },
    Delivery {
        sender_id: u64,
        send_index: u32,
        content_hash: u32,
        position: u64,
        is_replayed: bool,
    },
    View(ViewRecord<'a>),
    TailMarker,
    TailDelivery(TailDelivery),
    /// Precedes the log's first send to that group.
    GroupName(&'a str),
    SubscriptionRequest {
        generation: u64,
        frame: &'a [u8],
    },
    SubscriptionEvent {
        frame: &'a [u8],
    },
    Predecessor {
        handle: usize,
    },
    Outcome {
        first_resent_index: Option<u32>,
    },
    Resend {
        send_index: u32,
    },
    End(End),
}

impl Log {
    /// Calls `visit` with the connection handle, the time and the content of each record.
    #[inline]
    pub(crate) fn visit_records(
        &self,
        mut visit: impl FnMut(usize, u64, Record<'_>) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut time_ns = 0;
        self.visit_chunks(&mut |chunk| {
            let mut words = Words(chunk);
            while let Some([header]) = words.read_array() {
                time_ns = u64::wrapping_add_signed(time_ns, header as i64 >> 32);
                if header as u8 == kind::TIME {
                    [time_ns] = words.read_array().ok_or_else(create_malformed_error)?;
                    continue;
                }
                let record = words.read_record(header as u8).ok_or_else(create_malformed_error)?;
                visit((header as u32 >> 8) as usize, time_ns, record)?;
            }
            Ok(())
        })
    }

    fn visit_chunks(&self, visit: &mut dyn FnMut(&[u64]) -> io::Result<()>) -> io::Result<()> {
        let path = match self {
            Self::Memory(words) => return visit(words),
            Self::File(path) => path,
        };
        let add_path = |error: io::Error| io::Error::new(error.kind(), format!("log {path:?}: {error}"));
        let mut file = File::open(path).map_err(add_path)?;
        let mut remaining_words = file.metadata()?.len().div_ceil(8);
        let mut chunk = Vec::new();
        while remaining_words > 0 {
            let mut word_count = 0_u64;
            file.read_exact(word_count.as_mut_bytes()).map_err(add_path)?;
            remaining_words =
                (remaining_words - 1).checked_sub(word_count).ok_or_else(|| add_path(create_malformed_error()))?;
            chunk.resize(word_count as usize, 0_u64);
            file.read_exact(chunk.as_mut_bytes()).map_err(add_path)?;
            visit(&chunk).map_err(add_path)?;
        }
        Ok(())
    }
}

fn create_malformed_error() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "malformed or truncated record")
}

struct Words<'a>(&'a [u64]);

impl<'a> Words<'a> {
    #[inline]
    fn read_array<const N: usize>(&mut self) -> Option<[u64; N]> {
        let (array, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*array)
    }

    #[inline]
    fn read_slice(&mut self, word_count: u64) -> Option<&'a [u64]> {
        self.0.split_off(..word_count as usize)
    }

    fn read_bytes(&mut self) -> Option<&'a [u8]> {
        let [byte_count] = self.read_array()?;
        Some(&self.read_slice(byte_count.div_ceil(8))?.as_bytes()[..byte_count as usize])
    }

    fn read_text(&mut self) -> Option<&'a str> {
        str::from_utf8(self.read_bytes()?).ok()
    }

    fn read_daemons(&mut self) -> Option<&'a [DaemonEntry]> {
        let [daemon_count] = self.read_array()?;
        Some(self.read_slice(daemon_count.checked_mul(3)?)?.as_chunks().0)
    }

    #[inline(always)]
    fn read_record(&mut self, record_kind: u8) -> Option<Record<'a>> {
        Some(match record_kind {
            kind::DELIVERY | kind::REPLAYED_DELIVERY => {
                let [identity, sender_id, position] = self.read_array()?;
                Record::Delivery {
                    sender_id,
                    send_index: identity as u32,
                    content_hash: (identity >> 32) as u32,
                    position,
                    is_replayed: record_kind == kind::REPLAYED_DELIVERY,
                }
            }
            kind::VIEW => {
                let [position, generation, group_key, counts] = self.read_array()?;
                let is_daemon_group = counts & 0x80 != 0;
                Record::View(ViewRecord {
                    position,
                    generation,
                    group_key,
                    cause: (counts as u8 & 0x7f).try_into().ok()?,
                    changed_ids: self.read_slice(counts >> 8 & 0xfff_ffff)?,
                    snapshot: match counts >> 36 {
                        0 => None,
                        count => Some(SetHash { count, sum: self.read_array::<1>()?[0] }),
                    },
                    changed_daemons: if is_daemon_group { self.read_daemons()? } else { &[] },
                    snapshot_daemons: if is_daemon_group { self.read_daemons()? } else { &[] },
                })
            }
            kind::SEND => {
                let [identity, tag, flags, group_count] = self.read_array()?;
                Record::Send {
                    send_index: identity as u32,
                    content_hash: (identity >> 32) as u32,
                    tag,
                    is_safe: flags & 1 != 0,
                    is_refused: flags & 2 != 0,
                    group_keys: self.read_slice(group_count)?,
                }
            }
            kind::OPEN => {
                let [connection_id, tag, flags] = self.read_array()?;
                Record::Open(ConnectionOptions {
                    connection_id,
                    client_name: self.read_text()?,
                    daemon_name: self.read_text()?,
                    receives_own_messages: flags & 1 != 0,
                    is_slow_reader: flags & 2 != 0,
                    tag,
                })
            }
            kind::JOIN | kind::LEAVE => {
                Record::Request { group: self.read_text()?, is_join: record_kind == kind::JOIN }
            }
            kind::TAIL_MARKER => Record::TailMarker,
            kind::TAIL_DELIVERY => {
                let [identity, connection_id, position] = self.read_array()?;
                let id = MessageId { connection_id, send_index: identity as u32 };
                Record::TailDelivery(TailDelivery { id, content_hash: (identity >> 32) as u32, position })
            }
            kind::JOIN_REFUSAL => Record::JoinRefusal { group: self.read_text()? },
            kind::GROUP_NAME => Record::GroupName(self.read_text()?),
            kind::SUBSCRIPTION_REQUEST => {
                Record::SubscriptionRequest { generation: self.read_array::<1>()?[0], frame: self.read_bytes()? }
            }
            kind::SUBSCRIPTION_EVENT => Record::SubscriptionEvent { frame: self.read_bytes()? },
            kind::PREDECESSOR => Record::Predecessor { handle: self.read_array::<1>()?[0] as usize },
            kind::OUTCOME => Record::Outcome { first_resent_index: self.read_array::<1>()?[0].try_into().ok() },
            kind::RESEND => Record::Resend { send_index: self.read_array::<1>()?[0] as u32 },
            kind::END => Record::End(*ENDS.get(self.read_array::<1>()?[0] as usize)?),
            _ => return None,
        })
    }
}
