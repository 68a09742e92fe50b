//! What the sequencer's [`Digest`] covers: its output and its state.

use crate::base::digest::Digest;
use crate::sequencer::Sequencer;

impl Sequencer {
    /// Adds the state that decides which records are accepted and who serves a daemon, and returns the result. The
    /// groups count through their checksums, and through the items that they cause.
    pub(in crate::sequencer) fn update_digest(&mut self) -> Digest {
        let mut digest = self.digest;
        digest.add_words([self.position, self.attachment_count, self.acked_floor, self.group_table_bytes]);
        digest.add_words([self.groups.count_groups() as u64, self.voter_count as u64, self.has_quorum.into()]);
        digest.add_words([self.group_table_checksum.into(), self.subscriptions.get_checksum()]);
        self.outcomes.add_to_digest(&mut digest);
        self.leaves.add_to_digest(&mut digest);
        for daemons in [&self.suspended_daemons, &self.replicas.all, &self.waiting_daemons] {
            daemons.add_to_digest(&mut digest);
        }
        digest.add_words(self.replicas.holders.iterate_slots().map(u64::from));
        digest.add_words(self.acked_positions.iter().chain(&self.ring_members).copied());
        for (_, daemon) in self.iterate_daemons() {
            digest.add_words([daemon.identity.incarnation, daemon.upstream, daemon.attachment_number]);
            digest.add_words([daemon.next_origin_seq, daemon.origin_checksum.into()]);
            digest.add_words(daemon.feed.into_iter().flat_map(|feed| [feed.feeder, feed.number]));
        }
        self.digest = digest;
        digest
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use bytes::Bytes;
    use ordercast_wire::event::{MESSAGE_FRAME, VIEW_FRAME};

    use crate::base::daemon_set::{DaemonSet, Slot};
    use crate::format::descriptor::{Holders, PayloadId};
    use crate::format::item::{CLUSTER_ITEM, ORDERED_ITEM, SAFE_RELEASE_ITEM};
    use crate::format::item_index::ItemIndex;

    fn build_item(item_type: u8, position: u64, fields: &[u64], body: &'static [u8], slot: Slot) -> ItemIndex {
        let mut items = ItemIndex::default();
        items.push_frame(position, DaemonSet::from_slot(slot), item_type, fields, Bytes::from_static(body));
        items
    }

    fn build_payload_item(incarnation: u64, origin_seq: u64) -> ItemIndex {
        let (mut items, id) = (ItemIndex::default(), PayloadId { incarnation, origin_seq, checksum: 0 });
        items.push_payload(1, DaemonSet::from_slot(0), (id, 100), &Holders::default());
        items
    }

    #[test]
    fn each_field_of_an_item_changes_the_digest() {
        let items = [
            build_item(ORDERED_ITEM, 1, &[7], b"", 0),
            build_item(ORDERED_ITEM, 2, &[7], b"", 0),
            build_item(ORDERED_ITEM, 1, &[8], b"", 0),
            build_item(ORDERED_ITEM, 1, &[7], b"", 1),
            build_item(ORDERED_ITEM, 1, &[7], b"", 64),
            build_item(SAFE_RELEASE_ITEM, 1, &[7], b"", 0),
            build_item(MESSAGE_FRAME, 1, &[], b"1 text", 0),
            build_item(MESSAGE_FRAME, 1, &[], b"2 text", 0),
            build_item(MESSAGE_FRAME, 1, &[], b"1 longer text", 0),
            build_item(CLUSTER_ITEM, 1, &[], b"a long body, 1, of an event", 0),
            build_item(CLUSTER_ITEM, 1, &[], b"a long body, 2, of an event", 0),
            build_item(VIEW_FRAME, 1, &[], b"a long frame, 1, of a view", 0),
            build_item(VIEW_FRAME, 1, &[], b"a long frame, 2, of a view", 0),
            build_payload_item(1, 1),
            build_payload_item(1, 2),
            build_payload_item(2, 1),
        ];
        let hash_item = |items: &ItemIndex| items.iterate_items(0).next().unwrap().compute_hash();
        assert_eq!(BTreeSet::from_iter(items.iter().map(hash_item)).len(), items.len());
    }
}
