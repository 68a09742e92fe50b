//! The bodies of the messages between daemons, by protocol. Their handlers are in later layers.

pub(crate) mod admission;
pub(crate) mod change_requests;
pub(crate) mod history;
pub(crate) mod host_sample;
pub(crate) mod item_recovery;
pub(crate) mod load;
pub(crate) mod log;
pub(crate) mod origin;
pub(crate) mod probes;
pub(crate) mod reformation;
pub(crate) mod safe_offer;
pub(crate) mod tail_exchange;
pub(crate) mod token;
pub(crate) mod transfer;
