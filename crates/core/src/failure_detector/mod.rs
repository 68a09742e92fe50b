//! Decides that a daemon is silent, slow or lossy. `placement` and the sequencer act on the result.

mod health;
mod lateness;
mod leaf_detector;
mod leaf_verdict;
mod link_check;
mod payload_wait;
mod progress_tracker;
mod state_change_batcher;

pub(crate) use health::Health;
pub(crate) use lateness::Lateness;
pub(crate) use leaf_detector::LeafFailureDetector;
pub(crate) use link_check::LinkCheck;
pub(crate) use state_change_batcher::StateChangeBatcher;
