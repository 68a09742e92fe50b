//! Drives the members of one epoch, `m0`, `m1` and so on, for `transcripts/reformation`. The token has stopped.
//!
//! | Command | Effect |
//! | --- | --- |
//! | `ring MEMBER_COUNT COMMIT_COPIES` | Creates the members, whose logs hold entry 1 |
//! | `store SEQ MEMBER...` | Gives these members the entries up to `SEQ` |
//! | `progress MEMBER...` | Tells these members that the token has just moved |
//! | `plan MEMBER NEXT_MEMBER...` | Makes the first member start a planned reformation |
//! | `deliver MEMBER...` | Delivers the messages to these members, and advances the attempts that they coordinate |
//! | `drop MEMBER...` | Discards the messages to these members |
//! | `expire MEMBER` | Runs only this member's timers, until it sends a message that it has not sent before, or decides |
//!
//! The output omits heartbeats, repetitions of a message, and messages of a member to itself. A ballot is
//! `attempt.coordinator`.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Plan, Reformation};
use crate::Time;
use crate::format::datagram::{Control, Datagram, RingMessage};
use crate::format::messages::reformation::{Ballot, ReformationMessage};
use crate::format::ring_config::{Peer, RingConfig};
use crate::format::status::ReformationReason;
use crate::ring::{Circulation, Ring};
use crate::transcript::{Environment, Interpreter, check_transcripts, get_address};

const MAX_EXPIRY_TIME: Duration = Duration::from_secs(5);

struct Member {
    ring: Ring,
    circulation: Circulation,
    reformation: Reformation,
    /// The undelivered messages, each with the index of its sender.
    inbox: Vec<(usize, ReformationMessage)>,
}

#[derive(Default)]
struct Epoch {
    environment: Environment,
    members: Vec<Member>,
    /// The source, the destination and the description of every message so far.
    sent_messages: BTreeSet<(usize, usize, String)>,
    decision: Option<RingConfig>,
    lines: Vec<String>,
}

impl Interpreter for Epoch {
    fn run_command(&mut self, words: &[&str]) -> Vec<String> {
        match *words {
            ["ring", count, copies] => self.create_members(count.parse().unwrap(), copies.parse().unwrap()),
            ["store", seq, ref names @ ..] => {
                parse_members(names).for_each(|index| self.store_entries(index, seq.parse().unwrap()))
            }
            ["progress", ref names @ ..] => {
                parse_members(names).for_each(|index| self.members[index].ring.progress_at = self.environment.now)
            }
            ["plan", name, ref names @ ..] => self.begin_plan(parse_member(name), names),
            ["deliver", ref names @ ..] => parse_members(names).for_each(|index| self.deliver_messages(index)),
            ["drop", ref names @ ..] => parse_members(names).for_each(|index| self.members[index].inbox.clear()),
            ["expire", name] => self.expire_timers(parse_member(name)),
            _ => panic!("unknown command {words:?}"),
        }
        std::mem::take(&mut self.lines)
    }
}

impl Epoch {
    fn create_members(&mut self, member_count: usize, commit_copies: usize) {
        self.environment.config.settings.commit_copies = commit_copies;
        let config = RingConfig {
            generation: 1,
            epoch: 1,
            cut_seq: 0,
            members: (0..member_count).map(get_peer).collect(),
            retired: Vec::new(),
            reason: ReformationReason::Founding,
            link_reporter: None,
            witness: None,
        };
        let context = &mut self.environment.create_context();
        for index in 0..member_count {
            let mut ring = Ring::new(context.now, RingConfig { epoch: 0, ..config.clone() }, 0);
            ring.install_config(context, config.clone(), get_peer(index).incarnation);
            let circulation = Circulation::new(context.now, &ring, index, None);
            let reformation = Reformation::new(context, index);
            self.members.push(Member { ring, circulation, reformation, inbox: Vec::new() });
        }
    }

    fn store_entries(&mut self, index: usize, last_seq: u64) {
        let log = &mut self.members[index].ring.log;
        (log.aru + 1..=last_seq).for_each(|seq| log.insert_entry(self.environment.now, seq, vec![0].into()));
        self.deliver_messages(index);
    }

    fn begin_plan(&mut self, index: usize, names: &[&str]) {
        let members = parse_members(names).map(get_peer).collect();
        let plan = Plan { members, reason: ReformationReason::Promotion, min_member_count: 1, witness: None };
        let Member { ring, reformation, .. } = &mut self.members[index];
        reformation.begin_planned(&mut self.environment.create_context(), ring, plan);
        self.poll_member(index);
    }

    fn deliver_messages(&mut self, index: usize) {
        let context = &mut self.environment.create_context();
        let Member { ring, circulation, reformation, inbox } = &mut self.members[index];
        for (sender_index, message) in inbox.drain(..) {
            reformation.handle_message(context, ring, circulation, sender_index, message);
        }
        reformation.poll_acceptance(context, ring, circulation);
        if reformation.coordinator.is_some() {
            self.poll_member(index);
        }
        self.route_messages(index);
    }

