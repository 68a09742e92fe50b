use super::*;
use crate::Host;
use crate::format::datagram::Identity;
use crate::format::record::ControlRecord;
use crate::format::tail::ActiveHosts;

const OLD_GENERATION: u64 = 7;

fn build_hosts() -> HostList {
    HostList::new(&Vec::from_iter((0..5).map(|index| Host { name: format!("daemon{index}"), address: None })))
}

/// Each pair is an id and a change position. Hosts 0 to 2 are active.
fn build_end(held: (u64, u64), released: (u64, u64)) -> StreamEnd {
    let [held, released] = [held, released].map(|(id, change_position)| SafePrefix { id, change_position });
    let active_hosts = Some(ActiveHosts { hosts_digest: build_hosts().digest, indexes: (0..3).collect() });
    StreamEnd { generation: OLD_GENERATION, held, released, active_hosts, is_suspended: false, has_recipients: true }
}

fn build_cut(id: u64) -> TailCut {
    TailCut { generation: OLD_GENERATION, prefix: SafePrefix { id, change_position: 0 } }
}

fn build_vote(held_id: u64) -> TailVote {
    TailVote::StreamEnd(build_end((held_id, 0), (0, 0)))
}

fn acknowledge_items(sequencer: &mut Sequencer, slots: &[Slot]) {
    let acks = slots.iter().map(|&slot| (slot, sequencer.position, sequencer.position)).collect();
    sequencer.apply_control(ControlRecord::Acknowledge(acks));
}

fn admit_voter(sequencer: &mut Sequencer, vote: TailVote) {
    let slot = sequencer.iterate_daemons().count() as Slot;
    let mut identity = Identity::build_for_test(slot.into());
    identity.hosts_digest = sequencer.hosts.digest;
    *identity.tail_vote = vote;
    sequencer.admit_daemon(identity);
    acknowledge_items(sequencer, &[slot]);
}

fn propose_cut(votes: impl IntoIterator<Item = TailVote>) -> Sequencer {
    let mut sequencer = Sequencer::new(OLD_GENERATION + 1, 0, build_hosts());
    votes.into_iter().for_each(|vote| admit_voter(&mut sequencer, vote));
    let slots = Vec::from_iter(sequencer.all_daemons.iterate_slots());
    acknowledge_items(&mut sequencer, &slots);
    sequencer.apply_control(ControlRecord::ProposeTail);
    sequencer
}

fn get_committed_cut(sequencer: &Sequencer) -> Option<TailCut> {
    match sequencer.tail_decision {
        TailDecision::Committed(cut) => Some(cut),
        _ => None,
    }
}

#[test]
fn lagging_vote_lowers_the_cut_to_the_last_release_only_if_its_daemon_is_active() {
    let (latest, lagging) = (build_end((30, 20), (10, 5)), build_end((15, 5), (0, 0)));
    for (lagging_name, expected_prefix) in [("daemon1", latest.released), ("daemon3", latest.held)] {
        let votes = [("daemon0", &latest), (lagging_name, &lagging)];
        assert_eq!(
            compute_prefix(&build_hosts(), &votes, TAIL_EXCHANGE_VERSION),
            Some(expected_prefix),
            "{lagging_name}"
        );
    }
}

#[test]
fn cut_is_committed_once_a_quorum_has_acknowledged_it() {
    let mut sequencer = propose_cut([build_vote(9), build_vote(8), TailVote::Blank]);
    acknowledge_items(&mut sequencer, &[0, 1]);
    assert_eq!(get_committed_cut(&sequencer), None);
    acknowledge_items(&mut sequencer, &[2]);
    assert_eq!(get_committed_cut(&sequencer), Some(build_cut(8)));
}

#[test]
fn accepted_cut_replaces_the_computed_one() {
    let mut sequencer = propose_cut([build_vote(9), TailVote::Accepted(build_cut(4)), build_vote(8)]);
    acknowledge_items(&mut sequencer, &[0, 1, 2]);
    assert_eq!(get_committed_cut(&sequencer), Some(build_cut(4)));
}

#[test]
fn daemon_with_another_cut_or_generation_is_no_part_of_the_quorum() {
    let other_end = StreamEnd { generation: 1, ..build_end((9, 0), (0, 0)) };
    for vote in [TailVote::Accepted(build_cut(4)), TailVote::StreamEnd(other_end), TailVote::Abstention] {
        let mut sequencer = propose_cut([build_vote(9), build_vote(9), build_vote(9)]);
        admit_voter(&mut sequencer, vote.clone());
        acknowledge_items(&mut sequencer, &[0, 1, 3]);
        assert_eq!(get_committed_cut(&sequencer), None, "{vote:?}");
        acknowledge_items(&mut sequencer, &[2]);
        assert_eq!(get_committed_cut(&sequencer), Some(build_cut(9)), "{vote:?}");
    }
}

#[test]
fn running_generation_decides_no_cut_for_itself() {
    let mut sequencer = Sequencer::new(OLD_GENERATION, 0, build_hosts());
    (0..5).for_each(|_| admit_voter(&mut sequencer, build_vote(9)));
    assert!(sequencer.has_quorum && !sequencer.is_collecting_tail_votes());
}
