//! Decides which daemons have failed, and which ones get a role.

mod activation_hold;
pub(crate) mod control_record_queue;
pub(crate) mod failure_detector;
pub(crate) mod placement;
mod round_urgency;
pub(crate) mod stop_coordinator;
