//! Keeps the daemon's own delay from counting against a client's receive limit.
//!
//! After a pause or a partition, the missed events arrive at the speed of the link, which no reader has to match.
//! So do the sends that another daemon has accepted during its own, or that it reports as delayed, and the views of a
//! daemon's change of state.

use std::ops::Range;
use std::time::Duration;

use hashbrown::{HashMap, HashSet};
use ordercast_core::Time;
use ordercast_core::status::{Event, State};
use ordercast_wire::event::{MESSAGE_FRAME, Message, VIEW_FRAME, View, ViewCause};
use ordercast_wire::frame::split_frame;
use ordercast_wire::limits::MAX_PAYLOAD_BYTES;

use super::Clients;
use super::connection::Connection;
use super::output::Output;
use super::socket_buffer::ENLARGED_BUFFER_BYTES;

/// The shortest time without a delivery that a catch-up can follow.
const MIN_STALL: Duration = Duration::from_millis(250);
/// An iteration that starts this long after its deadline shows a pause of the process.
const MIN_PAUSE: Duration = Duration::from_millis(500);
/// The same during a suspension, when a short pause causes no further one.
const MIN_SUSPENDED_PAUSE: Duration = Duration::from_millis(50);
/// A pause from this length up to `MIN_PAUSE` is no fault, but it is followed by a catch-up of the same length.
const MIN_SHORT_PAUSE: Duration = Duration::from_millis(100);
/// A fault explains a stall that starts up to this long after it.
const MAX_STALL_DELAY: Duration = Duration::from_secs(1);
/// A suspended daemon's catch-up ends once the reports of a low lag have lasted this long, without a gap of `MIN_STALL`.
const MIN_LOW_LAG_DURATION: Duration = Duration::from_secs(1);
/// A daemon whose stream lags by this many times `suspicion_timeout` has been suspended.
const MAX_ACTIVE_LAG_FACTOR: u32 = 10;
/// A fault explains a stall or a growing backlog for at most this many times `removal_timeout`. A late leaf can stay
/// suspended indefinitely.
const MAX_CATCH_UP_FACTOR: u32 = 3;
/// A reader above its limit is disconnected once its backlog has not shrunk for this long.
const SHRINK_TIMEOUT: Duration = Duration::from_secs(5);
/// A backlog's growth is attributed to a delay of up to this long, or of `MAX_CATCH_UP_FACTOR` times `removal_timeout`.
const MAX_ASSUMED_DELAY: Duration = Duration::from_secs(30);
/// The socket's buffer, the last write beyond it, and one read of the library.
const USUAL_READ_AHEAD_BYTES: usize = ENLARGED_BUFFER_BYTES + (128 << 10);

/// Decides whether the stream is delivering events that a fault has delayed.
///
/// That is so from the daemon's suspension to its resumption, except while a long suspension has a low lag, and for the
/// sends of an origin that reports a delay. But the first delayed events precede that suspension or report. A stall of the
/// deliveries that coincides with a fault is therefore followed by a short catch-up. Any other stall means that the senders
/// were idle.
#[derive(Default)]
pub struct CatchUp {
    pub is_active: bool,
    pub suspicion_timeout: Duration,
    /// Whether this daemon is suspended at the stream's position. The missed events can arrive at any time until its resumption.
    is_suspended: bool,
    /// Until then, that suspension explains the growth of any backlog.
    suspended_until: Time,
    /// The time of the last `Output::report_stream_lag`.
    lag_reported_at: Time,
    /// The last time at which the stream can have had a high lag.
    lagged_at: Time,
    /// When this daemon was last paused or suspended.
    own_fault_at: Option<Time>,
    /// Until then, the last fault explains a reported delay.
    recovery_end: Time,
    /// The total duration of the pauses that were no fault.
    pub short_pause_duration: Duration,
    /// The end of the catch-up after a stall or a short pause.
    active_until: Time,
    /// The last sign of a fault, and until when it explains a stall.
    fault: Range<Time>,
    /// The start of the last stall, and the end of its catch-up. The sign of its fault can arrive within that catch-up.
    stall: Range<Time>,
    has_been_active: bool,
    updated_at: Time,
    delivered_at: Time,
    /// The value of the clients' counter at `updated_at`.
    delivered_count: u64,
    /// By daemon name. Each suspension or resumption removes the expired entries.
    delayed_origins: HashMap<String, DelayedOrigin>,
    /// The latest `delayed_until` of these.
    origins_delayed_until: Time,
    /// The names of the generation's daemons that have reported a delay of their sends, and not yet its end.
    reporting_origins: HashSet<String>,
}

