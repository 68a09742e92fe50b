//! A client without the library that has every capability, and describes its events as text.

use std::io::Write;
use std::os::unix::net::UnixStream;

use ordercast::wire::event::{MESSAGE_FRAME, Message, VIEW_FRAME, View};
use ordercast::wire::frame::split_frame;
use ordercast::wire::handshake::{Answer, Hello, capability};
use ordercast::wire::predecessor::{OUTCOME_FRAME, Outcome, Predecessor};
use ordercast::wire::request::Request;
use ordercast::wire::session::{
    ClientFrame, ControlFrame, JOIN_REFUSED_FRAME, SEND_DENIED_FRAME, get_frame_cost_bytes,
};
use ordercast::wire::subscription::{Prefix, Start, SubscriptionEvent, SubscriptionRequest, Target};
use ordercast::{JoinRefusal, Transport};

use crate::raw_client::encode_send;
use crate::support::*;

pub const CAPABILITIES: u32 =
    capability::DENIALS | capability::GRANT | capability::SUBSCRIPTIONS | capability::RESENDING;

pub fn build_prefix(prefix: &str) -> Prefix<'_> {
    Prefix { prefix, shard_index: 0, shard_count: 1 }
}

pub fn write_hello(daemon: &TestDaemon, capabilities: u32, receive_limit_bytes: u32) -> UnixStream {
    let mut frame = Vec::new();
    let hello = Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes, name: "" };
    hello.write_with_capabilities(capabilities, &mut frame);
    daemon.open_raw_socket(&frame)
}

pub struct Session {
    pub stream: UnixStream,
    pub identity: Predecessor,
    /// That of the last event or PROGRESS. It is checked not to decrease.
    pub position: u64,
    sent_bytes: u64,
    confirmed_bytes: u64,
}

impl Session {
    pub fn connect(daemon: &TestDaemon) -> Self {
        Self::read_welcome(write_hello(daemon, CAPABILITIES, 0), CAPABILITIES)
    }

    pub fn read_welcome(stream: UnixStream, expected_capabilities: u32) -> Self {
        let frame = read_raw_frame(&stream);
        let Ok(Answer::Welcome(welcome)) = Answer::decode(&frame) else { panic!("expected WELCOME, got {frame:?}") };
        let grant = welcome.read_grant(&frame).unwrap();
        assert_eq!(grant.capabilities, expected_capabilities);
        let identity = Predecessor { generation: grant.generation, connection_id: welcome.connection_id };
        Self { stream, identity, position: 0, sent_bytes: 0, confirmed_bytes: 0 }
    }

    fn write_request(&mut self, write_frame: impl FnOnce(&mut Vec<u8>)) {
        let mut frame = Vec::new();
        write_frame(&mut frame);
        self.sent_bytes += get_frame_cost_bytes(frame.len()) as u64;
        self.stream.write_all(&frame).unwrap();
    }

    pub fn send_message(&mut self, group: &str, payload: &str) {
        self.write_request(|frame| *frame = encode_send(group, payload.as_bytes()));
    }

    pub fn join_group(&mut self, group: &str) {
        self.write_request(|frame| ClientFrame::Request(Request::Join(group)).write(frame));
    }

    pub fn subscribe_targets(&mut self, start: Start, targets: &[Target]) {
        self.write_request(|frame| SubscriptionRequest::Subscribe { start, targets: targets.to_vec() }.write(frame));
    }

    pub fn unsubscribe_prefix(&mut self, prefix: Prefix) {
        self.write_request(|frame| SubscriptionRequest::Unsubscribe(prefix).write(frame));
    }

    pub fn query_outcome(&mut self, predecessor: Predecessor) {
        let mut frame = Vec::new();
        predecessor.write(&mut frame);
        self.stream.write_all(&frame).unwrap();
    }

    /// Waits until a CREDIT confirms exactly the requests so far, and returns the events before that.
    pub fn flush_requests(&mut self) -> Vec<String> {
        let (mut frame, mut events) = (Vec::new(), Vec::new());
        ClientFrame::Flush { refused_count: 0 }.write(&mut frame);
        self.stream.write_all(&frame).unwrap();
        while self.confirmed_bytes != self.sent_bytes {
            events.extend(self.read_frame().filter(|event| !event.starts_with("progress")));
        }
        events
    }

    /// Returns the next events, without PROGRESS frames.
    pub fn read_events(&mut self, event_count: usize) -> Vec<String> {
        let events = std::iter::repeat_with(|| self.read_frame()).flatten();
        events.filter(|event| !event.starts_with("progress")).take(event_count).collect()
    }

    /// Returns `None` for a CREDIT.
    pub fn read_frame(&mut self) -> Option<String> {
        let frame = read_raw_frame(&self.stream);
        match ControlFrame::decode(&frame).unwrap() {
            Some(ControlFrame::Credit(credit)) => {
                self.confirmed_bytes = credit.confirmed_bytes;
                None
            }
            Some(control) => Some(format!("{control:?}")),
            None => {
                let (position, description) = describe_event(&frame);
                assert!(position.is_none_or(|position| position >= self.position), "{description} is out of order");
                self.position = position.unwrap_or(self.position);
                Some(description)
            }
        }
    }
}

fn describe_message(kind: &str, Message { position, content, .. }: Message) -> (Option<u64>, String) {
    (Some(position), format!("{kind} {}", str::from_utf8(content.payload).unwrap().trim_end()))
}

fn describe_event(frame: &[u8]) -> (Option<u64>, String) {
    match split_frame(frame).unwrap() {
        (MESSAGE_FRAME, body) => describe_message("message", Message::decode(body).unwrap()),
        (VIEW_FRAME, body) => {
            let view = View::decode(body).unwrap();
            (Some(view.position), format!("{} {}", view.cause, view.group))
        }
        (JOIN_REFUSED_FRAME, [reason, group @ ..]) => {
            (None, format!("{} {}", JoinRefusal::try_from(*reason).unwrap(), str::from_utf8(group).unwrap()))
        }
        (SEND_DENIED_FRAME, _) => (None, "send_denied".into()),
        (OUTCOME_FRAME, _) => match Outcome::decode(frame).unwrap() {
            Outcome::Known { request_count, denied_send_count } => {
                (None, format!("outcome {request_count} {denied_send_count}"))
            }
            Outcome::Unknown => (None, "outcome unknown".into()),
        },
        _ => match SubscriptionEvent::decode(frame).unwrap() {
            SubscriptionEvent::Subscription { position, is_subscribed, prefix } => {
                let kind = if is_subscribed { "subscribed" } else { "unsubscribed" };
                (Some(position), format!("{kind} {}", prefix.prefix))
            }
            SubscriptionEvent::SubscriptionRefused { reason, prefix } => (None, format!("{reason} {}*", prefix.prefix)),
            SubscriptionEvent::Replayed(message) => describe_message("replayed", message),
            SubscriptionEvent::Progress { position, is_replaying } => {
                (Some(position), format!("progress {}", if is_replaying { "replaying" } else { "live" }))
            }
            SubscriptionEvent::HistoryUnavailable(reason) => (None, format!("history_unavailable {reason}")),
        },
    }
}
