use ordercast_wire::event::{Member, VIEW_FRAME, View};
use ordercast_wire::frame::split_frame;

use super::*;
use crate::format::datagram::Identity;
use crate::format::dynamic_settings::DynamicSettings;
use crate::format::host_list::HostList;
use crate::format::item::CLUSTER_ITEM;
use crate::format::record::{ControlRecord, StateChange, encode_disconnects};
use crate::format::status::{RemovalReason, SuspensionReason};
use crate::format::version::{SUPPORTED_VERSIONS, decode_versioned};
use crate::sequencer::GenerationSettings;

const GROUP_COUNT: usize = 20_000;
const LARGE_ID: u64 = 1 << 40;
const OBSERVER_ID: u64 = 2 << 40;

pub(super) fn admit_daemon(sequencer: &mut Sequencer, number: u64) -> Slot {
    sequencer.admit_daemon(Identity::build_for_test(number));
    sequencer.find_slot(number).unwrap()
}

pub(super) fn join_group(sequencer: &mut Sequencer, slot: Slot, connection_id: u64, name: &str) {
    let mut member = Vec::new();
    Member { connection_id, is_suspended: false, name: "client@daemon" }.write(&mut member);
    sequencer.join_group(slot, connection_id, &member, name);
}

/// `OBSERVER_ID` on slot 0 and `LARGE_ID` on slot 1 are members of the same `GROUP_COUNT` groups.
fn build_sequencer() -> Sequencer {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    for (number, connection_id) in [(1, OBSERVER_ID), (2, LARGE_ID)] {
        let slot = admit_daemon(&mut sequencer, number);
        (0..GROUP_COUNT).for_each(|index| join_group(&mut sequencer, slot, connection_id, &format!("g{index:05}")));
    }
    sequencer.effects.items.take_items();
    sequencer
}

/// Takes the new items, and returns the group and the cause of each view among them.
pub(super) fn take_views(sequencer: &mut Sequencer) -> Vec<(String, ViewCause)> {
    let mut views = Vec::new();
    for item in sequencer.effects.items.take_items().iterate_items(0) {
        let mut frame = Vec::new();
        item.write(&mut frame, &[]);
        frame.truncate(frame.len() - size_of::<u32>());
        if let Ok((VIEW_FRAME, body)) = split_frame(&frame) {
            views.push(View::decode(body).map(|view| (view.group.to_owned(), view.cause)).unwrap());
        }
    }
    views
}

/// Runs the remaining steps, and returns their views.
fn take_later_views(sequencer: &mut Sequencer) -> Vec<(String, ViewCause)> {
    let mut views = Vec::new();
    while sequencer.has_departures() {
        sequencer.apply_control(ControlRecord::ContinueDepartures);
        let step_views = take_views(sequencer);
        assert!(step_views.len() <= LATER_STEP_COST, "{} views in one step", step_views.len());
        views.extend(step_views);
    }
    views
}

fn list_expected_views(cause: ViewCause) -> Vec<(String, ViewCause)> {
    (0..GROUP_COUNT).map(|index| (format!("g{index:05}"), cause)).collect()
}

#[test]
fn suspension_and_resumption_emit_no_item_for_a_group() {
    let mut sequencer = build_sequencer();
    for change in [StateChange::Suspend(SuspensionReason::Silent), StateChange::Resume] {
        let previous_position = sequencer.position;
        sequencer.change_state(change, &DaemonSet::from_slot(1));
        assert!(sequencer.position - previous_position > GROUP_COUNT as u64);
        assert!(sequencer.effects.items.take_items().count_items() < 10);
    }
}

#[test]
fn disconnect_keeps_its_cause_when_the_daemon_is_removed_between_its_steps() {
    let mut sequencer = build_sequencer();
    sequencer.remove_connections(1, &encode_disconnects(ViewCause::SlowReader, &[LARGE_ID])).unwrap();
    let mut views = take_views(&mut sequencer);
    assert_eq!(views.len(), FIRST_STEP_COST);
    sequencer.change_state(StateChange::Remove(RemovalReason::RemovalTimeout), &DaemonSet::from_slot(1));
    assert_eq!(take_views(&mut sequencer), [(DAEMON_GROUP.to_owned(), ViewCause::DaemonFailed)]);
    views.extend(take_later_views(&mut sequencer));
    assert!(views == list_expected_views(ViewCause::SlowReader));
}

