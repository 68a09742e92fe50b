//! How well the daemons keep up. The feeds and the token merge it, and it controls the admission of client records.

use std::time::Duration;

use serde::{Deserialize, Serialize};

const BUCKET_COUNT: usize = 16;
/// The delay of the cluster is that which one daemon in this many exceeds, and at least two daemons.
const DAEMONS_PER_OUTLIER: u16 = 8;
/// The delay above which a cluster is overloaded.
const NORMAL_DELAY: QueueDelay = QueueDelay(25);

/// A queueing delay, in a unit that scales with `suspicion_timeout`. See `Context::measure_queue_delay`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct QueueDelay(pub u16);

impl QueueDelay {
    fn get_bucket_index(self) -> usize {
        usize::from(self.0.isqrt()).min(BUCKET_COUNT - 1)
    }
}

/// Counts daemons by their queueing delay. The bucket at `index` starts at the square of `index`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct DelayHistogram([u16; BUCKET_COUNT]);

impl DelayHistogram {
    pub fn add_daemon(&mut self, delay: QueueDelay) {
        self.0[delay.get_bucket_index()] += 1;
    }

    /// Gives every daemon at least `min_delay`.
    pub fn raise_delays(&mut self, min_delay: QueueDelay) {
        let (lower_counts, counts) = self.0.split_at_mut(min_delay.get_bucket_index());
        counts[0] = lower_counts.iter_mut().map(std::mem::take).fold(counts[0], u16::saturating_add);
    }

    pub fn remove_daemons(&mut self, other: &Self) {
        self.0 = std::array::from_fn(|index| self.0[index].saturating_sub(other.0[index]));
    }

    /// Returns the highest delay after `outlier_count` others, interpolated within its bucket.
    fn estimate_delay(&self, mut outlier_count: u16) -> QueueDelay {
        for (index, &count) in self.0.iter().enumerate().skip(1).rev() {
            if outlier_count < count {
                let offset = (2 * index + 1) * usize::from(count - outlier_count) / (usize::from(count) + 1);
                return QueueDelay((index * index + offset) as u16);
            }
            outlier_count -= count;
        }
        QueueDelay(0)
    }
}

/// The state of one replica and its leaves, or of several.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    /// The active daemons.
    pub daemon_count: u16,
    /// The ages of their oldest unacknowledged items and entries.
    pub delays: DelayHistogram,
    /// The longest delay of a flood's recipient. It counts even if only one daemon has it.
    pub flood_delay: QueueDelay,
    /// The two longest lags of ring members in applying the log, the longer first.
    pub member_delays: [QueueDelay; 2],
    /// How near the fullest replica is to its memory limit, from 0 where the intakes begin to slow down to 100.
    pub memory_percent: u8,
    /// The sum of the daemons' longest recent acknowledgement delays.
    pub total_peak_delay_us: u32,
    /// Whether a daemon is busy with deliveries to its clients. Only bulk records wait for it.
    pub is_delivery_behind: bool,
    /// The upstreams that have recently admitted records of dense groups.
    pub dense_upstream_count: u16,
    /// Whether the upstreams limit their records themselves, so that the ring need not.
    pub has_intake: bool,
}

impl Load {
    pub fn merge(self, other: Load) -> Load {
        let ([first, second], [other_first, other_second]) = (self.member_delays, other.member_delays);
        Load {
            daemon_count: self.daemon_count.saturating_add(other.daemon_count),
            delays: DelayHistogram(std::array::from_fn(|index| {
                self.delays.0[index].saturating_add(other.delays.0[index])
            })),
            flood_delay: self.flood_delay.max(other.flood_delay),
            member_delays: [first.max(other_first), first.min(other_first).max(second).max(other_second)],
            memory_percent: self.memory_percent.max(other.memory_percent),
            total_peak_delay_us: self.total_peak_delay_us.saturating_add(other.total_peak_delay_us),
            is_delivery_behind: self.is_delivery_behind || other.is_delivery_behind,
            dense_upstream_count: self.dense_upstream_count.saturating_add(other.dense_upstream_count),
            has_intake: self.has_intake || other.has_intake,
        }
    }

    pub fn get_mean_peak_delay(&self) -> Duration {
        Duration::from_micros((self.total_peak_delay_us / u32::from(self.daemon_count.max(1))).into())
    }

    /// The delay that many daemons have. A few with a longer one have probably stalled, and must not delay the others.
    pub fn get_shared_delay(&self) -> QueueDelay {
        self.delays.estimate_delay((self.daemon_count / DAEMONS_PER_OUTLIER).max(1))
    }

    /// With followers, one member's lag has other causes than the rate, such as snapshots, and ends in its replacement.
    fn get_backlog_delay(&self) -> QueueDelay {
        self.flood_delay.max(self.member_delays[usize::from(self.has_intake)])
    }

    /// The number to which the admission of client records responds. A full memory counts as eight normal delays.
    pub fn get_cluster_delay(&self) -> QueueDelay {
        let memory_delay = QueueDelay(8 * NORMAL_DELAY.0 * u16::from(self.memory_percent) / 100);
        self.get_shared_delay().max(self.get_backlog_delay()).max(memory_delay)
    }

    pub fn are_many_lagging(&self) -> bool {
        self.get_shared_delay() >= NORMAL_DELAY
    }

    /// Whether a single daemon or replica slows the senders.
    pub fn has_backlog(&self) -> bool {
        self.get_backlog_delay() >= NORMAL_DELAY || self.memory_percent > 0
    }

    pub fn is_overloaded(&self) -> bool {
        self.get_cluster_delay() >= NORMAL_DELAY
    }

    pub fn is_memory_full(&self) -> bool {
        self.memory_percent >= 100
    }
}
