use super::*;
use crate::format::datagram::Identity;
use crate::format::host_list::HostList;
use crate::format::record::{ControlRecord, RingChange};
use crate::format::status::{ReformationReason, SuspensionReason};

const LEAF: u64 = 9;

/// The ring members have the incarnations from 1 to `member_count`. Member 1 serves [`LEAF`].
fn build_sequencer(member_count: u64) -> Sequencer {
    let mut sequencer = Sequencer::new(1, 0, HostList::new(&[]));
    for incarnation in (1..=member_count).chain([LEAF]) {
        sequencer.apply_control(ControlRecord::Admit(Identity {
            name: format!("d{incarnation}"),
            ..Identity::build_for_test(incarnation)
        }));
    }
    let (members, reason) = (Vec::from_iter(1..=member_count), ReformationReason::Promotion);
    sequencer.apply_control(ControlRecord::RingChange(RingChange { epoch: 1, reason, members, retired: Vec::new() }));
    move_leaf(&mut sequencer, 1);
    sequencer
}

fn move_leaf(sequencer: &mut Sequencer, upstream: u64) {
    sequencer.attach_daemon(sequencer.find_slot(LEAF).unwrap(), upstream);
}

/// Adds a checkpoint, and then the reports of `differing` and of `matching`.
fn run_checkpoint(sequencer: &mut Sequencer, differing: &[u64], matching: &[u64]) {
    sequencer.apply_control(ControlRecord::Checkpoint(sequencer.checkpoints.number + 1));
    for &incarnation in differing.iter().chain(matching) {
        let mut report = sequencer.checkpoints.build_report(incarnation).unwrap();
        if differing.contains(&incarnation) {
            report.digest.add_word(1);
        }
        sequencer.apply_control(ControlRecord::ReportDigest(report));
    }
}

fn list_incarnations(sequencer: &Sequencer) -> Vec<u64> {
    sequencer.iterate_daemons().map(|(_, daemon)| daemon.identity.incarnation).collect()
}

#[test]
fn replica_is_removed_only_once_a_majority_has_matched_at_its_checkpoint_or_later() {
    let mut sequencer = build_sequencer(5);
    run_checkpoint(&mut sequencer, &[], &[1, 2, 3, 4, 5]);
    run_checkpoint(&mut sequencer, &[1], &[2, 3]);
    assert_eq!(list_incarnations(&sequencer), [1, 2, 3, 4, 5, LEAF]);
    run_checkpoint(&mut sequencer, &[], &[4]);
    assert_eq!(list_incarnations(&sequencer), [2, 3, 4, 5]);
    assert!(sequencer.find_divergence(2).is_none());
}

#[test]
fn former_leaf_is_removed_unless_a_matching_report_covers_its_stream() {
    for (is_covered, expected_incarnations) in [(true, &[2, 3, LEAF][..]), (false, &[2, 3])] {
        let mut sequencer = build_sequencer(3);
        run_checkpoint(&mut sequencer, &[], &[1, 2, 3]);
        move_leaf(&mut sequencer, 2);
        run_checkpoint(&mut sequencer, &[], if is_covered { &[1, 2, 3] } else { &[2, 3] });
        run_checkpoint(&mut sequencer, &[1], &[2, 3]);
        assert_eq!(list_incarnations(&sequencer), expected_incarnations);
    }
}

#[test]
fn former_leaf_of_a_lost_replica_gets_a_sum_unless_a_matching_report_covers_its_stream() {
    for is_covered in [true, false] {
        let mut sequencer = build_sequencer(3);
        run_checkpoint(&mut sequencer, &[], &[1, 2, 3]);
        move_leaf(&mut sequencer, 2);
        run_checkpoint(&mut sequencer, &[], if is_covered { &[1, 2, 3] } else { &[2, 3] });
        let leaf_slot = sequencer.find_slot(LEAF).unwrap();
        sequencer.effects.items.take_items();
        sequencer.end_replication(sequencer.find_slot(1).unwrap());
        let items = sequencer.effects.items.iterate_items(0).filter(|item| item.destinations.contains(leaf_slot));
        assert_eq!(items.count(), usize::from(!is_covered));
    }
}