#[test]
fn slot_of_a_removed_daemon_gets_no_message_and_is_reused_after_the_last_step() {
    let mut sequencer = build_sequencer();
    sequencer.change_state(StateChange::Remove(RemovalReason::GracefulStop), &DaemonSet::from_slot(1));
    let mut views = take_views(&mut sequencer);
    assert_eq!(views.remove(0), (DAEMON_GROUP.to_owned(), ViewCause::DaemonStopped));
    let destinations = sequencer.route_message(crate::format::routing::Route::from_names(0, b"\x06g19999"));
    assert_eq!(Vec::from_iter(destinations.iterate_slots()), [0]);
    assert_eq!(admit_daemon(&mut sequencer, 3), 2);
    sequencer.effects.items.take_items();
    views.extend(take_later_views(&mut sequencer));
    assert!(views == list_expected_views(ViewCause::DaemonStopped));
    assert_eq!(admit_daemon(&mut sequencer, 4), 1);
}

#[test]
fn join_follows_the_removal_of_ended_connections_from_its_group() {
    let mut sequencer = build_sequencer();
    sequencer.remove_connections(1, &encode_disconnects(ViewCause::Disconnect, &[LARGE_ID])).unwrap();
    sequencer.effects.items.take_items();
    join_group(&mut sequencer, 1, LARGE_ID + 1, "g19999");
    assert_eq!(
        take_views(&mut sequencer),
        [ViewCause::Disconnect, ViewCause::Join].map(|cause| ("g19999".into(), cause))
    );
    assert!(take_later_views(&mut sequencer).iter().all(|(group, _)| group != "g19999"));
}

#[test]
fn safe_message_follows_the_removal_of_ended_connections_from_its_group() {
    let mut sequencer = build_sequencer();
    sequencer.change_state(StateChange::Remove(RemovalReason::GracefulStop), &DaemonSet::from_slot(1));
    let mut body = Vec::new();
    Member { connection_id: OBSERVER_ID, is_suspended: false, name: "client@daemon" }.write(&mut body);
    ordercast_wire::request::Content::write(&mut body, ordercast_wire::request::Service::Safe, &["g19999"], b"");
    sequencer.defer_record(0, OBSERVER_ID, crate::format::record::RecordType::Message, body.into(), true);
    sequencer.effects.items.take_items();
    (sequencer.has_quorum, sequencer.acked_floor) = (true, sequencer.position);
    sequencer.release_safe_messages();
    assert_eq!(take_views(&mut sequencer), [("g19999".into(), ViewCause::DaemonStopped)]);
}

/// Runs the remaining steps. Returns each update since the last call, with its slot and the number of views that follow it.
fn take_updates(sequencer: &mut Sequencer) -> Vec<(Slot, DepartureUpdate, usize)> {
    while sequencer.has_departures() {
        sequencer.apply_control(ControlRecord::ContinueDepartures);
    }
    let mut updates = Vec::new();
    for item in sequencer.effects.items.take_items().iterate_items(0) {
        let mut frame = Vec::new();
        item.write(&mut frame, &[]);
        frame.truncate(frame.len() - size_of::<u32>());
        match split_frame(&frame).unwrap() {
            (VIEW_FRAME, _) => updates.iter_mut().for_each(|(_, _, view_count)| *view_count += 1),
            (CLUSTER_ITEM, body) => {
                if let Ok(ClusterItem::Departure(update)) = decode_versioned(&body[8..], SUPPORTED_VERSIONS) {
                    updates.push((item.destinations.iterate_slots().next().unwrap(), update, 0));
                }
            }
            _ => {}
        }
    }
    updates
}

