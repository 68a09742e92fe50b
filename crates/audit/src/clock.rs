//! The run's clock, and the exchange that makes every agent's clock follow that of the first host.

use std::net::{SocketAddr, UdpSocket};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicI64, AtomicU32};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use crate::history::{Record, Recorder};
use crate::promise::{Violation, build_violation};
use crate::scenario::Scenario;

const REQUEST_INTERVAL: Duration = Duration::from_millis(100);
/// Longer than a partition of a host. A clock that drifts by 200 ppm gains 2 ms in this time.
const CONFIRMATION_TIMEOUT_MS: i64 = 10_000;

/// Milliseconds since the run's start.
pub struct Clock {
    created_at: Instant,
    /// The reading at `created_at`, plus all corrections.
    offset_ms: AtomicI64,
    latest_ms: AtomicU32,
}

impl Clock {
    pub fn new(time_ms: u32) -> Self {
        Self { created_at: Instant::now(), offset_ms: AtomicI64::new(time_ms.into()), latest_ms: AtomicU32::new(0) }
    }

    /// Never decreases: after a negative correction, it is constant for the length of that correction.
    pub fn get_time_ms(&self) -> u32 {
        let time_ms = self.get_corrected_ms().max(0) as u32;
        self.latest_ms.fetch_max(time_ms, Relaxed).max(time_ms)
    }

    fn get_corrected_ms(&self) -> i64 {
        self.offset_ms.load(Relaxed) + self.created_at.elapsed().as_millis() as i64
    }
}

/// The first host read `reference_ms` at some time between this host's `request_ms` and `reply_ms`.
#[derive(Clone, Copy, Debug)]
struct Exchange {
    request_ms: i64,
    reference_ms: i64,
    reply_ms: i64,
}

impl Exchange {
    /// Returns only the difference that the exchange proves, so a delayed datagram never changes the clock.
    fn get_correction_ms(self) -> i64 {
        self.reference_ms - self.reference_ms.clamp(self.request_ms, self.reply_ms)
    }

    /// Returns the largest difference between the two clocks that the exchange allows.
    fn get_error_bound_ms(self) -> i64 {
        (self.reference_ms - self.request_ms).max(self.reply_ms - self.reference_ms)
    }
}

/// Checks that this host's clock stays within `max_error_ms` of the first host's.
struct Agreement {
    max_error_ms: i64,
    confirmed_ms: i64,
}

impl Agreement {
    /// `exchange` is `None` if the request had no reply.
    fn check_exchange(&mut self, now_ms: i64, exchange: Option<Exchange>) -> Option<Violation> {
        if exchange.is_some_and(|exchange| exchange.get_error_bound_ms() <= self.max_error_ms) {
            self.confirmed_ms = now_ms;
        }
        let is_wrong = exchange.is_some_and(|exchange| exchange.get_correction_ms().abs() > self.max_error_ms);
        if !is_wrong && now_ms - self.confirmed_ms <= CONFIRMATION_TIMEOUT_MS {
            return None;
        }
        let (max_error_ms, confirmed_ms) = (self.max_error_ms, std::mem::replace(&mut self.confirmed_ms, now_ms));
        Some(build_violation!(
            ClockAgreement,
            "the clock was last within {max_error_ms} ms of host 0 at {confirmed_ms} ms; now {exchange:?}"
        ))
    }
}

/// Two hosts can err in opposite directions, and half of `clock_error_ms` remains for the delay of a signal.
fn get_max_error_ms(scenario: &Scenario) -> i64 {
    (scenario.clock_error_ms / 4).into()
}

/// One agent's end of the exchange.
pub struct Synchronizer<'a> {
    socket: UdpSocket,
    is_reference: bool,
    scenario: &'a Scenario,
    recorder: &'a Recorder,
}

impl<'a> Synchronizer<'a> {
    /// On any host but the first, returns once the clock is within the permitted error.
    pub fn start_exchange(
        scenario: &'a Scenario,
        recorder: &'a Recorder,
        host_index: usize,
        port: u16,
    ) -> Result<Self> {
        let is_reference = host_index == 0;
        let address = SocketAddr::new(scenario.hosts[host_index], if is_reference { port } else { 0 });
        let socket = UdpSocket::bind(address).with_context(|| format!("cannot bind {address} for clock_port"))?;
        socket.set_read_timeout(Some(REQUEST_INTERVAL))?;
        let synchronizer = Self { socket, is_reference, scenario, recorder };
        if !is_reference {
            synchronizer.socket.connect((scenario.hosts[0], port))?;
            let started_at = Instant::now();
            let max_error_ms = get_max_error_ms(scenario);
            while synchronizer.correct_clock().is_none_or(|exchange| exchange.get_error_bound_ms() > max_error_ms) {
                let elapsed_ms = started_at.elapsed().as_millis() as i64;
                ensure!(elapsed_ms < CONFIRMATION_TIMEOUT_MS, "host 0 has no timely reply on clock_port {port}");
                std::thread::sleep(REQUEST_INTERVAL);
            }
        }
        Ok(synchronizer)
    }

