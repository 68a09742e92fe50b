//! Clusters with replicas outside the ring, in which the payloads of agreed messages leave the log.

mod backups;
mod fetches;
mod followers;
mod holders;
mod resubmission;
mod setup;
mod snapshots;
