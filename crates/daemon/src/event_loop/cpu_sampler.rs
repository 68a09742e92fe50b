//! Reads the inputs of this host's score: the kernel's CPU counters, and the time for a fixed computation.

use std::fs::File;
use std::hint::black_box;
use std::io::{BufRead, BufReader};
use std::time::{Duration, Instant};

use ordercast_core::{CpuSample, Node, Time};
use rustix::time::{ClockId, clock_gettime};
use siphasher::sip::SipHasher24;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(900);
/// The unit of `/proc/stat` on every architecture that Linux supports today.
const TICK: Duration = Duration::from_millis(10);
/// A run takes about 5 us. The fastest one counts, so neither a preemption nor a cold cache does.
const REFERENCE_BYTES: usize = 8 << 10;
const REFERENCE_RUN_COUNT: usize = 4;

#[derive(Default)]
pub(super) struct CpuSampler {
    due_at: Time,
    /// Its counters remain while their file cannot be read, as at the limit of descriptors.
    sample: CpuSample,
}

impl CpuSampler {
    /// It must run on the event loop's thread.
    pub fn poll_sample(&mut self, now: Time, node: &mut Node) {
        if now < self.due_at {
            return;
        }
        self.due_at = now + SAMPLE_INTERVAL;
        let sample = &mut self.sample;
        sample.reference_time = (0..REFERENCE_RUN_COUNT).map(|_| time_reference_run()).min().unwrap_or_default();
        sample.uptime = clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default();
        if let Some(times) = read_first_line("/proc/stat").as_deref().and_then(parse_host_times) {
            (sample.busy_time, sample.steal_time) = times;
        }
        if let Some(times) = read_first_line("/proc/thread-self/schedstat").as_deref().and_then(parse_thread_times) {
            (sample.run_time, sample.run_queue_time) = times;
        }
        node.record_cpu_sample(now, *sample);
    }
}

fn time_reference_run() -> Duration {
    let started_at = Instant::now();
    black_box(SipHasher24::new().hash(black_box(&[0; REFERENCE_BYTES])));
    started_at.elapsed()
}

fn read_first_line(path: &str) -> Option<String> {
    BufReader::new(File::open(path).ok()?).lines().next()?.ok()
}

fn parse_numbers(text: &str) -> Vec<u64> {
    text.split_whitespace().map_while(|field| field.parse().ok()).collect()
}

/// Returns the busy time and the steal time in the first line of `/proc/stat`.
fn parse_host_times(line: &str) -> Option<(Duration, Duration)> {
    let &[user, nice, system, _idle, _iowait, irq, softirq, steal] =
        parse_numbers(line.strip_prefix("cpu ")?).first_chunk()?;
    let convert_ticks = |tick_count: u64| TICK.mul_f64(tick_count as f64);
    Some((convert_ticks(user + nice + system + irq + softirq), convert_ticks(steal)))
}

/// Returns the run time and the run-queue time in a thread's `schedstat`.
fn parse_thread_times(line: &str) -> Option<(Duration, Duration)> {
    let &[run_ns, run_queue_ns] = parse_numbers(line).first_chunk()?;
    Some((Duration::from_nanos(run_ns), Duration::from_nanos(run_queue_ns)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counters_are_parsed_in_their_units() {
        let (busy_time, steal_time) = parse_host_times("cpu  100 20 30 9000 500 10 40 50 7 7").unwrap();
        assert_eq!((busy_time.as_millis(), steal_time.as_millis()), (2000, 500));
        assert_eq!(parse_host_times("cpu  100 20 30 9000"), None);
        assert_eq!(parse_thread_times("5000 300 12"), Some((Duration::from_micros(5), Duration::from_nanos(300))));
        assert_eq!(parse_thread_times("unavailable"), None);
    }
}
