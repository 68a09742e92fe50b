//! The exchange between a follower and a daemon whose acknowledgement of a safe payload is late.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// From this protocol version, a daemon can get and acknowledge safe payloads outside its stream.
pub(crate) const SAFE_OFFER_VERSION: u8 = 9;

/// Asks for a [`SafeReceipt`], and can have payloads that the daemon's stream has yet to deliver.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct SafeOffer {
    pub incarnation: u64,
    /// The sender's clock in nanoseconds, which the receipt returns.
    pub timestamp: u64,
    /// That of the last [`MembershipChange`](crate::format::tail::MembershipChange) in the sender's log.
    pub change_position: u64,
    /// That of the last change that the log has confirmed, or that a release has followed.
    pub confirmed_position: u64,
    /// See [`Watermark::consumed_position`](crate::format::restore_detection::Watermark::consumed_position).
    pub consumed_position: u64,
    /// No unreleased message is between this id and the first of `payloads`.
    pub previous_id: u64,
    /// The ids and bodies of consecutive unreleased messages.
    pub payloads: Vec<(u64, Bytes)>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct SafeReceipt {
    pub incarnation: u64,
    pub timestamp: u64,
    /// The daemon holds every unreleased payload up to this one.
    pub held_id: u64,
    /// The position of the last item that its stream has delivered.
    pub consumed_position: u64,
    /// Whether it has the memory and the bandwidth for payloads outside its stream.
    pub accepts_payloads: bool,
}
