//! Runs a benchmark's workload on models of hosts, to predict its latencies and bottlenecks. See
//! `docs/internals/host-model.md`.
//!
//! Each `host` has a `cpu` that three serial threads share: the `daemon`, the network `interface`'s tunnel, and the
//! `clients`. A [`HostProfile`] has their costs, which are all for work that the node actually does.
//!
//! This has an event loop of its own, because [`Cluster`](crate::Cluster) runs on one thread and inspects every datagram.
//! Here the hosts run in parallel, in steps of the shortest network delay. The result depends only on the inputs.

mod clients;
mod cluster;
mod cpu;
mod daemon;
mod faults;
mod host;
mod interface;
mod output;
mod profile;
mod replay;
mod report;
mod resumption;
mod run;
mod steal_bursts;
#[cfg(test)]
mod tests;
mod timeline;

pub use profile::HostProfile;
pub use replay::{Recording, ReplayReport};
pub use report::{LatencyQuantiles, LoadReport, RoleUsage};
pub use resumption::ResumptionReport;
pub use run::{LoadOptions, record_load, replay_load, run_load};
pub use timeline::{Timeline, TimelineRow};
