//! The parts of the leading replica that the planner reads or changes.

use std::time::Duration;

use crate::base::daemon_set::Slot;
use crate::controller::failure_detector::LeafFailureDetector;
use crate::replication::stream::ItemStore;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// For each daemon that does not count for quorum yet: its remaining wait, and whether it was resumed.
type NewVoterTimes = Vec<(Slot, Duration, bool)>;

pub(crate) struct LeaderState<'a> {
    pub sequencer: &'a mut Sequencer,
    pub store: &'a ItemStore,
    pub leaf_detector: &'a mut LeafFailureDetector,
    pub applied_seq: u64,
    /// The applied bytes of the entry after `applied_seq`.
    pub entry_offset: usize,
    pub list_new_voter_times: &'a dyn Fn(&Context) -> NewVoterTimes,
}