/// Why a frame does not count against a receive limit.
#[derive(Clone, Copy)]
pub enum DelayCause {
    /// A fault of this daemon or of the sender's.
    Fault,
    /// The report of the sender's daemon. An overload can prolong that indefinitely.
    ReportedDelay,
}

/// A daemon whose clients' sends have waited for a suspension. Those before its report arrive just after its resumption.
#[derive(Default)]
struct DelayedOrigin {
    suspended_at: Option<Time>,
    /// The end of the catch-up after the last resumptions.
    catch_up_until: Time,
    delayed_until: Time,
}

/// A daemon's suspension, resumption or removal causes a view in each group of its clients at once.
#[inline]
fn is_daemon_state_view(frame: &[u8]) -> bool {
    use ViewCause::{DaemonFailed, DaemonStopped, Resumed, Suspended};
    let Ok((VIEW_FRAME, body)) = split_frame(frame) else { return false };
    View::decode(body).is_ok_and(|view| matches!(view.cause, Suspended | Resumed | DaemonStopped | DaemonFailed))
}

impl CatchUp {
    /// Returns what can have delayed `frame`.
    #[inline]
    pub fn find_delay_cause(&self, now: Time, frame: &[u8]) -> Option<DelayCause> {
        match () {
            _ if self.is_active || is_daemon_state_view(frame) => Some(DelayCause::Fault),
            _ if now >= self.origins_delayed_until && self.reporting_origins.is_empty() => None,
            _ => self.find_origin_delay(now, frame),
        }
    }

    #[cold]
    fn find_origin_delay(&self, now: Time, frame: &[u8]) -> Option<DelayCause> {
        let Ok((MESSAGE_FRAME, body)) = split_frame(frame) else { return None };
        let (_, daemon_name) = Message::decode(body).ok()?.sender.name.split_once('@')?;
        if self.delayed_origins.get(daemon_name).is_some_and(|origin| now < origin.delayed_until) {
            return Some(DelayCause::Fault);
        }
        let cause = if now < self.recovery_end { DelayCause::Fault } else { DelayCause::ReportedDelay };
        self.reporting_origins.contains(daemon_name).then_some(cause)
    }

    /// Returns whether this daemon was paused or suspended within `max_age` before the present iteration.
    pub fn has_recent_own_fault(&self, max_age: Duration) -> bool {
        self.own_fault_at.is_some_and(|time| self.updated_at - time <= max_age)
    }

    /// Returns the part of `delay` whose events can precede the suspension or the report.
    fn limit_catch_up(&self, delay: Duration) -> Duration {
        delay.min(MAX_STALL_DELAY.max(MAX_ACTIVE_LAG_FACTOR * self.suspicion_timeout))
    }

    /// Follows the `record_fault` for a suspension or resumption of `daemon_name`.
    fn update_origin(&mut self, now: Time, daemon_name: &str, is_suspended: bool, removal_timeout: Duration) {
        let origin = self.delayed_origins.entry_ref(daemon_name).or_default();
        if is_suspended {
            (origin.suspended_at, origin.delayed_until) = (Some(now), self.fault.end);
        } else {
            // The fault began before the suspension.
            let delay = MAX_STALL_DELAY.min(now - origin.suspended_at.take().unwrap_or(now)) + MAX_STALL_DELAY;
            origin.catch_up_until = origin.catch_up_until.max(now + delay.min(removal_timeout));
            origin.delayed_until = origin.catch_up_until;
        }
        self.delayed_origins.retain(|_, origin| now < origin.delayed_until);
        self.origins_delayed_until =
            self.delayed_origins.values().map(|origin| origin.delayed_until).fold(now, Time::max);
    }

    fn record_fault(&mut self, now: Time, removal_timeout: Duration) {
        self.fault = now..now + MAX_CATCH_UP_FACTOR * removal_timeout;
        self.recovery_end = now + removal_timeout;
    }

