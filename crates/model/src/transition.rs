//! The steps of the protocol.

use crate::state::{Ballot, LOG_LENGTH, NodeSet, Promise, Proposal, State, Token, is_majority, list_nodes};
use crate::{RingLogModel, Rule};

/// One atomic step. Rings are bit masks of node indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    HandleToken {
        node: usize,
        adds_entry: bool,
    },
    /// The member sends its `aru` to the other members.
    Acknowledge {
        node: usize,
    },
    ReceiveEntry {
        node: usize,
        seq: usize,
        entry: u8,
    },
    Promise {
        node: usize,
        ballot: u8,
    },
    Propose {
        epoch: usize,
        ballot: u8,
        cut_seq: u8,
        next_ring: u8,
    },
    Accept {
        node: usize,
        ballot: u8,
    },
    /// The node learns the decision that starts `epoch`, and discards its entries above `kept_seq`.
    AdoptEpoch {
        node: usize,
        epoch: usize,
        kept_seq: u8,
    },
}

impl RingLogModel {
    pub(crate) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        for node in 0..self.node_count {
            self.list_entry_receptions(state, node, actions);
            self.list_adoptions(state, node, actions);
            self.list_member_actions(state, node, actions);
        }
        for epoch in 0..state.get_started_epochs().len() {
            for ballot in 1..=self.ballot_count as u8 {
                self.list_proposals(state, epoch, ballot, actions);
            }
        }
    }

    /// Excluded members and candidates for promotion also receive and serve entries.
    fn list_entry_receptions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let epoch = state.nodes[node].epoch as usize;
        let sender_epochs = if self.has_rule(Rule::SenderHasSameEpoch) { epoch..=epoch } else { 0..=epoch };
        for seq in (1..LOG_LENGTH).filter(|&seq| state.nodes[node].log[seq] == 0) {
            let entries =
                state.epochs[sender_epochs.clone()].iter().fold(0, |set, epoch| set | epoch.sent_entries[seq]);
            let entries = (0..=epoch).map(|epoch| 1 << epoch).filter(|entry| entries & entry != 0);
            actions.extend(entries.map(|entry| Action::ReceiveEntry { node, seq, entry }));
        }
    }

    fn list_adoptions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let current = state.nodes[node].epoch as usize;
        for (epoch, started) in state.get_started_epochs().iter().enumerate().skip(current + 1) {
            let cut_seq = started.first_seq.saturating_sub(1);
            let kept_seqs = if epoch == current + 1 || !self.has_rule(Rule::MissedDecisionTruncates) {
                cut_seq..=cut_seq
            } else {
                state.epochs[current].first_seq..=state.epochs[current].commit_seq
            };
            actions.extend(kept_seqs.map(|kept_seq| Action::AdoptEpoch { node, epoch, kept_seq }));
        }
    }

    fn list_member_actions(&self, state: &State, node: usize, actions: &mut Vec<Action>) {
        let member = &state.nodes[node];
        let epoch = &state.epochs[member.epoch as usize];
        let lacks_preceding_cut = member.get_aru() < epoch.first_seq && self.has_rule(Rule::MemberHoldsPrecedingCut);
        if epoch.ring & (1 << node) == 0 || lacks_preceding_cut {
            return;
        }
        if epoch.token.is_some_and(|token| token.receiver as usize == node) && !self.has_stopped_token(state, node) {
            actions.push(Action::HandleToken { node, adds_entry: false });
            if state.entry_count < self.entry_count {
                actions.push(Action::HandleToken { node, adds_entry: true });
            }
        }
        let is_acknowledging = member.promised_ballot == 0 || !self.has_rule(Rule::PromiseStopsAcknowledgements);
        let is_new_aru = member.get_aru() > epoch.acknowledged_arus[node].max(epoch.commit_seq);
        if is_acknowledging && is_new_aru && self.has_direct_acknowledgements(epoch.ring) {
            actions.push(Action::Acknowledge { node });
        }
        if member.epoch as usize == self.reformation_count {
            return;
        }
        for ballot in member.promised_ballot.max(1)..=self.ballot_count as u8 {
            if ballot > member.promised_ballot {
                actions.push(Action::Promise { node, ballot });
            }
            if let Some(proposal) = epoch.ballots[ballot as usize - 1].proposal
                && member.accepted_ballot != ballot
                && (member.get_aru() >= proposal.cut_seq || !self.has_rule(Rule::VoterHoldsCut))
            {
                actions.push(Action::Accept { node, ballot });
            }
        }
    }

    fn has_direct_acknowledgements(&self, ring: NodeSet) -> bool {
        self.commit_copies > ring.count_ones() as usize / 2 || !self.has_rule(Rule::AcknowledgersAreMajority)
    }

    fn has_stopped_token(&self, state: &State, node: usize) -> bool {
        state.nodes[node].promised_ballot != 0 && self.has_rule(Rule::PromiseStopsToken)
    }

    /// Lists what a coordinator can propose after it has received any sufficient subset of the promises.
    fn list_proposals(&self, state: &State, epoch: usize, number: u8, actions: &mut Vec<Action>) {
        let (ring, ballots) = (state.epochs[epoch].ring, &state.epochs[epoch].ballots);
        let ballot = &ballots[number as usize - 1];
        for voters in (1..=ballot.promisers).filter(|&set| set & !ballot.promisers == 0 && self.is_quorum(set, ring)) {
            let promises = list_nodes(voters).map(|node| ballot.promises[node]);
            let accepted_ballot = promises.clone().map(|promise| promise.accepted_ballot).max().unwrap_or(0);
            let mut propose = |Proposal { cut_seq, next_ring }| {
                actions.push(Action::Propose { epoch, ballot: number, cut_seq, next_ring })
            };
            if accepted_ballot != 0 && self.has_rule(Rule::CoordinatorAdoptsProposal) {
                propose(ballots[accepted_ballot as usize - 1].proposal.expect("an accepted ballot has a proposal"));
                continue;
            }
            let cut_seq = promises.map(|promise| promise.aru).max().unwrap_or(0);
            for next_ring in
                (1u8..1 << self.node_count).filter(|ring| ring.count_ones() as usize >= self.min_ring_length)
            {
                propose(Proposal { cut_seq, next_ring });
            }
        }
    }

    fn is_quorum(&self, voters: NodeSet, ring: NodeSet) -> bool {
        let covers_ring = (0..ring.count_ones() as usize).all(|start| {
            list_nodes(ring).cycle().skip(start).take(self.commit_copies).any(|node| voters & (1 << node) != 0)
        });
        is_majority(voters, ring) && (covers_ring || !self.has_rule(Rule::PromisesCoverRing))
    }

    pub(crate) fn apply_action(&self, mut state: State, action: Action) -> State {
        match action {
            Action::HandleToken { node, adds_entry } => self.handle_token(&mut state, node, adds_entry),
            Action::Acknowledge { node } => self.acknowledge_entries(&mut state, node),
            Action::ReceiveEntry { node, seq, entry } => state.nodes[node].log[seq] = entry,
            Action::Promise { node, ballot } => {
                let member = &mut state.nodes[node];
                member.promised_ballot = ballot;
                let ballot = &mut state.epochs[member.epoch as usize].ballots[ballot as usize - 1];
                // A promise that arrives after the proposal has no effect on the coordinator.
                if ballot.proposal.is_none() {
                    ballot.promisers |= 1 << node;
                    ballot.promises[node] = Promise { aru: member.get_aru(), accepted_ballot: member.accepted_ballot };
                }
            }
            Action::Propose { epoch, ballot, cut_seq, next_ring } => {
                let proposal = Some(Proposal { cut_seq, next_ring });
                state.epochs[epoch].ballots[ballot as usize - 1] = Ballot { proposal, ..Ballot::default() };
            }
            Action::Accept { node, ballot } => self.accept_proposal(&mut state, node, ballot),
            Action::AdoptEpoch { node, epoch, kept_seq } => {
                let member = &mut state.nodes[node];
                member.log[kept_seq as usize + 1..].fill(0);
                member.log[state.epochs[epoch].first_seq as usize] = 1 << epoch;
                (member.epoch, member.promised_ballot, member.accepted_ballot) = (epoch as u8, 0, 0);
            }
        }
        self.update_messages(&mut state);
        state
    }

    fn handle_token(&self, state: &mut State, node: usize, adds_entry: bool) {
        let member = &mut state.nodes[node];
        let epoch = &mut state.epochs[member.epoch as usize];
        let token = epoch.token.as_mut().expect("the action was listed for a token");
        if adds_entry {
            state.entry_count += 1;
            token.seq += 1;
            member.log[token.seq as usize] = 1 << member.epoch;
        }
        let full_length = self.commit_copies.min(epoch.ring.count_ones() as usize);
        token.window.rotate_right(1);
        token.window[0] = member.get_aru();
        token.window[full_length..].fill(0);
        token.window_length = (token.window_length + 1).min(full_length as u8);
        if token.window_length as usize == full_length || !self.has_rule(Rule::WindowIsFull) {
            let min_aru = token.window[..token.window_length as usize].iter().min().expect("the window has an element");
            epoch.commit_seq = epoch.commit_seq.max(*min_aru);
        }
        let successor = list_nodes(epoch.ring).find(|&other| other > node);
        token.receiver = successor.unwrap_or(epoch.ring.trailing_zeros() as usize) as u8;
    }

    fn acknowledge_entries(&self, state: &mut State, node: usize) {
        let member = &state.nodes[node];
        let epoch = &mut state.epochs[member.epoch as usize];
        epoch.acknowledged_arus[node] = member.get_aru();
        let copy_count = self.commit_copies.min(epoch.ring.count_ones() as usize);
        let missing_count = usize::from(!self.has_rule(Rule::AcknowledgementsAreComplete) && copy_count > 1);
        let mut arus = epoch.acknowledged_arus;
        arus.sort_unstable();
        epoch.commit_seq = epoch.commit_seq.max(arus[arus.len() - copy_count + missing_count]);
    }

    fn accept_proposal(&self, state: &mut State, node: usize, number: u8) {
        let member = &mut state.nodes[node];
        (member.promised_ballot, member.accepted_ballot) = (number, number);
        let [epoch, next_epoch, ..] = &mut state.epochs[member.epoch as usize..] else {
            unreachable!("the last epoch does not reform")
        };
        let ballot = &mut epoch.ballots[number as usize - 1];
        ballot.acceptors |= 1 << node;
        if !is_majority(ballot.acceptors, epoch.ring) {
            return;
        }
        let Proposal { cut_seq, next_ring } = ballot.proposal.expect("the action was listed for a proposal");
        if next_epoch.ring != 0 {
            state.has_conflicting_decision |= (next_epoch.first_seq, next_epoch.ring) != (cut_seq + 1, next_ring);
            return;
        }
        let initial = epoch.token.filter(|_| !self.has_rule(Rule::WindowStartsEmpty)).unwrap_or_default();
        next_epoch.token = Some(Token { receiver: next_ring.trailing_zeros() as u8, seq: cut_seq + 1, ..initial });
        if !self.has_rule(Rule::AcknowledgementsStartEmpty) {
            next_epoch.acknowledged_arus = epoch.acknowledged_arus;
        }
        (next_epoch.ring, next_epoch.first_seq, next_epoch.commit_seq) = (next_ring, cut_seq + 1, cut_seq + 1);
    }

    /// Records the entries that each node can now send, and drops unusable messages to merge equivalent states.
    fn update_messages(&self, state: &mut State) {
        for node in &state.nodes {
            for (sent, held) in state.epochs[node.epoch as usize].sent_entries.iter_mut().zip(node.log) {
                *sent |= held;
            }
        }
        for epoch in &mut state.epochs {
            epoch.acknowledged_arus = epoch.acknowledged_arus.map(|aru| if aru > epoch.commit_seq { aru } else { 0 });
        }
        for epoch in 0..state.epochs.len() {
            let Some(token) = state.epochs[epoch].token else { continue };
            let (receiver, receiver_epoch) =
                (token.receiver as usize, state.nodes[token.receiver as usize].epoch as usize);
            let is_unusable =
                receiver_epoch > epoch || (receiver_epoch == epoch && self.has_stopped_token(state, receiver));
            if is_unusable && self.has_rule(Rule::WindowStartsEmpty) {
                state.epochs[epoch].token = None;
            }
        }
    }
}
