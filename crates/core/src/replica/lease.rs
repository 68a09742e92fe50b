//! Keeps a ring from ordering client records on a quorum that may no longer exist.
//!
//! A daemon counts for quorum until its upstream suspends it, which takes a running ring about one token timeout.
//! Meanwhile it may already count in another generation: after a restart, or after `removal_timeout` without contact.

use std::collections::VecDeque;

use crate::Time;
use crate::channel::Channel;
use crate::context::Context;
use crate::ring::Circulation;
use crate::sequencer::Sequencer;
use crate::stream::Streams;

/// In suspicion timeouts: how long a leaf's answer proves that it counts in no other generation, and therefore how long
/// a generation waits while its quorum depends on a new daemon. See `journal/quorum-lease.md`.
const LEASE_TIMEOUT_COUNT: u32 = 4;

/// Verifies, in consecutive rounds, that each active leaf answers. Times named `real` include this process's pauses.
pub(super) struct QuorumLease {
    round: u16,
    round_started_at: Time,
    real_round_started_at: Time,
    /// The start of the last complete round.
    real_verified_at: Time,
    /// For each new voter, until when another generation may still count it. Ascending.
    new_voter_deadlines: VecDeque<Time>,
}

impl QuorumLease {
    pub fn new(context: &Context) -> Self {
        let (now, real_now) = (context.now, context.now + context.paused);
        Self {
            round: 1,
            round_started_at: now,
            real_round_started_at: real_now,
            real_verified_at: real_now,
            new_voter_deadlines: VecDeque::new(),
        }
    }

    pub fn record_new_voter(&mut self, context: &Context) {
        self.new_voter_deadlines.retain(|&deadline| deadline > context.now);
        self.new_voter_deadlines.push_back(context.now + LEASE_TIMEOUT_COUNT * context.get_suspicion_timeout());
    }

    /// Whether the quorum would not exist without daemons that another generation may still count.
    fn depends_on_new_voters(&self, context: &Context, sequencer: &Sequencer) -> bool {
        let new_count = self.new_voter_deadlines.iter().rev().take_while(|&&deadline| deadline > context.now).count();
        new_count > 0 && !sequencer.hosts.is_majority(sequencer.voter_count.saturating_sub(new_count))
    }

    /// Runs at a token visit. Ends the round if every active leaf has answered in it.
    pub fn verify_leaves(&mut self, context: &Context, sequencer: &Sequencer, streams: &mut Streams) {
        // The echo of the round shows that an answer is not a stale datagram.
        let fresh_from = self.round_started_at + context.get_suspicion_timeout() / 2;
        let mut leaves = (streams.as_slice().iter())
            .filter(|stream| !stream.is_local && !sequencer.suspended_daemons.contains(stream.attachment.slot));
        let has_answered =
            |channel: &Channel| channel.heard_at >= Some(fresh_from) && channel.echoed_round == Some(self.round);
        if context.now >= fresh_from && leaves.all(|stream| has_answered(&stream.channel)) {
            self.round = self.round.wrapping_add(1);
            self.real_verified_at = self.real_round_started_at;
            (self.round_started_at, self.real_round_started_at) = (context.now, context.now + context.paused);
        }
        streams.as_mut_slice().iter_mut().for_each(|stream| stream.channel.lease_round = self.round);
    }

    /// Whether client records may be ordered.
    pub fn is_valid(&self, context: &Context, sequencer: &Sequencer, circulation: &Circulation) -> bool {
        let suspicion_timeout = context.get_suspicion_timeout();
        // Rounds take longer on overloaded hosts and on a slow ring. Otherwise the first extra term is one suspicion timeout:
        // half for the age of the round at its first answer, and half for the founding of another generation.
        let duration = LEASE_TIMEOUT_COUNT * suspicion_timeout
            + circulation.get_silence_limit(context)
            + 4 * circulation.get_rotation_time();
        !self.depends_on_new_voters(context, sequencer)
            && (context.now + context.paused) - self.real_verified_at < duration
    }
}