    fn update_activity(&mut self, now: Time) {
        let has_fault = |stall_start| now < self.fault.end && stall_start <= self.fault.start + MAX_STALL_DELAY;
        if has_fault(self.stall.start) {
            self.active_until = self.active_until.max(self.stall.end);
        }
        let may_lag = now - self.lag_reported_at >= MIN_STALL || now - self.lagged_at < MIN_LOW_LAG_DURATION;
        self.is_active = (self.is_suspended && (may_lag || now < self.suspended_until))
            || now < self.active_until
            || (now - self.delivered_at >= MIN_STALL && has_fault(self.delivered_at));
    }
}

impl Clients {
    /// Returns for how long the process was paused, if it was. Precedes [`Self::update_catch_up`].
    pub fn measure_pause(&self, now: Time, deadline: Time) -> Option<Duration> {
        let lateness = now - deadline.max(self.catch_up.updated_at);
        (self.catch_up.has_been_active && lateness >= MIN_PAUSE).then_some(lateness)
    }

    /// Implements `Output::report_send_delay`.
    pub fn report_send_delay(&mut self, daemon_name: &str, is_delayed: bool) {
        if is_delayed {
            self.catch_up.reporting_origins.insert(daemon_name.into());
        } else {
            self.catch_up.reporting_origins.remove(daemon_name);
        }
    }

    /// Implements `Output::report_stream_lag`.
    pub fn report_stream_lag(&mut self, now: Time, is_low: bool) {
        let previous_time = std::mem::replace(&mut self.catch_up.lag_reported_at, now);
        if !is_low || now - previous_time >= MIN_STALL {
            self.catch_up.lagged_at = now;
        }
    }

    /// Precedes each `Node::poll_output`. `deadline` is when the event loop was due to run.
    pub fn update_catch_up(&mut self, now: Time, deadline: Time, state: State) {
        self.now = now;
        let was_paused = self.measure_pause(now, deadline).is_some();
        let (catch_up, removal_timeout) = (&mut self.catch_up, self.options.removal_timeout);
        let previous_time = std::mem::replace(&mut catch_up.updated_at, now);
        if std::mem::replace(&mut catch_up.delivered_count, self.counters.delivered_count) != catch_up.delivered_count {
            let stall_start = std::mem::replace(&mut catch_up.delivered_at, previous_time);
            if previous_time - stall_start >= MIN_STALL {
                catch_up.stall = stall_start
                    ..previous_time + catch_up.limit_catch_up(removal_timeout.min(previous_time - stall_start));
            }
        }
        if was_paused || (catch_up.has_been_active && state == State::NoQuorum) {
            catch_up.record_fault(now, removal_timeout);
        }
        let lateness = now - deadline.max(previous_time);
        let has_short_pause = catch_up.is_suspended && lateness >= MIN_SUSPENDED_PAUSE;
        if has_short_pause {
            catch_up.lagged_at = now;
        } else if catch_up.has_been_active && (MIN_SHORT_PAUSE..MIN_PAUSE).contains(&lateness) {
            catch_up.active_until = catch_up.active_until.max(now + lateness);
            catch_up.short_pause_duration += lateness;
        }
        if was_paused || has_short_pause || now < catch_up.suspended_until {
            catch_up.own_fault_at = Some(now);
        }
        catch_up.has_been_active |= state == State::Active;
        catch_up.update_activity(now);
    }

    /// Takes the cluster's events at their positions in the stream.
    pub fn handle_cluster_event(&mut self, event: &Event) {
        let daemon = match event {
            Event::Suspension { daemon, .. } | Event::Resumption { daemon } => daemon,
            Event::Removal { daemon, .. } => return self.report_send_delay(daemon, false),
            Event::Admission { .. } => {
                self.catch_up.is_suspended = false;
                return self.catch_up.reporting_origins.clear();
            }
            _ => return,
        };
        let catch_up = &mut self.catch_up;
        catch_up.record_fault(self.now, self.options.removal_timeout);
        let is_suspended = matches!(event, Event::Suspension { .. });
        catch_up.update_origin(self.now, daemon, is_suspended, self.options.removal_timeout);
        if *daemon == self.options.daemon_name {
            if !is_suspended {
                // The stream is current at this position, so the fault explains no later stall.
                catch_up.update_activity(self.now);
                catch_up.fault.end = self.now;
            }
            catch_up.is_suspended = is_suspended;
            (catch_up.suspended_until, catch_up.own_fault_at) = (catch_up.fault.end, Some(self.now));
        }
        catch_up.update_activity(self.now);
    }
}

