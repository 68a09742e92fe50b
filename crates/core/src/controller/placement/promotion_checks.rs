//! Verifies, just before a promotion, that the candidate runs and exchanges datagrams with the ring that it would join.
//!
//! Only the leader has state. It repeats each query until it has the answer.

use std::net::SocketAddr;

use crate::Time;
use crate::format::datagram::Control;
use crate::format::messages::probes::CheckMessage;
use crate::format::ring_config::Peer;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The probes grow with the square of the ring's size, so a candidate for a larger ring only answers the leader.
const MAX_PEER_COUNT: usize = 32;

impl CheckMessage {
    /// Replies as a candidate or as one of its peers. `own_incarnation` is that of this daemon.
    pub fn send_replies(self, context: &mut Context, source: SocketAddr, own_incarnation: u64) {
        let mut send = |destination, message| context.send_control(destination, &Control::PromotionCheck(message));
        match self {
            Self::Query { number, incarnation, peers } if incarnation == own_incarnation => {
                send(source, Self::Answer { number, peer: None });
                for peer in peers.into_iter().take(MAX_PEER_COUNT) {
                    send(peer, Self::Probe { number, leader: source, peer });
                }
            }
            Self::Probe { number, leader, peer } => send(source, Self::Echo { number, leader, peer }),
            Self::Echo { number, leader, peer } => send(leader, Self::Answer { number, peer: Some(peer) }),
            Self::Query { .. } | Self::Answer { .. } => {}
        }
    }
}

struct Check {
    candidate: Peer,
    number: u64,
    started_at: Time,
    answered_at: Option<Time>,
    /// The daemons whose echoes the candidate has reported.
    reached_peers: Vec<SocketAddr>,
}

/// The outcome of one poll. Both lists are empty while a check is pending.
#[derive(Default)]
pub(super) struct CheckResults {
    pub passed: Vec<Peer>,
    /// Each with whether it answers the leader, so that only a link to another daemon has failed.
    pub failed: Vec<(Peer, bool)>,
}

#[derive(Default)]
pub(crate) struct PromotionChecks(Vec<Check>);

impl PromotionChecks {
    pub fn handle_answer(&mut self, now: Time, number: u64, peer: Option<SocketAddr>) {
        let Some(check) = self.0.iter_mut().find(|check| check.number == number) else { return };
        check.answered_at = Some(now);
        if check.reached_peers.len() < 2 * MAX_PEER_COUNT {
            check.reached_peers.extend(peer.filter(|peer| !check.reached_peers.contains(peer)));
        }
    }

    pub(super) fn iterate_pending_candidates(&self) -> impl Iterator<Item = Peer> {
        self.0.iter().map(|check| check.candidate)
    }

    /// Checks `candidates` against `members` and each other, and ends every other check. The results come together, once
    /// each candidate has passed or has taken `timeout`.
    pub(super) fn poll_results(
        &mut self,
        context: &mut Context,
        members: &[Peer],
        candidates: &[Peer],
        timeout: std::time::Duration,
    ) -> CheckResults {
        let (now, mut previous) = (context.now, std::mem::take(&mut self.0));
        let is_small = members.len() + candidates.len() <= MAX_PEER_COUNT;
        let (mut results, mut is_pending) = (CheckResults::default(), false);
        // A candidate need not reach an earlier one that has failed.
        let mut peers = Vec::from_iter(members.iter().map(|member| member.address));
        peers.retain(|&address| is_small && address != context.config.address);
        let mut queries = Vec::new();
        for &candidate in candidates {
            let check = match previous.iter().position(|check| check.candidate == candidate) {
                Some(index) => previous.swap_remove(index),
                None => {
                    let number = context.random.u64(..);
                    Check { candidate, number, started_at: now, answered_at: None, reached_peers: Vec::new() }
                }
            };
            let missing = Vec::from_iter(peers.iter().copied().filter(|peer| !check.reached_peers.contains(peer)));
            let max_age = context.get_duration(Timeouts::MAX_PROMOTION_ANSWER_AGE);
            let is_answering = check.answered_at.is_some_and(|answered_at| now - answered_at <= max_age);
            let has_passed = is_answering && missing.is_empty();
            if has_passed || now - check.started_at < timeout {
                results.passed.push(candidate);
                is_pending |= !has_passed;
                peers.extend(is_small.then_some(candidate.address));
            } else {
                results.failed.push((candidate, is_answering));
            }
            let query =
                CheckMessage::Query { number: check.number, incarnation: candidate.incarnation, peers: missing };
            queries.push((candidate.address, Control::PromotionCheck(query)));
            self.0.push(check);
        }
        if !is_pending {
            self.0.clear();
            return results;
        }
        queries.iter().for_each(|(address, query)| context.send_control(*address, query));
        CheckResults::default()
    }
}
