//! The lease message of a leader election, which `docs/internals/elections.md` specifies.

use std::time::Duration;

use crate::Reader;
use crate::request::{Content, Service};

/// An election's group is its name followed by this suffix.
pub const GROUP_SUFFIX: &str = "#election";
pub const MIN_LEASE: Duration = Duration::from_millis(50);
/// A lease that outlasts a ring member's failure under load at the default `suspicion_timeout`. Any `max_lease_ms` allows it.
pub const DEFAULT_LEASE: Duration = Duration::from_millis(900);
pub const MAX_LEASE: Duration = Duration::from_secs(3600);
/// A safe claim reserves this many tokens, starting with its own, for claims that are sent as agreed.
pub const RESERVED_TOKEN_COUNT: u64 = 64;
/// The sender of the lease message with which the daemons delay a claim.
pub const REMOVED_CANDIDATE_ID: u64 = 0;
/// Tokens fit in a signed 64-bit integer, such as a database column.
const MAX_TOKEN: u64 = i64::MAX as u64;

/// No prefix subscriber gets the messages of such a group, which only the candidates' libraries can interpret.
#[inline]
pub fn is_election_group(name: &[u8]) -> bool {
    name.ends_with(GROUP_SUFFIX.as_bytes())
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LeaseMessage {
    pub token: u64,
    pub lease: Duration,
}

impl LeaseMessage {
    /// States that the sender's claim has failed, so that nobody waits for it.
    pub const RELEASE: Self = Self { token: 0, lease: Duration::ZERO };

    pub fn encode(self) -> Vec<u8> {
        [&self.token.to_le_bytes()[..], &(self.lease.as_millis() as u32).to_le_bytes()].concat()
    }

    /// Returns `None` for any payload that no candidate sends.
    #[inline]
    pub fn decode(payload: &[u8]) -> Option<Self> {
        let mut reader = Reader(payload);
        let (token, lease) = (reader.read_u64().ok()?, Duration::from_millis(reader.read_u32().ok()?.into()));
        let message = Self { token, lease };
        let is_valid = message == Self::RELEASE || (token < MAX_TOKEN && (MIN_LEASE..=MAX_LEASE).contains(&lease));
        (is_valid && reader.0.is_empty()).then_some(message)
    }

    /// Returns the group and the lease message if `content` is a claim: a safe one, to an election's group alone.
    #[inline]
    pub fn decode_claim(content: Content<'_>) -> Option<(&str, Self)> {
        Self::decode_content((content.service == Service::Safe).then_some(content)?)
    }

    /// Like [`Self::decode_claim`], but for either service.
    #[inline]
    pub fn decode_content(mut content: Content<'_>) -> Option<(&str, Self)> {
        let message = Self::decode(content.payload).filter(|&message| message != Self::RELEASE)?;
        let group = content.groups.next()?;
        (group.ends_with(GROUP_SUFFIX) && content.groups.next().is_none()).then_some((group, message))
    }
}
