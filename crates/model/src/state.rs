//! The model's state and its invariants.

use crate::RingLogModel;

const MAX_NODE_COUNT: usize = 5;
const MAX_EPOCH_COUNT: usize = 4;
const MAX_BALLOT_COUNT: usize = 3;
/// Index 0 of a log is unused, because the first `seq` is 1.
pub(crate) const LOG_LENGTH: usize = 8;

/// A bit mask of node indexes. As a ring, it is in index order.
pub(crate) type NodeSet = u8;
/// `1 << epoch` for the epoch that assigned the entry's `seq`, which identifies the entry. Zero is a missing entry.
pub(crate) type Entry = u8;

pub(crate) fn list_nodes(set: NodeSet) -> impl Iterator<Item = usize> + Clone {
    (0..MAX_NODE_COUNT).filter(move |node| set & (1 << node) != 0)
}

pub(crate) fn is_majority(voters: NodeSet, ring: NodeSet) -> bool {
    2 * (voters & ring).count_ones() > ring.count_ones()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Node {
    pub epoch: u8,
    pub log: [Entry; LOG_LENGTH],
    /// Ballots start at 1. Zero means none.
    pub promised_ballot: u8,
    pub accepted_ballot: u8,
}

impl Node {
    pub fn get_aru(&self) -> u8 {
        self.log[1..].iter().take_while(|&&entry| entry != 0).count() as u8
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Token {
    pub receiver: u8,
    pub seq: u8,
    /// The `aru` of the last `window_length` holders, newest first.
    pub window: [u8; MAX_NODE_COUNT],
    pub window_length: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Promise {
    pub aru: u8,
    pub accepted_ballot: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Proposal {
    pub cut_seq: u8,
    pub next_ring: NodeSet,
}

/// The messages of one Paxos ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Ballot {
    pub promisers: NodeSet,
    pub promises: [Promise; MAX_NODE_COUNT],
    pub proposal: Option<Proposal>,
    pub acceptors: NodeSet,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Epoch {
    /// Empty until the preceding epoch has decided.
    pub ring: NodeSet,
    /// The `seq` of the ring-change entry, which is the preceding `cut_seq` plus 1. Zero in the first epoch.
    pub first_seq: u8,
    /// The highest value that either commit rule has given.
    pub commit_seq: u8,
    /// For each node, the highest `aru` that it has acknowledged directly. Zero if that is at most `commit_seq`.
    pub acknowledged_arus: [u8; MAX_NODE_COUNT],
    /// `None` once its receiver can never process it.
    pub token: Option<Token>,
    /// For each `seq`, the union of the entries that a node has held, and so may have sent, while in this epoch.
    pub sent_entries: [Entry; LOG_LENGTH],
    /// Ballot `number` is at index `number - 1`.
    pub ballots: [Ballot; MAX_BALLOT_COUNT],
}

/// The nodes, and every message that they have sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) nodes: [Node; MAX_NODE_COUNT],
    pub(crate) epochs: [Epoch; MAX_EPOCH_COUNT],
    pub(crate) entry_count: u8,
    pub(crate) has_conflicting_decision: bool,
}

impl State {
    pub(crate) fn new(model: &RingLogModel) -> Self {
        let mut state = Self::default();
        state.epochs[0].ring = (1 << model.first_ring_length) - 1;
        state.epochs[0].token = Some(Token::default());
        state
    }

    pub(crate) fn get_started_epochs(&self) -> &[Epoch] {
        &self.epochs[..self.epochs.iter().take_while(|epoch| epoch.ring != 0).count()]
    }

    pub(crate) fn has_commit(&self, epoch: usize) -> bool {
        self.epochs[epoch].commit_seq > self.epochs[epoch].first_seq
    }

    /// Returns the entry at `seq` in the log that the decisions define.
    fn get_decided_entry(&self, seq: u8) -> Entry {
        1 << self.get_started_epochs().iter().rposition(|epoch| epoch.first_seq <= seq).expect("epoch 0 starts at 0")
    }

    pub(crate) fn do_cuts_keep_commits(&self) -> bool {
        self.get_started_epochs().windows(2).all(|pair| pair[0].commit_seq < pair[1].first_seq)
    }

    /// Whether each entry that a node could deliver belongs to the decided log.
    pub(crate) fn do_committed_entries_agree(&self) -> bool {
        self.nodes.iter().all(|node| {
            (1..=self.epochs[node.epoch as usize].commit_seq)
                .all(|seq| node.log[seq as usize] == 0 || node.log[seq as usize] == self.get_decided_entry(seq))
        })
    }

    /// Whether a majority of the ring that made the last decision holds every entry up to its `cut_seq`.
    pub(crate) fn is_last_cut_replicated(&self) -> bool {
        let [.., previous, last] = self.get_started_epochs() else { return true };
        let holders = list_nodes(previous.ring).filter(|&node| self.nodes[node].get_aru() + 1 >= last.first_seq);
        is_majority(holders.map(|node| 1 << node).sum(), previous.ring)
    }
}
