//! Damages one replica's sequencer, so that tests can show that the other replicas detect it.

use ordercast_wire::event::Member;

use crate::sequencer::Sequencer;

/// See [`Node::corrupt_sequencer`](crate::Node::corrupt_sequencer).
#[derive(Clone, Debug)]
pub enum Corruption {
    /// The clients of the daemon with this name vanish from their groups. Only destinations of items change.
    LostMemberships(String),
    /// Likewise through the code for a leave, which also updates the checksums of the groups.
    SpuriousLeaves(String),
    /// The first member of the group with this name has another name.
    ChangedMemberName(String),
    /// Every later item has another position.
    SkippedPosition,
    /// Every later stream and feed has another number. No item changes.
    SkippedAttachment,
}

impl Sequencer {
    pub fn apply_corruption(&mut self, corruption: &Corruption) {
        match corruption {
            Corruption::LostMemberships(name) | Corruption::SpuriousLeaves(name) => {
                let (slot, position, table_bytes) = (self.slots_by_name[name], self.position, self.group_table_bytes);
                let incarnation = self.get_daemon(slot).identity.incarnation;
                let ids = self.iterate_connection_ids(slot).filter(|&id| id != incarnation);
                let memberships = Vec::from_iter(
                    ids.flat_map(|id| self.connections[&(slot, id)].iter().map(move |group| (id, group.clone()))),
                );
                for (id, name) in memberships {
                    let table_checksum = self.group_table_checksum;
                    self.leave_group(slot, id, &name);
                    if let Corruption::LostMemberships(_) = corruption
                        && let Some(group) = self.groups.find_group_mut(name.as_bytes())
                    {
                        let difference = table_checksum.wrapping_sub(self.group_table_checksum);
                        group.membership.checksum = group.membership.checksum.wrapping_add(difference);
                        self.group_table_checksum = table_checksum;
                    }
                }
                self.effects.items.take_items();
                (self.position, self.group_table_bytes) = (position, table_bytes);
            }
            Corruption::ChangedMemberName(name) => {
                let group = self.groups.find_group_mut(name.as_bytes()).expect("the group exists");
                group.membership.members.0[Member::FIXED_BYTES] ^= 1;
            }
            Corruption::SkippedPosition => self.position += 1,
            Corruption::SkippedAttachment => self.attachment_count += 1,
        }
    }
}
