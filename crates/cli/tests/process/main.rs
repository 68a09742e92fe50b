//! Runs the `ordercast` binary as its users do, with real daemons on loopback.

mod abandoned_replays;
mod access_rules;
mod administrator;
mod alerts;
mod bad_input;
mod bench;
mod clocks;
mod cluster_reports;
mod commands;
mod configuration;
mod containers;
mod diagnosis;
mod failure_alerts;
mod field_failures;
mod host_changes;
mod identity;
mod maintenance;
mod messaging;
mod monitoring;
mod network_changes;
mod query_bursts;
mod reloads;
mod resumption;
mod send_arguments;
mod send_waits;
mod service_faults;
mod snapshots;
mod stalled_clients;
mod standard_error;
mod stop_failures;
mod stops;
mod support;
mod system_limits;
mod unreachable_daemons;
#[cfg(feature = "next-version")]
mod upgrades;