/// The part of a connection's backlog that the daemon has caused, and that does not count against its receive limit.
///
/// It shrinks with the backlog. The reader is thus disconnected if its backlog grows by the limit from its lowest value.
#[derive(Default)]
pub struct BacklogAllowance {
    /// Frames that were deferred during a catch-up.
    catch_up_bytes: usize,
    /// The frames of a catch-up that a socket or its library may still have, up to `USUAL_READ_AHEAD_BYTES`.
    buffered_catch_up_bytes: usize,
    /// They count for this much longer. Each such frame restarts it, and so does a blocked output.
    buffered_timeout: Duration,
    /// Frames that were deferred while the output had space, because the daemon was busy with other copies.
    pub copy_delay_bytes: usize,
    /// While the backlog exceeds the limit: its lowest size at a heartbeat, and the time since then.
    lowest_backlog: Option<(usize, Duration)>,
    /// Exists while the backlog exceeds the limit. No fault restarts it.
    growth: Option<BacklogGrowth>,
    /// Whether a frame with a [`DelayCause::ReportedDelay`] was deferred since the last heartbeat.
    has_reported_delay: bool,
    /// The same for either cause.
    has_catch_up_frame: bool,
    /// The connection's `submitted_bytes` at the last heartbeat.
    submitted_bytes: u64,
    /// For this much longer, the application may be receiving what its library has read ahead for a request.
    read_ahead_timeout: Duration,
    /// The unreceived bytes of an application that is exactly as fast as its groups, including those in the socket and
    /// in the library. Each frame with a [`DelayCause::Fault`] raises it, and it is at least the actual backlog.
    steady_backlog_bytes: usize,
    /// The total of the bytes that had left the backlog at the last heartbeat.
    taken_bytes: u64,
}

/// A backlog since the heartbeat at which it was lowest.
///
/// Each catch-up restarts the `SHRINK_TIMEOUT`, and catch-ups can recur indefinitely. But a delay adds only that time's
/// events to a backlog, and a reader that is faster than its groups reads more than those in the same time.
struct BacklogGrowth {
    lowest_bytes: usize,
    highest_bytes: usize,
    /// The value of `BacklogAllowance::taken_bytes` at that heartbeat.
    initial_taken_bytes: u64,
    /// That heartbeat's `short_pause_duration`.
    initial_pause_duration: Duration,
    started_at: Time,
    /// The total interval of the later heartbeats with a blocked output and without a fault of this daemon. At the others,
    /// the daemon set the rate.
    age: Duration,
    /// The total interval of the heartbeats with a blocked output, from the last at which the reader had taken a frame.
    idle_duration: Duration,
    has_own_fault: bool,
}

/// One visit of a connection.
#[derive(Clone, Copy)]
pub struct Heartbeat {
    pub now: Time,
    pub interval: Duration,
    /// Whether this daemon can have been paused or suspended since the previous visit.
    pub has_own_fault: bool,
    /// See [`CatchUp::short_pause_duration`].
    pub short_pause_duration: Duration,
}

