//! An editable history, and its conversion to logs.

use ordercast_checker::{
    Analysis, ConnectionHandle, ConnectionOptions, End, Recorder, Scenario, SendAttempt, check_history,
};
use ordercast_wire::event::{Member, Members, Message, View, ViewCause};
use ordercast_wire::request::{Content, Service};
use ordercast_wire::subscription::{SubscriptionEvent, SubscriptionRequest};

#[derive(Clone, Debug, PartialEq)]
pub struct SentMessage {
    pub sender_id: u64,
    pub send_index: u32,
    pub service: Service,
    pub groups: Vec<String>,
    pub payload: Vec<u8>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ViewMember {
    pub id: u64,
    pub name: String,
    pub is_suspended: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct ViewItem {
    pub generation: u64,
    pub group: String,
    pub cause: ViewCause,
    pub changed: Vec<ViewMember>,
    pub snapshot: Vec<ViewMember>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Item {
    Send {
        message: SentMessage,
        is_refused: bool,
    },
    Join(String),
    Leave(String),
    JoinRefusal(String),
    Delivery(u64, SentMessage),
    View(u64, ViewItem),
    TailMarker,
    /// With the connection's generation.
    Subscribe(u64, SubscriptionRequest<'static>),
    Subscription(SubscriptionEvent<'static>),
    Replayed(u64, SentMessage),
    /// The index of a connection in the same log.
    Predecessor(usize),
    Outcome(Option<u32>),
    Resend(u32),
    End(End),
}

impl Item {
    pub fn get_position(&self) -> Option<u64> {
        match self {
            Self::Delivery(position, _) | Self::Replayed(position, _) | Self::View(position, _) => Some(*position),
            _ => None,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Client {
    pub id: u64,
    pub name: String,
    pub daemon_name: String,
    pub receives_own_messages: bool,
    pub is_slow_reader: bool,
    pub open_ns: u64,
    pub items: Vec<(u64, Item)>,
}

impl Client {
    pub fn is_open(&self) -> bool {
        !self.items.iter().any(|(_, item)| matches!(item, Item::End(_)))
    }

    pub fn find_event_index(&self, position: u64) -> usize {
        self.items.iter().position(|(_, item)| item.get_position() == Some(position)).expect("the event was received")
    }

    pub fn remove_event(&mut self, position: u64) {
        self.items.remove(self.find_event_index(position));
    }

    /// Swaps two events. Both get the later time, so that neither precedes its send.
    pub fn swap_events(&mut self, first_position: u64, second_position: u64) {
        let (first, second) = (self.find_event_index(first_position), self.find_event_index(second_position));
        let time_ns = self.items[first].0.max(self.items[second].0);
        self.items.swap(first, second);
        (self.items[first].0, self.items[second].0) = (time_ns, time_ns);
    }

    pub fn get_view_mut(&mut self, position: u64) -> &mut ViewItem {
        let index = self.find_event_index(position);
        let Item::View(_, view) = &mut self.items[index].1 else { panic!("position {position} is not a view") };
        view
    }
}

fn encode_members(members: &[ViewMember]) -> Vec<u8> {
    let mut bytes = Vec::new();
    for ViewMember { id, name, is_suspended } in members {
        Member { connection_id: *id, is_suspended: *is_suspended, name }.write(&mut bytes);
    }
    bytes
}

fn record_item(recorder: &mut Recorder, handle: ConnectionHandle, time_ns: u64, item: &Item) {
    match item {
        Item::Send { message: SentMessage { send_index, service, groups, payload, .. }, is_refused } => {
            let (send_index, service, is_refused) = (*send_index, *service, *is_refused);
            let tag = send_index.into();
            recorder.record_send(
                handle,
                time_ns,
                SendAttempt { send_index, service, groups, payload, is_refused, tag },
            );
        }
        Item::Join(group) => recorder.record_join(handle, time_ns, group),
        Item::Leave(group) => recorder.record_leave(handle, time_ns, group),
        Item::JoinRefusal(group) => recorder.record_join_refusal(handle, time_ns, group),
        Item::Delivery(position, message) | Item::Replayed(position, message) => {
            let mut encoded = Vec::new();
            Content::write(&mut encoded, message.service, &message.groups, &message.payload);
            let sender = Member { connection_id: message.sender_id, is_suspended: false, name: "sender@daemon" };
            let content = Content::decode(&encoded).unwrap();
            let is_replayed = matches!(item, Item::Replayed(..));
            let record = if is_replayed { Recorder::record_replayed_delivery } else { Recorder::record_delivery };
            record(recorder, handle, time_ns, message.send_index, &Message { position: *position, sender, content });
        }
        Item::View(position, ViewItem { generation, group, cause, changed, snapshot }) => {
            let (changed, snapshot) = (encode_members(changed), encode_members(snapshot));
            let (changed, snapshot) = (Members(&changed), Members(&snapshot));
            let view = View { position: *position, generation: *generation, cause: *cause, group, changed, snapshot };
            recorder.record_view(handle, time_ns, &view);
        }
        Item::TailMarker => recorder.record_tail_marker(handle, time_ns),
        Item::Subscribe(generation, request) => {
            recorder.record_subscription_request(handle, time_ns, *generation, request)
        }
        Item::Subscription(event) => recorder.record_subscription_event(handle, time_ns, event),
        Item::Predecessor(index) => recorder.record_predecessor(handle, time_ns, ConnectionHandle(*index as u32)),
        Item::Outcome(first_resent_index) => recorder.record_outcome(handle, time_ns, *first_resent_index),
        Item::Resend(send_index) => recorder.record_resend(handle, time_ns, *send_index),
        Item::End(end) => recorder.record_end(handle, time_ns, *end),
    }
}

pub fn record_clients(recorder: &mut Recorder, clients: &[Client]) {
    for client in clients {
        let options = ConnectionOptions {
            connection_id: client.id,
            client_name: &client.name,
            daemon_name: &client.daemon_name,
            receives_own_messages: client.receives_own_messages,
            is_slow_reader: client.is_slow_reader,
            tag: 0,
        };
        let handle = recorder.record_open(client.open_ns, options);
        client.items.iter().for_each(|(time_ns, item)| record_item(recorder, handle, *time_ns, item));
    }
}

pub fn check_clients(clients: &[Client], scenario: &Scenario, log_count: usize) -> Analysis {
    let create_log = |clients| {
        let mut recorder = Recorder::new();
        record_clients(&mut recorder, clients);
        recorder.finish_log().unwrap()
    };
    check_history(clients.chunks(clients.len().div_ceil(log_count).max(1)).map(create_log).collect(), scenario).unwrap()
}
