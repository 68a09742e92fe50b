//! The parts of the leading replica that the planner reads or changes.

use std::time::Duration;

use crate::base::daemon_set::Slot;
use crate::controller::control_record_queue::ControlRecordQueue;
use crate::controller::failure_detector::ProgressTracker;
use crate::replication::stream::ItemStore;
use crate::sequencer::Sequencer;
use crate::transport::context::Context;

/// For each daemon that does not count for quorum yet: its remaining wait, and whether it was resumed.
type NewVoterTimes = Vec<(Slot, Duration, bool)>;

pub(crate) struct LeaderState<'a> {
    pub sequencer: &'a mut Sequencer,
    pub store: &'a ItemStore,
    pub control_records: &'a mut ControlRecordQueue,
    pub progress_tracker: &'a mut ProgressTracker,
    pub applied_seq: u64,
    /// The applied bytes of the entry after `applied_seq`.
    pub entry_offset: usize,
    pub list_new_voter_times: &'a dyn Fn(&Context) -> NewVoterTimes,
}
