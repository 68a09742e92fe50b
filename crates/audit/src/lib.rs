//! An independent check of Ordercast's promises. `README.md` lists them.
//!
//! One [`agent`] per host runs that host's daemons, clients and faults. A [`monitor`] checks every event of every
//! connection as it arrives. The events of the recorded groups also go to a [`history`], which [`check`] reads.

pub mod agent;
pub mod check;
mod clients;
mod clock;
mod cpu_quota;
mod daemons;
mod faults;
pub mod history;
pub mod link;
mod load;
pub mod monitor;
pub mod payload;
pub mod promise;
pub mod report;
pub mod scenario;
