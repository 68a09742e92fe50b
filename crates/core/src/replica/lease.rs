//! Keeps a ring from ordering client records on a quorum that may no longer exist. See `journal/quorum-lease.md`.
//!
//! A daemon counts for quorum until its upstream suspends it. Meanwhile it may already belong to another generation:
//! after a restart, or after `removal_timeout` without contact. Its last answer therefore counts only for the duration of
//! a lease, and the other generation waits as long. A restarted daemon remembers nothing, so that duration can depend
//! only on the configuration.

use std::time::Duration;

use ordercast_wire::limits::MAX_DAEMON_COUNT;

use super::{Machine, Upstream};
use crate::Time;

use crate::context::Context;
use crate::ring::{LeaseReport, Ring, Token};
use crate::sequencer::{GuestMembers, Sequencer, Slot};
use crate::status::Event;

/// The lease must outlast the longest silence limit, and three rotations of the token.
fn get_lease_duration(context: &Context, sequencer: &Sequencer) -> Duration {
    compute_lease_duration(context, sequencer.get_max_host_count())
}

pub(crate) fn get_max_lease_duration(context: &Context) -> Duration {
    compute_lease_duration(context, MAX_DAEMON_COUNT)
}

fn compute_lease_duration(context: &Context, host_count: usize) -> Duration {
    let member_count = context.config.settings.ring_size.min(host_count);
    context.get_suspicion_timeout() * (12 + member_count as u32 / 8)
}

/// What a generation that has every configured host takes off its wait. Another ring can then only run on
/// guests, and such a ring takes as much off its lease.
fn get_lease_reduction(context: &Context, sequencer: &Sequencer) -> Duration {
    get_lease_duration(context, sequencer) - 4 * context.get_suspicion_timeout()
}

/// Whether the guests on the ring could commit entries, or reform the ring, without a configured host.
fn can_run_without_hosts(context: &Context, sequencer: &Sequencer) -> bool {
    let GuestMembers { count, max_run_length } = sequencer.guest_members;
    max_run_length >= context.config.settings.commit_copies || count > sequencer.ring.members.len() / 2
}

/// The daemons that have recently been admitted or resumed, each with the real time until which another generation may
/// count it too, in ascending order. No lease from before that event covers such a daemon.
#[derive(Default)]
pub(super) struct NewVoters(Vec<(Slot, Time)>);

impl NewVoters {
    pub fn from_remaining_times(context: &Context, remaining_times: &[(Slot, Duration)]) -> Self {
        Self(
            remaining_times
                .iter()
                .map(|&(slot, remaining_time)| (slot, context.get_real_time() + remaining_time))
                .collect(),
        )
    }

    pub fn list_remaining_times(&self, context: &Context) -> Vec<(Slot, Duration)> {
        self.0.iter().map(|&(slot, deadline)| (slot, deadline - context.get_real_time())).collect()
    }

    pub fn add_voter(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot) {
        // A shorter host list can shorten the lease.
        let deadline = self.get_last_deadline().max(context.get_real_time() + get_lease_duration(context, sequencer));
        self.0.retain(|&(other_slot, _)| other_slot != slot);
        self.0.push((slot, deadline));
    }

    pub fn count_waiting(&self, context: &Context) -> usize {
        self.0.iter().filter(|&&(_, deadline)| deadline > context.get_real_time()).count()
    }

    fn get_last_deadline(&self) -> Time {
        self.0.last().map_or(Time(0), |&(_, deadline)| deadline)
    }

    /// Whether the quorum would not exist without the voters whose wait has not ended.
    fn check_wait(&mut self, context: &Context, sequencer: &Sequencer, real_lease_end: Time) -> bool {
        if sequencer.previous_hosts.is_some() {
            // The majority of the previous list can depend on any of them.
            return self.get_last_deadline() > context.get_real_time();
        }
        // If each host has answered after the last one's admission, all were in this generation at one time.
        let has_all_hosts = sequencer.voter_count == sequencer.hosts.len()
            && self.get_last_deadline() + context.omitted <= real_lease_end;
        let reduction = if has_all_hosts { get_lease_reduction(context, sequencer) } else { Duration::ZERO };
        self.0.retain(|&(_, deadline)| deadline > context.get_real_time() + reduction);
        let new_count = self.0.iter().filter(|&&(slot, _)| sequencer.is_voter(slot)).count();
        new_count > 0 && !sequencer.hosts.is_majority(sequencer.voter_count.saturating_sub(new_count))
    }
}

