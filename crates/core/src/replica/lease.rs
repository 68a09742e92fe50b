//! Keeps a ring from ordering client records on a quorum that may no longer exist. See `journal/quorum-lease.md`.
//!
//! A daemon counts for quorum until its upstream suspends it. Meanwhile it may already belong to another generation:
//! after a restart, or after `removal_timeout` without contact. Its last answer therefore counts only for the duration of
//! a lease, and the other generation waits as long. A restarted daemon remembers nothing, so that duration can depend
//! only on the configuration.
//!
//! The leader numbers rounds, each daemon echoes them through its upstream, and the token collects the echoes. The ring
//! orders within one lease of the start of a round that a quorum has echoed, whichever upstreams have carried them.

use std::cmp::Reverse;
use std::time::Duration;

use hashbrown::HashMap;

use super::echo_history::{EchoHistory, get_max_echo_gap};
use super::{ReplicatedState, Upstream};
use crate::base::daemon_set::{DaemonSet, Slot};
use crate::format::lease_duration::{compute_lease_duration, get_max_lease_duration};
use crate::format::messages::token::LeaseState;
use crate::format::status::Event;
use crate::format::timeouts::Timeouts;
use crate::ring::Ring;
use crate::sequencer::{NonVotingMembers, Sequencer};
use crate::transport::context::Context;
use crate::{Settings, Time};

/// The lease must outlast a reformation, and three rotations of the token.
fn get_lease_duration(context: &Context, sequencer: &Sequencer) -> Duration {
    compute_lease_duration(
        &context.config.settings,
        sequencer.get_settings().suspicion_timeout,
        sequencer.get_max_host_count(),
    )
}

/// Returns the time from a daemon's request for admission until it counts for quorum, on a ring that is not slow.
pub(crate) fn estimate_voter_wait(
    settings: &Settings,
    max_timeout: Duration,
    host_count: usize,
    has_all_hosts: bool,
) -> Duration {
    let compute_duration = |timeout| compute_lease_duration(settings, timeout, host_count);
    let timeout = settings.suspicion_timeout;
    let reduction = compute_duration(timeout) - Timeouts::REDUCED_LEASE.scale_to(timeout);
    compute_duration(max_timeout.max(timeout)) + Timeouts::LEASE_ROUND_INTERVAL.scale_to(timeout)
        - reduction * u32::from(has_all_hosts)
}

/// What a generation that has every configured host takes off its wait. Another ring can then only run on
/// non-voters and one retired host, and such a ring takes as much off its lease.
fn get_lease_reduction(context: &Context, sequencer: &Sequencer) -> Duration {
    get_lease_duration(context, sequencer)
        - Timeouts::REDUCED_LEASE.scale_to(sequencer.get_settings().suspicion_timeout)
}

/// Whether the ring could commit entries, or reform, without a host of another generation's list. That list has none
/// of the non-voters, and can lack one host of this ring's list: a larger change needs `previous_hosts`.
fn can_run_without_hosts(context: &Context, sequencer: &Sequencer) -> bool {
    let NonVotingMembers { count, max_run_length } = sequencer.non_voting_members;
    let retired_count = usize::from(sequencer.hosts.len() > 1);
    max_run_length + retired_count >= context.config.settings.commit_copies
        || count + retired_count > sequencer.ring.members.len() / 2
}

struct NewVoter {
    slot: Slot,
    /// The real time until which another generation may count the daemon too.
    deadline: Time,
    /// Whether only resumptions have caused the wait.
    is_resumed: bool,
}

/// The daemons that have recently been admitted or resumed, by ascending deadline. No lease from before that event covers
/// such a daemon.
#[derive(Default)]
pub(super) struct NewVoters(Vec<NewVoter>);

impl NewVoters {
    pub fn from_remaining_times(context: &Context, remaining_times: &[(Slot, Duration, bool)]) -> Self {
        let now = context.get_real_time();
        let build_voter = |&(slot, duration, is_resumed)| NewVoter { slot, deadline: now + duration, is_resumed };
        Self(remaining_times.iter().map(build_voter).collect())
    }

