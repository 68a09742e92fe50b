//! A voter's probes to the hosts that do not answer its founder.
//!
//! One of them can belong to a running cluster that only the voter reaches. The founder therefore counts a vote only
//! after these probes. A host that answers the founder needs none, so a start of all hosts costs nothing.

use std::time::Duration;

use super::{Discovery, SURVEY_ROUND_COUNT, get_probe_interval, list_addresses, send_probe, send_version_7_probe};
use crate::base::daemon_set::DaemonSet;
use crate::format::messages::admission::JoinRequest;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(super) struct VoterSurvey {
    /// The index of the host that has received this daemon's last founding vote.
    founder_index: Option<usize>,
    /// The indexes of all hosts that it has reported as silent, since its survey began.
    silent_hosts: DaemonSet,
    /// The sum of the intervals in which all of them were probed.
    probed_duration: Duration,
}

impl VoterSurvey {
    /// Handles the reply of the host at `index` to a founding vote. `silent_hosts` is empty unless it is surveying.
    pub fn record_request(&mut self, index: usize, silent_hosts: &DaemonSet) {
        if self.founder_index != Some(index) {
            return;
        }
        if silent_hosts.is_empty() {
            self.silent_hosts = DaemonSet::default();
        } else if silent_hosts.iterate_slots().any(|index| !self.silent_hosts.contains(index)) {
            self.silent_hosts = self.silent_hosts.iterate_slots().chain(silent_hosts.iterate_slots()).collect();
            self.probed_duration = Duration::ZERO;
        }
    }
}

impl Discovery {
    /// Precedes each founding vote for the host at `founder_index`. Returns whether the survey is complete.
    pub(super) fn poll_voter_survey(
        &mut self,
        context: &mut Context,
        join_request: &JoinRequest,
        founder_index: usize,
    ) -> bool {
        if self.voter_survey.founder_index.replace(founder_index) != Some(founder_index) {
            self.voter_survey.silent_hosts = DaemonSet::default();
        }
        if self.voter_survey.silent_hosts.is_empty() {
            return false;
        }
        let silent_hosts = self.list_silent_hosts(context);
        let addresses = list_addresses(context, silent_hosts.iterate_intersection(&self.voter_survey.silent_hosts));
        let duration = SURVEY_ROUND_COUNT * context.get_duration(Timeouts::DISCOVERY_INTERVAL);
        if addresses.is_empty() || self.voter_survey.probed_duration >= duration {
            return true;
        }
        self.voter_survey.probed_duration += get_probe_interval(context);
        send_probe(context, join_request, &addresses);
        send_version_7_probe(context, join_request, &addresses);
        false
    }
}
