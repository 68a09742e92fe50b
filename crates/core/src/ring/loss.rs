//! Measures the loss of entry fragments at each member, and finds a member whose own link causes it.
//!
//! The token announces how many fragments were sent, and each member counts the first transmissions that arrive. A
//! delayed fragment or a needless repair therefore counts as no loss. See `journal/lossy-members.md`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use super::Token;
use crate::Time;
use crate::context::Context;

/// The least number of fragments in a sample.
const SAMPLE_FRAGMENT_COUNT: u64 = 100;
/// A loss must last for this many consecutive samples, each of at least half a suspicion timeout.
const LOSSY_SAMPLE_COUNT: usize = 4;
/// In suspicion timeouts.
const SAMPLE_LIFETIME: u32 = 40;
/// A member with a larger loss, and clearly more than the others, leaves the ring.
const MAX_LOSS_PERMILLE: u16 = 50;

/// One member's recent samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Loss {
    /// The lowest of the last [`LOSSY_SAMPLE_COUNT`], or zero if there are fewer.
    sustained_permille: u16,
    peak_permille: u16,
    member_index: u16,
}

/// The combination of several members' [`Loss`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct LossTotal {
    max: Loss,
    total_peak_permille: u32,
}

impl LossTotal {
    fn new(loss: Loss) -> Self {
        Self { max: loss, total_peak_permille: loss.peak_permille.into() }
    }

    fn merge(self, other: Self) -> Self {
        let total_peak_permille = self.total_peak_permille.saturating_add(other.total_peak_permille);
        Self { max: self.max.max(other.max), total_peak_permille }
    }

    /// The members' samples do not end together. Comparing with the others' peaks keeps a loss that affected all of
    /// them from being attributed to the last one that still reports it.
    fn find_outlier(self, member_count: usize) -> Option<usize> {
        let Loss { sustained_permille, peak_permille, member_index } = self.max;
        let other_permille =
            self.total_peak_permille.saturating_sub(peak_permille.into()) / (member_count as u32 - 1).max(1);
        let is_outlier =
            sustained_permille > MAX_LOSS_PERMILLE && 2 * u64::from(sustained_permille) > 5 * u64::from(other_permille);
        is_outlier.then_some(usize::from(member_index) % member_count)
    }
}

/// The loss that one member reports, or the combination of several.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LossReport {
    /// From members other than the predecessor.
    inbound: LossTotal,
    /// From the predecessor, as far as the inbound loss does not explain it.
    outbound: LossTotal,
    /// The highest sustained loss of either kind, whatever its cause.
    pub max_permille: u16,
}

impl LossReport {
    pub fn merge(self, other: Self) -> Self {
        Self {
            inbound: self.inbound.merge(other.inbound),
            outbound: self.outbound.merge(other.outbound),
            max_permille: self.max_permille.max(other.max_permille),
        }
    }

    /// Returns the index of a member that loses what it receives, or what it sends.
    pub fn find_lossy_index(self, member_count: usize) -> Option<usize> {
        let sender_index =
            self.outbound.find_outlier(member_count).map(|index| (index + member_count - 1) % member_count);
        self.inbound.find_outlier(member_count).or(sender_index)
    }
}

#[derive(Default)]
struct Sample {
    started_at: Time,
    /// It covers the entries up to this one.
    last_seq: u64,
    expected_count: u64,
    received_count: u64,
}

fn compute_loss_permille(expected_count: u64, received_count: u64) -> u16 {
    (expected_count.saturating_sub(received_count).saturating_mul(1000) / expected_count) as u16
}

/// Measures the loss from one set of senders.
#[derive(Default)]
struct Sampler {
    /// The last is open. The one before it still waits for late fragments. Older ones than [`SAMPLE_LIFETIME`] are gone.
    samples: VecDeque<Sample>,
    /// Fragments that have arrived and that no token has announced yet.
    early_count: u64,
    /// Those that the last token announced ahead of their arrival. Most of a large visit follows its token.
    awaited_count: u64,
}

impl Sampler {
    #[inline]
    fn record_fragment(&mut self, seq: u64) {
        let covering_samples = self.samples.iter_mut().rev().take_while(|sample| seq <= sample.last_seq);
        *covering_samples.last().map_or(&mut self.early_count, |sample| &mut sample.received_count) += 1;
    }

