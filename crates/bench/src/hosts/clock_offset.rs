//! Estimates the offset between this host's clock and that of host 0, from the shortest of several round trips.

use std::net::TcpStream;

use anyhow::{Context, Result};

use super::{CONCURRENT_HOST_COUNT, HostGroup};
use crate::channel::{read_message, wait_for_message, write_message};
use crate::clock::Clock;
use crate::parallel::run_in_parallel;

const ROUND_TRIP_COUNT: usize = 64;

#[derive(Clone, Copy, Debug, Default)]
pub struct ClockEstimate {
    pub clock: Clock,
    /// Half of the round trip, which bounds the error at the time of the estimate.
    pub error_ns: u64,
}

impl ClockEstimate {
    /// Returns a bound on the error of `self.clock` between the two estimates, if the clocks drift monotonically.
    pub fn bound_error_until(&self, later: &Self) -> u64 {
        self.error_ns.max(self.clock.offset_ns.abs_diff(later.clock.offset_ns) + later.error_ns)
    }
}

impl HostGroup {
    /// Every host must call this at the same step.
    pub fn estimate_clock(&mut self) -> Result<ClockEstimate> {
        self.wait_for_hosts()?;
        if self.own_index > 0 {
            return query_first_host(&mut self.links[0].1).context("lost the connection to host 0");
        }
        run_in_parallel(self.links.iter_mut(), CONCURRENT_HOST_COUNT, |(index, stream)| {
            answer_queries(stream).with_context(|| format!("lost the connection to host {index}"))
        })?;
        Ok(ClockEstimate::default())
    }
}

fn answer_queries(stream: &mut TcpStream) -> Result<()> {
    (0..ROUND_TRIP_COUNT).try_for_each(|_| {
        read_message::<()>(stream)?;
        write_message(stream, &Clock::default().read_ns())
    })
}

fn query_first_host(stream: &mut TcpStream) -> Result<ClockEstimate> {
    let mut best = ClockEstimate { error_ns: u64::MAX, ..ClockEstimate::default() };
    for _ in 0..ROUND_TRIP_COUNT {
        let start_ns = Clock::default().read_ns();
        write_message(stream, &())?;
        let remote_ns: u64 = wait_for_message(stream)?;
        let error_ns = (Clock::default().read_ns() - start_ns).div_ceil(2);
        if error_ns < best.error_ns {
            best =
                ClockEstimate { clock: Clock { offset_ns: remote_ns as i64 - (start_ns + error_ns) as i64 }, error_ns };
        }
    }
    Ok(best)
}