impl BacklogAllowance {
    /// Returns whether the backlog is at a new maximum, after a growth that has lasted for `min_age` and exceeds what the
    /// reader takes in `max_delay`.
    fn check_growth(
        &mut self,
        queued_bytes: usize,
        heartbeat: Heartbeat,
        min_age: Duration,
        max_delay: Duration,
    ) -> bool {
        let Heartbeat { now, interval, has_own_fault, short_pause_duration } = heartbeat;
        let Some(growth) = self.growth.as_mut().filter(|growth| queued_bytes >= growth.lowest_bytes) else {
            self.growth = Some(BacklogGrowth {
                lowest_bytes: queued_bytes,
                highest_bytes: queued_bytes,
                initial_taken_bytes: self.taken_bytes,
                initial_pause_duration: short_pause_duration,
                started_at: now,
                age: Duration::ZERO,
                idle_duration: Duration::ZERO,
                has_own_fault,
            });
            return false;
        };
        growth.idle_duration += interval;
        growth.has_own_fault |= has_own_fault;
        growth.age += if has_own_fault { Duration::ZERO } else { interval };
        let is_maximum = queued_bytes > growth.highest_bytes;
        growth.highest_bytes = growth.highest_bytes.max(queued_bytes);
        // This daemon's delay adds to an origin's. So does each of its pauses, during which the reader gets no refill.
        let own_delay = (max_delay + (now - growth.started_at)).saturating_sub(growth.age);
        let pause_duration = short_pause_duration - growth.initial_pause_duration;
        let max_delay = if growth.has_own_fault { max_delay + own_delay } else { max_delay } + pause_duration;
        let read_duration = growth.age.saturating_sub(pause_duration).max(interval);
        let taken_bytes = self.taken_bytes.saturating_sub(growth.initial_taken_bytes);
        let max_growth_bytes = taken_bytes as f64 * max_delay.div_duration_f64(read_duration);
        let is_slow = growth.age >= min_age && (queued_bytes - growth.lowest_bytes) as f64 > max_growth_bytes;
        is_maximum && (is_slow || (growth.has_own_fault && growth.idle_duration >= min_age + interval))
    }

    /// Precedes the delivery of a delayed frame, whether or not it is then deferred.
    pub fn record_delayed_frame(&mut self, frame_bytes: usize, cause: DelayCause) {
        self.buffered_catch_up_bytes = USUAL_READ_AHEAD_BYTES.min(self.buffered_catch_up_bytes + frame_bytes);
        self.buffered_timeout = SHRINK_TIMEOUT;
        if let DelayCause::Fault = cause {
            self.steady_backlog_bytes += frame_bytes;
        }
    }

    /// No backlog is expected to shrink while the catch-up after a fault lasts. During a reported delay, it must shrink
    /// from one heartbeat to the next within `SHRINK_TIMEOUT`.
    pub fn add_catch_up_frame(&mut self, frame_bytes: usize, cause: DelayCause) {
        self.catch_up_bytes += frame_bytes;
        self.has_catch_up_frame = true;
        match cause {
            DelayCause::Fault => self.lowest_backlog = None,
            DelayCause::ReportedDelay => self.has_reported_delay = true,
        }
    }

    /// Covers the frames that were still in the daemon when the reader had emptied its queue.
    pub fn cover_withheld_bytes(&mut self, withheld_bytes: usize) {
        self.catch_up_bytes = self.catch_up_bytes.max(withheld_bytes);
    }
}

impl Connection {
    /// Returns by how much a socket client's read-ahead can now exceed its receive limit. The library's buffer ends with
    /// the event that reaches that limit, and a Python application can have an equal batch in addition.
    fn get_excess_read_ahead_bytes(&self) -> usize {
        let has_recent_request = self.credit.submitted_bytes != self.allowance.submitted_bytes
            || !self.allowance.read_ahead_timeout.is_zero();
        match self.output {
            Output::Socket(_) if has_recent_request => self.receive_limit_bytes + 2 * MAX_PAYLOAD_BYTES,
            _ => 0,
        }
    }

    /// Lowers the allowance to what remains of the backlog `queued_bytes`, and returns it.
    pub fn update_allowance(&mut self, queued_bytes: usize) -> usize {
        if self.deferred.is_blocked() {
            self.allowance.buffered_timeout = SHRINK_TIMEOUT;
        }
        let excess_bytes = self.get_excess_read_ahead_bytes();
        let BacklogAllowance { catch_up_bytes, copy_delay_bytes, .. } = &mut self.allowance;
        *catch_up_bytes = (queued_bytes + excess_bytes).min(*catch_up_bytes);
        *copy_delay_bytes =
            queued_bytes.saturating_sub(*catch_up_bytes).min(self.deferred.get_byte_count()).min(*copy_delay_bytes);
        let allowance_bytes = *catch_up_bytes + *copy_delay_bytes;
        match self.output {
            // A socket reports space only once it is nearly empty. Until then, `queued_bytes` grows at any read rate.
            Output::Socket(_) => allowance_bytes + self.allowance.buffered_catch_up_bytes,
            _ => allowance_bytes,
        }
    }

