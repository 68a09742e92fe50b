//! Divides a ring member's leaves into the groups that share a relay, and sends each group's batches as one bundle.

use super::DaemonStream;
use crate::context::Context;
use crate::relay::{BundleWriter, MAX_RELAY_GROUP_SIZE};

pub(super) struct RelayGroup {
    /// Indexes of streams. The first is the relay.
    pub indexes: Vec<usize>,
}

/// Groups leaves of one host together, so that their relay forwards without using its link.
pub(super) fn build_relay_groups(context: &Context, streams: &[DaemonStream]) -> Vec<RelayGroup> {
    let max_size = context.config.tuning.relay_group_size.clamp(1, MAX_RELAY_GROUP_SIZE);
    let mut indexes: Vec<_> = (0..streams.len()).filter(|&index| !streams[index].is_local).collect();
    indexes.sort_by_key(|&index| streams[index].channel.peer);
    let (near_indexes, distant_indexes): (Vec<_>, Vec<_>) =
        indexes.into_iter().partition(|&index| streams[index].channel.peer.ip() == context.config.address.ip());
    let mut groups = Vec::new();
    for indexes in [near_indexes, distant_indexes].into_iter().filter(|indexes| !indexes.is_empty()) {
        let size = indexes.len().div_ceil(indexes.len().div_ceil(max_size));
        groups.extend(indexes.chunks(size).map(|indexes| RelayGroup { indexes: indexes.to_vec() }));
    }
    groups
}

/// A new, silent or catching-up stream is sent directly.
fn can_bundle(context: &Context, stream: &DaemonStream) -> bool {
    stream.backlog.is_none()
        && stream.channel.heard_at.is_some_and(|heard_at| context.now - heard_at < context.get_suspicion_timeout() / 2)
}

impl RelayGroup {
    /// A relay that has missed an acknowledgement is replaced at once, if another leaf has not.
    pub fn send_batches(&mut self, context: &mut Context, streams: &mut [DaemonStream], writer: &mut BundleWriter) {
        let can_relay =
            |&index: &usize| can_bundle(context, &streams[index]) && streams[index].channel.sender.timeout_count == 0;
        let relay_index = self.indexes.iter().position(can_relay).filter(|_| self.indexes.len() > 1);
        self.indexes.rotate_left(relay_index.unwrap_or(0));
        for &index in &self.indexes {
            let stream = &mut streams[index];
            if relay_index.is_none() || !can_bundle(context, stream) {
                stream.channel.send_data(context);
            } else if let Some((header, range)) = stream.channel.take_batch(context) {
                writer.begin_batch(stream.channel.peer, &header);
                let bytes = stream.channel.sender.get_bytes(range.clone());
                stream.shared_spans.split_pieces(range.start, bytes, |key, piece| writer.push_piece(key, piece));
            }
        }
        writer.send_bundle(context, streams[self.indexes[0]].channel.peer);
    }
}
