//! Metrics of the data path: where a message waits, how many batches a daemon sends, and why senders are held back.
//!
//! The node reports samples to its [`Output`](crate::Output), which keeps them in a [`PathRecorder`]. No protocol
//! decision depends on them. `docs/internals/data-path-metrics.md` describes each name.

mod histogram;
mod recorder;
mod report;
mod totals;

pub use histogram::{DurationHistogram, DurationRecorder};
pub use recorder::PathRecorder;
pub use report::{ClusterPathTotals, PathReport};
use strum::{AsRefStr, VariantArray};
pub use totals::{PathSummary, PathTotals, StageSummary};

/// A part of a message's path, in the order of that path. Both of its ends are on one daemon's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, AsRefStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Stage {
    /// On the origin, from the creation of a record until its first transmission.
    OriginQueue,
    /// From then until the upstream's acknowledgement, so it includes the return path and the acknowledgement's delay.
    ToUpstream,
    /// On the upstream, from the arrival of a record until a batch takes it, or a token visit if there are no followers.
    Intake,
    /// From then until the backups have answered.
    Backups,
    /// From then until the upstream has applied the descriptor: the feed to the ring, the commit, and the feed back.
    Ordering,
    /// The part of `Ordering` from a member's token visit until it has applied its entries.
    Commit,
    /// For a safe message, from its record in the log until its release.
    SafeRound,
    /// On the recipient's upstream, from an item until the stream has its payload, and space for it.
    PayloadWait,
    /// From then until the stream's next batch.
    StreamQueue,
    /// From then until the recipient has acknowledged the item, so it includes the return path.
    Stream,
    /// On the recipient, from the arrival of an item until it is handled.
    DeliveryQueue,
    /// From the start of that iteration of the event loop until the clients are woken. The caller measures it.
    ToClient,
}

/// What a batch carries. A batch is the datagrams that are sent together to one peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, AsRefStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum BatchKind {
    /// Records, from a leaf to its upstream.
    Uplink,
    /// Payloads, and the answers to them, between two replicas.
    Link,
    /// A follower's records and reports.
    FeedUp,
    /// Log entries between ring members.
    Entry,
    /// The committed log, to a follower.
    FeedDown,
    /// Items, from an upstream to its leaf.
    Stream,
    /// A learner's snapshot.
    Transfer,
    /// A datagram of any channel without data: an acknowledgement, a heartbeat or a request for a retransmission.
    Acknowledgement,
    /// The token, pings and all other control messages.
    Control,
}

/// A condition that holds back client records. Several can hold at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, AsRefStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum BackpressureReason {
    /// The origin refuses sends.
    SendBuffer,
    /// The origin has records that its channel to the upstream has no space for.
    Uplink,
    /// The intake's window has left records waiting.
    IntakeWindow,
    /// A token visit has left records waiting.
    RingWindow,
    /// The backlog of one replica slows the senders. The last three reasons are its causes.
    ClusterBacklog,
    /// Many daemons lag, which slows the busy intakes, or stops a ring without followers.
    ClusterLag,
    /// Some daemon is behind with the copies to its clients, so bulk records wait.
    BulkDelivery,
    /// One of this replica's daemons is behind with a flood.
    StreamBacklog,
    /// This replica's items are near their memory limit.
    RetainedItems,
    /// This ring member is behind in applying the log, or its log is full.
    LogBacklog,
}
