//! Estimates the deliveries that a record will cause, before it is ordered. See `journal/large-fan-out.md`.

use ordercast_wire::frame::split_frame;

use super::Sequencer;
use crate::datagram::Malformed;
use crate::record::{RecordType, decode_disconnects, split_origin_record};
use crate::routing::{GroupName, Route, split_member};

#[derive(Default)]
pub(crate) struct FanOut {
    /// The deliveries of views, or those of a message on one daemon if it goes to a dense group.
    pub delivery_count: usize,
    /// The deliveries to dense groups on one daemon.
    pub dense_count: usize,
    /// Whether the record is part of a large message.
    pub is_fragment: bool,
}

/// Consecutive joins of one group that a token visit has taken. The group table does not have them yet.
#[derive(Default)]
pub(crate) struct JoinRun {
    group: GroupName,
    join_count: usize,
}

impl JoinRun {
    /// Returns the number of joins before this one.
    fn add_join(&mut self, name: &[u8]) -> usize {
        if self.group.as_slice() != name {
            *self = Self { group: name.into(), join_count: 0 };
        }
        self.join_count += 1;
        self.join_count - 1
    }
}

impl Sequencer {
    #[inline]
    pub fn estimate_fan_out(&self, record: &[u8], join_run: &mut JoinRun) -> Result<FanOut, Malformed> {
        let (record_type, record) = split_frame(record)?;
        let (incarnation, _, body) = split_origin_record(record)?;
        let count_dense = |name: &[u8]| self.large_groups.get_size(name).local_count;
        Ok(match RecordType::decode(record_type)? {
            RecordType::FirstFragment | RecordType::Fragment => FanOut { is_fragment: true, ..FanOut::default() },
            RecordType::Message if self.large_groups.has_dense_groups() => {
                let names = Route::decode(body)?.iterate_names();
                let delivery_count = names.map(count_dense).sum();
                FanOut { delivery_count, dense_count: delivery_count, is_fragment: false }
            }
            record_type @ (RecordType::Join | RecordType::Leave) => {
                let name = split_member(body)?.1.read_name_bytes()?;
                let pending_count = if record_type == RecordType::Join { join_run.add_join(name) } else { 0 };
                FanOut {
                    delivery_count: self.count_members(name) + pending_count,
                    dense_count: count_dense(name),
                    is_fragment: false,
                }
            }
            RecordType::Disconnect => {
                let slot = self.find_slot(incarnation).ok_or(Malformed)?;
                let names = self.collect_group_names(slot, &decode_disconnects(body)?.1);
                names.into_iter().fold(FanOut::default(), |fan_out, name| FanOut {
                    delivery_count: fan_out.delivery_count + self.count_members(name),
                    dense_count: fan_out.dense_count + count_dense(name),
                    is_fragment: false,
                })
            }
            _ => FanOut::default(),
        })
    }
}
