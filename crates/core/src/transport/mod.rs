//! Sends datagrams, and provides reliable channels between two daemons.

pub(crate) mod batch_pacer;
pub(crate) mod channel;
pub(crate) mod context;
pub(crate) mod detector_clock;
pub(crate) mod founder_load;
pub(crate) mod path_monitor;
pub(crate) mod recent_rounds;
pub(crate) mod retransmission_limit;
pub(crate) mod samplers;
pub(crate) mod silence_history;
pub(crate) mod upload_progress;