    pub fn list_remaining_times(&self, context: &Context) -> Vec<(Slot, Duration, bool)> {
        self.0.iter().map(|voter| (voter.slot, voter.deadline - context.get_real_time(), voter.is_resumed)).collect()
    }

    pub fn add_voter(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot, is_resumed: bool) {
        let deadline = context.get_real_time() + get_voter_wait(context, sequencer, slot);
        let previous = self.0.iter().position(|voter| voter.slot == slot).map(|index| self.0.remove(index));
        let is_resumed = is_resumed && previous.is_none_or(|voter| voter.is_resumed);
        let index = self.0.partition_point(|voter| voter.deadline <= deadline);
        self.0.insert(index, NewVoter { slot, deadline, is_resumed });
    }

    /// Repeats a wait that has not ended, by the daemon's present limit. The reduction for a generation with every host
    /// grows with the timeout, and could otherwise exceed a wait that derives from the earlier limit.
    pub fn restart_wait(&mut self, context: &Context, sequencer: &Sequencer, slot: Slot) {
        if self.0.iter().any(|voter| voter.slot == slot && voter.deadline > context.get_real_time()) {
            self.add_voter(context, sequencer, slot, true);
        }
    }

    fn get_last_deadline(&self) -> Time {
        self.0.last().map_or(Time(0), |voter| voter.deadline)
    }

    /// Returns the voters whose wait has ended. `all_hosts_expire_at` is the end of the lease on the host that has
    /// answered least recently.
    fn remove_expired(&mut self, context: &Context, sequencer: &Sequencer, all_hosts_expire_at: Time) -> Vec<NewVoter> {
        // If each host has answered after the last one's admission, all were in this generation at one time.
        let has_all_hosts =
            sequencer.has_all_hosts() && self.get_last_deadline() + context.omitted <= all_hosts_expire_at;
        let reduction = if has_all_hosts { get_lease_reduction(context, sequencer) } else { Duration::ZERO };
        self.0.extract_if(.., |voter| voter.deadline <= context.get_real_time() + reduction).collect()
    }

    /// Returns the voters that must still wait. A resumed one need not if its absence was too short for another
    /// generation to count it, unless that can have had the short wait.
    fn list_waiting_slots(&self, context: &Context, sequencer: &Sequencer, history: &EchoHistory) -> DaemonSet {
        let is_exempt = |voter: &NewVoter| {
            voter.is_resumed
                && !can_run_without_hosts(context, sequencer)
                && history.is_continuous(context, voter.slot, get_voter_wait(context, sequencer, voter.slot))
        };
        self.0.iter().filter(|voter| !is_exempt(voter)).map(|voter| voter.slot).collect()
    }
}

/// Another generation can have a longer `suspicion_timeout` than this one, up to the daemon's own limit.
fn get_voter_wait(context: &Context, sequencer: &Sequencer, slot: Slot) -> Duration {
    let max_timeout = sequencer.find_daemon(slot).map(|daemon| daemon.identity.proposal.max_suspicion_timeout);
    compute_lease_duration(&context.config.settings, max_timeout.unwrap_or_default(), sequencer.get_max_host_count())
}

/// Whether the quorum would not exist without the voters in `waiting`.
fn is_quorum_waiting(sequencer: &Sequencer, waiting: &DaemonSet) -> bool {
    if sequencer.previous_hosts.is_some() {
        // The majority of the previous list can depend on any of them.
        return !waiting.is_empty();
    }
    let new_count = waiting.iterate_slots().filter(|&slot| sequencer.is_voter(slot)).count();
    new_count > 0 && !sequencer.hosts.is_majority(sequencer.voter_count.saturating_sub(new_count))
}

/// The leader's rounds of one epoch. Two overlap: the token announces one while it collects the echoes of the one before.
/// Times are those of [`Context::get_lease_time`].
struct Rounds {
    /// The announced round. Its upper half is the epoch, so no number is used twice in a generation.
    number: u64,
    announced_at: Time,
    /// The start of the round before it.
    collected_at: Time,
    /// For each slot, the start of the last round that its daemon has echoed.
    echoed_at: Vec<Option<Time>>,
    /// For each slot, the earliest start of a round whose echo counts. See [`EchoHistory`].
    min_round_times: HashMap<Slot, Time>,
    all_hosts_expire_at: Time,
}

