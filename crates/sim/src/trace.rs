//! A readable log of a run, on standard output.

use std::fmt::Arguments;
use std::str::FromStr;

use ordercast_core::Time;

/// Each level includes the ones before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum TraceLevel {
    #[default]
    Off,
    /// Parameters, faults, node events and notices.
    Events,
    /// Client requests, messages and views.
    Clients,
    /// Each datagram, when it is read or lost.
    Datagrams,
}

impl FromStr for TraceLevel {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "events" => Ok(Self::Events),
            "clients" => Ok(Self::Clients),
            "datagrams" => Ok(Self::Datagrams),
            _ => Err(format!("the trace level {name:?} is not events, clients or datagrams")),
        }
    }
}

pub(crate) fn print_line(now: Time, text: Arguments<'_>) {
    println!("{:12.3} ms  {text}", now.0 as f64 / 1e6);
}

/// Prints a line if `$selected` includes `$level`. It evaluates the format arguments only then.
macro_rules! trace {
    ($selected:expr, $level:ident, $now:expr, $($format:tt)*) => {
        if $selected >= $crate::TraceLevel::$level {
            $crate::trace::print_line($now, format_args!($($format)*));
        }
    };
}
pub(crate) use trace;
