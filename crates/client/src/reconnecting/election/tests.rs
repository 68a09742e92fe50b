//! Runs candidates in virtual time, with stalls in each of the three steps: submission, delivery and execution.

use std::collections::VecDeque;

use super::*;
use crate::Member;

const LEASE_MS: u64 = 300;

enum Item {
    Message(Vec<u8>),
    View(ViewCause),
}

struct Candidate {
    election: Election,
    connection_id: u64,
    outbox: VecDeque<Item>,
    /// `None` until the join is ordered.
    log_index: Option<usize>,
    stalled_until_ms: [u64; 3],
    /// How much longer a safe message takes than an agreed one.
    safe_delay_ms: u64,
}

fn create_member(connection_id: u64) -> Member {
    Member { connection_id, is_suspended: false, name: String::new() }
}

fn list_members(log: &[(u64, Item)]) -> Vec<Member> {
    let mut members = Vec::new();
    for (connection_id, item) in log {
        match item {
            Item::View(ViewCause::Join) => members.push(create_member(*connection_id)),
            Item::View(_) => members.retain(|member| member.connection_id != *connection_id),
            Item::Message(_) => {}
        }
    }
    members
}

/// Does what a daemon does with a safe claim, if it knows no more than `log`.
fn assign_token(claim: &[u8], log: &[(u64, Item)]) -> Vec<u8> {
    let decode_token = |(_, item): &(u64, Item)| match item {
        Item::Message(payload) => Some(LeaseMessage::decode(payload)?.token),
        Item::View(_) => None,
    };
    let token = log.iter().filter_map(decode_token).max().unwrap_or(0) + RESERVED_TOKEN_COUNT;
    LeaseMessage { token, ..LeaseMessage::decode(claim).unwrap() }.encode()
}

/// Returns the state of connection 1, which may claim the token 100 at once, in an election with connection 2.
fn create_election(lease: Duration) -> Election {
    Election {
        next_send_at: Some(Duration::ZERO),
        member_ids: [1, 2].into(),
        highest_token: 99,
        ..Election::new(lease)
    }
}

impl Candidate {
    fn new(connection_id: u64) -> Self {
        let (election, outbox) = (Election::new(Duration::from_millis(LEASE_MS)), [Item::View(ViewCause::Join)].into());
        Self { election, connection_id, outbox, log_index: None, stalled_until_ms: [0; 3], safe_delay_ms: 0 }
    }

    fn run_step(&mut self, now_ms: u64, log: &mut Vec<(u64, Item)>) -> Vec<Transition> {
        let (now, own_id) = (Duration::from_millis(now_ms), self.connection_id);
        let [can_submit, can_receive, can_run] = self.stalled_until_ms.map(|end_ms| now_ms >= end_ms);
        if can_submit && !self.outbox.is_empty() {
            self.log_index.get_or_insert(log.len());
            log.extend(self.outbox.drain(..).map(|item| (own_id, item)));
        }
        if !can_run {
            return Vec::new();
        }
        let mut transitions = Vec::from_iter(self.election.expire_term(now));
        let first_index = self.log_index.filter(|_| can_receive).unwrap_or(log.len());
        for (index, (sender_id, item)) in (first_index..).zip(&log[first_index..]) {
            self.log_index = Some(log.len());
            match *item {
                Item::Message(ref payload) => {
                    transitions.extend(self.election.handle_message(payload, *sender_id, own_id, now));
                }
                Item::View(cause) => {
                    let changed = vec![create_member(*sender_id)];
                    let snapshot = if *sender_id == own_id { list_members(&log[..=index]) } else { Vec::new() };
                    let view = View { position: 0, generation: 0, cause, group: String::new(), changed, snapshot };
                    self.election.handle_view(&view, own_id, now);
                }
            }
        }
        let is_safe = self.election.get_service() == Service::Safe;
        let delay_ms = if is_safe { self.safe_delay_ms } else { 0 };
        self.election.send_if_due(now, |payload| {
            self.stalled_until_ms[0] = self.stalled_until_ms[0].max(now_ms + delay_ms);
            let received_items = &log[..self.log_index.unwrap_or(0)];
            let payload = if is_safe { assign_token(payload, received_items) } else { payload.to_vec() };
            self.outbox.push_back(Item::Message(payload));
            true
        });
        transitions
    }
}

#[test]
fn terms_never_overlap_and_tokens_increase() {
    run_random_schedules(0);
}

#[test]
fn terms_never_overlap_and_tokens_increase_with_slow_claims() {
    run_random_schedules(50);
}

