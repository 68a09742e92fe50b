//! Limits a channel's datagrams per second to what a policer passes. See `journal/policers.md`.
//!
//! A policer drops without a queue, so the least congestion window exceeds its rate many times on a short path. Each
//! datagram states how much its sender has received, which gives the loss in each *period* of [`PERIOD_DATAGRAM_COUNT`].
//!
//! | State | Ends when |
//! | --- | --- |
//! | Unlimited | Two periods in a row have a heavy loss without a queue. The limit is then the delivered rate |
//! | Limited | A lower limit leaves most of the loss, which the rate thus does not cause, the path has a queue, or the limit has grown about 30 times without a loss |
//!
//! Invariant: random loss limits a channel for about one period at a time, at intervals that double.

use std::time::Duration;

use crate::Time;

const PERIOD_DATAGRAM_COUNT: u32 = 48;
/// After a reduction, the answers to this many datagrams can still report the earlier loss.
const SKIPPED_DATAGRAM_COUNT: u32 = 12;
const HEAVY_LOSS_RATIO: f32 = 0.25;
const MAX_PROBING_LOSS_RATIO: f32 = 0.125;
/// The limit grows by this fraction for each period in a row without a loss.
const GROWTH_STEP: f32 = 0.05;
const MAX_LOSSLESS_COUNT: u32 = 12;
const BURST_DATAGRAM_COUNT: u32 = 3;
/// The default burst of nftables.
const REPAIR_BURST_COUNT: u32 = 5;
/// A longer spacing would delay the answers that show that this daemon works.
const MAX_SPACING: Duration = Duration::from_millis(10);
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(250);
const MAX_RETRY_EXPONENT: u32 = 6;

#[derive(Default)]
enum State {
    #[default]
    Unlimited,
    Limited {
        spacing: Duration,
        lossless_count: u32,
    },
}

#[derive(Default)]
struct Period {
    started_at: Time,
    datagram_count: u32,
    /// In the unit of marks: what has left the path, and what has arrived of that.
    answered_size: i64,
    received_size: i64,
    /// The answers that have shown a queue, less the others.
    queue_surplus: i64,
}

#[derive(Default)]
pub(super) struct RateLimit {
    state: State,
    period: Period,
    /// That of the last period.
    loss_ratio: f32,
    /// The datagrams until the next period starts.
    skip_count: u32,
    /// The peer's last `returned_mark` and `received_size`.
    last_answer: Option<(u16, u16)>,
    /// The time up to which the datagrams sent so far have used the limit.
    clock: Time,
    /// The limits in a row that have not lowered the loss, and the earliest time for the next.
    failure_count: u32,
    retry_at: Time,
}

impl RateLimit {
    /// The earliest time for the next datagram that can wait.
    #[inline]
    pub fn get_send_time(&self) -> Time {
        let State::Limited { spacing, .. } = self.state else { return Time(0) };
        Time(self.clock.0.saturating_sub((spacing * (BURST_DATAGRAM_COUNT - 1)).as_nanos() as u64))
    }

    /// How many such datagrams may be sent now, if there is a limit. Repairs have a larger burst, and so go first.
    #[inline]
    pub fn count_allowed_datagrams(&self, now: Time, is_repair: bool) -> Option<u64> {
        let State::Limited { spacing, .. } = self.state else { return None };
        let used_count = (self.clock - now).as_nanos().div_ceil(spacing.as_nanos().max(1));
        Some(
            u64::from(if is_repair { REPAIR_BURST_COUNT } else { BURST_DATAGRAM_COUNT })
                .saturating_sub(used_count as u64),
        )
    }

    #[inline]
    pub fn record_datagram(&mut self, now: Time) {
        self.skip_count = self.skip_count.saturating_sub(1);
        self.period.datagram_count = self.period.datagram_count.saturating_add(1);
        if let State::Limited { spacing, .. } = self.state {
            self.clock = (self.clock.max(now) + spacing).min(now + spacing * 2 * REPAIR_BURST_COUNT);
        }
    }

    /// If most answers have `has_queue`, the congestion window responds to the loss instead, or that is only reordering.
    #[inline]
    pub fn record_answer(&mut self, now: Time, returned_mark: u16, received_size: u16, has_queue: bool) {
        let last_answer = self.last_answer.replace((returned_mark, received_size));
        let Some((last_mark, last_size)) = last_answer.filter(|_| self.skip_count == 0) else {
            self.period = Period { started_at: now, ..Period::default() };
            return;
        };
        self.period.answered_size += i64::from(returned_mark.wrapping_sub(last_mark).cast_signed());
        self.period.received_size += i64::from(received_size.wrapping_sub(last_size).cast_signed());
        self.period.queue_surplus += if has_queue { 1 } else { -1 };
        let Period { started_at, datagram_count, answered_size, received_size, .. } = self.period;
        // A low limit would otherwise grow slowly.
        let can_grow = datagram_count >= PERIOD_DATAGRAM_COUNT / 4
            && now - started_at >= MIN_RETRY_INTERVAL / 2
            && received_size >= answered_size;
        if (datagram_count >= PERIOD_DATAGRAM_COUNT || can_grow) && answered_size > 0 {
            self.end_period(now);
        }
    }

    fn end_period(&mut self, now: Time) {
        let period = std::mem::replace(&mut self.period, Period { started_at: now, ..Period::default() });
        let loss_ratio = (1.0 - period.received_size as f32 / period.answered_size as f32).clamp(0.0, 0.99);
        let previous_ratio = std::mem::replace(&mut self.loss_ratio, loss_ratio);
        let sent_spacing = (now - period.started_at) / period.datagram_count;
        let is_loss_heavy = loss_ratio.min(previous_ratio) > HEAVY_LOSS_RATIO;
        let is_loss_unchanged =
            loss_ratio.min(previous_ratio) > MAX_PROBING_LOSS_RATIO && loss_ratio > previous_ratio * 2.0 / 3.0;
        match self.state {
            _ if period.queue_surplus >= 0 => (self.state, self.loss_ratio) = (State::Unlimited, 0.0),
            State::Unlimited if is_loss_heavy && now >= self.retry_at => {
                self.retry_at = now + MIN_RETRY_INTERVAL * (1 << self.failure_count);
                self.failure_count = (self.failure_count + 1).min(MAX_RETRY_EXPONENT);
                self.lower_limit(sent_spacing);
            }
            State::Limited { spacing, .. } if loss_ratio > 0.0 && !is_loss_unchanged => self.lower_limit(spacing),
            State::Limited { spacing, lossless_count } if loss_ratio == 0.0 && lossless_count < MAX_LOSSLESS_COUNT => {
                self.failure_count = 0;
                let growth_ratio = GROWTH_STEP * (lossless_count + 1) as f32;
                self.state =
                    State::Limited { spacing: spacing.div_f32(1.0 + growth_ratio), lossless_count: lossless_count + 1 };
            }
            _ => self.state = State::Unlimited,
        }
    }

    /// Sets the limit a little below the rate that has arrived of datagrams at `spacing`.
    fn lower_limit(&mut self, spacing: Duration) {
        let spacing = spacing.div_f32((1.0 - self.loss_ratio) * (1.0 - 2.0 * GROWTH_STEP)).min(MAX_SPACING);
        self.state = State::Limited { spacing, lossless_count: 0 };
        self.skip_count = SKIPPED_DATAGRAM_COUNT;
    }
}
