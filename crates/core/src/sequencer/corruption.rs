//! Damages one replica's sequencer, so that tests can show that the other replicas detect it.

use super::Sequencer;

/// See [`Node::corrupt_sequencer`](crate::Node::corrupt_sequencer).
#[derive(Clone, Debug)]
pub enum Corruption {
    /// The clients of the daemon with this name leave their groups without a view. Only destinations of items change.
    LostMemberships(String),
    /// Every later item has another position.
    SkippedPosition,
    /// Every later stream and feed has another number. No item changes.
    SkippedAttachment,
}

impl Sequencer {
    pub fn apply_corruption(&mut self, corruption: &Corruption) {
        match corruption {
            Corruption::LostMemberships(name) => {
                let (slot, position, table_bytes) = (self.slots_by_name[name], self.position, self.group_table_bytes);
                let incarnation = self.get_daemon(slot).identity.incarnation;
                let ids = self.iterate_connection_ids(slot).filter(|&id| id != incarnation);
                let memberships = Vec::from_iter(
                    ids.flat_map(|id| self.connections[&(slot, id)].iter().map(move |group| (id, group.clone()))),
                );
                let position_sums = self.position_sums.clone();
                memberships.into_iter().for_each(|(id, group)| self.leave_group(slot, id, &group));
                self.effects.items.clear();
                (self.position, self.group_table_bytes, self.position_sums) = (position, table_bytes, position_sums);
            }
            Corruption::SkippedPosition => self.position += 1,
            Corruption::SkippedAttachment => self.attachment_count += 1,
        }
    }
}
