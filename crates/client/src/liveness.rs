//! Detection of a silent daemon from samples of a progress counter.
//!
//! A sample is cheap, so a call that finds no event takes one: progress is then dated, and the timeout noticed, as
//! early as the application's calls allow. A check can make system calls, and is only periodic.

use std::time::{Duration, Instant};

#[derive(Debug)]
pub struct Liveness {
    silence_timeout: Duration,
    check_interval: Duration,
    sampled_at: Instant,
    next_check_at: Instant,
    progress_count: u64,
    silence: Duration,
}

impl Liveness {
    pub fn new(silence_timeout: Duration, now: Instant) -> Self {
        // Not a divisor of the timeout: the jitter of a periodic timer would then delay the report by one interval.
        let check_interval = silence_timeout * 2 / 17;
        Self {
            silence_timeout,
            check_interval,
            sampled_at: now,
            next_check_at: now + check_interval,
            progress_count: 0,
            silence: Duration::ZERO,
        }
    }

    pub fn get_check_interval(&self) -> Duration {
        self.check_interval
    }

    #[inline]
    pub fn record_sample(&mut self, now: Instant, progress_count: u64) {
        // One long gap can mean that the whole machine was suspended, so it never suffices alone.
        let gap = (now - self.sampled_at).min(self.silence_timeout / 2);
        self.silence = if progress_count == self.progress_count { self.silence + gap } else { Duration::ZERO };
        (self.sampled_at, self.progress_count) = (now, progress_count);
    }

    #[inline]
    pub fn is_check_due(&self) -> bool {
        self.sampled_at >= self.next_check_at || self.is_silent()
    }

    pub fn record_check(&mut self) {
        self.next_check_at = self.sampled_at + self.check_interval;
    }

    /// Whether the silence is longer than a running daemon's heartbeat interval.
    pub fn is_heartbeat_late(&self) -> bool {
        self.silence >= self.check_interval
    }

    #[inline]
    pub fn is_silent(&self) -> bool {
        self.silence >= self.silence_timeout
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixStream;

    use ordercast_shm::{DaemonChannel, StatusPage};
    use ordercast_wire::event::MESSAGE_FRAME;
    use ordercast_wire::handshake::{Grant, Welcome};
    use ordercast_wire::session::CREDIT_FRAME;

    use super::*;
    use crate::Transport;
    use crate::channel::Channel;
    use crate::error::Ending;
    use crate::fork::ProcessSocket;

    const GRANT: Grant = Grant { capabilities: 0, generation: 0 };
    const WELCOME: Welcome = Welcome {
        connection_id: 1,
        send_window_bytes: 4096,
        receive_limit_bytes: 4096,
        silence_timeout_ms: 11_000,
        name: "client@mock",
    };

    fn register_socket(stream: UnixStream) -> ProcessSocket {
        ProcessSocket::register_socket(|| Ok(stream)).unwrap()
    }

    /// Returns the time of the call that finds the daemon silent, on shared memory and in virtual time.
    fn find_silence(heartbeat_times_ms: &[u64], call_times_ms: impl IntoIterator<Item = u64>) -> Option<u64> {
        let (stream, _daemon_stream) = UnixStream::pair().unwrap();
        let (daemon_channel, status_page) = (DaemonChannel::new(4096, 4096).unwrap(), StatusPage::new().unwrap());
        let descriptors = daemon_channel.list_descriptors(&status_page).map(|file| file.try_clone_to_owned().unwrap());
        let mut channel =
            Channel::new(register_socket(stream), Transport::SharedMemory, descriptors.into(), &WELCOME, GRANT)
                .unwrap();
        let start = Instant::now();
        let mut heartbeat_times_ms = heartbeat_times_ms.iter().peekable();
        call_times_ms.into_iter().find(|&time_ms| {
            while heartbeat_times_ms.next_if(|&&heartbeat_ms| heartbeat_ms <= time_ms).is_some() {
                status_page.record_heartbeat();
            }
            channel.sample_liveness(start + Duration::from_millis(time_ms));
            matches!(channel.get_ending(), Some(Ending::Silent))
        })
    }

    #[test]
    fn timeout_counts_from_the_first_call_after_the_last_heartbeat() {
        for interval_ms in [100, 700, 1000, 1300, 2000, 5000] {
            for last_heartbeat_ms in (1..10_000).step_by(450) {
                let call_times_ms = (0..60_000).step_by(interval_ms as usize);
                let expected_ms =
                    (u64::next_multiple_of(last_heartbeat_ms, interval_ms) + 11_000).next_multiple_of(interval_ms);
                assert_eq!(find_silence(&[0, last_heartbeat_ms], call_times_ms), Some(expected_ms), "{interval_ms} ms");
            }
        }
    }

    #[test]
    fn early_timer_edge_does_not_delay_the_report() {
        let interval_ms = Liveness::new(Duration::from_secs(11), Instant::now()).check_interval.as_millis() as u64;
        // The edge that finds the last heartbeat is handled 5 ms later than the others.
        let call_times_ms = (1..20).map(|index| index * interval_ms + if index == 1 { 5 } else { 0 });
        assert!(find_silence(&[1], call_times_ms).unwrap() <= 13_000);
    }

    #[test]
    fn one_long_gap_is_not_silence() {
        assert_eq!(find_silence(&[0, 3_600_500], [1000, 3_600_000, 3_601_000]), None);
        assert_eq!(find_silence(&[0], [1000, 3_600_000, 7_200_000]), Some(7_200_000));
    }

    #[test]
    fn heartbeats_behind_an_unreceived_event_count_only_when_they_are_new() {
        let (stream, mut daemon_stream) = UnixStream::pair().unwrap();
        let mut channel =
            Channel::new(register_socket(stream), Transport::Socket, Vec::new(), &WELCOME, GRANT).unwrap();
        daemon_stream.write_all(&[2, 0, 0, 0, MESSAGE_FRAME, 0]).unwrap();
        assert!(channel.poll_event().unwrap());
        let start = Instant::now();
        let silent_second = (0..120).find(|&second| {
            if second <= 60 {
                daemon_stream.write_all(&[10, 0, 0, 0, CREDIT_FRAME, 0, 0, 0, 0, 0, 0, 0, 0, 0]).unwrap();
            }
            channel.sample_liveness(start + Duration::from_secs(second));
            channel.get_ending().is_some()
        });
        assert_eq!(silent_second, Some(71));
        assert!(matches!(channel.get_ending(), Some(Ending::Silent)));
    }
}