    fn expire_timers(&mut self, index: usize) {
        let end_time = self.environment.now + MAX_EXPIRY_TIME;
        loop {
            let deadline = self.poll_member(index);
            if !self.lines.is_empty() {
                return;
            }
            assert!(deadline < end_time, "m{index} has sent no new message for {MAX_EXPIRY_TIME:?}");
            self.environment.now = deadline;
        }
    }

    /// Polls until the member has nothing more to do now, and returns the time of its next poll.
    fn poll_member(&mut self, index: usize) -> Time {
        loop {
            let context = &mut self.environment.create_context();
            let Member { ring, circulation, reformation, .. } = &mut self.members[index];
            let decision = reformation.poll_decision(context, ring, circulation);
            let deadline = context.deadline;
            self.route_messages(index);
            if let Some(decision) = decision {
                self.lines.push(format!("m{index} decides {}", describe_config(&decision)));
                assert_eq!(*self.decision.get_or_insert(decision.clone()), decision, "an epoch has one decision");
                return Time::NEVER;
            }
            if deadline > self.environment.now {
                return deadline;
            }
        }
    }

    /// Moves what the member at `source` has sent to the inboxes, and prints the new messages.
    fn route_messages(&mut self, source: usize) {
        let mut new_messages: Vec<(String, String)> = Vec::new();
        for (destination, bytes) in self.environment.take_datagrams() {
            let message = decode_message(&bytes);
            let (description, is_heartbeat) =
                (describe_message(&message), matches!(message, ReformationMessage::Heartbeat(_)));
            self.members[destination].inbox.push((source, message));
            if !is_heartbeat && self.sent_messages.insert((source, destination, description.clone())) {
                match new_messages.last_mut().filter(|(_, last)| *last == description) {
                    Some((names, _)) => *names += &format!(" m{destination}"),
                    None => new_messages.push((format!("m{destination}"), description)),
                }
            }
        }
        self.lines.extend(new_messages.iter().map(|(names, message)| format!("m{source} -> {names}: {message}")));
    }
}

fn get_peer(index: usize) -> Peer {
    Peer { incarnation: index as u64, address: get_address(index) }
}

fn parse_member(name: &str) -> usize {
    name.strip_prefix('m').and_then(|index| index.parse().ok()).expect("a member's name is m and its index")
}

fn parse_members(names: &[&str]) -> impl Iterator<Item = usize> {
    names.iter().map(|name| parse_member(name))
}

fn decode_message(bytes: &[u8]) -> ReformationMessage {
    let Ok(Datagram::Control(body)) = Datagram::decode(bytes) else { panic!("no control message") };
    match postcard::from_bytes(body).unwrap() {
        Control::Ring { message: RingMessage::Reformation(message), .. } => message,
        message => panic!("no message of a reformation: {message:?}"),
    }
}

fn describe_ballot((attempt, index): &Ballot) -> String {
    format!("{attempt}.m{index}")
}

fn describe_config(config: &RingConfig) -> String {
    let names = Vec::from_iter(config.members.iter().map(|peer| format!("m{}", peer.incarnation))).join(" ");
    let retired = String::from_iter(config.retired.iter().map(|incarnation| format!(" retired=m{incarnation}")));
    format!("cut={} members=[{names}]{retired}", config.cut_seq)
}

fn describe_message(message: &ReformationMessage) -> String {
    match message {
        ReformationMessage::PreVote(ballot) => format!("PreVote {}", describe_ballot(ballot)),
        ReformationMessage::PreVoteGranted(ballot) => format!("PreVoteGranted {}", describe_ballot(ballot)),
        ReformationMessage::Prepare(ballot) => format!("Prepare {}", describe_ballot(ballot)),
        ReformationMessage::Promised(ballot, promise) => {
            let accepted = promise.accepted.as_ref().map_or(String::new(), |(ballot, proposal)| {
                format!(" accepted=({} {})", describe_ballot(ballot), describe_config(proposal))
            });
            format!("Promised {} aru={}{accepted}", describe_ballot(ballot), promise.aru)
        }
        ReformationMessage::Accept { ballot, proposal, holder_index } => {
            format!("Accept {} {} holder=m{holder_index}", describe_ballot(ballot), describe_config(proposal))
        }
        ReformationMessage::Accepted(ballot) => format!("Accepted {}", describe_ballot(ballot)),
        ReformationMessage::Heartbeat(_) => "Heartbeat".into(),
        ReformationMessage::StoreHop(_) | ReformationMessage::HopStored(_) | ReformationMessage::HopMissing => {
            format!("{message:?}")
        }
        ReformationMessage::Rejected(ballot) => format!("Rejected promised={}", describe_ballot(ballot)),
    }
}

#[test]
fn transcripts_match() {
    check_transcripts::<Epoch>("reformation");
}
