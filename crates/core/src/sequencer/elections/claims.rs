//! The highest fencing token that a candidate of each election has claimed.
//!
//! A claim is a safe message, so every active daemon has its token before a term starts. Each daemon states its tokens at
//! its next admission, and a generation orders nothing until it has admitted a majority. So tokens outlast a generation.

use ordercast_wire::lease::{LeaseMessage, RESERVED_TOKEN_COUNT};
use serde::{Deserialize, Serialize};

use super::leases::LongestLeases;
use crate::base::daemon_set::Slot;
use crate::format::datagram::compute_digest;
use crate::format::item::ClusterItem;
use crate::format::routing::decode_message_body;
use crate::sequencer::Sequencer;

/// The year 4253 in microseconds. Above it a token rises only in small steps, so no message can exhaust the tokens.
const MAX_CLOCK_TOKEN: u64 = 1 << 56;
/// A request for admission carries the table, and should fit one datagram.
const MAX_ENTRY_COUNT: usize = 8;

pub(in crate::sequencer) type GroupDigest = [u8; 4];

/// An upper bound of each election's tokens. The highest are separate, so that a clock that is ahead raises only the
/// tokens of its own election.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TokenTable {
    entries: Vec<(GroupDigest, u64)>,
    /// The bound of every election without an entry. Each entry is higher.
    shared_token: u64,
    /// The leases with which candidates may have a token. Unlike tokens they end, so a value replaces the previous one.
    leases: Option<LongestLeases>,
}

impl TokenTable {
    pub fn get_highest_token(&self, group: &str) -> u64 {
        self.find_token(compute_group_digest(group))
    }

    /// Whether claims can have produced this table. Any other could exhaust the tokens, or exceed a record's size.
    pub fn is_within_limits(&self) -> bool {
        let highest_token = self.entries.iter().map(|entry| entry.1).fold(self.shared_token, u64::max);
        highest_token < 2 * MAX_CLOCK_TOKEN
            && self.entries.len() <= MAX_ENTRY_COUNT
            && self.leases.as_ref().is_none_or(LongestLeases::is_within_limits)
    }

    /// Raises the bound of each election to at least that in `other`. Returns whether any has risen.
    pub fn merge_table(&mut self, other: &Self) -> bool {
        if other.leases.is_some() {
            self.leases.clone_from(&other.leases);
        }
        let mut has_risen = other.shared_token > self.shared_token;
        self.raise_shared_token(other.shared_token);
        for &(digest, token) in &other.entries {
            if token > self.find_token(digest) {
                has_risen = true;
                self.entries.retain(|entry| entry.0 != digest);
                self.entries.push((digest, token));
                if self.entries.len() > MAX_ENTRY_COUNT {
                    self.raise_shared_token(self.entries.iter().map(|entry| entry.1).fold(token, u64::min));
                }
            }
        }
        has_risen
    }

    fn from_claim(group: &str, token: u64) -> Self {
        Self { entries: vec![(compute_group_digest(group), token)], ..Self::default() }
    }

    fn find_token(&self, digest: GroupDigest) -> u64 {
        self.entries.iter().find(|entry| entry.0 == digest).map_or(self.shared_token, |entry| entry.1)
    }

    fn raise_shared_token(&mut self, token: u64) {
        self.shared_token = self.shared_token.max(token);
        self.entries.retain(|entry| entry.1 > token);
    }
}

pub(in crate::sequencer) fn compute_group_digest(group: &str) -> GroupDigest {
    (compute_digest(group.bytes()) as u32).to_le_bytes()
}

impl Sequencer {
    /// `body` is that of a safe message, whose payload item must follow.
    pub(in crate::sequencer) fn record_claim(&mut self, body: &[u8]) {
        let content = decode_message_body(body).ok().map(|(_, content)| content);
        let Some((group, LeaseMessage { token, .. })) = content.and_then(LeaseMessage::decode_claim) else { return };
        let claim = TokenTable::from_claim(group, token);
        if token <= MAX_CLOCK_TOKEN.max(self.safe.tokens.get_highest_token(group) + RESERVED_TOKEN_COUNT)
            && self.safe.tokens.merge_table(&claim)
        {
            self.emit_cluster_item(ClusterItem::FencingTokens(claim), None);
        }
    }

    /// Sends the longest leases to every daemon if they have changed.
    #[inline]
    pub(in crate::sequencer) fn publish_leases(&mut self) {
        let leases = &self.safe.leases.longest_leases;
        if self.safe.tokens.leases.as_ref().unwrap_or(&LongestLeases::default()) != leases {
            let change = TokenTable { leases: Some(leases.clone()), ..TokenTable::default() };
            self.safe.tokens.merge_table(&change);
            self.emit_cluster_item(ClusterItem::FencingTokens(change), None);
        }
    }

    /// Sends the generation's tokens to a daemon that has just been admitted, or to every daemon if it has raised them.
    pub(in crate::sequencer) fn exchange_tokens(&mut self, slot: Slot) {
        let mut stated_tokens = std::mem::take(&mut self.get_daemon_mut(slot).identity.fencing_tokens);
        if let Some(stated_leases) = stated_tokens.leases.take() {
            // A daemon that joins a running generation has only outdated leases, unless that knows of no claim.
            if !self.has_quorum || self.safe.tokens.leases.is_none() {
                self.safe.leases.inherit_leases(&stated_leases);
                self.publish_leases();
            }
            self.safe.tokens.leases.get_or_insert_default();
        }
        let has_risen = self.safe.tokens.merge_table(&stated_tokens);
        if self.safe.tokens != TokenTable::default() {
            self.emit_cluster_item(ClusterItem::FencingTokens(self.safe.tokens.clone()), (!has_risen).then_some(slot));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_table_covers_every_claim_and_keeps_an_outlier_separate() {
        let claims = Vec::from_iter((1..100).map(|index| (format!("{index}#election"), index * 37 % 101)));
        let mut tables = [TokenTable::from_claim("ahead#election", 1_000_000), TokenTable::default()];
        for (index, (group, token)) in claims.iter().enumerate() {
            tables[index % 2].merge_table(&TokenTable::from_claim(group, *token));
        }
        let [mut table, other_table] = tables;
        assert!(table.merge_table(&other_table));
        assert!(!table.merge_table(&other_table));
        assert_eq!((table.entries.len(), table.get_highest_token("ahead#election")), (MAX_ENTRY_COUNT, 1_000_000));
        for (group, token) in claims {
            assert!((token..=100).contains(&table.get_highest_token(&group)), "{group}");
        }
    }
}