#[test]
fn only_a_connection_with_remaining_groups_keeps_its_name_until_the_last_view() {
    let mut sequencer = build_sequencer();
    let ids = [LARGE_ID - 1, LARGE_ID, LARGE_ID + 1];
    sequencer.remove_connections(1, &encode_disconnects(ViewCause::Disconnect, &ids)).unwrap();
    let expected_updates = [
        (1, DepartureUpdate::Incomplete(vec![LARGE_ID]), GROUP_COUNT - FIRST_STEP_COST),
        (1, DepartureUpdate::Complete(vec![LARGE_ID]), 0),
    ];
    assert_eq!(take_updates(&mut sequencer), expected_updates);
}

#[test]
fn only_the_successor_of_a_removed_daemon_waits_for_its_last_view() {
    for has_disconnected in [false, true] {
        let mut sequencer = build_sequencer();
        if has_disconnected {
            sequencer.remove_connections(1, &encode_disconnects(ViewCause::Disconnect, &[LARGE_ID])).unwrap();
            sequencer.effects.items.take_items();
        }
        let name = sequencer.get_daemon(1).identity.name.clone();
        sequencer.change_state(StateChange::Remove(RemovalReason::RemovalTimeout), &DaemonSet::from_slot(1));
        admit_daemon(&mut sequencer, 3);
        sequencer.admit_daemon(Identity { name, offer_position: sequencer.position, ..Identity::build_for_test(4) });
        let slot = sequencer.find_slot(4).unwrap();
        // The successor's own join is one more view.
        let expected_updates = [
            (slot, DepartureUpdate::Predecessor { is_departing: true }, GROUP_COUNT - FIRST_STEP_COST + 1),
            (slot, DepartureUpdate::Predecessor { is_departing: false }, 0),
        ];
        assert_eq!(take_updates(&mut sequencer), expected_updates);
    }
}

#[test]
fn connection_in_one_group_does_not_wait_for_the_others_of_its_record() {
    let mut sequencer = build_sequencer();
    join_group(&mut sequencer, 1, LARGE_ID + 1, "roster");
    sequencer.remove_connections(1, &encode_disconnects(ViewCause::Disconnect, &[LARGE_ID, LARGE_ID + 1])).unwrap();
    let later_view_count = GROUP_COUNT - FIRST_STEP_COST - (LATER_STEP_COST - 1);
    assert_eq!(take_updates(&mut sequencer)[1], (1, DepartureUpdate::Complete(vec![LARGE_ID + 1]), later_view_count));
}

#[test]
fn suspended_daemons_that_restart_together_share_their_views_from_version_9() {
    const DAEMON_COUNT: u64 = 100;
    const SHARED_GROUP_COUNT: usize = 200;
    let count_views = |protocol_version| {
        let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
        for number in 1..=DAEMON_COUNT + 1 {
            let slot = admit_daemon(&mut sequencer, number);
            (0..SHARED_GROUP_COUNT)
                .for_each(|index| join_group(&mut sequencer, slot, number << 40, &format!("g{index}")));
        }
        sequencer.settings = GenerationSettings::new(DynamicSettings { protocol_version, ..sequencer.get_settings() });
        let slots = DaemonSet::from_iter(1..=DAEMON_COUNT as Slot);
        sequencer.change_state(StateChange::Suspend(SuspensionReason::Silent), &slots);
        sequencer.effects.items.take_items();
        for slot in slots.iterate_slots() {
            sequencer.change_state(StateChange::Remove(RemovalReason::Restart), &DaemonSet::from_slot(slot));
        }
        let views = [take_views(&mut sequencer), take_later_views(&mut sequencer)].concat();
        assert!((0..SHARED_GROUP_COUNT).all(|index| sequencer.count_members(format!("g{index}").as_bytes()) == 1));
        views.iter().filter(|(group, _)| group != DAEMON_GROUP).count()
    };
    assert_eq!(count_views(8), DAEMON_COUNT as usize * SHARED_GROUP_COUNT);
    assert!(count_views(9) < count_views(8) / 10, "{} views", count_views(9));
}
