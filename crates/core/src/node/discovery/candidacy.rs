//! The founder's election, if the first host that answers does not found.
//!
//! Such a host may reach too few others or lose large datagrams, and the daemons may disagree on which one is the first. A daemon that has
//! searched for long therefore counts, at a random time, the hosts that answer it. If those are a majority, it asks for
//! their votes with a [`Control::Candidacy`], which precedes the order of the names.

use super::{Discovery, get_probe_interval, is_recent, send_probe};
use crate::Time;
use crate::format::datagram::Control;
use crate::format::host_list::HostList;
use crate::format::messages::admission::JoinRequest;
use crate::transport::context::Context;

/// Rounds without a founder before a daemon may count the hosts.
const MIN_IDLE_ROUND_COUNT: u32 = 20;
/// The mean number of rounds between two counts, in a cluster in which every host is searching.
const MEAN_ROUND_COUNT: usize = 8;
const PROBE_INTERVAL_ROUND_COUNT: u32 = 4;
/// The round of a count in which it ends without a majority, or the daemon asks for votes.
const DECISION_ROUND: u32 = 12;

#[derive(Default)]
pub(super) struct Candidacy {
    idle_round_count: u32,
    /// The round of this daemon's own count.
    round: Option<u32>,
    /// The first host by name that asks for votes, and when it last did.
    candidate: Option<(usize, Time)>,
}

impl Candidacy {
    pub fn get_candidate(&self, context: &Context) -> Option<usize> {
        self.candidate.filter(|&(_, time)| is_recent(context, Some(time))).map(|(index, _)| index)
    }

    pub fn record_candidate(&mut self, context: &Context, index: usize) {
        if self.get_candidate(context).is_none_or(|candidate| index <= candidate) {
            self.candidate = Some((index, context.now));
        }
    }

    /// Notes that some daemon is about to found a generation, or has one.
    pub fn record_founder(&mut self) {
        (self.idle_round_count, self.round) = (0, None);
    }
}

impl Discovery {
    /// Runs once in each round, on a daemon that `hosts` lists at `own_index`.
    pub(super) fn poll_candidacy(
        &mut self,
        context: &mut Context,
        hosts: &HostList,
        join_request: &JoinRequest,
        own_index: usize,
    ) {
        let candidate = self.candidacy.get_candidate(context);
        let is_candidate = candidate == Some(own_index);
        if !is_candidate && (candidate.is_some() || self.path_check.is_some()) {
            return self.candidacy.record_founder();
        }
        let Candidacy { idle_round_count, round, .. } = &mut *self.candidacy;
        *idle_round_count = idle_round_count.saturating_add(1);
        *round = match *round {
            Some(round) => Some(round.saturating_add(1)),
            None if *idle_round_count <= MIN_IDLE_ROUND_COUNT => None,
            None => (context.random.usize(..MEAN_ROUND_COUNT * hosts.len()) == 0).then_some(0),
        };
        let Some(round) = round.filter(|round| round.is_multiple_of(PROBE_INTERVAL_ROUND_COUNT)) else { return };
        let config = context.config;
        let other_indexes = (0..hosts.len()).filter(|&index| index != own_index);
        let searching_indexes =
            Vec::from_iter(other_indexes.clone().filter(|&index| self.is_searching(context, index)));
        let has_majority = hosts.is_majority(searching_indexes.len() + 1);
        // A candidate that a veto or `previous_hosts` keeps from founding must release its votes.
        let has_failed = self.path_check.is_none() && round > 2 * DECISION_ROUND;
        if has_failed || (round >= DECISION_ROUND && !has_majority) {
            return self.candidacy.record_founder();
        }
        if round >= DECISION_ROUND {
            self.candidacy.record_candidate(context, own_index);
            let addresses = Vec::from_iter(searching_indexes.iter().filter_map(|&index| config.hosts[index].address));
            context.broadcast_control(&addresses, &Control::Candidacy { index: own_index, hosts_digest: hosts.digest });
            return;
        }
        let is_due = |&index: &usize| {
            self.answered_at[index]
                .is_none_or(|time| context.now - time > DECISION_ROUND / 2 * get_probe_interval(context))
        };
        let addresses = Vec::from_iter(other_indexes.filter(is_due).filter_map(|index| config.hosts[index].address));
        send_probe(context, join_request, &addresses);
    }
}