fn run_random_schedules(safe_delay_ms: u64) {
    let create_candidate = |id| Candidate { safe_delay_ms, ..Candidate::new(id) };
    let mut term_count = 0;
    for seed in 0..200 {
        let mut random = fastrand::Rng::with_seed(seed);
        let mut candidates: Vec<_> = (0..1 + seed % 4).map(create_candidate).collect();
        let (mut log, mut last_token) = (Vec::new(), 0);
        // A candidate whose daemon has failed may not know of it, and keeps its term until the expiry.
        let mut removed_elections = Vec::new();
        for now_ms in 0..40_000 {
            let index = random.usize(..candidates.len());
            match random.u32(..if now_ms < 35_000 { 1500 } else { 1 }) {
                1..=6 => candidates[index].stalled_until_ms[random.usize(..3)] = now_ms + random.u64(..3 * LEASE_MS),
                7 => {
                    let cause = random.choice([ViewCause::Disconnect, ViewCause::DaemonFailed]).unwrap();
                    log.push((candidates[index].connection_id, Item::View(cause)));
                    let successor = create_candidate(10 + now_ms);
                    let removed = std::mem::replace(&mut candidates[index], successor);
                    removed_elections.extend((cause == ViewCause::DaemonFailed).then_some(removed.election));
                }
                _ => {}
            }
            for transition in candidates.iter_mut().flat_map(|candidate| candidate.run_step(now_ms, &mut log)) {
                assert!(now_ms < 38_000, "seed {seed}: {transition:?} at {now_ms} ms, without a fault");
                if let Transition::Elected(token) = transition {
                    assert!(token > last_token, "seed {seed}: token {token} follows {last_token}");
                    (last_token, term_count) = (token, term_count + 1);
                }
            }
            let now = Duration::from_millis(now_ms);
            let elections = candidates.iter().map(|candidate| &candidate.election).chain(&removed_elections);
            let leader_count = elections.filter_map(|election| election.get_token(now)).count();
            assert!(leader_count == 1 || leader_count == 0 && now_ms < 38_000, "seed {seed}: {leader_count} leaders");
        }
    }
    assert!(term_count > 2000, "only {term_count} terms");
}

#[test]
fn successor_of_a_paused_leader_starts_within_one_lease() {
    for pause_ms in 1000..1060 {
        let mut candidates = [0, 1, 2].map(Candidate::new);
        let (mut log, mut transitions) = (Vec::new(), Vec::new());
        for now_ms in 0..pause_ms + LEASE_MS + 5 {
            if now_ms == pause_ms {
                candidates[0].stalled_until_ms = [u64::MAX, u64::MAX, 0];
            }
            transitions.extend(candidates.iter_mut().flat_map(|candidate| candidate.run_step(now_ms, &mut log)));
        }
        use Transition::{Deposed, Elected};
        assert!(matches!(transitions[..], [Elected(old), Deposed(_), Elected(new)] if new > old), "{transitions:?}");
    }
}

#[test]
fn denied_claim_and_denied_renewal_are_repeated() {
    let to_time = Duration::from_millis;
    let try_send = |election: &mut Election, now_ms| {
        let mut sent_payload = None;
        election.send_if_due(to_time(now_ms), |payload| sent_payload.replace(payload.to_vec()).is_none());
        sent_payload
    };
    let mut election = create_election(to_time(1000));
    assert!(try_send(&mut election, 0).is_some());
    election.handle_denial(to_time(100));
    assert_eq!(try_send(&mut election, 1099), None);
    let claim = try_send(&mut election, 1100).unwrap();
    assert_eq!(election.handle_message(&claim, 1, 1, to_time(1200)), Some(Transition::Elected(100)));

    assert!(try_send(&mut election, 1300).is_some());
    election.handle_denial(to_time(1350));
    assert!(try_send(&mut election, 1500).is_some());
    assert_eq!([1999, 2000].map(|now_ms| election.get_token(to_time(now_ms))), [Some(100), None]);
}

#[test]
fn repeated_token_of_a_rival_ends_the_term() {
    let (lease, now) = (Duration::from_secs(1), Duration::ZERO);
    let encode_message = |token| LeaseMessage { token, lease }.encode();
    for rival_token in [1, 1000] {
        let mut election = create_election(lease);
        election.send_if_due(now, |_| true);
        let transitions = [(1, 100), (2, 500), (2, rival_token), (2, rival_token)]
            .map(|(sender_id, token)| election.handle_message(&encode_message(token), sender_id, 1, now));
        assert_eq!(transitions, [Some(Transition::Elected(100)), None, None, Some(Transition::Deposed(100))]);
    }
}

#[test]
fn candidate_with_unread_events_claims_only_while_it_keeps_receiving() {
    let mut election = create_election(Duration::from_secs(1));
    let deferrals = [0, 1300, 2600, 2700, 2800].map(|now_ms| election.defer_claim(Duration::from_millis(now_ms)));
    assert_eq!(deferrals, [true, true, true, true, false]);
}

