//! How many bytes of records an upstream may have on their way to their recipients. See `journal/local-flow-control.md`.
//!
//! The ring cannot do this flow control: a descriptor is small, and its payload has long been sent.
//!
//! A batch occupies the window for one *cycle*: until it has its position, and then for the cluster's queueing delay. So
//! a longer queue lowers the rate at once and in proportion, without a change of the window. Each cycle then scales the
//! window by the ratio of the target cycle to the actual one, and adds a constant, which equalizes the busy origins.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Time;
use crate::format::messages::load::Load;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

/// The window without a reason for another size. It is what an upstream's usual load needs during a failure.
const BASE_WINDOW_BYTES: usize = 256 << 10;
const MIN_WINDOW_BYTES: usize = 16 << 10;
const MAX_WINDOW_BYTES: usize = 8 << 20;
/// What each cycle adds for each origin.
const INCREMENT_BYTES: usize = 3 << 10;
/// A batch has at most the window divided by this, so that a backlog does not leave as one burst.
const BATCHES_PER_WINDOW: usize = 8;

pub(super) struct IntakeWindow {
    pub byte_count: usize,
    /// The time and the size of each ordered batch that still occupies the window, which bounds their number.
    ordered: VecDeque<(Time, usize)>,
    ordered_bytes: usize,
    cluster_delay: Duration,
    /// The shortest time that a batch has taken to its position.
    path_delay: Duration,
    /// When the window has last left records waiting.
    pub limited_at: Time,
    /// The daemons that this upstream serves.
    pub origin_count: usize,
    updated_at: Time,
}

impl Default for IntakeWindow {
    fn default() -> Self {
        Self {
            byte_count: BASE_WINDOW_BYTES,
            ordered: VecDeque::new(),
            ordered_bytes: 0,
            cluster_delay: Duration::ZERO,
            path_delay: Duration::MAX,
            limited_at: Time(0),
            origin_count: 1,
            updated_at: Time(0),
        }
    }
}

impl IntakeWindow {
    /// Returns the size of the next batch. `unordered_bytes` is that of the batches without a position.
    pub fn compute_batch_bytes(&mut self, context: &Context, load: &Load, unordered_bytes: usize) -> usize {
        self.cluster_delay = context.get_delay_duration(load.get_cluster_delay());
        self.release_batches(context.now);
        let free_bytes = self.byte_count.saturating_sub(unordered_bytes + self.ordered_bytes);
        if load.is_memory_full() { 0 } else { free_bytes.min(self.byte_count / BATCHES_PER_WINDOW) }
    }

    fn release_batches(&mut self, now: Time) {
        let released_count = self.ordered.partition_point(|&(ordered_at, _)| now - ordered_at >= self.cluster_delay);
        self.ordered_bytes -= self.ordered.drain(..released_count).map(|(_, byte_count)| byte_count).sum::<usize>();
    }

    /// One large message must not hold back the other origins for its whole cycle.
    pub fn get_occupied_bytes(&self, batch_bytes: usize) -> usize {
        batch_bytes.min(self.byte_count / 2)
    }

    /// Adapts the window to a batch that has just got its position. `backup_queue` is the queueing delay of the backups.
    pub fn record_batch(&mut self, context: &Context, taken_at: Time, batch_bytes: usize, backup_queue: Duration) {
        let (now, occupied_bytes) = (context.now, self.get_occupied_bytes(batch_bytes));
        self.ordered.push_back((now, occupied_bytes));
        self.ordered_bytes += occupied_bytes;
        self.path_delay = self.path_delay.min(now - taken_at);
        let elapsed = now - std::mem::replace(&mut self.updated_at, now);
        let growth = self.compute_growth(context, now - taken_at, backup_queue);
        let change_bytes = if self.limited_at >= taken_at || growth < 0.0 {
            growth * occupied_bytes as f64
        } else {
            let decay = elapsed.div_duration_f64(context.get_duration(Timeouts::WINDOW_LIFETIME)).min(1.0);
            decay * (BASE_WINDOW_BYTES as f64 - self.byte_count as f64)
        };
        self.byte_count =
            self.byte_count.saturating_add_signed(change_bytes as isize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
    }

    /// Returns the part by which a cycle of batches with this `ordering_delay` changes the window.
    fn compute_growth(&self, context: &Context, ordering_delay: Duration, backup_queue: Duration) -> f64 {
        // A slow feed lengthens the ordering delay at any rate of this intake, so that counts little. A sum would count the
        // queue of this host's link repeatedly, and starve its origins.
        let queue_delay = self.cluster_delay.max(backup_queue).max((ordering_delay - self.path_delay) / 4);
        let target_delay = context.get_duration(Timeouts::TARGET_QUEUE_DELAY) + self.path_delay;
        let cycle = (ordering_delay + self.cluster_delay).max(Duration::from_micros(1));
        let error = target_delay.div_duration_f64(cycle) - queue_delay.div_duration_f64(cycle);
        (error / 2.0).min(1.0) + (self.origin_count * INCREMENT_BYTES) as f64 / self.byte_count as f64
    }
}

#[cfg(test)]
mod tests;
