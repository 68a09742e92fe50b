//! Carries the log to the followers, payloads to the replicas, and items to the daemons.

pub(crate) mod feed;
pub(crate) mod payload;
pub(crate) mod stream;