#[test]
fn each_exit_of_a_leader_gives_a_successor_at_once() {
    let mut candidates: Vec<_> = (0..4).map(Candidate::new).collect();
    let (mut log, mut exit_times_ms) = (Vec::new(), Vec::new());
    for now_ms in 0..2000 {
        let now = Duration::from_millis(now_ms);
        candidates.iter_mut().for_each(|candidate| _ = candidate.run_step(now_ms, &mut log));
        let leader_index = candidates.iter().position(|candidate| candidate.election.get_token(now).is_some());
        if let Some(index) = leader_index.filter(|_| now_ms >= 1000 && now_ms % 10 == 0) {
            log.push((candidates.remove(index).connection_id, Item::View(ViewCause::Disconnect)));
            exit_times_ms.push(now_ms);
        }
    }
    assert_eq!(exit_times_ms, [1000, 1010, 1020, 1030]);
}

#[test]
fn exit_of_a_leader_during_the_claims_of_two_rivals_gives_a_successor_within_one_lease() {
    for first_delay_ms in 1..50 {
        for second_delay_ms in first_delay_ms..50 {
            let mut candidates = Vec::from_iter((0..3).map(|id| Candidate { safe_delay_ms: 50, ..Candidate::new(id) }));
            candidates[1].stalled_until_ms[0] = first_delay_ms;
            candidates[2].stalled_until_ms[0] = second_delay_ms;
            let mut log = Vec::new();
            for now_ms in 0..2 * LEASE_MS + 50 {
                let transitions = Vec::from_iter(candidates.iter_mut().map(|each| each.run_step(now_ms, &mut log)));
                if candidates.len() == 3 && !transitions[0].is_empty() {
                    log.push((candidates.remove(0).connection_id, Item::View(ViewCause::Disconnect)));
                }
            }
            let now = Duration::from_millis(2 * LEASE_MS + 50);
            let leader_count = candidates.iter().filter_map(|candidate| candidate.election.get_token(now)).count();
            assert_eq!((candidates.len(), leader_count), (2, 1), "delays of {first_delay_ms} and {second_delay_ms} ms");
        }
    }
}

/// After two messages, the first can have started a term with a higher token.
#[test]
fn release_validates_a_claim_only_if_the_rival_has_sent_one_message() {
    let (lease, now) = (Duration::from_secs(1), Duration::ZERO);
    for (message_count, expected_transition) in [(1, Some(Transition::Elected(100))), (2, None)] {
        let mut election = create_election(lease);
        election.send_if_due(now, |_| true);
        for token in 0..message_count {
            election.handle_message(&LeaseMessage { token: 500 + token, lease }.encode(), 2, 1, now);
        }
        election.handle_message(&LeaseMessage::RELEASE.encode(), 2, 1, now);
        assert_eq!(
            election.handle_message(&LeaseMessage { token: 100, lease }.encode(), 1, 1, now),
            expected_transition
        );
    }
}

#[test]
fn late_safe_claim_is_repeated_as_agreed_with_a_reserved_token() {
    let lease = Duration::from_secs(1);
    let encode_message = |token| LeaseMessage { token, lease }.encode();
    for (rival_token, expected_service, expected_token) in [(562, Service::Agreed, 563), (563, Service::Safe, 564)] {
        let mut election = create_election(lease);
        election.send_if_due(Duration::ZERO, |_| true);
        election.record_reservation(&encode_message(500));
        assert_eq!(election.handle_message(&encode_message(500), 1, 1, lease), None);
        election.handle_message(&encode_message(rival_token), 2, 1, lease);
        assert_eq!(election.get_service(), expected_service);
        let mut claim = None;
        election.send_if_due(lease * 2, |payload| claim.replace(payload.to_vec()).is_none());
        let transition = election.handle_message(&claim.unwrap(), 1, 1, lease * 2);
        assert_eq!(transition, Some(Transition::Elected(expected_token)));
    }
}

#[test]
fn safe_claim_that_leaves_no_time_for_a_renewal_is_repeated_as_agreed() {
    let lease = Duration::from_secs(1);
    let (mut election, claim) = (create_election(lease), LeaseMessage { token: 500, lease }.encode());
    election.send_if_due(Duration::ZERO, |_| true);
    election.record_reservation(&claim);
    assert_eq!(election.handle_message(&claim, 1, 1, lease * 89 / 100), Some(Transition::Elected(500)));
    assert_eq!(election.expire_term(lease), Some(Transition::Deposed(500)));
    assert_eq!(election.get_service(), Service::Agreed);
}
