//! Ordercast's daemon: the sockets, timers, encryption, configuration and metrics around `ordercast_core::Node`.

mod address_wait;
pub mod admin;
mod build_info;
mod clients;
mod clock;
pub mod config;
mod early_start;
mod envelope;
mod event_loop;
#[cfg(test)]
mod fixtures;
mod ip_version;
mod logging;
mod monitoring;
mod network;
mod process;
mod reload_signal;
mod reload_wait;
mod resolver;
mod survey;
mod systemd;

#[cfg(feature = "next-version")]
pub use build_info::enable_next_version;
pub use config::{Config, ConfigFile, ConfigSource, create_key_file, generate_key};
pub use process::{DaemonHandle, run_daemon, start_daemon};