impl Rounds {
    fn new(now: Time, epoch: u32) -> Self {
        let number = u64::from(epoch) << 32 | 1;
        let (echoed_at, min_round_times, all_hosts_expire_at) = Default::default();
        Self { number, announced_at: now, collected_at: now, echoed_at, min_round_times, all_hosts_expire_at }
    }

    /// Returns the echoes in `state` that belong to the present daemons of their slots.
    fn record_echoes(&mut self, sequencer: &Sequencer, state: &LeaseState) -> DaemonSet {
        self.echoed_at.resize(sequencer.acked_positions.len(), None);
        let iterate_slots =
            || state.echoes.iterate_slots().filter(|&slot| sequencer.find_daemon_at(slot, state.position).is_some());
        iterate_slots().for_each(|slot| self.echoed_at[usize::from(slot)] = Some(self.collected_at));
        iterate_slots().collect()
    }

    /// Returns the start of the latest round that a quorum has echoed, without `excluded`.
    fn find_quorum_time(&self, sequencer: &Sequencer, excluded: &DaemonSet) -> Option<Time> {
        let echoes = (0..).zip(&self.echoed_at).filter_map(|(slot, time)| Some((slot, (*time)?)));
        let is_counted = |&(slot, time): &(Slot, Time)| {
            !excluded.contains(slot) && self.min_round_times.get(&slot).is_none_or(|&min_time| time >= min_time)
        };
        let mut echoes = Vec::from_iter(echoes.filter(is_counted));
        echoes.sort_unstable_by_key(|&(_, time)| Reverse(time));
        Some(echoes[sequencer.find_quorum_index(echoes.iter().map(|&(slot, _)| slot))?].1)
    }

    /// Returns the start of the latest round that every host has echoed.
    fn find_all_hosts_time(&self, sequencer: &Sequencer) -> Option<Time> {
        let times = (0..).zip(&self.echoed_at).filter(|&(slot, _)| sequencer.is_voter(slot)).map(|(_, time)| *time);
        times.min()?.filter(|_| sequencer.has_all_hosts())
    }
}

/// One member's view of the ring's lease. Times named `real` are those of [`Context::get_lease_time`].
#[derive(Default)]
pub(super) struct QuorumLease {
    /// Present on the leader.
    rounds: Option<Rounds>,
    /// The other members keep these three for the epoch in which they become the leader.
    real_expires_at: Time,
    lease_digest: u64,
    /// Whether [`can_run_without_hosts`] has held since the last renewal.
    is_reduced: bool,
    /// The previous token visit in this epoch.
    real_visited_at: Option<Time>,
    /// [`Context::omitted`] at the previous token visit.
    omitted: Option<Duration>,
    /// How long this member has had no lease, although the ring has a quorum. See [`Self::measure_lapse`].
    lapse_time: Duration,
    /// Whether that has lasted for two leases.
    is_lapsed: bool,
    echo_history: EchoHistory,
    /// [`Context::get_real_time`] at the previous token visit, in any epoch.
    last_visit_time: Option<Time>,
}

impl QuorumLease {
    /// `is_lapsed` is what a promoted follower has learned from its feeder.
    pub fn new(is_lapsed: bool) -> Self {
        Self { is_lapsed, ..Self::default() }
    }

    /// Returns [`Streams::is_lease_lapsed`](crate::replication::stream::Streams::is_lease_lapsed). A slow ring counts as working for
    /// seconds after its last hop, and that time must not postpone the notices by more than one lease.
    pub fn has_lapsed(&self, context: &Context, sequencer: &Sequencer, ring: &Ring) -> bool {
        self.is_lapsed || context.now - ring.progress_at > get_lease_duration(context, sequencer)
    }

    pub fn is_unexpired(&self, context: &Context) -> bool {
        self.real_expires_at > context.get_lease_time()
    }