    /// Updates the allowance at a heartbeat. Returns whether a socket client that is faster than its groups can still be
    /// receiving what a send or a flush has read ahead. Its library then reads only a little, and nothing during a batch.
    fn update_read_ahead(&mut self, queued_bytes: usize, interval: Duration) -> bool {
        let (taken_bytes, submitted_bytes) =
            (self.delivered_bytes.saturating_sub(queued_bytes as u64), self.credit.submitted_bytes);
        let allowance = &mut self.allowance;
        let has_read = std::mem::replace(&mut allowance.taken_bytes, taken_bytes) < taken_bytes;
        if has_read && let Some(growth) = &mut allowance.growth {
            growth.idle_duration = Duration::ZERO;
        }
        let has_request = std::mem::replace(&mut allowance.submitted_bytes, submitted_bytes) < submitted_bytes;
        let has_catch_up_frame = std::mem::take(&mut allowance.has_catch_up_frame);
        allowance.read_ahead_timeout = if has_read && has_request && (has_catch_up_frame || self.deferred.is_blocked())
        {
            MAX_ASSUMED_DELAY
        } else {
            allowance.read_ahead_timeout.saturating_sub(interval)
        };
        allowance.buffered_timeout = allowance.buffered_timeout.saturating_sub(interval);
        // The heartbeat has returned an empty buffer to its base size.
        if (allowance.buffered_timeout.is_zero() || self.extra_socket_bytes + queued_bytes == 0)
            && !self.deferred.is_blocked()
        {
            allowance.buffered_catch_up_bytes = 0;
        }
        self.update_allowance(queued_bytes);
        let usual_bytes = queued_bytes + USUAL_READ_AHEAD_BYTES;
        let max_bytes = usual_bytes + self.receive_limit_bytes + self.get_excess_read_ahead_bytes();
        let BacklogAllowance { steady_backlog_bytes, catch_up_bytes, .. } = &mut self.allowance;
        *steady_backlog_bytes = (*steady_backlog_bytes).clamp(queued_bytes, max_bytes);
        // While a catch-up lasts, `catch_up_bytes` also exceeds the backlog of a slow reader.
        matches!(self.output, Output::Socket(_))
            && ((has_read && *steady_backlog_bytes > usual_bytes)
                || (!has_catch_up_frame && *catch_up_bytes > usual_bytes))
    }

    /// Returns whether the backlog has been above the limit for `SHRINK_TIMEOUT` without shrinking, or has grown by more
    /// than a delay explains. It adds up the heartbeats' `interval`, so that a pause of the daemon counts as one.
    pub fn check_backlog_timeout(&mut self, heartbeat: Heartbeat, removal_timeout: Duration) -> bool {
        let (queued_bytes, interval) = (self.get_queued_bytes(), heartbeat.interval);
        // One event may exceed the limit.
        let is_over_limit = queued_bytes > self.receive_limit_bytes && self.deferred.get_frame_count() > 1;
        let has_reported_delay = std::mem::take(&mut self.allowance.has_reported_delay);
        let has_read_ahead = self.update_read_ahead(queued_bytes, interval);
        self.allowance.lowest_backlog = match self.allowance.lowest_backlog {
            _ if !is_over_limit || !self.deferred.is_blocked() => None,
            Some((lowest_bytes, age)) if queued_bytes >= lowest_bytes && !has_read_ahead => {
                Some((if has_reported_delay { queued_bytes } else { lowest_bytes }, age + interval))
            }
            _ => Some((queued_bytes, Duration::ZERO)),
        };
        self.allowance.growth.take_if(|_| !is_over_limit);
        let Some((_, age)) = self.allowance.lowest_backlog else { return false };
        let max_delay = MAX_ASSUMED_DELAY.max(MAX_CATCH_UP_FACTOR * removal_timeout);
        // One fault's catch-up can last for `max_delay`, and a read-ahead hides the application's rate for a part of that.
        let min_age = if has_reported_delay && !has_read_ahead { SHRINK_TIMEOUT } else { max_delay };
        age >= SHRINK_TIMEOUT || self.allowance.check_growth(queued_bytes, heartbeat, min_age, max_delay)
    }
}