/// Verifies, in consecutive rounds, that each active leaf answers. Times named `real` are those of
/// [`Context::get_lease_time`].
pub(super) struct QuorumLease {
    round_started_at: Time,
    real_round_started_at: Time,
    /// The end of the lease on this member's leaves. `None` until its first token visit.
    real_expires_at: Option<Time>,
    /// The end of the lease on all active daemons.
    real_ring_expires_at: Time,
    /// Whether [`can_run_without_hosts`] has held since the last complete round.
    is_reduced: bool,
    /// The previous token visit, or else a time before the promotion was decided.
    real_visited_at: Time,
    /// Since when the ring has been without a lease, until that is reported.
    lapsed_at: Option<Time>,
}

impl QuorumLease {
    /// `real_prepared_at` precedes the decision of this member's first epoch.
    pub fn new(context: &Context, real_prepared_at: Time) -> Self {
        Self {
            round_started_at: context.now,
            real_round_started_at: context.get_lease_time(),
            real_expires_at: None,
            real_ring_expires_at: real_prepared_at,
            is_reduced: false,
            real_visited_at: real_prepared_at,
            lapsed_at: None,
        }
    }

    /// This member may now take over any other member's leaves.
    pub fn begin_epoch(&mut self) {
        self.real_expires_at = self.real_expires_at.map(|expires_at| expires_at.min(self.real_ring_expires_at));
    }

    /// Runs at a token visit. Ends the round if every daemon that depends on `upstream` has answered in it.
    pub fn verify_daemons(&mut self, context: &Context, upstream: &mut Upstream) {
        let fresh_from = self.round_started_at + context.get_suspicion_timeout() / 2;
        if context.now >= fresh_from && upstream.are_daemons_verified(fresh_from) {
            upstream.begin_lease_round();
            self.is_reduced = false;
            self.real_expires_at =
                Some(self.real_round_started_at + get_lease_duration(context, &upstream.machine.sequencer));
            (self.round_started_at, self.real_round_started_at) = (context.now, context.get_lease_time());
        }
    }

    /// Adds this member's report to `token`, and returns whether the member may order client records at this visit.
    pub fn visit_token(
        &mut self,
        context: &mut Context,
        machine: &mut Machine,
        ring: &Ring,
        token: &mut Token,
    ) -> bool {
        let (real_now, sequencer, is_leader) = (context.get_lease_time(), &machine.sequencer, ring.index == Some(0));
        // Every other member has reported since then, so their remaining times count from then at the earliest.
        let reported_at = std::mem::replace(&mut self.real_visited_at, real_now);
        // A promoted member takes over leaves on the lease of the members before it.
        let expires_at = *self.real_expires_at.get_or_insert_with(|| {
            self.real_ring_expires_at = reported_at + token.partial_lease.remaining_time;
            self.real_ring_expires_at
        });
        self.is_reduced |= can_run_without_hosts(context, sequencer);
        let own_report = LeaseReport {
            remaining_time: expires_at - real_now,
            is_reduced: self.is_reduced,
            is_waiting: machine.new_voters.check_wait(context, sequencer, self.real_ring_expires_at),
        };
        if is_leader {
            token.lease = std::mem::replace(&mut token.partial_lease, own_report);
        }
        token.partial_lease = token.partial_lease.merge(own_report);
        let report = token.lease.merge(token.partial_lease);
        let ring_expires_at = reported_at + report.remaining_time;
        self.real_ring_expires_at = self.real_ring_expires_at.max(ring_expires_at);
        // Until the ring change is applied, the sequencer describes the previous ring.
        let is_reduced = report.is_reduced || sequencer.ring.epoch != ring.config.epoch;
        let reduction = if is_reduced { get_lease_reduction(context, sequencer) } else { Duration::ZERO };
        let is_valid = ring_expires_at > real_now + reduction;
        if is_valid {
            self.lapsed_at = None;
        } else if is_leader {
            self.report_lapse(context, get_lease_duration(context, sequencer) - reduction);
        }
        is_valid && !report.is_waiting
    }

    fn report_lapse(&mut self, context: &mut Context, lease_duration: Duration) {
        if context.now - *self.lapsed_at.get_or_insert(context.now) > 2 * lease_duration {
            self.lapsed_at = Some(Time::NEVER);
            context.output.report_event(Event::SlowRing { lease_ms: lease_duration.as_millis() as u64 });
        }
    }
}