    pub fn begin_epoch(&mut self) {
        (self.rounds, self.real_visited_at) = (None, None);
    }

    /// Adds the echoes of the daemons that depend on `upstream` to `state`, and returns whether this member may order
    /// client records at this visit.
    pub fn visit_token(
        &mut self,
        context: &mut Context,
        upstream: &mut Upstream,
        ring: &Ring,
        state: &mut LeaseState,
    ) -> bool {
        self.check_ring_stall(context, &mut upstream.replicated);
        let is_leader = ring.index == Some(0);
        if is_leader {
            *state = self.renew_lease(context, &mut upstream.replicated, ring.config.epoch, state);
        }
        upstream.set_lease_round(state.round);
        add_echoes(upstream, state);
        let ReplicatedState { sequencer, new_voters, .. } = &mut upstream.replicated;
        let (real_now, real_visited_at) = (context.get_lease_time(), self.real_visited_at.take());
        self.real_visited_at = Some(real_now);
        // The leader has written `state` since this member's previous visit, so its times count from then at the earliest.
        let real_expires_at = real_visited_at.map_or(Time(0), |visited_at| visited_at + state.remaining_time);
        if !is_leader {
            let omitted_time = context.omitted - self.omitted.replace(context.omitted).unwrap_or(context.omitted);
            state.omitted_time = state.omitted_time.max(omitted_time);
            if let Some(visited_at) = real_visited_at {
                (self.real_expires_at, self.lease_digest, self.is_reduced) =
                    (real_expires_at, state.lease_digest, state.is_reduced);
                new_voters.remove_expired(context, sequencer, visited_at + state.all_hosts_remaining_time);
                if let Some((slots, age)) = &state.previous_echoes {
                    let round_started_at = Time(visited_at.0.saturating_sub(age.as_nanos() as u64));
                    self.echo_history.record_round(context, slots, round_started_at);
                }
            }
        }
        // Until the ring change is applied, the sequencer describes the previous ring.
        let is_reduced =
            state.is_reduced || can_run_without_hosts(context, sequencer) || sequencer.ring.epoch != ring.config.epoch;
        let reduction = if is_reduced { get_lease_reduction(context, sequencer) } else { Duration::ZERO };
        let is_valid = real_expires_at
            > real_now + reduction + state.omitted_time.min(get_max_lease_duration(&context.config.settings))
            && state.lease_digest == sequencer.get_lease_digest();
        let lease_duration = get_lease_duration(context, sequencer) - reduction;
        let rotation_time = real_visited_at.map_or(Duration::ZERO, |visited_at| real_now - visited_at);
        // A rotation that counts as a stall of the ring renews the waits too.
        let is_wait_finite = state.is_waiting && rotation_time < get_max_echo_gap(context);
        if is_valid || is_wait_finite || !sequencer.has_quorum {
            (self.lapse_time, self.is_lapsed) = (Duration::ZERO, false);
        } else if self.measure_lapse(rotation_time, lease_duration)
            && !std::mem::replace(&mut self.is_lapsed, true)
            && is_leader
        {
            context.output.report_event(Event::SlowRing { lease_ms: lease_duration.as_millis() as u64 });
        }
        is_valid && !state.is_waiting
    }

    /// A stalled ring suspends nobody, so after a long stall every daemon outside it waits like a resumed one.
    fn check_ring_stall(&mut self, context: &Context, replicated: &mut ReplicatedState) {
        let (now, ReplicatedState { sequencer, new_voters, .. }) = (context.get_real_time(), replicated);
        if self.last_visit_time.replace(now).is_none_or(|time| now - time < get_max_echo_gap(context)) {
            return;
        }
        for (slot, daemon) in sequencer.iterate_daemons() {
            if sequencer.ring.members.iter().all(|(name, _)| *name != daemon.identity.name) {
                new_voters.add_voter(context, sequencer, slot, true);
            }
        }
    }

