//! Delays a founding that could leave a stale [`GenerationRecord`](crate::GenerationRecord) on another machine.
//!
//! A process without a record may belong to a daemon that has moved. Its old record would restore the quorum of the
//! previous generation, although the daemon has counted for a later one. See `journal/bug-2004-stale-generation-file-after-a-move.md`.

use std::time::Duration;

use super::{Discovery, is_recent};
use crate::format::datagram::VoterState;
use crate::format::host_list::HostList;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

impl VoterState {
    /// `has_record` refers to the present record, and `has_left_generation` to this process.
    pub fn new(context: &Context, has_record: bool, has_left_generation: bool, process_age: Duration) -> Self {
        // A generation that lacks a host orders only after a whole lease.
        let wait = context.get_absence_limit().saturating_sub(context.get_duration(Timeouts::BASE_LEASE) / 2);
        let tuning = &context.config.tuning;
        Self {
            has_record,
            may_have_moved: tuning.inherited_presence.is_none() && !tuning.has_removed_record && !has_left_generation,
            is_recently_started: process_age < wait,
        }
    }
}

impl Discovery {
    /// Whether the majority needs a daemon that may have moved, while silent hosts can still wait for it in the generation
    /// of another voter's record.
    pub(super) fn awaits_previous_generation(
        &self,
        context: &Context,
        hosts: &HostList,
        own_state: VoterState,
    ) -> bool {
        let votes = self.founding_votes.iter().flatten().filter(|vote| is_recent(context, Some(vote.received_at)));
        let states = votes.map(|vote| vote.voter_state).chain([own_state]);
        states.clone().any(|state| state.has_record)
            && !hosts.is_majority(states.clone().filter(|state| !state.is_recently_started).count())
            && !hosts.is_majority(states.filter(|state| !state.may_have_moved).count())
    }
}
