//! Clusters with replicas outside the ring, in which the payloads of agreed messages leave the log.

mod backups;
mod corrupt_payloads;
mod dense_prefixes;
mod fetches;
mod followers;
mod former_roles;
mod handover;
mod holders;
mod idle_paths;
mod intake_window;
mod non_voters;
mod origins;
mod overload;
mod payload_loss;
mod prefix_overload;
mod pushes;
mod refills;
mod resubmission;
mod retention;
mod safe_offers;
mod setup;
mod shortcuts;
mod silent_leaves;
mod snapshots;
mod subscriptions;
