//! Judges replays against the contents of the daemons' stores, which no client history shows.
//!
//! The clients queue [`Observation`]s during an iteration, and the rules run after it. The `ledger` knows why a message can
//! be missing, `verdicts` has the rules for the start and the gaps of a replay, and `readers` those for its connection.
//! A violation does not end the run, so it hides no other one. Nothing here changes the course of a run.

mod ledger;
mod readers;
mod verdicts;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use ordercast_core::Time;
use ordercast_wire::event::NoticeReason;
use ordercast_wire::subscription::HistoryGap;

use crate::trace::trace;
use crate::{Cluster, ConnectionIndex, HostIndex};
use ledger::Ledger;

/// A way in which resumption can fail. `docs/internals/simulator.md` defines each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ViolationKind {
    FalseGap,
    LossWithoutCause,
    LossInStopWithoutQuorum,
    WrongGapReason,
    OmittedHistory,
    SlowReplay,
    SlowPrefixReplay,
    LateVerdict,
    ExpiryInUnnecessaryWait,
    DelayedRequest,
    EvictedFastReader,
    AbandonedReplay,
    UnorderedSubscription,
    DrainAtMemoryLimit,
    ConcealedAbandonment,
    UndoneLeave,
}

impl ViolationKind {
    /// Whether an open bug causes this kind. It then fails no run, and is listed in [`Report`](crate::Report) instead.
    /// Each has an expected failure in the test module `open_bugs`.
    pub fn is_known(self) -> bool {
        use ViolationKind::*;
        matches!(
            self,
            SlowReplay | SlowPrefixReplay | UnorderedSubscription | DrainAtMemoryLimit | LossInStopWithoutQuorum
        )
    }
}

#[derive(Clone, Debug)]
pub struct HistoryViolation {
    pub kind: ViolationKind,
    pub description: String,
}

impl fmt::Display for HistoryViolation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?}: {}", self.kind, self.description)
    }
}

/// What a connection has received.
pub(crate) enum Observation {
    Message {
        position: u64,
    },
    /// A view in which the connection with this id joins `group`.
    Join {
        connection_id: u64,
        group: String,
    },
    /// Likewise for a leave.
    Leave {
        connection_id: u64,
        group: String,
        position: u64,
    },
    /// A replayed message that has only the group of `SubscriberState::pending_leave`.
    ReplayOfLeftGroup {
        position: u64,
    },
    /// The first PROGRESS of a replay from the oldest position.
    OldestPosition {
        position: u64,
    },
    /// `position` is the last one before the gap, if the replay has one.
    Gap {
        reason: HistoryGap,
        position: Option<u64>,
    },
    RequestPosition {
        submitted_at: Time,
    },
    Notice(NoticeReason),
}

pub(crate) struct HistoryRules {
    /// The first of each kind.
    pub violations: Vec<HistoryViolation>,
    ledger: Ledger,
    /// By host, the latest submission time of a request that has a position.
    ordered_submission_times: Vec<Time>,
    /// The connections whose SUBSCRIBE for a replay has a position.
    joined_connections: BTreeSet<ConnectionIndex>,
    /// By connection id and group, the position of a leave that no join has followed.
    leave_positions: BTreeMap<(u64, String), u64>,
}

type Finding = Option<(ViolationKind, String)>;

impl HistoryRules {
    pub fn new(host_count: usize) -> Self {
        Self {
            violations: Vec::new(),
            ledger: Ledger::new(host_count),
            ordered_submission_times: vec![Time(0); host_count],
            joined_connections: BTreeSet::new(),
            leave_positions: BTreeMap::new(),
        }
    }

    fn check_observation(&mut self, cluster: &Cluster, index: ConnectionIndex, observation: Observation) -> Finding {
        let connection = &cluster.clients.connections[index];
        // A drain can outlast the daemon's admission to the next generation.
        let generation = match connection.subscriber.is_draining {
            true => connection.generation,
            false => cluster.clients.generations[connection.host],
        };
        match observation {
            Observation::Message { position } => {
                self.ledger.add_message(generation, position);
                None
            }
            Observation::Join { connection_id, group } => {
                self.leave_positions.remove(&(connection_id, group));
                None
            }
            Observation::Leave { connection_id, group, position } => {
                self.leave_positions.insert((connection_id, group), position);
                None
            }
            Observation::ReplayOfLeftGroup { position } => self.check_left_group(cluster, index, position),
            Observation::OldestPosition { position } => {
                verdicts::check_oldest_position(cluster, &self.ledger.inspect_stores(cluster, generation), position)
            }
            Observation::Gap { reason, position } => {
                verdicts::check_gap(cluster, &self.ledger.inspect_stores(cluster, generation), index, reason, position)
            }
            Observation::RequestPosition { submitted_at } => self.check_request_delay(cluster, index, submitted_at),
            Observation::Notice(reason) => self.check_notice(cluster, (index, generation), reason),
        }
    }
}

impl Cluster {
    /// Follows each iteration of a daemon.
    pub(crate) fn check_history_rules(&mut self) {
        let Some(mut rules) = self.history_rules.take() else { return };
        rules.ledger.poll_cluster(self);
        for (index, observation) in self.clients.observations.as_mut().map(std::mem::take).unwrap_or_default() {
            if let Some((kind, text)) = rules.check_observation(self, index, observation) {
                let host = self.clients.connections[index].host;
                trace!(self.parameters.trace_level, Events, self.now, "VIOLATION {kind:?}: d{host} c{index} {text}");
                if rules.violations.iter().all(|violation| violation.kind != kind) {
                    let description = format!("at {:.3?}, c{index} on d{host} {text}", self.now - Time(0));
                    rules.violations.push(HistoryViolation { kind, description });
                }
            }
        }
        self.history_rules = Some(rules);
    }

    /// Precedes the end of the host's process, whether by a crash or a stop.
    pub(crate) fn record_process_end(&mut self, host: HostIndex) {
        let Some(mut rules) = self.history_rules.take_if(|_| self.hosts[host].process.is_some()) else { return };
        rules.ledger.record_process_end(self, host);
        self.history_rules = Some(rules);
    }
}
