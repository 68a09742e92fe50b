//! Events that own their data.

use ordercast_wire::predecessor::OUTCOME_FRAME;
use ordercast_wire::{DecodeError, event as borrowed};

use crate::{EventRef, HistoryGap, JoinRefusal, Prefix, Service, SubscriptionEvent, ViewCause, example};

/// An item of a connection's event stream. Only a connection that subscribes or resumes gets those after `TailMarker`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Message(Message),
    View(View),
    /// A join had no effect.
    JoinRefused {
        group: String,
        reason: JoinRefusal,
    },
    /// The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow.
    TailMarker,
    /// The connection gets the messages of `prefix` after `position`.
    Subscribed {
        position: u64,
        prefix: Prefix,
    },
    /// It gets none of them after `position`.
    Unsubscribed {
        position: u64,
        prefix: Prefix,
    },
    /// A subscription to `prefix` had no effect.
    SubscriptionRefused {
        prefix: Prefix,
        reason: JoinRefusal,
    },
    /// The connection has had every event up to `position`. This ends a replay, and advances the cursor of idle groups.
    Progress {
        position: u64,
        is_replaying: bool,
    },
    /// The replay has ended, and **messages can be missing** from here. The live events follow.
    HistoryUnavailable {
        reason: HistoryGap,
    },
}

/// A delivered message.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// Index in the agreed order. Positions increase but are not consecutive.
    pub position: u64,
    pub sender: Member,
    pub service: Service,
    /// All destinations that the sender named.
    pub groups: Vec<String>,
    pub payload: Vec<u8>,
    /// Whether it comes from the history.
    pub is_replayed: bool,
}

/// A change of one group's membership. `(generation, position)` identifies it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    pub position: u64,
    /// Identifies the order that `position` belongs to. It is constant for a connection.
    pub generation: u64,
    pub cause: ViewCause,
    pub group: String,
    /// The members that `cause` applies to.
    pub changed: Vec<Member>,
    /// In a connection's own join view, every member, itself included. Otherwise empty.
    pub snapshot: Vec<Member>,
}

/// A connection, as other clients see it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Member {
    /// Unique across connections, daemons and restarts.
    pub connection_id: u64,
    /// Whether the member's daemon is suspended. Always false for the sender of a message.
    pub is_suspended: bool,
    /// `CLIENT_NAME@DAEMON_NAME`.
    pub name: String,
}

impl Member {
    /// Returns the destination name that addresses only this connection.
    ///
    #[doc = example!(r#"
connection.send(Service::Agreed, &[connection.get_direct_address()], b"question")?;
let Event::Message(question) = connection.receive(None)? else { panic!("expected a message") };
connection.send(Service::Agreed, &[question.sender.format_direct_address()], b"answer")?;
"#)]
    pub fn format_direct_address(&self) -> String {
        borrowed::Member { connection_id: self.connection_id, is_suspended: false, name: &self.name }
            .format_direct_address()
    }
}

impl From<borrowed::Member<'_>> for Member {
    fn from(member: borrowed::Member<'_>) -> Self {
        Self { connection_id: member.connection_id, is_suspended: member.is_suspended, name: member.name.to_owned() }
    }
}

impl TryFrom<EventRef<'_>> for Event {
    type Error = DecodeError;

    fn try_from(event: EventRef<'_>) -> Result<Self, DecodeError> {
        let collect_members =
            |members: borrowed::Members| members.map(|member| member.map(Member::from)).collect::<Result<_, _>>();
        Ok(match event {
            EventRef::Message(message) | EventRef::Subscription(SubscriptionEvent::Replayed(message)) => {
                Self::Message(Message {
                    position: message.position,
                    sender: message.sender.into(),
                    service: message.content.service,
                    groups: message.content.groups.map(str::to_owned).collect(),
                    payload: message.content.payload.to_vec(),
                    is_replayed: matches!(event, EventRef::Subscription(_)),
                })
            }
            EventRef::View(view) => Self::View(View {
                position: view.position,
                generation: view.generation,
                cause: view.cause,
                group: view.group.to_owned(),
                changed: collect_members(view.changed)?,
                snapshot: collect_members(view.snapshot)?,
            }),
            EventRef::JoinRefused { group, reason } => Self::JoinRefused { group: group.to_owned(), reason },
            EventRef::TailMarker => Self::TailMarker,
            EventRef::Subscription(SubscriptionEvent::Subscription { position, is_subscribed, prefix }) => {
                match is_subscribed {
                    true => Self::Subscribed { position, prefix: prefix.into() },
                    false => Self::Unsubscribed { position, prefix: prefix.into() },
                }
            }
            EventRef::Subscription(SubscriptionEvent::SubscriptionRefused { reason, prefix }) => {
                Self::SubscriptionRefused { prefix: prefix.into(), reason }
            }
            EventRef::Subscription(SubscriptionEvent::Progress { position, is_replaying }) => {
                Self::Progress { position, is_replaying }
            }
            EventRef::Subscription(SubscriptionEvent::HistoryUnavailable(reason)) => {
                Self::HistoryUnavailable { reason }
            }
            EventRef::Outcome(_) => return Err(DecodeError::UnexpectedFrame(OUTCOME_FRAME)),
        })
    }
}
