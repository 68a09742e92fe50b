//! Estimates the deliveries that a record will cause, before it is ordered. See `journal/large-fan-out.md`.

use ordercast_wire::Reader;
use ordercast_wire::frame::split_frame;
use ordercast_wire::request::Service;
use smallvec::SmallVec;

use super::large_groups::DENSE_MEMBER_COUNT;
use crate::format::connection_record::ConnectionRecord;
use crate::format::datagram::Malformed;
use crate::format::record::{RecordType, decode_disconnects, split_origin_record};
use crate::format::routing::{GroupName, Route, split_member};
use crate::sequencer::Sequencer;

#[derive(Default)]
pub(crate) struct FanOut {
    /// The deliveries of views, or those of a message on one daemon if its groups are dense together.
    pub delivery_count: usize,
    /// The deliveries to dense groups on one daemon. Both counts include the equivalent of many lookups of prefixes.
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
    /// Returns the deliveries on one daemon of a message to several groups, or 0 unless they are dense together.
    ///
    /// It assumes that no client is in two of them, and that one that is not dense has equal parts on its daemons.
    fn count_dense_deliveries(&self, route: Route) -> usize {
        let (mut dense_count, mut parts) = (0, SmallVec::<[_; 8]>::new());
        for name in route.iterate_names() {
            match (self.large_groups.get_size(name).local_count, self.groups.find_group(name)) {
                (0, Some(group)) => {
                    let daemon_count = group.daemons.count_slots().max(1) as usize;
                    parts.push((&group.daemons, group.membership.member_slots.len().div_ceil(daemon_count)));
                }
                (local_count, _) => dense_count += local_count,
            }
        }
        if dense_count + parts.iter().map(|(_, local_count)| local_count).sum::<usize>() < DENSE_MEMBER_COUNT {
            return 0;
        }
        let mut counts_by_slot = Vec::new();
        for (daemons, local_count) in parts {
            for slot in daemons.iterate_slots().map(usize::from) {
                counts_by_slot.resize(counts_by_slot.len().max(slot + 1), 0);
                counts_by_slot[slot] += local_count;
            }
        }
        let delivery_count = dense_count + counts_by_slot.into_iter().max().unwrap_or(0);
        if delivery_count >= DENSE_MEMBER_COUNT { delivery_count } else { 0 }
    }

    #[inline]
    pub fn estimate_fan_out(&self, record: &[u8], join_run: &mut JoinRun) -> Result<FanOut, Malformed> {
        let (record_type, record) = split_frame(record)?;
        let (incarnation, _, body) = split_origin_record(record)?;
        let count_dense = |name: &[u8]| self.large_groups.get_size(name).local_count;
        let sum_views = |names: &mut dyn Iterator<Item = &[u8]>| {
            names.fold(FanOut::default(), |fan_out, name| FanOut {
                delivery_count: fan_out.delivery_count + self.count_members(name),
                dense_count: fan_out.dense_count + count_dense(name),
                is_fragment: false,
            })
        };
        Ok(match RecordType::decode(record_type)? {
            // A message's content starts its second fragment. A payload that resembles one is only paced like it.
            RecordType::Fragment if body.first().is_some_and(|&service| service <= Service::Safe as u8) => {
                let route = Route::decode_content(0, Reader(body));
                let dense_count = route.map_or(0, |route| self.subscriptions.estimate_matching_cost(route));
                FanOut { delivery_count: dense_count, dense_count, is_fragment: true }
            }
            RecordType::FirstFragment | RecordType::Fragment => FanOut { is_fragment: true, ..FanOut::default() },
            RecordType::Message | RecordType::Claim => {
                let route = Route::decode(body)?;
                let delivery_count = match route.count_groups() {
                    1 if !self.large_groups.has_dense_groups() => 0,
                    1 => route.iterate_names().map(count_dense).sum(),
                    _ => self.count_dense_deliveries(route),
                };
                let delivery_count = delivery_count + self.subscriptions.estimate_matching_cost(route);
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
            RecordType::Connection if !body.is_empty() => match postcard::from_bytes(split_member(body)?.1.0)? {
                ConnectionRecord::Subscribe { groups, .. } => sum_views(&mut groups.iter().map(String::as_bytes)),
                ConnectionRecord::Resubscribe { mut groups, mut prefixes, leaves, .. } => {
                    leaves.into_iter().for_each(|(target, _)| target.add_to_lists(&mut groups, &mut prefixes));
                    sum_views(&mut groups.iter().map(String::as_bytes))
                }
                _ => FanOut::default(),
            },
            RecordType::Disconnect => {
                let slot = self.find_slot(incarnation).ok_or(Malformed)?;
                let names = self.collect_group_names(slot, &decode_disconnects(body)?.1);
                sum_views(&mut names.into_iter())
            }
            _ => FanOut::default(),
        })
    }
}
