//! What a subscription receives: a group, or the groups under a prefix.

use ordercast_wire::limits::{DIRECT_ADDRESS_PREFIX, MAX_GROUP_NAME_BYTES};
use ordercast_wire::subscription as borrowed;

use crate::connection::check_joinable_group;
use crate::{Error, Result};

/// The groups whose names start with `prefix`, or one shard of them. It never matches `$daemons` or a direct address.
///
/// ```
/// let prefix = ordercast::Prefix::new("truck/");
/// let shards = [prefix.clone().with_shard(0, 2), prefix.with_shard(1, 2)];
/// assert_eq!(shards.iter().filter(|shard| shard.matches_group("truck/7")).count(), 1);
/// ```
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Prefix {
    /// 0 to 255 bytes.
    pub prefix: String,
    /// Below `shard_count`.
    pub shard_index: u32,
    pub shard_count: u32,
}

impl Prefix {
    pub fn new(prefix: impl Into<String>) -> Self {
        Self { prefix: prefix.into(), shard_index: 0, shard_count: 1 }
    }

    /// Selects the groups whose name's CRC-32, modulo `shard_count`, is `shard_index`.
    #[must_use]
    pub fn with_shard(self, shard_index: u32, shard_count: u32) -> Self {
        Self { shard_index, shard_count, ..self }
    }

    pub fn matches_group(&self, group: &str) -> bool {
        self.shard_index < self.shard_count && self.borrow_prefix().matches_group(group)
    }

    pub(crate) fn borrow_prefix(&self) -> borrowed::Prefix<'_> {
        borrowed::Prefix { prefix: &self.prefix, shard_index: self.shard_index, shard_count: self.shard_count }
    }

    pub(crate) fn check_limits(&self) -> Result<()> {
        let Self { prefix, shard_index, shard_count } = self;
        Err(Error::InvalidArgument(if prefix.len() > MAX_GROUP_NAME_BYTES {
            format!("the prefix has {} bytes, expected at most {MAX_GROUP_NAME_BYTES}", prefix.len())
        } else if prefix.starts_with(DIRECT_ADDRESS_PREFIX) {
            format!("the prefix {prefix:?} matches no group: '@' starts a direct address")
        } else if shard_index >= shard_count {
            format!("shard_index is {shard_index}, expected less than shard_count = {shard_count}")
        } else {
            return Ok(());
        }))
    }
}

impl From<borrowed::Prefix<'_>> for Prefix {
    fn from(borrowed::Prefix { prefix, shard_index, shard_count }: borrowed::Prefix) -> Self {
        Self { prefix: prefix.to_owned(), shard_index, shard_count }
    }
}

/// One part of a subscription. A name and a [`Prefix`] convert into it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Target {
    /// The connection joins the group, and gets its messages and views.
    Group(String),
    /// The connection gets the messages of those groups, and is no member.
    Prefix(Prefix),
}

impl Target {
    pub(crate) fn borrow_target(&self) -> borrowed::Target<'_> {
        match self {
            Self::Group(group) => borrowed::Target::Group(group),
            Self::Prefix(prefix) => borrowed::Target::Prefix(prefix.borrow_prefix()),
        }
    }

    pub(crate) fn check_limits(&self) -> Result<()> {
        match self {
            Self::Group(group) => check_joinable_group(group),
            Self::Prefix(prefix) => prefix.check_limits(),
        }
    }

    pub(crate) fn get_encoded_bytes(&self) -> usize {
        match self {
            Self::Group(group) => 2 + group.len(),
            Self::Prefix(prefix) => 10 + prefix.prefix.len(),
        }
    }
}

impl From<borrowed::Target<'_>> for Target {
    fn from(target: borrowed::Target) -> Self {
        match target {
            borrowed::Target::Group(group) => group.into(),
            borrowed::Target::Prefix(prefix) => Self::Prefix(prefix.into()),
        }
    }
}

impl From<&str> for Target {
    fn from(group: &str) -> Self {
        Self::Group(group.to_owned())
    }
}

impl From<String> for Target {
    fn from(group: String) -> Self {
        Self::Group(group)
    }
}

impl From<Prefix> for Target {
    fn from(prefix: Prefix) -> Self {
        Self::Prefix(prefix)
    }
}
