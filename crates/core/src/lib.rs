//! Ordercast's protocol, without sockets, threads or clock reads. [`Node`] is the entry point.
//!
//! Each directory is a layer, and imports only the layers above it in this table. `tests/layers.rs` checks that.
//!
//! | Layer | Job |
//! | --- | --- |
//! | `base` | Value types and estimators |
//! | `format` | Datagrams, records, items, the configuration, outputs and the status |
//! | `transport` | Sends datagrams, and provides reliable channels |
//! | `ring` | Orders records in the log, and agrees on the next ring |
//! | `sequencer` | The state machine that turns the log's records into items |
//! | `replication` | Carries the log to followers, payloads to replicas, and items to daemons |
//! | `history` | Stores the recent messages, and replays them |
//! | `controller` | Detects failures, and assigns the roles |
//! | `clients` | Turns requests into records, and items into events |
//! | `replica` | Connects the layers from `ring` to `controller` on a ring member or follower |
//! | `node` | One daemon: discovery, admission, its part in a generation, and its stop |
//!
//! A message passes through the modules in this order:
//! `submission` → `channel` → `stream` → `payload` (intake) → `feed` → `ring` → `feed` → `sequencer` → `stream`
//! → `channel` → `delivery`. A cluster without followers bypasses `payload` and `feed`.
//! `docs/internals/architecture.md` defines these terms.

mod base;
mod clients;
mod controller;
#[cfg(test)]
mod fixtures;
mod format;
mod history;
mod node;
mod replica;
mod replication;
mod ring;
mod sequencer;
#[cfg(test)]
mod transcript;
mod transport;

pub use base::time::Time;
pub use clients::submission::{ConnectError, JoinError, ResumptionError};
pub use format::config::{Config, GenerationRecord, Host, Settings, Tuning};
pub use format::cpu_metrics::{CpuMetrics, CpuSample};
pub use format::datagram::{DATAGRAM_KINDS, DatagramLimit, describe_datagram, get_datagram_kind};
pub use format::descriptor::PayloadId;
pub use format::dynamic_settings::DynamicSettings;
pub use format::group_table::GroupCursor;
pub use format::lease_duration::get_default_lease_limit;
pub use format::membership_cost::MAX_MEMBERSHIP_COST_BYTES;
pub use format::metrics;
pub use format::output::{ClientKey, CopyBacklog, InputDeferral, Output, ReceiveSpace, ResumptionFailure};
pub use format::status;
#[cfg(feature = "next-version")]
pub use format::version::next_version::NEXT_BUILD_VERSIONS;
pub use format::version::{SUPPORTED_VERSIONS, VersionRange};
pub use node::Node;
pub use node::discovery::ActiveClusterDigest;
pub use node::host_change::HostChangeError;
pub use node::lifecycle::MAX_BIND_WAIT;
pub use node::settings_change::SettingsChangeError;
pub use node::stop::ClusterStopError;
pub use replication::stream::AwaitedPayload;
pub use sequencer::{Corruption, MAX_CLOCK_TOKEN};
