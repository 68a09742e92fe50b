//! Decides that a daemon is silent, slow or lossy. `placement` and the sequencer act on the result.

mod ack_tracker;
mod lag_tracker;
mod late_follower;
mod lateness;
mod leaf_detector;
mod leaf_verdict;
mod payload_wait;
mod progress_tracker;
mod record_stall;
#[cfg(test)]
mod resumption_tests;
mod retention_limiter;
mod slow_replica;
mod stalled_member;
mod state_change_batcher;

pub(crate) use ack_tracker::AckTracker;
pub(crate) use late_follower::LateFollowerDetector;
pub(crate) use lateness::LatenessMeter;
pub(crate) use leaf_detector::LeafFailureDetector;
pub(crate) use progress_tracker::ProgressTracker;
pub(crate) use record_stall::RecordStallDetector;
pub(crate) use slow_replica::{SlowReplica, SlowReplicaDetector, compute_median};
pub(crate) use stalled_member::StalledMemberDetector;
pub(crate) use state_change_batcher::StateChangeBatcher;
