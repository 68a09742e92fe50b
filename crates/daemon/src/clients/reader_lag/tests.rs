//! Properties of the rule, for random delays, pauses and readers. Sizes are in bytes, and a step is 10 ms.

use std::collections::VecDeque;

use super::*;

const STEP: Duration = Duration::from_millis(10);
const STEPS_PER_SECOND: u64 = 100;
const GROUP_BYTES_PER_STEP: u64 = 1000;
const LARGE_EVENT_BYTES: u64 = 50_000;
const SEED_COUNT: u64 = 1000;

/// A recurring period of `length` steps at the end of each `interval`.
#[derive(Clone, Copy, Debug)]
struct Recurrence {
    length: u64,
    interval: u64,
}

impl Recurrence {
    /// Half of the results have no period. The others cover up to `max_share` of the time.
    fn draw_recurrence(random: &mut fastrand::Rng, max_share: f64) -> Self {
        let interval = [30, 100, 700, 3000][random.usize(..4)];
        let share = if random.bool() { max_share * random.f64() } else { 0.0 };
        Self { length: (share * interval as f64) as u64, interval }
    }

    /// Returns how many steps of a period precede `step`, if one includes it.
    fn measure_age(self, step: u64) -> Option<u64> {
        (step % self.interval).checked_sub(self.interval - self.length)
    }
}

/// `view_count` state views precede the group's event of each of `steps`.
#[derive(Debug, Default)]
struct Views {
    steps: Vec<u64>,
    view_count: u64,
    view_bytes: u64,
    /// The reader needs as long for a view as for this many bytes of its group.
    view_cost: u64,
}

/// The events as the application reads them.
#[derive(Default)]
struct Stream {
    /// The remaining bytes and the remaining cost of each unread event.
    events: VecDeque<(u64, u64)>,
    delivered_bytes: u64,
    read_bytes: u64,
}

impl Stream {
    fn push_event(&mut self, event_bytes: u64, cost: u64) {
        self.events.push_back((event_bytes, cost));
        self.delivered_bytes += event_bytes;
    }

    /// Reads events with a cost of up to `max_cost`, and at most to `max_offset`.
    fn read_events(&mut self, mut max_cost: u64, max_offset: u64) {
        while let Some((event_bytes, cost)) = self.events.front_mut() {
            let spent_cost =
                max_cost.min(*cost).min((max_offset - self.read_bytes).min(*event_bytes) * *cost / *event_bytes);
            let byte_count = *event_bytes * spent_cost / *cost;
            self.read_bytes += byte_count;
            max_cost -= spent_cost;
            *event_bytes -= byte_count;
            *cost -= spent_cost;
            if *cost > 0 {
                return;
            }
            self.events.pop_front();
        }
    }
}

#[derive(Debug)]
struct Scenario {
    views: Views,
    /// The events of these steps have `LARGE_EVENT_BYTES`, and take the reader no longer than the others.
    large_event_steps: std::ops::Range<u64>,
    limit_bytes: u64,
    reader_bytes_per_step: u64,
    /// The events of an outage arrive at its end.
    outages: Recurrence,
    /// Likewise for a pause of the daemon, during which the reader has only what its library has taken.
    pauses: Recurrence,
    /// The delay of all events besides those, in steps.
    steady_delay: u64,
    /// What the reader's library takes from the daemon in advance, once in each `read_ahead_interval`.
    read_ahead_bytes: u64,
    read_ahead_interval: u64,
    /// The rule is checked at each delivery, or only once a second while the reader is within its limit.
    is_checked_at_delivery: bool,
}

impl Scenario {
    fn draw_scenario(seed: u64, reader_percent: std::ops::RangeInclusive<u64>) -> Self {
        let random = &mut fastrand::Rng::with_seed(seed);
        let limit_bytes = 10_000 << random.u32(..8);
        Self {
            views: Views::default(),
            large_event_steps: 0..0,
            limit_bytes,
            reader_bytes_per_step: GROUP_BYTES_PER_STEP * random.u64(reader_percent) / 100,
            outages: Recurrence::draw_recurrence(random, 0.9),
            pauses: Recurrence::draw_recurrence(random, 0.75),
            steady_delay: random.u64(..2) * random.u64(..500),
            read_ahead_bytes: random.u64(..2) * random.u64(..=limit_bytes),
            read_ahead_interval: random.u64(1..2000),
            is_checked_at_delivery: random.bool(),
        }
    }

    /// The longest that an event is delayed. An outage can end in a pause, and a pause in an outage.
    fn get_max_delay(&self) -> u64 {
        self.steady_delay + self.outages.length + 2 * self.pauses.length
    }

