//! Runs clusters of real [`Node`](ordercast_core::Node)s in virtual time. One seed determines a whole run.
//!
//! [`run_seed`] draws a configuration, a workload and faults. Scripted tests build a [`Simulation`] themselves. Either
//! way the run ends with [`Simulation::finish_run`], which heals all faults, requires progress and checks the history.
//! A violation is a panic.
//!
//! ```text
//! cargo run --profile simulation -p ordercast-sim --example campaign -- --count 100000
//! cargo run --profile simulation -p ordercast-sim --example campaign -- --first 1234 --trace events
//! ```

mod bulk_clients;
mod clients;
mod cluster;
mod divergence;
mod drain;
mod event_loop;
mod fault_export;
mod faults;
mod founding_faults;
mod history_faults;
mod history_rules;
pub mod host_model;
mod host_speeds;
mod limits;
mod network;
mod operations;
mod ordering_intervals;
mod output;
mod parameters;
mod payload;
mod payload_losses;
mod process;
mod protocol_versions;
mod quorum_faults;
mod random;
mod random_faults;
mod random_parameters;
mod random_run;
mod receive_queues;
mod reformation_faults;
mod replica_faults;
mod replicas;
mod requests;
mod ring_loss;
mod simulation;
mod slow_link_faults;
mod snapshot;
mod stalls;
mod subscriber_frames;
mod subscribers;
mod trace;
mod tracked_leaves;
mod transport;
mod workload;

pub use clients::{ConnectionIndex, SendCounts};
pub use cluster::{Cluster, ReportedEvent};
pub use faults::{Fault, FaultId};
pub use history_faults::run_history_faults;
pub use history_rules::{HistoryViolation, ViolationKind};
pub use host_speeds::FIRST_SEED_WITH_SPEEDS;
pub use network::{
    Filter, HostIndex, HostSet, Impairment, LinkCapacity, LinkRule, LinkUsage, MULTICAST_ADDRESS, NetworkParameters,
};
pub use operations::run_operations;
pub use parameters::{Parameters, get_host_name, parse_host_name};
pub use protocol_versions::FIRST_SEED_AT_VERSION_8;
pub use random_run::{run_eligible_non_voters, run_seed, run_seed_with_bulk_clients};
pub use ring_loss::run_ring_loss;
pub use simulation::{Report, Simulation};
pub use snapshot::Snapshot;
pub use stalls::StallPattern;
pub use subscribers::FIRST_SEED_WITH_SUBSCRIBERS;
pub use trace::TraceLevel;
pub use transport::{DatagramCorruption, Trigger};
pub use workload::WorkloadParameters;
