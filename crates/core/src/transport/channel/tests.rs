//! Drives both ends of a stream, `upstream` and `leaf`, for `transcripts/channel`. A segment has 1,000 bytes.
//!
//! | Command | Effect |
//! | --- | --- |
//! | `write END BYTE_COUNT` | Appends that many bytes, and sends what the congestion window allows |
//! | `read END` | Consumes the readable bytes, and checks their values |
//! | `deliver NUMBER...` | Delivers these datagrams, again if they have been delivered. `3-5` is a range |
//! | `expire END` | Advances the clock to that end's next timer |
//! | `restore END` | Replaces that end with its initial state, as a memory snapshot would |
//!
//! A datagram is lost if no command delivers it. Only an end that a command acts on runs its timers.

use std::collections::BTreeSet;

use zerocopy::FromBytes;

use super::Channel;
use super::receiver::TAIL_FLAG;
use crate::Time;
use crate::format::datagram::{ChannelBody, ChannelHeader, Datagram, Kind, MissingRange};
use crate::transcript::{Environment, Interpreter, check_transcripts, get_address};

const END_NAMES: [&str; 2] = ["upstream", "leaf"];
const SEGMENT_BYTES: usize = 1000;
/// A longer batch is printed as its first and last datagram.
const MAX_PRINTED_DATAGRAM_COUNT: usize = 5;

struct Stream {
    environment: Environment,
    ends: [Channel; 2],
    /// Every datagram so far, with the index of its destination. The first has number 1.
    datagrams: Vec<(usize, Vec<u8>)>,
}

impl Default for Stream {
    fn default() -> Self {
        let mut environment = Environment::default();
        environment.config.settings.max_datagram_bytes = size_of::<ChannelHeader>() + SEGMENT_BYTES;
        Self { environment, ends: [0, 1].map(create_end), datagrams: Vec::new() }
    }
}

impl Interpreter for Stream {
    fn run_command(&mut self, words: &[&str]) -> Vec<String> {
        let mut lines = match *words {
            ["write", end, byte_count] => self.write_bytes(parse_end(end), byte_count.parse().unwrap()),
            ["read", end] => self.read_bytes(parse_end(end)),
            ["deliver", ref ranges @ ..] => self.deliver_datagrams(ranges),
            ["expire", end] => self.expire_timer(parse_end(end)),
            ["restore", end] => {
                self.ends[parse_end(end)] = create_end(parse_end(end));
                Vec::new()
            }
            _ => panic!("unknown command {words:?}"),
        };
        if words[0] != "deliver" {
            self.poll_end(parse_end(words[1]));
        }
        lines.extend(self.record_datagrams());
        lines
    }
}

impl Stream {
    fn write_bytes(&mut self, index: usize, byte_count: u64) -> Vec<String> {
        let sender = &mut self.ends[index].sender;
        let start = sender.get_end_offset();
        let Some(buffer) = sender.reserve_frame() else { return vec!["the window is full".into()] };
        buffer.extend((start..start + byte_count).map(get_byte));
        Vec::new()
    }

    fn read_bytes(&mut self, index: usize) -> Vec<String> {
        let end = &mut self.ends[index];
        let (start, bytes) = (end.receiver.consumed_offset, end.receiver.get_readable().to_vec());
        assert!(bytes.iter().zip(start..).all(|(&byte, offset)| byte == get_byte(offset)), "wrong bytes from {start}");
        end.consume(self.environment.now, bytes.len());
        vec![if bytes.is_empty() { "nothing".into() } else { format!("{start}..{}", end.receiver.consumed_offset) }]
    }

    fn deliver_datagrams(&mut self, ranges: &[&str]) -> Vec<String> {
        let (mut lines, mut destinations) = (Vec::new(), BTreeSet::new());
        for range in ranges {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            for number in first.parse::<usize>().unwrap()..=last.parse().unwrap() {
                let (index, bytes) = &self.datagrams[number - 1];
                let (end, (header, body)) = (&mut self.ends[*index], decode_datagram(bytes));
                destinations.insert(*index);
                if end.acknowledges_unsent_data(header) {
                    lines.push(format!("{} detects its rollback", END_NAMES[*index]));
                } else {
                    end.handle_datagram(&mut self.environment.create_context(), header, body).unwrap();
                }
            }
        }
        destinations.into_iter().for_each(|index| _ = self.poll_end(index));
        lines
    }

    fn expire_timer(&mut self, index: usize) -> Vec<String> {
        let deadline = self.poll_end(index);
        if deadline == Time::NEVER {
            return vec!["no timer".into()];
        }
        vec![format!("after {:.2?}", deadline - std::mem::replace(&mut self.environment.now, deadline))]
    }

    /// Returns the time of the next poll.
    fn poll_end(&mut self, index: usize) -> Time {
        let context = &mut self.environment.create_context();
        self.ends[index].send_data(context);
        self.ends[index].poll_timers(context);
        context.deadline
    }

    /// Numbers the new datagrams, and returns their descriptions.
    fn record_datagrams(&mut self) -> Vec<String> {
        let mut lines = Vec::new();
        for (index, bytes) in self.environment.take_datagrams() {
            let (number, source) = (self.datagrams.len() + 1, END_NAMES[1 - index]);
            lines.push(format!("{number}: {source} -> {}: {}", END_NAMES[index], describe_datagram(&bytes)));
            self.datagrams.push((index, bytes));
        }
        if lines.len() > MAX_PRINTED_DATAGRAM_COUNT {
            lines.splice(1..lines.len() - 1, ["...".into()]);
        }
        lines
    }
}

fn create_end(index: usize) -> Channel {
    Channel::new([Kind::StreamDown, Kind::StreamUp][index], get_address(1 - index), 1, 1)
}

fn parse_end(name: &str) -> usize {
    END_NAMES.iter().position(|&other| other == name).expect("an end is upstream or leaf")
}

/// The period is no divisor of the segment size, so a segment at the wrong offset has other values.
fn get_byte(offset: u64) -> u8 {
    (offset % 251) as u8
}

fn decode_datagram(bytes: &[u8]) -> (&ChannelHeader, &[u8]) {
    let Ok(Datagram::Channel(header, body)) = Datagram::decode(bytes) else { panic!("no datagram of a channel") };
    (header, body)
}

fn describe_datagram(bytes: &[u8]) -> String {
    let (header, body) = decode_datagram(bytes);
    let (offset, received_offset) = (header.offset.get(), header.received_offset.get());
    let content = match header.body {
        ChannelBody::Data if body.is_empty() => "Ack".into(),
        ChannelBody::Data => format!("Data {offset}..{}", offset + body.len() as u64),
        ChannelBody::Heartbeat => "Heartbeat".into(),
        ChannelBody::Acknowledged => format!("Acknowledged ..{offset}"),
        kind => {
            let ranges = <[MissingRange]>::ref_from_bytes(body).unwrap();
            format!(
                "{kind:?} {:?}",
                Vec::from_iter(ranges.iter().map(|range| range.start.get()..range.end.get() & !TAIL_FLAG))
            )
        }
    };
    let consumed_offset = received_offset - u64::from(header.unconsumed_bytes.get());
    if received_offset == 0 {
        content
    } else {
        format!("{content} received={received_offset} consumed={consumed_offset}")
    }
}

#[test]
fn transcripts_match() {
    check_transcripts::<Stream>("channel");
}
