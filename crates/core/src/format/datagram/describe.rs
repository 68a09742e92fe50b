//! Names and descriptions of datagrams, for the simulator's faults and traces.

use super::{Control, Datagram, Kind, Malformed, RingMessage, decode_control};
use crate::format::messages::origin::OriginMessage;
use crate::format::messages::reformation::ReformationMessage;
use crate::format::version::VersionRange;

const ALL_VERSIONS: VersionRange = VersionRange { min: 0, max: u8::MAX };

/// What [`get_datagram_kind`] returns in a cluster whose daemons have equal settings.
#[rustfmt::skip]
pub const DATAGRAM_KINDS: &[&str] = &[
    "Probe", "Offer", "Join", "Reattach", "Removed", "Decided", "Token", "Progress", "RepairRequest", "PreVote",
    "Prepare", "Promised", "Accept", "Accepted", "ControlFragment", "Entry", "StreamDown", "StreamUp", "TransferDown", "TransferUp",
    "FeedDown", "FeedUp", "Link", "ForwardedRecords", "Heartbeat", "Ping", "LatenessReport",
];

/// Returns the name of a datagram's message type. Closely related types share one name.
pub fn get_datagram_kind(bytes: &[u8]) -> &'static str {
    match Datagram::decode(bytes) {
        Ok(Datagram::Control(body)) => decode_control(body, ALL_VERSIONS)
            .map_or("Malformed", |message| message.as_ref().map_or("Probe", get_control_kind)),
        Ok(Datagram::ControlFragment(..)) => "ControlFragment",
        Ok(Datagram::Entry(..)) => "Entry",
        Ok(Datagram::Channel(header, _)) => match header.kind {
            Kind::StreamDown => "StreamDown",
            Kind::StreamUp => "StreamUp",
            Kind::TransferDown => "TransferDown",
            Kind::FeedDown => "FeedDown",
            Kind::FeedUp => "FeedUp",
            Kind::Link => "Link",
            _ => "TransferUp",
        },
        Err(Malformed) => "Malformed",
    }
}

fn get_control_kind(message: &Control) -> &'static str {
    match message {
        Control::Probe { .. } | Control::Searching { .. } | Control::Refusal(_) => "Probe",
        Control::Claim(_) | Control::Denial(_) | Control::HostListRequest => "Probe",
        Control::PathProbe { .. } | Control::Candidacy { .. } | Control::Rival(_) => "Probe",
        Control::Redirect(_) | Control::Offer { .. } => "Offer",
        Control::Join { .. } | Control::JoinReply { .. } => "Join",
        Control::Reattach(_) | Control::Admitted { .. } => "Reattach",
        Control::Removed { .. } | Control::Stopping(_) | Control::ActiveGeneration(_) => "Removed",
        Control::Origin(
            OriginMessage::Query { .. } | OriginMessage::OverLimit { .. } | OriginMessage::ExpediteRounds,
        ) => "StreamUp",
        Control::Origin(OriginMessage::Page(_)) => "StreamDown",
        Control::Origin(_) => "Link",
        Control::RaiseTimeout(_) | Control::RoundReply(_) | Control::SafeReceipt(_) => "StreamUp",
        Control::RoundQuery(_) | Control::SafeOffer(_) => "StreamDown",
        Control::GenerationQuery { .. } | Control::OtherGeneration { .. } => "Reattach",
        Control::NonVoterQuery { .. } | Control::NonVoterReply { .. } => "Reattach",
        Control::Shortcut(_) => "FeedUp",
        Control::History { .. } => "History",
        Control::Ping(_) => "Ping",
        Control::QueueProbe(_) => "QueueProbe",
        Control::LimitProbe { .. } | Control::LimitReply(_) => "LimitProbe",
        Control::LatenessReport { .. } | Control::CpuReport { .. } => "LatenessReport",
        Control::Decided(_) => "Decided",
        Control::ItemRequest(_) | Control::ItemChunk(_) => "Reattach",
        Control::LogRequest(_) | Control::LogReply(_) => "TailLog",
        Control::PromotionCheck(_) => "Offer",
        Control::Witness(request) => get_reformation_kind(&request.message),
        Control::Ring { message, .. } => match message {
            RingMessage::Token(_) => "Token",
            RingMessage::Progress { .. } | RingMessage::TokenRequest | RingMessage::EpochQuery => "Progress",
            RingMessage::RotationQuery | RingMessage::RotationReply => "Progress",
            RingMessage::ForwardedRecords(_) => "ForwardedRecords",
            RingMessage::Stall(_) => "Heartbeat",
            RingMessage::RepairRequest(_) => "RepairRequest",
            RingMessage::Reformation(message) => get_reformation_kind(message),
        },
    }
}

fn get_reformation_kind(message: &ReformationMessage) -> &'static str {
    match message {
        ReformationMessage::PreVote(_) | ReformationMessage::PreVoteGranted(_) => "PreVote",
        ReformationMessage::Heartbeat(_) | ReformationMessage::HopMissing => "Heartbeat",
        ReformationMessage::StoreHop(_) | ReformationMessage::HopStored(_) => "Heartbeat",
        ReformationMessage::Prepare(_) => "Prepare",
        ReformationMessage::Promised(..) | ReformationMessage::Rejected(_) => "Promised",
        ReformationMessage::Accept { .. } => "Accept",
        ReformationMessage::Accepted(_) => "Accepted",
    }
}

/// Describes a datagram on one line, without its payload, for traces.
pub fn describe_datagram(bytes: &[u8]) -> String {
    match Datagram::decode(bytes) {
        Ok(Datagram::Control(body)) => match decode_control(body, ALL_VERSIONS) {
            Ok(Some(message)) => format!("{message:?}"),
            Ok(None) => "Probe of version 7".into(),
            Err(_) => "Malformed".into(),
        },
        Ok(Datagram::ControlFragment(header, _)) => format!("{header:?}"),
        Ok(Datagram::Entry(header, _)) => format!("{header:?}"),
        Ok(Datagram::Channel(header, body)) => format!("{header:?} + {} bytes", body.len()),
        Err(Malformed) => "Malformed".into(),
    }
}
