use std::collections::BTreeMap;

use ordercast_wire::event::Member;

use super::*;
use crate::format::datagram::Identity;
use crate::format::host_list::HostList;
use crate::format::routing::GroupName;
use crate::sequencer::Corruption;
use crate::sequencer::groups::Connections;

const GROUP_COUNT: u64 = 25_000;

fn join_group(sequencer: &mut Sequencer, connection_id: u64, index: u64) {
    let mut member = Vec::new();
    Member { connection_id, is_suspended: false, name: "client@daemon" }.write(&mut member);
    sequencer.join_group(0, connection_id, &member, &format!("group/{index}"));
}

/// Returns each group's encoding, and the groups of each connection.
fn describe_groups(sequencer: &Sequencer) -> (BTreeMap<GroupName, Vec<u8>>, Connections) {
    let mut cursor = sequencer.groups.create_cursor();
    let names = std::iter::from_fn(|| sequencer.groups.advance_cursor(&mut cursor));
    let encode_group =
        |name: GroupName| (name.clone(), postcard::to_stdvec(&sequencer.groups.find_group(&name)).unwrap());
    (names.map(encode_group).collect(), sequencer.connections.clone())
}

#[test]
fn import_equals_the_table_at_the_end_of_the_export() {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    sequencer.admit_daemon(Identity::build_for_test(9));
    (0..GROUP_COUNT).for_each(|index| join_group(&mut sequencer, 1, index));
    let mut random = fastrand::Rng::with_seed(1);
    let mut importer = Sequencer::new(0, 0, HostList::new(&[]));
    sequencer.begin_export();
    let mut step_count = 0;
    // An export continues after it was current, for the learners that are behind.
    for _ in 0..2 {
        loop {
            for _ in 0..1000 {
                // Leaves delete groups, and joins extend, create and recreate them. The table outgrows its first shard.
                sequencer.leave_group(0, 1, &format!("group/{}", random.u64(..GROUP_COUNT)));
                join_group(&mut sequencer, random.u64(1..=2), random.u64(..20 * GROUP_COUNT));
                join_group(&mut sequencer, 3, random.u64(..100));
            }
            let (chunks, is_current) = sequencer.continue_export();
            chunks.iter().for_each(|chunk| importer.import_groups(chunk).unwrap());
            step_count += 1;
            if is_current {
                break;
            }
        }
        assert!(step_count > 3, "{step_count} steps");
        assert!(describe_groups(&importer) == describe_groups(&sequencer));
        assert_eq!(importer.group_table_checksum, sequencer.group_table_checksum);
    }
}

#[test]
fn learner_rejects_a_table_that_lacks_a_group_or_has_a_changed_one() {
    let corruptions: [fn(&mut Sequencer); 2] = [
        |sequencer| _ = sequencer.groups.remove_group(b"group/0"),
        |sequencer| sequencer.apply_corruption(&Corruption::ChangedMemberName("group/0".into())),
    ];
    for corrupt_table in corruptions.map(Some).into_iter().chain([None]) {
        let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
        sequencer.admit_daemon(Identity::build_for_test(9));
        (0..3).for_each(|index| join_group(&mut sequencer, 1, index));
        corrupt_table.into_iter().for_each(|corrupt_table| corrupt_table(&mut sequencer));
        let mut importer = Sequencer::new(0, 0, HostList::new(&[]));
        sequencer.begin_export();
        let result = sequencer.continue_export().0.iter().try_for_each(|chunk| importer.import_groups(chunk));
        assert_eq!(result.and_then(|()| sequencer.take_groups(&mut importer)).is_ok(), corrupt_table.is_none());
    }
}