    /// Adds up to 8,192 state views at each of up to three changes of state.
    fn add_views(mut self, seed: u64) -> Self {
        let random = &mut fastrand::Rng::with_seed(!seed);
        let (view_count, view_bytes) = (1 << random.u32(..14), 50 << random.u32(..8));
        // The reader's time is proportional to the events or to their bytes.
        let view_cost = if random.bool() { GROUP_BYTES_PER_STEP } else { view_bytes };
        let steps = (0..random.u32(1..=3)).map(|_| random.u64(..60 * STEPS_PER_SECOND)).collect();
        self.views = Views { steps, view_count, view_bytes, view_cost };
        self
    }

    /// Returns the unread bytes at the disconnect or one step before it, if there is one within `step_count`.
    fn run_until_disconnect(&self, step_count: u64) -> Option<u64> {
        let mut clock = DeliveryClock::default();
        let (mut lag, mut credit, mut stream) = (ReaderLag::new(clock), ViewCredit::default(), Stream::default());
        let (mut delivered_steps, mut taken_bytes, mut delay_end, mut view_delay_end) = (0, 0, 0, 0);
        let (mut previous_unread_bytes, mut burst_bytes) = (0, 0);
        for step in 0..step_count {
            if self.pauses.measure_age(step).is_some() {
                clock.paused_time += STEP;
                stream.read_events(self.reader_bytes_per_step, taken_bytes);
                continue;
            }
            clock.running_time += STEP;
            if self.outages.measure_age(step).is_none() {
                delay_end = delay_end.max(2 * step - delivered_steps);
                while delivered_steps < step.saturating_sub(self.steady_delay) {
                    if self.views.steps.contains(&delivered_steps) {
                        (view_delay_end, credit.has_view) = (step + STEPS_PER_SECOND, true);
                        for _ in 0..self.views.view_count {
                            stream.push_event(self.views.view_bytes, self.views.view_cost);
                            credit.record_event(self.views.view_bytes, true);
                        }
                    }
                    let is_large = self.large_event_steps.contains(&delivered_steps);
                    let event_bytes = if is_large { LARGE_EVENT_BYTES } else { GROUP_BYTES_PER_STEP };
                    stream.push_event(event_bytes, GROUP_BYTES_PER_STEP);
                    credit.record_event(event_bytes, false);
                    burst_bytes += if delay_end.max(view_delay_end) > step { event_bytes } else { 0 };
                    delivered_steps += 1;
                }
            }
            clock.delay = STEP * (delay_end.saturating_sub(step) + view_delay_end.saturating_sub(step)) as u32;
            let delivered_bytes = stream.delivered_bytes;
            stream.read_events(self.reader_bytes_per_step, delivered_bytes);
            let read_ahead_bytes = if step % self.read_ahead_interval == 0 { self.read_ahead_bytes } else { 0 };
            taken_bytes = (stream.read_bytes + read_ahead_bytes).clamp(taken_bytes, delivered_bytes);
            let unread_bytes = delivered_bytes - taken_bytes;
            let max_unread_bytes = unread_bytes.max(std::mem::replace(&mut previous_unread_bytes, unread_bytes));
            if self.is_checked_at_delivery
                || max_unread_bytes > self.limit_bytes
                || clock.running_time.subsec_millis() == 0
            {
                let backlog = Backlog {
                    delivered_bytes,
                    unread_bytes,
                    credit,
                    burst_bytes,
                    limit_bytes: self.limit_bytes,
                    awaits_reader: unread_bytes > 0,
                    ..Backlog::default()
                };
                if check_reader_lag(&mut lag, clock, backlog).is_err() {
                    return Some(max_unread_bytes);
                }
                credit = lag.get_credit();
            }
        }
        None
    }
}

#[test]
fn faster_reader_is_never_disconnected_by_state_views() {
    // In seed 3420, further views arrive just before the credit for earlier ones would end. In 1740, pauses fall within the views.
    for seed in (0..SEED_COUNT).chain([1740, 3420]) {
        let scenario = Scenario::draw_scenario(seed, 105..=200).add_views(seed);
        assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "seed = {seed}, {scenario:?}");
    }
}

#[test]
fn slower_reader_is_disconnected_after_state_views() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::draw_scenario(seed, 0..=80).add_views(seed);
        scenario.pauses.length = 0;
        assert!(scenario.run_until_disconnect(100_000 * STEPS_PER_SECOND).is_some(), "seed = {seed}, {scenario:?}");
    }
}

#[test]
fn reader_that_is_as_fast_as_its_groups_is_never_disconnected() {
    for seed in 0..SEED_COUNT {
        let scenario = Scenario::draw_scenario(seed, 100..=100);
        assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "seed = {seed}, {scenario:?}");
    }
}