#[test]
fn sequencer_has_diverged_once_half_of_the_ring_differs_and_removes_no_daemon() {
    for (member_count, differing) in [(2, &[2][..]), (3, &[2, 3]), (4, &[2, 3]), (5, &[2, 3, 4])] {
        let mut sequencer = build_sequencer(member_count);
        run_checkpoint(&mut sequencer, &differing[1..], &[1]);
        assert!(sequencer.find_divergence(1).is_none());
        run_checkpoint(&mut sequencer, &differing[..1], &[]);
        assert!(sequencer.find_divergence(1) == Some(Divergence::Unreported));
        run_checkpoint(&mut sequencer, &[], &[1]);
        assert!(sequencer.find_divergence(1) == Some(Divergence::Reported));
        assert_eq!(list_incarnations(&sequencer).len() as u64, member_count + 1);
    }
}

#[test]
fn verdict_remains_after_the_differing_members_have_left_the_ring() {
    for differing in [&[2][..], &[2, 3]] {
        let mut sequencer = build_sequencer(3);
        run_checkpoint(&mut sequencer, differing, &[]);
        let is_diverged = differing.len() == 2;
        assert_eq!(sequencer.find_divergence(1).is_some(), is_diverged);
        let (members, retired, reason) = (vec![1], Vec::new(), ReformationReason::TokenTimeout);
        sequencer.apply_control(ControlRecord::RingChange(RingChange { epoch: 2, reason, members, retired }));
        assert!(sequencer.find_divergence(1) == is_diverged.then_some(Divergence::Reported));
    }
}

#[test]
fn copy_decides_no_verdict_until_a_checkpoint_has_confirmed_it() {
    for is_confirmed in [true, false] {
        let mut sequencer = build_sequencer(3);
        run_checkpoint(&mut sequencer, &[], &[1, 2, 3]);
        let (members, retired, reason) = (vec![1, 2, LEAF], vec![3], ReformationReason::GracefulStop);
        sequencer.apply_control(ControlRecord::RingChange(RingChange { epoch: 2, reason, members, retired }));
        run_checkpoint(&mut sequencer, &[], if is_confirmed { &[1, 2, LEAF] } else { &[1, LEAF] });
        run_checkpoint(&mut sequencer, &[2], &[1, LEAF]);
        assert_eq!(sequencer.find_slot(2).is_none(), is_confirmed);
        assert_eq!(sequencer.find_divergence(1).is_none(), is_confirmed);
    }
}

#[test]
fn ring_member_is_removed_only_once_it_has_left_the_ring_whatever_the_reason() {
    use RemovalReason::{PayloadLost, RemovalTimeout, RetentionLimit, UpstreamDiverged};
    for reason in [RetentionLimit, RemovalTimeout, PayloadLost, UpstreamDiverged] {
        let mut sequencer = build_sequencer(5);
        let slots = [2, 3, 4, LEAF].map(|incarnation| sequencer.find_slot(incarnation).unwrap());
        let attachments = Vec::from(slots.map(|slot| sequencer.get_attachment(slot)));
        for change in [StateChange::Suspend(SuspensionReason::PayloadUnavailable), StateChange::Remove(reason)] {
            sequencer.apply_control(ControlRecord::ChangeState(change, attachments.clone()));
        }
        assert_eq!(list_incarnations(&sequencer), [1, 2, 3, 4, 5], "{reason:?}");
        assert!(slots[..3].iter().all(|&slot| sequencer.is_due_for_removal(slot)), "{reason:?}");
        let (members, retired, reason) = (vec![1, 5], vec![2, 3, 4], ReformationReason::GracefulStop);
        sequencer.apply_control(ControlRecord::RingChange(RingChange { epoch: 2, reason, members, retired }));
        assert_eq!(list_incarnations(&sequencer), [1, 5]);
    }
}
