//! Checks client-side histories against the guarantees. It shares no logic with the protocol core.
//!
//! 1. Each thread or process records its connections with one [`Recorder`], which yields a [`Log`].
//! 2. The run ends with a drain: faults end, requests stop, the connections of crashed daemons leave their groups, and
//!    every open connection reads all its events. Those connections end with [`End::Drained`] and are the *survivors*.
//! 3. [`check_history`] takes all logs and a [`Scenario`], and returns an [`Analysis`].
//!
//! Times are nanoseconds on a clock that all recorders and the fault list share.
//!
//! The checker first shows that the reported positions agree with every connection's receive order, with FIFO order
//! and with causality, which proves that the order is acyclic. It then replays the views in position order to compute
//! the events that each connection had to receive, and compares a hash of them with a hash of those that it received.

mod analysis;
mod components;
mod cycles;
mod daemons;
mod deliveries;
mod ends;
mod faults;
mod gaps;
mod generations;
mod history;
mod load;
mod log;
mod memberships;
mod readers;
mod recorder;
mod replay;
mod resumptions;
mod samples;
mod scenario;
mod stops;
mod submissions;
mod subscriptions;
mod tails;
mod timeline;
mod violation;

pub use analysis::{Analysis, Summary, check_history};
pub use history::ConnectionInfo;
pub use log::Log;
pub use recorder::{ConnectionHandle, ConnectionOptions, End, Recorder, SendAttempt};
pub use samples::Sample;
pub use scenario::{Fault, FaultKind, RetentionOverflow, RingLoss, Scenario};
pub use violation::{MessageId, Predicate, Violation};
