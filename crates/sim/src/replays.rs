//! Reads the history on any daemon, and compares the replayed messages with the live ones.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use ordercast_core::{ClientKey, Node, Output, ReplayOutput, ReplayPage, Time};
use ordercast_wire::event::Message;
use ordercast_wire::subscription::{HistoryGap, Prefix, SubscriptionEvent, Target};

use crate::output::HostOutput;
use crate::{Cluster, HostIndex};

const PAGE_BYTES: usize = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub struct ReplayId(usize);

/// A replay that has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ReplayResult {
    /// The position after which it has begun.
    pub start_position: u64,
    pub message_count: usize,
    pub gap: Option<HistoryGap>,
    pub duration: Duration,
}

/// The groups of a message, and a hash of its sender and content.
#[derive(Debug, PartialEq, Eq)]
struct MessageDigest(Vec<String>, u64);

struct Replay {
    generation: u64,
    /// Each is a group's name, or a prefix followed by `*`.
    patterns: Vec<String>,
    /// The start of the first page and the end of the last one.
    span: Option<(u64, u64)>,
    end_position: u64,
    messages: BTreeMap<u64, MessageDigest>,
    started_at: Time,
    result: Option<ReplayResult>,
}

#[derive(Default)]
pub(crate) struct Replays {
    /// By generation and position. `None` until [`Cluster::record_live_messages`].
    live_messages: Option<BTreeMap<(u64, u64), MessageDigest>>,
    replays: Vec<Replay>,
    now: Time,
}

fn parse_pattern(pattern: &str) -> Target<'_> {
    let build_prefix = |prefix| Target::Prefix(Prefix { prefix, shard_index: 0, shard_count: 1 });
    pattern.strip_suffix('*').map_or(Target::Group(pattern), build_prefix)
}

impl MessageDigest {
    fn new(message: &Message) -> Self {
        let mut hasher = DefaultHasher::new();
        (message.sender.connection_id, message.sender.name, message.content.encoded).hash(&mut hasher);
        Self(message.content.groups.map(String::from).collect(), hasher.finish())
    }
}

impl Replay {
    fn is_match(&self, MessageDigest(groups, _): &MessageDigest) -> bool {
        self.patterns.iter().any(|pattern| match parse_pattern(pattern) {
            Target::Group(name) => groups.iter().any(|group| group == name),
            Target::Prefix(prefix) => groups.iter().any(|group| prefix.matches_group(group)),
        })
    }

    fn finish_replay(&mut self, now: Time, gap: Option<HistoryGap>) {
        let (start_position, message_count) = (self.span.map_or(0, |(start, _)| start), self.messages.len());
        let result = ReplayResult { start_position, message_count, gap, duration: now - self.started_at };
        assert_eq!(self.result.replace(result), None, "a replay has ended twice");
    }
}

impl Replays {
    pub fn record_live_message(&mut self, generation: u64, message: &Message) {
        if let Some(messages) = &mut self.live_messages {
            messages.entry((generation, message.position)).or_insert_with(|| MessageDigest::new(message));
        }
    }

    /// A message without a live recipient can only be checked against its replay's patterns.
    pub fn check_messages(&self) {
        for (index, replay) in self.replays.iter().enumerate() {
            let Some(((start, end), live_messages)) = replay.span.zip(self.live_messages.as_ref()) else { continue };
            let live_messages = live_messages.range((replay.generation, start)..=(replay.generation, end));
            for (&(_, position), live) in live_messages.filter(|&(&(_, position), _)| position > start) {
                let expected = Some(live).filter(|live| replay.is_match(live));
                assert_eq!(replay.messages.get(&position), expected, "replay {index} differs at position {position}");
            }
        }
    }
}

impl ReplayOutput for Replays {
    fn deliver_page(&mut self, _: &mut dyn Output, client: ClientKey, page: &ReplayPage<'_>) -> usize {
        let replay = &mut self.replays[client];
        let (start, mut position) = replay.span.unwrap_or((page.after, page.after));
        assert_eq!(page.after, position, "the pages of replay {client} are not contiguous");
        for frame in page.frames {
            let Ok(SubscriptionEvent::Replayed(message)) = SubscriptionEvent::decode(frame) else {
                panic!("{frame:?}")
            };
            let digest = MessageDigest::new(&message);
            assert!(position < message.position && replay.is_match(&digest), "replay {client} has got {digest:?}");
            position = message.position;
            replay.messages.insert(position, digest);
        }
        assert!(position <= page.through && page.is_last == (page.through == replay.end_position));
        replay.span = Some((start, page.through));
        if page.is_last {
            replay.finish_replay(self.now, None);
        }
        PAGE_BYTES
    }

    fn fail_replay(&mut self, _: &mut dyn Output, client: ClientKey, reason: HistoryGap) {
        self.replays[client].finish_replay(self.now, Some(reason));
    }
}

impl HostOutput<'_> {
    pub fn deliver_replay_pages(&mut self, node: &mut Node, local_time: Time) {
        if !self.clients.replays.replays.is_empty() {
            let mut replays = Replays { now: self.now, ..std::mem::take(&mut self.clients.replays) };
            node.deliver_replay_pages(local_time, self, &mut replays);
            self.clients.replays = replays;
        }
    }
}

impl Cluster {
    /// Makes the run's check compare each replay with the messages that clients receive from now on.
    pub fn record_live_messages(&mut self) {
        self.clients.replays.live_messages.get_or_insert_default();
    }

    /// Reads from the position `after`, or from the oldest, up to the present one of the daemon on `host`. Each of
    /// `patterns` is a group's name, or a prefix followed by `*`.
    pub fn start_replay(&mut self, host: HostIndex, after: Option<u64>, patterns: &[&str]) -> ReplayId {
        let (status, replays) = (self.get_status(host), &mut self.clients.replays);
        assert!(replays.live_messages.is_some(), "a replay can only be checked after record_live_messages");
        let (index, targets) = (replays.replays.len(), Vec::from_iter(patterns.iter().copied().map(parse_pattern)));
        replays.replays.push(Replay {
            generation: status.generation.expect("the daemon is admitted"),
            patterns: patterns.iter().copied().map(String::from).collect(),
            span: after.map(|position| (position, position)),
            end_position: status.position,
            messages: BTreeMap::new(),
            started_at: self.now,
            result: None,
        });
        let node = &mut self.hosts[host].process.as_mut().expect("the daemon runs").node;
        node.get_replays().expect("the daemon is bound").start_replay(
            index,
            after,
            status.position,
            &targets,
            PAGE_BYTES,
        );
        self.schedule_wakeup(host, self.now);
        ReplayId(index)
    }

    pub fn get_replay_result(&self, ReplayId(index): ReplayId) -> Option<ReplayResult> {
        self.clients.replays.replays[index].result
    }

    /// Changes every message in the history of the daemon on `host`.
    pub fn corrupt_history(&mut self, host: HostIndex) {
        self.hosts[host].process.as_mut().expect("the daemon runs").node.corrupt_history();
    }
}
