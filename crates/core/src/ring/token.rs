//! The commit rule, and the limits that follow from the reports in the token.

use std::time::Duration;

use super::window::BASE_WINDOW_BYTES;
use crate::format::messages::load::{Load, QueueDelay};
use crate::format::messages::token::Token;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

impl Token {
    /// Whether the waiting records fill half of the smallest window.
    pub fn is_ring_busy(&self) -> bool {
        self.backlog_bytes >= BASE_WINDOW_BYTES / 2
    }

    /// Records the holder's `aru`. An entry is committed once `copy_count` consecutive members hold it.
    pub fn apply_commit_rule(&mut self, aru: u64, copy_count: usize) {
        self.arus.push(aru);
        self.arus.drain(..self.arus.len().saturating_sub(copy_count));
        if self.arus.len() == copy_count {
            self.commit_seq = self.commit_seq.max(self.arus.iter().copied().min().unwrap_or(0));
        }
    }
}

impl Context<'_> {
    pub fn measure_queue_delay(&self, delay: Duration) -> QueueDelay {
        let unit_count = delay.div_duration_f32(self.get_duration(Timeouts::QUEUE_DELAY_UNIT));
        QueueDelay(unit_count as u16)
    }

    pub fn get_delay_duration(&self, delay: QueueDelay) -> Duration {
        self.get_duration(Timeouts::QUEUE_DELAY_UNIT) * delay.0.into()
    }
}

impl Load {
    /// The silence that suggests a failure. When the daemons that do answer are slow, as on overloaded hosts, silence
    /// means less, and each false suspension would add load. See `journal/failure-detection.md`.
    pub fn get_silence_limit(&self, context: &Context) -> Duration {
        let [min, max] =
            [Timeouts::MIN_SILENCE_LIMIT, Timeouts::MAX_SILENCE_LIMIT].map(|each| context.get_duration(each));
        (4 * self.get_mean_peak_delay()).clamp(min, max)
    }
}
