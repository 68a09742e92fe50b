//! The limits that a daemon applies to its clients together.

mod access;
#[allow(dead_code, reason = "the connection tests use the rest")]
#[path = "../support/daemon.rs"]
mod daemon;
mod ended_connections;
mod fair_share;
mod outcomes;
mod raw_client;
mod request_budget;
mod request_rules;
mod session;
mod subscriptions;
#[allow(dead_code, reason = "the connection tests use the rest")]
#[path = "../connection/support.rs"]
mod support;
