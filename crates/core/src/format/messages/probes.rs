//! The messages that measure a path, or check that a daemon answers.

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ping {
    pub is_reply: bool,
    pub number: u64,
    #[serde(with = "serde_bytes")]
    pub padding: Vec<u8>,
}

/// The inputs of a replica's score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Lateness {
    /// The mean time by which a ping exceeds the shortest round trip.
    pub delay_us: u32,
    /// The pings without a reply within the timeout.
    pub loss_permille: u16,
}

/// What a replica reports to the leader.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LatenessReport {
    /// Of the best peer, without its worst rounds. Chance does not make this high.
    pub sustained: Lateness,
    /// Of the median peer, in all rounds. The other replicas are compared with this.
    pub typical: Lateness,
    /// What the replica has recently sent, in bytes per millisecond.
    pub send_rate: u32,
    /// The incarnation of the peer of `sustained`.
    pub best_peer: Option<u64>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct QueueProbe {
    pub is_reply: bool,
    /// `RetransmissionLimit::sent_bytes` when it was sent.
    pub sent_bytes: u64,
    /// When the reply would arrive without any queue, in nanoseconds on the sender's clock.
    pub due_at_ns: u64,
}

/// `number` identifies one check of one candidate.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum CheckMessage {
    /// From the leader to the candidate with `incarnation`, which answers it and probes `peers`.
    Query {
        number: u64,
        incarnation: u64,
        peers: Vec<SocketAddr>,
    },
    Probe {
        number: u64,
        leader: SocketAddr,
        peer: SocketAddr,
    },
    Echo {
        number: u64,
        leader: SocketAddr,
        peer: SocketAddr,
    },
    /// From the candidate to the leader. `peer` has sent an echo, and is `None` in the answer to a query.
    Answer {
        number: u64,
        peer: Option<SocketAddr>,
    },
}

/// Asks whether the daemon still has `incarnation`, after the start of the round at `position`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct RoundQuery {
    pub incarnation: u64,
    pub position: u64,
}