    /// The leader's part: evaluates the rotation that has produced `state`, and returns the state for the next one.
    fn renew_lease(
        &mut self,
        context: &mut Context,
        replicated: &mut ReplicatedState,
        epoch: u32,
        state: &LeaseState,
    ) -> LeaseState {
        context.omitted += state.omitted_time.min(get_max_lease_duration(&context.config.settings));
        let ReplicatedState { sequencer, new_voters, .. } = replicated;
        let (real_now, duration) = (context.get_lease_time(), get_lease_duration(context, sequencer));
        let rounds = self.rounds.get_or_insert_with(|| Rounds::new(real_now, epoch));
        // A quorum of one list need not be a quorum of the next, and a shorter timeout shortens the lease.
        if std::mem::replace(&mut self.lease_digest, sequencer.get_lease_digest()) != sequencer.get_lease_digest() {
            (self.real_expires_at, rounds.all_hosts_expire_at) = (Time(0), Time(0));
        }
        let max_echo_age = context.get_duration(Timeouts::MAX_FIRST_ECHO_AGE);
        let min_round_time = Time(real_now.0.saturating_sub(max_echo_age.as_nanos() as u64));
        let expired = new_voters.remove_expired(context, sequencer, rounds.all_hosts_expire_at);
        let admitted = expired.iter().filter(|voter| !voter.is_resumed);
        rounds.min_round_times.extend(admitted.map(|voter| (voter.slot, min_round_time)));
        let waiting = new_voters.list_waiting_slots(context, sequencer, &self.echo_history);
        let (is_waiting, mut previous_echoes) = (is_quorum_waiting(sequencer, &waiting), None);
        let round_age = real_now - rounds.announced_at;
        let is_round_due = round_age >= context.get_duration(Timeouts::LEASE_ROUND_INTERVAL);
        if is_round_due || (self.real_expires_at <= real_now && !is_waiting) {
            let echoes = rounds.record_echoes(sequencer, state);
            // Without a quorum the rounds must continue too, so that suspended daemons can show their presence.
            let is_complete = match sequencer.has_quorum {
                true => sequencer.find_quorum_index(echoes.iterate_slots()).is_some(),
                false => sequencer.hosts.is_majority(echoes.count_slots() as usize),
            };
            rounds.all_hosts_expire_at = rounds.find_all_hosts_time(sequencer).map_or(Time(0), |time| time + duration);
            if let Some(time) = rounds.find_quorum_time(sequencer, &waiting)
                && time + duration > self.real_expires_at
            {
                (self.real_expires_at, self.is_reduced) = (time + duration, false);
            }
            if is_round_due && (is_complete || round_age > duration / 2) {
                self.echo_history.record_round(context, &echoes, rounds.collected_at);
                previous_echoes = Some((echoes, real_now - rounds.collected_at));
                (rounds.number, rounds.collected_at, rounds.announced_at) =
                    (rounds.number + 1, rounds.announced_at, real_now);
            }
        }
        self.is_reduced |= can_run_without_hosts(context, sequencer);
        LeaseState {
            remaining_time: self.real_expires_at - real_now,
            all_hosts_remaining_time: rounds.all_hosts_expire_at - real_now,
            lease_digest: self.lease_digest,
            is_reduced: self.is_reduced,
            is_waiting,
            round: rounds.number,
            previous_echoes,
            position: sequencer.position,
            ..LeaseState::default()
        }
    }

    /// Returns whether two leases have passed without a renewal. One stall of the ring counts as at most half of one.
    fn measure_lapse(&mut self, rotation_time: Duration, lease_duration: Duration) -> bool {
        self.lapse_time += rotation_time.min(lease_duration / 2);
        self.lapse_time > 2 * lease_duration
    }
}

fn add_echoes(upstream: &Upstream, state: &mut LeaseState) {
    let sequencer = &upstream.replicated.sequencer;
    state.position = state.position.min(sequencer.position);
    for (attachment, round) in upstream.iterate_echoes() {
        if state.round.wrapping_sub(round) <= 1
            && sequencer.is_current(attachment)
            && sequencer.find_daemon_at(attachment.slot, state.position).is_some()
        {
            state.echoes.insert(attachment.slot);
        }
    }
}
