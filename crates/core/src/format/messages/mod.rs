//! The bodies of the messages between daemons, by protocol. Their handlers are in later layers.

pub(crate) mod admission;
pub(crate) mod host_sample;
pub(crate) mod item_recovery;
