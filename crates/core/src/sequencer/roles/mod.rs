//! The assignment of followers, feeders, upstreams and holders.

pub(super) mod eligibility;
pub(super) mod handover;
pub(super) mod holders;
pub(super) mod label_counts;
pub(super) mod replicas;
pub(super) mod spread;
pub(super) mod topology;
