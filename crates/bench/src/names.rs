//! Checks the names of senders and group members, which the histories omit to stay small.

use hashbrown::{HashMap, HashSet};
use ordercast_wire::event::{Member, View};
use serde::{Deserialize, Serialize};

const BATCH_SIZE: usize = 256;

/// Each distinct connection id and hash of a name that one generator's clients have received.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ReceivedNames {
    distinct: HashSet<(u64, u32)>,
    /// Inserted into `distinct` in batches, so that the cache misses overlap.
    recent: Vec<(u64, u32)>,
}

fn hash_name(name: &str) -> u32 {
    rapidhash::v3::rapidhash_v3(name.as_bytes()) as u32
}

impl ReceivedNames {
    #[inline]
    pub fn record_member(&mut self, member: &Member<'_>) {
        self.recent.push((member.connection_id, hash_name(member.name)));
        if self.recent.len() == BATCH_SIZE {
            // Unlike an insertion, a lookup has no store for which the next one could wait.
            self.recent.retain(|name| !self.distinct.contains(name));
            self.distinct.extend(self.recent.drain(..));
        }
    }

    pub fn record_view(&mut self, view: &View<'_>) {
        view.changed.chain(view.snapshot).flatten().for_each(|member| self.record_member(&member));
    }
}

/// Returns a failure if a client received one of the connections in `expected_names`, by id, under another name.
pub fn check_names<'a>(
    expected_names: &HashMap<u64, String>,
    received_names: impl Iterator<Item = &'a ReceivedNames>,
) -> Option<String> {
    let misnamed: HashSet<_> = (received_names.flat_map(|names| names.distinct.iter().chain(&names.recent)))
        .filter_map(|(connection_id, hash)| expected_names.get(connection_id).filter(|name| hash_name(name) != *hash))
        .collect();
    let first_name = misnamed.iter().min()?;
    Some(format!("{} connections had a wrong name as a sender or member, among them {first_name}", misnamed.len()))
}

#[cfg(test)]
mod tests {
    use ordercast_wire::event::{Members, ViewCause};

    use super::*;

    fn check_received_names([sender, changed, snapshot]: [&str; 3], later_count: usize) -> Option<String> {
        let create_member = |connection_id, name| Member { connection_id, is_suspended: false, name };
        let (mut changed_bytes, mut snapshot_bytes) = (Vec::new(), Vec::new());
        create_member(2, changed).write(&mut changed_bytes);
        create_member(3, snapshot).write(&mut snapshot_bytes);
        let mut names = ReceivedNames::default();
        names.record_member(&create_member(1, "c1@daemon-1"));
        names.record_member(&create_member(1, sender));
        names.record_view(&View {
            position: 1,
            generation: 1,
            cause: ViewCause::Join,
            group: "depot/0",
            changed: Members(&changed_bytes),
            snapshot: Members(&snapshot_bytes),
        });
        (0..later_count).for_each(|_| names.record_member(&create_member(1, "c1@daemon-1")));
        check_names(&(1..=3).map(|id| (id, format!("c{id}@daemon-1"))).collect(), [&names].into_iter())
    }

    #[test]
    fn wrong_name_of_a_sender_or_member_is_a_failure() {
        let correct_names = ["c1@daemon-1", "c2@daemon-1", "c3@daemon-1"];
        assert_eq!(check_received_names(correct_names, BATCH_SIZE), None);
        for (index, later_count) in (0..3).flat_map(|index| [(index, 0), (index, BATCH_SIZE)]) {
            let mut names = correct_names;
            names[index] = "c1@daemon-2";
            let failure = check_received_names(names, later_count).unwrap();
            assert!(failure.starts_with("1 connections") && failure.ends_with(correct_names[index]), "{failure}");
        }
    }
}