    pub fn run_until_end(&self) {
        let clock = &self.recorder.clock;
        let max_error_ms = get_max_error_ms(self.scenario);
        let mut agreement = Agreement { max_error_ms, confirmed_ms: clock.get_corrected_ms() };
        while clock.get_time_ms() < self.scenario.get_drain_end_ms() {
            if self.is_reference {
                self.answer_request();
                continue;
            }
            let exchange = self.correct_clock();
            if let Some(violation) = agreement.check_exchange(clock.get_corrected_ms(), exchange) {
                self.recorder.append_record(Record::Violation(violation));
            }
            std::thread::sleep(REQUEST_INTERVAL);
        }
    }

    fn answer_request(&self) {
        let mut request = [0; 8];
        if let Ok((8, source)) = self.socket.recv_from(&mut request) {
            // The requester reports a lasting lack of replies.
            _ = self.socket.send_to(&[request, self.recorder.clock.get_corrected_ms().to_le_bytes()].concat(), source);
        }
    }

    fn correct_clock(&self) -> Option<Exchange> {
        let clock = &self.recorder.clock;
        let request_ms = clock.get_corrected_ms();
        // Unlike `request_ms`, it cannot recur after a correction.
        let request_id = (clock.created_at.elapsed().as_nanos() as u64).to_le_bytes();
        self.socket.send(&request_id).ok()?;
        let mut reply = [[0; 8]; 2];
        while self.socket.recv(reply.as_flattened_mut()).ok()? != 16 || reply[0] != request_id {}
        let exchange =
            Exchange { request_ms, reference_ms: i64::from_le_bytes(reply[1]), reply_ms: clock.get_corrected_ms() };
        clock.offset_ms.fetch_add(exchange.get_correction_ms(), Relaxed);
        Some(exchange)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_exchange(reference_ms: i64, reply_ms: i64) -> Exchange {
        Exchange { request_ms: 1000, reference_ms, reply_ms }
    }

    #[test]
    fn only_a_proven_difference_is_corrected() {
        assert_eq!(build_exchange(1900, 2000).get_correction_ms(), 0);
        assert_eq!(build_exchange(1010, 1004).get_correction_ms(), 6);
        assert_eq!(build_exchange(990, 1004).get_correction_ms(), -10);
    }

    #[test]
    fn a_wrong_or_unconfirmed_clock_is_a_violation() {
        let is_violation = |now_ms, exchange| {
            Agreement { max_error_ms: 25, confirmed_ms: 0 }.check_exchange(now_ms, exchange).is_some()
        };
        assert!(!is_violation(10_000, None));
        assert!(!is_violation(10_001, Some(build_exchange(1025, 1050))));
        assert!(is_violation(10_001, None));
        assert!(is_violation(10_001, Some(build_exchange(1025, 1051))));
        assert!(is_violation(1004, Some(build_exchange(974, 1004))));
    }

    #[test]
    fn a_clock_follows_the_first_host_and_never_decreases() {
        let hosts = vec![std::net::Ipv4Addr::LOCALHOST.into(); 3];
        let (scenario, directory) =
            (Scenario { hosts, clock_error_ms: 4000, ..Scenario::default() }, tempfile::tempdir().unwrap());
        let [reference, behind, ahead] = [(0, 2000), (1, 1000), (2, 3000)].map(|(host_index, elapsed_s)| {
            let start = std::time::SystemTime::now() - Duration::from_secs(elapsed_s);
            Recorder::create_file(directory.path(), host_index, start).unwrap()
        });
        let server = Synchronizer::start_exchange(&scenario, &reference, 0, 0).unwrap();
        let port = server.socket.local_addr().unwrap().port();
        for (host_index, recorder) in [(1, &behind), (2, &ahead)] {
            let (previous_ms, scenario) = (recorder.get_time_ms(), &scenario);
            std::thread::scope(|scope| {
                let client = scope.spawn(move || Synchronizer::start_exchange(scenario, recorder, host_index, port));
                while !client.is_finished() {
                    server.answer_request();
                }
                client.join().unwrap().unwrap();
            });
            assert!(recorder.get_time_ms() >= previous_ms);
            let error_ms = recorder.clock.get_corrected_ms() - reference.clock.get_corrected_ms();
            assert!(error_ms.abs() < CONFIRMATION_TIMEOUT_MS, "host {host_index} has error_ms {error_ms}");
        }
    }
}
