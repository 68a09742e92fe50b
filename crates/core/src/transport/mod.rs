//! Sends datagrams, and provides reliable channels between two daemons.

pub(crate) mod channel;
pub(crate) mod context;
pub(crate) mod founder_load;
pub(crate) mod path_monitor;
pub(crate) mod retransmission_limit;
pub(crate) mod samplers;