    /// A token has announced `announced_count` further fragments, of the entries up to `seq`.
    fn end_rotation(&mut self, context: &Context, seq: u64, announced_count: u64) {
        let (now, suspicion_timeout) = (context.now, context.get_suspicion_timeout());
        while self.samples.front().is_some_and(|sample| now - sample.started_at > SAMPLE_LIFETIME * suspicion_timeout) {
            self.samples.pop_front();
        }
        let is_complete = |sample: &Sample| {
            sample.expected_count >= SAMPLE_FRAGMENT_COUNT && now - sample.started_at >= suspicion_timeout / 2
        };
        if self.samples.back().is_none_or(is_complete) {
            self.samples.push_back(Sample { started_at: now, ..Sample::default() });
        }
        let sample = self.samples.back_mut().expect("a sample is open");
        sample.last_seq = seq;
        sample.expected_count = sample.expected_count.saturating_add(announced_count);
        self.awaited_count = announced_count.saturating_sub(self.early_count);
        sample.received_count += std::mem::take(&mut self.early_count);
    }

    /// Iterates over the loss in each sample that no longer waits for fragments.
    fn iterate_newest_first(&self) -> impl Iterator<Item = u16> {
        let complete_samples = self.samples.iter().rev().skip(2);
        complete_samples.map(|sample| compute_loss_permille(sample.expected_count, sample.received_count))
    }

    /// The start of the samples from which the sustained loss derives.
    fn get_period_start(&self) -> Time {
        self.samples.iter().nth_back(LOSSY_SAMPLE_COUNT + 1).map_or(Time(0), |sample| sample.started_at)
    }

    /// Whether enough fragments were sent since about `start` to show that less than `permille` of them are lost.
    fn is_loss_below(&self, permille: u16, start: Time) -> bool {
        let first_index = self.samples.partition_point(|sample| sample.started_at <= start).saturating_sub(1);
        let sum_counts = |get_count: fn(&Sample) -> u64| {
            self.samples.range(first_index..).map(get_count).fold(0, u64::saturating_add)
        };
        let expected_count = sum_counts(|sample| sample.expected_count).saturating_sub(self.awaited_count);
        expected_count >= SAMPLE_FRAGMENT_COUNT / 2
            && compute_loss_permille(expected_count, sum_counts(|sample| sample.received_count)) < permille
    }

    fn get_loss(&self, member_index: u16) -> Loss {
        let lowest = self.iterate_newest_first().take(LOSSY_SAMPLE_COUNT).min();
        Loss {
            sustained_permille: lowest.filter(|_| self.samples.len() >= LOSSY_SAMPLE_COUNT + 2).unwrap_or(0),
            peak_permille: self.iterate_newest_first().max().unwrap_or(0),
            member_index,
        }
    }
}

/// One member's measurement in one epoch.
#[derive(Default)]
pub(super) struct LossMeter {
    predecessor: Sampler,
    others: Sampler,
    /// The `fragment_count` of the token that this member last passed.
    announced_count: u64,
}

impl LossMeter {
    /// Counts the first transmission of a fragment of entry `seq`.
    #[inline]
    pub fn record_fragment(&mut self, seq: u64, is_from_predecessor: bool) {
        let sampler = if is_from_predecessor { &mut self.predecessor } else { &mut self.others };
        sampler.record_fragment(seq);
    }

    /// Accounts for the fragments that `token` announces, and adds the `own_count` of this visit to it.
    pub fn record_visit(&mut self, context: &Context, token: &mut Token, own_count: u64) {
        let rotation_count = token.fragment_count.saturating_sub(self.announced_count);
        self.predecessor.end_rotation(context, token.seq, token.visit_fragment_count.min(rotation_count));
        self.others.end_rotation(context, token.seq, rotation_count.saturating_sub(token.visit_fragment_count));
        (token.fragment_count, token.visit_fragment_count) =
            (token.fragment_count.saturating_add(own_count), own_count);
        self.announced_count = token.fragment_count;
    }

    /// Forgets the samples, after a change of how entries are sent.
    pub fn discard_samples(&mut self) {
        [&mut self.predecessor, &mut self.others].into_iter().for_each(|sampler| sampler.samples.clear());
    }

    pub fn build_report(&self, member_index: u16) -> LossReport {
        let (mut inbound, mut outbound) = (self.others.get_loss(member_index), self.predecessor.get_loss(member_index));
        let max_permille = inbound.sustained_permille.max(outbound.sustained_permille);
        let recent_inbound_permille = self.others.iterate_newest_first().take(LOSSY_SAMPLE_COUNT).max();
        if recent_inbound_permille.is_none_or(|permille| permille > outbound.sustained_permille / 2) {
            outbound.sustained_permille = 0;
        }
        // This member's own link would lose the predecessor's fragments too.
        if self.predecessor.is_loss_below(inbound.sustained_permille / 4, self.others.get_period_start()) {
            inbound.sustained_permille = 0;
        }
        LossReport { inbound: LossTotal::new(inbound), outbound: LossTotal::new(outbound), max_permille }
    }
}
