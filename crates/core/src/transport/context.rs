//! The environment that every state machine receives with each call.

use std::net::SocketAddr;
use std::time::Duration;

use crate::format::datagram::{Control, write_control};
use crate::format::lease_duration::get_max_lease_duration;
use crate::format::status::Counters;
use crate::format::timeouts::{Timeout, Timeouts};
use crate::transport::batch_pacer::BatchPacer;
use crate::transport::detector_clock::DetectorClock;
use crate::transport::path_monitor::PathMonitor;
use crate::transport::retransmission_limit::RetransmissionLimit;
use crate::{Config, InputDeferral, Output, Time};

pub(crate) struct Context<'a> {
    /// The caller's time, less the time for which this process was paused.
    pub now: Time,
    /// The caller's time minus `now`.
    pub paused: Duration,
    /// What the caller's clock may have omitted in total. See [`Self::get_lease_time`].
    pub omitted: Duration,
    /// The earliest time at which a state machine must be polled again.
    pub deadline: Time,
    pub deferral: InputDeferral,
    pub config: &'a Config,
    pub output: &'a mut dyn Output,
    pub counters: &'a mut Counters,
    pub detector_clock: &'a mut DetectorClock,
    pub random: &'a mut fastrand::Rng,
    pub retransmission_limit: &'a mut RetransmissionLimit,
    pub path_monitor: &'a mut PathMonitor,
    pub batch_pacer: &'a mut BatchPacer,
}

impl Context<'_> {
    /// The caller's time, which includes this process's pauses.
    pub fn get_real_time(&self) -> Time {
        self.now + self.paused
    }

    /// The time against which a quorum lease expires. Unlike a wait, a lease may safely count too much.
    pub fn get_lease_time(&self) -> Time {
        self.get_real_time() + self.omitted
    }

    /// See [`Tuning::inherited_lease_end`](crate::Tuning::inherited_lease_end).
    pub fn has_inherited_lease(&self) -> bool {
        self.get_real_time() < self.config.tuning.inherited_lease_end
    }

    /// Ends every lease that has begun, as if the caller's clock had omitted a pause.
    pub fn expire_leases(&mut self) {
        self.omitted += get_max_lease_duration(&self.config.settings);
    }

    pub fn wake_at(&mut self, deadline: Time) {
        self.deadline = self.deadline.min(deadline);
    }

    pub fn wake_now(&mut self) {
        self.deadline = self.now;
    }

    /// Returns whether `deadline` has expired, and otherwise requests a poll at that time.
    #[inline]
    pub fn check_deadline(&mut self, deadline: Time) -> bool {
        if deadline > self.now {
            self.wake_at(deadline);
        }
        deadline <= self.now
    }

    /// Returns whether `timer` has expired, and if so restarts it with `interval`.
    pub fn check_interval(&mut self, timer: &mut Time, interval: Duration) -> bool {
        let has_expired = *timer <= self.now;
        if has_expired {
            *timer = self.now + interval;
        }
        self.wake_at(*timer);
        has_expired
    }

    /// Returns the value of an entry of [`Timeouts`] under the present settings.
    #[inline]
    pub fn get_duration(&self, timeout: Timeout) -> Duration {
        timeout.scale_to(self.config.settings.suspicion_timeout)
    }

    /// How long a daemon may be without contact or progress before it loses its clients.
    pub fn get_absence_limit(&self) -> Duration {
        self.config.settings.removal_timeout.max(self.get_duration(Timeouts::MIN_ABSENCE_LIMIT))
    }

    /// Returns the silence of the ring after which a daemon asks other daemons for what it lacks.
    #[inline]
    pub fn get_recovery_delay(&self) -> Duration {
        self.get_duration(Timeouts::ITEM_RECOVERY_DELAY).min(self.config.settings.removal_timeout / 4)
    }

    pub fn get_max_retry_interval(&self) -> Duration {
        self.get_duration(Timeouts::MAX_RETRY_INTERVAL)
    }

    pub fn draw_duration(&mut self, max: Duration) -> Duration {
        Duration::from_nanos(self.random.u64(..=max.as_nanos() as u64))
    }

    pub fn send_control(&mut self, destination: SocketAddr, message: &Control) {
        self.broadcast_control(&[destination], message);
    }

    pub fn broadcast_control(&mut self, destinations: &[SocketAddr], message: &Control) {
        if !destinations.is_empty() {
            self.batch_pacer.record_batches(self.now, destinations.len());
            self.output.begin_datagrams(destinations);
            write_control(message, &self.config.settings, self.get_datagram_bytes(), self.output);
        }
    }
}
