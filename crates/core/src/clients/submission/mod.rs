//! The start of a message's path: it admits the local clients' requests, and holds them as records until they are ordered.

mod change_window;
mod clients;
mod delay_reporter;
mod fair_share;
mod group_windows;
mod origin;
mod pending_changes;
mod prefix_pacer;
mod send_buffer_limit;
mod work_window;

pub(crate) use clients::ClientTable;
pub use clients::{ConnectError, JoinError, ResumptionError};
