//! Collects the samples of one daemon.

use std::time::Duration;

use strum::VariantArray;
use zerocopy::TryFromBytes;

use super::{BackpressureReason, BatchKind, DurationRecorder, PathTotals, Stage};
use crate::format::datagram::{ChannelBody, ChannelHeader, Kind};

/// A stage's quantile is at most 7% too high. Its mean is exact.
const STAGE_DIGIT_COUNT: u8 = 1;

/// An [`Output`](crate::Output) passes its calls of the same names on to this.
pub struct PathRecorder {
    stages: [DurationRecorder; Stage::VARIANTS.len()],
    batch_counts: [u64; BatchKind::VARIANTS.len()],
    backpressure_times: [Duration; BackpressureReason::VARIANTS.len()],
    /// The destinations of the open batch, until its first datagram.
    uncounted_destination_count: usize,
}

impl Default for PathRecorder {
    fn default() -> Self {
        Self {
            stages: std::array::from_fn(|_| DurationRecorder::new(STAGE_DIGIT_COUNT)),
            batch_counts: Default::default(),
            backpressure_times: Default::default(),
            uncounted_destination_count: 0,
        }
    }
}

impl PathRecorder {
    #[inline]
    pub fn begin_datagrams(&mut self, destination_count: usize) {
        self.uncounted_destination_count = destination_count;
    }

    /// The first datagram of a batch determines its kind.
    #[inline]
    pub fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        if self.uncounted_destination_count > 0 {
            self.batch_counts[classify_batch(header, body) as usize] += self.uncounted_destination_count as u64;
            self.uncounted_destination_count = 0;
        }
    }

    pub fn record_stage_delay(&mut self, stage: Stage, delay: Duration) {
        self.stages[stage as usize].record_sample(delay);
    }

    pub fn record_backpressure(&mut self, reason: BackpressureReason, duration: Duration) {
        self.backpressure_times[reason as usize] += duration;
    }

    /// `uptime` is the age of this recorder.
    pub fn get_totals(&self, uptime: Duration) -> PathTotals {
        let backpressure_ns = self.backpressure_times.iter().map(|time| time.as_nanos() as u64);
        PathTotals {
            duration_ns: uptime.as_nanos() as u64,
            stages: list_names::<Stage>().zip(self.stages.iter().map(DurationRecorder::get_histogram)).collect(),
            batch_counts: list_names::<BatchKind>().zip(self.batch_counts).collect(),
            backpressure_ns: list_names::<BackpressureReason>().zip(backpressure_ns).collect(),
        }
    }
}

fn list_names<T: VariantArray + AsRef<str>>() -> impl Iterator<Item = String> {
    T::VARIANTS.iter().map(|variant| variant.as_ref().to_owned())
}

fn classify_batch(header: &[u8], body: &[u8]) -> BatchKind {
    let kind = Kind::try_read_from_prefix(header).map_or(Kind::Control, |(kind, _)| kind);
    let has_data = !body.is_empty()
        && ChannelHeader::try_ref_from_prefix(header).is_ok_and(|(header, _)| header.body == ChannelBody::Data);
    match kind {
        Kind::Control | Kind::ControlFragment => BatchKind::Control,
        Kind::Entry => BatchKind::Entry,
        _ if !has_data => BatchKind::Acknowledgement,
        Kind::StreamUp => BatchKind::Uplink,
        Kind::StreamDown => BatchKind::Stream,
        Kind::Link => BatchKind::Link,
        Kind::FeedUp => BatchKind::FeedUp,
        Kind::FeedDown => BatchKind::FeedDown,
        Kind::TransferDown | Kind::TransferUp => BatchKind::Transfer,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_counts_once_for_each_destination_under_the_kind_of_its_first_datagram() {
        let mut header = [0; size_of::<ChannelHeader>()];
        header[0] = Kind::StreamDown as u8;
        let mut recorder = PathRecorder::default();
        for (destination_count, header, body) in
            [(1, &header[..], &b"item"[..]), (1, &header, b""), (8, &[Kind::Entry as u8], b"entry")]
        {
            recorder.begin_datagrams(destination_count);
            (0..3).for_each(|_| recorder.push_datagram(header, body));
        }
        recorder.begin_datagrams(5);
        let counts = recorder.get_totals(Duration::ZERO).batch_counts;
        assert_eq!([counts["stream"], counts["acknowledgement"], counts["entry"]], [1, 1, 8]);
        assert_eq!(counts.values().sum::<u64>(), 10);
    }
}
