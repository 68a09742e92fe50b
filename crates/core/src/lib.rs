//! Ordercast's protocol, without sockets, threads or clock reads. [`Node`] is the entry point.
//!
//! A message passes through the modules in this order:
//! `submission` → `channel` → `stream` → `payload` (intake) → `feed` → `ring` → `feed` → `sequencer` → `stream`
//! → `channel` → `delivery`.
//!
//! `payload` replaces an agreed message with a `descriptor`, and carries its bytes to the other replicas outside the
//! log. `feed` connects the followers with the ring. A cluster without followers bypasses both.
//! `replica` connects the middle stages on a ring member or follower, and `participant` the outer ones on every daemon.
//! `failure_detector` finds faulty daemons, `placement` assigns the roles, and `reformation` agrees on the next ring.
//! `docs/architecture.md` defines these terms.

mod admission;
mod channel;
mod config;
mod context;
mod daemon_set;
mod datagram;
mod delay_estimator;
mod delivery;
mod descriptor;
mod digest;
mod discovery;
mod dynamic_settings;
mod failure_detector;
mod failure_domains;
mod feed;
#[cfg(test)]
mod fixtures;
mod founder_load;
mod group_table;
mod host_change;
mod host_list;
mod item;
mod item_recovery;
mod lifecycle;
mod member_list;
mod message_checksum;
mod node;
mod origin_exchange;
mod output;
mod participant;
mod payload;
mod peak_delay;
mod placement;
mod record;
mod reformation;
mod replica;
mod retained_messages;
mod retransmission_limit;
mod ring;
mod rollback;
mod routing;
mod sequencer;
mod settings_change;
pub mod status;
mod stop;
mod stream;
mod submission;
mod time;
mod timeouts;
#[cfg(test)]
mod transcript;
mod version;

pub use config::{Config, Host, Settings, Tuning};
pub use datagram::{DATAGRAM_KINDS, describe_datagram, get_datagram_kind};
pub use descriptor::PayloadId;
pub use discovery::QuorumMark;
pub use dynamic_settings::DynamicSettings;
pub use group_table::GroupCursor;
pub use host_change::HostChangeError;
pub use lifecycle::{MAX_BIND_WAIT, Presence};
pub use node::Node;
pub use output::{ClientKey, CopyBacklog, InputDeferral, Output};
pub use sequencer::{Corruption, MAX_MEMBERSHIP_COST_BYTES, TokenTable};
pub use settings_change::SettingsChangeError;
pub use stream::AwaitedPayload;
pub use submission::{ConnectError, JoinError};
pub use time::Time;
#[cfg(feature = "next-version")]
pub use version::next_version::NEXT_BUILD_VERSIONS;
pub use version::{SUPPORTED_VERSIONS, VersionRange};
