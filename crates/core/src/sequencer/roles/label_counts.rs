//! The number of ring members in each labeled failure domain, and how badly a further one would fit.
//!
//! Invariant: a domain whose failure leaves a majority of `hosts` has less than half of the ring, while another domain has
//! a candidate. Within that limit the members are spread evenly.

use hashbrown::HashMap;
use ordercast_wire::limits::MAX_DAEMON_COUNT;

use crate::base::failure_domains::count_by_domain;
use crate::sequencer::Sequencer;

/// Earlier protocol versions only spread the members evenly.
const MIN_LIMIT_VERSION: u8 = 9;

pub(crate) struct LabelCounts<'a> {
    member_counts: HashMap<&'a str, usize>,
    /// The domains whose failure the quorum survives.
    minority_labels: Vec<&'a str>,
    max_minority_count: usize,
}

impl<'a> LabelCounts<'a> {
    pub fn new(sequencer: &'a Sequencer, member_labels: &[&'a str], ring_size: usize) -> Self {
        let hosts = sequencer.iterate_daemons().filter(|(_, daemon)| daemon.is_configured);
        let host_labels = Vec::from_iter(hosts.map(|(slot, _)| sequencer.get_label(slot)));
        let has_limit = sequencer.get_settings().protocol_version >= MIN_LIMIT_VERSION;
        let minority_labels = (count_by_domain(&host_labels, |label| label).into_iter())
            .filter(|&(_, host_count)| has_limit && sequencer.hosts.is_majority(host_labels.len() - host_count))
            .map(|(label, _)| label)
            .collect();
        let member_counts = count_by_domain(member_labels, |label| label);
        // A ring of one or two tolerates no crash of a member anyway, so it is only spread evenly.
        let max_minority_count = (ring_size.saturating_sub(1) / 2).max(1);
        Self { member_counts, minority_labels, max_minority_count }
    }

    pub fn get_count(&self, label: &str) -> usize {
        self.member_counts.get(label).copied().unwrap_or(0)
    }

    pub fn add_member(&mut self, label: &'a str) {
        *self.member_counts.entry(label).or_default() += 1;
    }

    /// Rates a member with `label` beside `other_count` members with that label. Lower is better.
    fn rate_member(&self, label: &str, other_count: usize) -> usize {
        let exceeds_limit = other_count >= self.max_minority_count && self.minority_labels.contains(&label);
        other_count + if exceeds_limit { MAX_DAEMON_COUNT } else { 0 }
    }

    pub fn rate_further_member(&self, label: &str) -> usize {
        self.rate_member(label, self.get_count(label))
    }

    pub fn rate_present_member(&self, label: &str) -> usize {
        self.rate_member(label, self.get_count(label).saturating_sub(1))
    }

    /// Whether a daemon with `label` fits better than a member of a domain that has at least `min_count` members.
    pub fn improves_ring(&self, label: &str, min_count: usize) -> bool {
        let rating = self.rate_further_member(label);
        self.member_counts.iter().any(|(other, &count)| count >= min_count && self.rate_present_member(other) > rating)
    }
}