/// Bug 2152: the daemon pauses for 0.36 s of every 30 s.
#[test]
fn reader_with_exactly_the_rate_of_its_groups_and_a_read_ahead_stays_through_pauses() {
    let scenario = Scenario::draw_scenario(1986, 100..=100);
    assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "the reader is disconnected");
}

/// Bug 2152: the library takes all views before the next check, and then nothing for 16 s.
#[test]
fn faster_reader_that_takes_nothing_after_its_read_ahead_of_state_views_stays() {
    let scenario = Scenario::draw_scenario(19344, 105..=200).add_views(19344);
    assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "the reader is disconnected");
}

/// Bug 2152: the library takes only a part of the views before the next check, and then nothing for 7 s.
#[test]
fn faster_reader_that_takes_nothing_after_a_partial_read_ahead_of_state_views_stays() {
    let scenario = Scenario::draw_scenario(29116, 105..=200).add_views(29116);
    assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "the reader is disconnected");
}

#[test]
fn faster_reader_is_never_disconnected() {
    for seed in 0..SEED_COUNT {
        let scenario = Scenario::draw_scenario(seed, 105..=200);
        assert_eq!(scenario.run_until_disconnect(300 * STEPS_PER_SECOND), None, "seed = {seed}, {scenario:?}");
    }
}

/// Bug 4923.
#[test]
fn faster_reader_is_never_disconnected_when_its_events_grow() {
    for seed in 0..SEED_COUNT {
        let random = &mut fastrand::Rng::with_seed(!seed);
        let first_step = random.u64(..60 * STEPS_PER_SECOND);
        let large_event_steps = first_step..first_step + random.u64(..10 * STEPS_PER_SECOND);
        let scenario = Scenario { large_event_steps, ..Scenario::draw_scenario(seed, 105..=200) };
        assert_eq!(scenario.run_until_disconnect(120 * STEPS_PER_SECOND), None, "seed = {seed}, {scenario:?}");
    }
}

#[test]
fn slower_reader_is_disconnected_above_its_limit_however_often_faults_recur() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::draw_scenario(seed, 0..=95);
        // What a library's buffer supplies during a pause looks like a faster reader that has waited for a refill.
        scenario.read_ahead_bytes *= u64::from(scenario.pauses.length == 0);
        let unread_bytes = scenario.run_until_disconnect(100_000 * STEPS_PER_SECOND);
        assert!(unread_bytes.is_some_and(|bytes| bytes > scenario.limit_bytes), "seed = {seed}, {scenario:?}");
    }
}

/// The bound has the allowed lag twice, because an event's wait is measured from the next checkpoint, and two checks.
#[test]
fn backlog_of_a_slower_reader_is_bounded_by_the_longest_delay() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::draw_scenario(seed, 0..=80);
        scenario.pauses.length = 0;
        let max_wait = 2 * (STEPS_PER_SECOND + scenario.get_max_delay()) + 2 * STEPS_PER_SECOND;
        let max_bytes = scenario.limit_bytes + (max_wait + scenario.get_max_delay()) * GROUP_BYTES_PER_STEP;
        let unread_bytes = scenario.run_until_disconnect(100_000 * STEPS_PER_SECOND);
        assert!(unread_bytes.is_some_and(|bytes| bytes <= max_bytes), "seed = {seed}, {unread_bytes:?}, {scenario:?}");
    }
}

/// Returns after how many seconds a reader is disconnected that takes a burst of 20 s at once, keeps up for `healthy_s`, and
/// then stalls. Its group has one byte per second.
fn measure_stall_until_disconnect(healthy_s: u64, awaits_reader: bool) -> Option<u64> {
    let mut lag = ReaderLag::new(DeliveryClock::default());
    (0..healthy_s + 100).find_map(|now_s| {
        let delay = Duration::from_secs(if now_s == 0 { 20 } else { 0 });
        let clock = DeliveryClock { running_time: Duration::from_secs(now_s), delay, ..DeliveryClock::default() };
        let unread_bytes = (now_s + 1).saturating_sub(healthy_s);
        let backlog =
            Backlog { delivered_bytes: now_s + 20, burst_bytes: 20, unread_bytes, awaits_reader, ..Backlog::default() };
        check_reader_lag(&mut lag, clock, backlog).is_err().then(|| now_s - healthy_s)
    })
}

#[test]
fn burst_is_no_longer_excused_once_the_reader_has_kept_up_for_longer_than_its_delay() {
    assert_eq!([5, 30].map(|healthy_s| measure_stall_until_disconnect(healthy_s, true)), [Some(22), Some(2)]);
}

#[test]
fn events_that_wait_for_the_daemon_disconnect_nobody() {
    assert_eq!(measure_stall_until_disconnect(30, false), None);
}
