//! The departure that the disconnect records of all daemons share.

use super::tests::{admit_daemon, join_group, take_views};
use super::*;
use crate::format::dynamic_settings::DynamicSettings;
use crate::format::host_list::HostList;
use crate::format::record::{StateChange, encode_disconnects};
use crate::format::status::RemovalReason;
use crate::sequencer::GenerationSettings;

const DAEMON_COUNT: Slot = 128;

fn build_sequencer() -> Sequencer {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    (1..=DAEMON_COUNT).for_each(|number| _ = admit_daemon(&mut sequencer, number.into()));
    let protocol_version = MERGED_DEPARTURE_VERSION;
    sequencer.settings = GenerationSettings::new(DynamicSettings { protocol_version, ..sequencer.get_settings() });
    sequencer
}

/// Ends a new connection in `group_count` groups of its own, and returns the views of its first step.
fn count_first_views(sequencer: &mut Sequencer, (slot, connection_id): ConnectionKey, group_count: usize) -> usize {
    (0..group_count).for_each(|index| join_group(sequencer, slot, connection_id, &format!("{connection_id}-{index}")));
    sequencer.effects.items.take_items();
    sequencer.remove_connections(slot, &encode_disconnects(ViewCause::Disconnect, &[connection_id])).unwrap();
    take_views(sequencer).len()
}

#[test]
fn large_connection_and_one_beyond_the_limit_take_a_whole_first_step() {
    let mut sequencer = build_sequencer();
    assert_eq!(count_first_views(&mut sequencer, (0, 0), 2 * FIRST_STEP_COST), FIRST_STEP_COST);
    let view_counts =
        Vec::from_iter((1..70).map(|id| count_first_views(&mut sequencer, (1, id << 40), FIRST_STEP_COST)));
    let shared_count = MAX_SHARED_MEMBERSHIP_COUNT / FIRST_STEP_COST + 1;
    let divided_cost = TOTAL_FIRST_STEP_COST / usize::from(DAEMON_COUNT);
    assert_eq!(view_counts, [vec![divided_cost; shared_count], vec![FIRST_STEP_COST; 69 - shared_count]].concat());
}

/// Bug 4701. The large daemon has too many connections for the order by their sizes.
#[test]
fn small_daemon_departs_before_a_large_one_in_a_lower_slot() {
    let mut sequencer = build_sequencer();
    for (slot, connection_count) in [(5, 2 * MAX_DISCONNECT_COUNT as u64), (6, 150)] {
        for (id, index) in (0..connection_count).flat_map(|id| (0..20).map(move |index| (id, index))) {
            join_group(&mut sequencer, slot, (u64::from(slot) << 40) + id, &format!("{slot}-{id}-{index}"));
        }
        sequencer.change_state(StateChange::Remove(RemovalReason::Restart), &DaemonSet::from_slot(slot));
    }
    assert!(sequencer.is_slot_departing(6));
    (0..2 * 150 * 20 / LATER_STEP_COST + 1).for_each(|_| sequencer.continue_departures());
    assert_eq!([5, 6].map(|slot| sequencer.is_slot_departing(slot)), [true, false]);
}

#[test]
fn steady_disconnects_on_a_low_slot_starve_no_other_slot() {
    let mut sequencer = build_sequencer();
    let key = (DAEMON_COUNT - 1, 0);
    count_first_views(&mut sequencer, key, 100);
    for id in 1..=2 {
        (0..2).for_each(|offset| _ = count_first_views(&mut sequencer, (0, 2 * id + offset), LATER_STEP_COST));
        sequencer.continue_departures();
    }
    assert!(sequencer.has_departures() && !sequencer.connections.contains_key(&key));
}
