//! Turns local clients' requests into records, and items into their events.

pub(crate) mod delivery;
pub(crate) mod drain;
pub(crate) mod retained_messages;
pub(crate) mod submission;
pub(crate) mod subscribers;
pub(crate) mod tail;
pub(crate) mod uplink_meter;
