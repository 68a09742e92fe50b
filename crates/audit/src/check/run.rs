//! Merges the histories into one indexed run, and reports the records that contradict each other.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use ordercast::ViewCause;
use serde::Deserialize;

use crate::daemons::RING_POLL_INTERVAL_MS;
use crate::history::{Ending, Fault, History, MessageId, Record, Sample, Totals, View};
use crate::promise::{Violation, build_violation};
use crate::scenario::{Action, Scenario};

/// The daemons' default `removal_timeout_ms`.
pub const REMOVAL_TIMEOUT_MS: u32 = 10_000;

/// A generation and a position in it.
pub type Slot = (u64, u64);

/// A fault that no agent applied, such as a power loss. It is in force for an unknown part of the interval.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ExternalFault {
    pub action: Action,
    pub host_indices: Vec<usize>,
    pub start_ms: u32,
    pub end_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Message(MessageId),
    View(View),
}

#[derive(Debug, Default)]
pub struct Connection {
    pub client: u32,
    pub daemon: u32,
    pub is_slow_reader: bool,
    pub generation: Option<u64>,
    pub start_ms: u32,
    /// The end of the connection, or of its history.
    pub end_ms: u32,
    /// `None` if its agent was killed.
    pub ending: Option<Ending>,
    pub is_flushed: bool,
    /// Up to this position it must have every event for which it is eligible.
    pub last_position: u64,
    /// The positions of its recorded events.
    pub positions: Vec<u64>,
}

#[derive(Debug)]
pub struct Membership {
    pub connection: u64,
    pub join_ms: u32,
    pub join_position: u64,
    /// The position of the connection's own removal, if it received that.
    pub leave_position: Option<u64>,
    pub member_digest: u32,
}

#[derive(Debug)]
pub struct Send {
    pub time_ms: u32,
    pub groups: Vec<u32>,
    pub is_safe: bool,
    pub is_accepted: bool,
}

#[derive(Debug)]
pub struct Delivered {
    pub slot: Slot,
    /// Each recipient and its time of delivery.
    pub recipients: Vec<(u64, u32)>,
}

#[derive(Debug, Default)]
pub struct Run {
    pub scenario: Scenario,
    pub violations: Vec<Violation>,
    pub connections: HashMap<u64, Connection>,
    pub sends: BTreeMap<MessageId, Send>,
    pub deliveries: HashMap<MessageId, Delivered>,
    /// Each event that any connection received, and the earliest time of that.
    pub events: HashMap<Slot, (Event, u32)>,
    /// By generation and group.
    pub memberships: HashMap<(u64, u32), Vec<Membership>>,
    /// Whether a daemon is active, by generation, daemon and position.
    pub daemon_states: BTreeMap<(u64, u32, u64), bool>,
    /// The earliest report of each suspension, by its slot and daemon.
    pub suspensions: BTreeMap<(Slot, u32), u32>,
    /// Each suspension and resumption: its slot in `$daemons`, the daemon and the cause.
    pub state_changes: HashSet<(Slot, u32, ViewCause)>,
    /// The earliest report of each ring, by generation and epoch.
    pub ring_epochs: BTreeMap<(u64, u64), u32>,
    ring_members: HashMap<(u64, u64), Vec<u32>>,
    /// The faults that the agents applied.
    pub faults: Vec<Fault>,
    /// The external faults. They explain disconnects and delays, but nothing is concluded from their times.
    pub external_faults: Vec<Fault>,
    /// The intervals in which the loss of a majority may replace the generation.
    pub outages: Vec<(u32, u32)>,
    /// The daemons that exited with a failure status after SIGTERM, each with the time.
    pub failed_stops: Vec<(u32, u32)>,
    pub samples: Vec<(u32, Sample)>,
    pub totals: Vec<(u32, Totals)>,
    pub has_truncated_history: bool,
}

impl Run {
    pub fn merge_histories(scenario: Scenario, histories: Vec<History>, external_faults: &[ExternalFault]) -> Self {
        let mut run = Self { scenario, ..Self::default() };
        for &ExternalFault { action, ref host_indices, start_ms, end_ms } in external_faults {
            let daemons = host_indices.iter().flat_map(|&host_index| run.scenario.list_daemons(host_index));
            let build_fault = |daemon| Fault {
                scheduled_ms: start_ms,
                action,
                daemon,
                is_ring_member: false,
                peers: Vec::new(),
                start_ms,
                end_ms,
            };
            run.external_faults.extend(daemons.map(build_fault));
        }
        let mut unfinished_hosts: BTreeSet<_> = (0..run.scenario.hosts.len()).collect();
        for history in histories {
            let (Some(&(_, Record::Start { host_index })), Some((end_ms, last))) = (history.first(), history.last())
            else {
                continue;
            };
            let end_ms = *end_ms;
            if *last == Record::Finish {
                unfinished_hosts.remove(&host_index);
            } else {
                run.has_truncated_history = true;
                let is_explained = run.external_faults.iter().any(|fault| {
                    fault.daemon as usize == host_index
                        && (fault.start_ms.saturating_sub(2000)..fault.end_ms).contains(&end_ms)
                });
                if !is_explained {
                    run.violations
                        .push(build_violation!(Drain, "the history of host {host_index} stops at {end_ms} ms"));
                }
            }
            history.into_iter().for_each(|(time_ms, record)| run.add_record(time_ms, record, end_ms));
        }
        run.violations
            .extend(unfinished_hosts.iter().map(|host| build_violation!(Drain, "host {host} did not finish")));
        run.add_promotions();
        run.find_outages();
        run
    }

    fn add_record(&mut self, time_ms: u32, record: Record, history_end_ms: u32) {
        match record {
            Record::Start { .. } | Record::Finish => {}
            Record::Connect { connection, client, is_slow_reader } => {
                let (daemon, start_ms, end_ms) = (client % self.scenario.daemon_count, time_ms, history_end_ms);
                let state = Connection { client, daemon, is_slow_reader, start_ms, end_ms, ..Connection::default() };
                if let Some(other) = self.connections.insert(connection, state) {
                    let other = other.client;
                    self.violations
                        .push(build_violation!(UniqueIds, "clients {other} and {client} had id {connection}"));
                }
            }
            Record::Generation { connection, generation } => {
                self.get_connection(connection).generation = Some(generation)
            }
            Record::Send { id, groups, is_safe, is_accepted } => {
                self.sends.insert(id, Send { time_ms, groups, is_safe, is_accepted });
            }
            Record::Deliver { connection, position, id } => {
                let slot = self.add_event(connection, position, Event::Message(id), time_ms);
                let delivered = self.deliveries.entry(id).or_insert(Delivered { slot, recipients: Vec::new() });
                delivered.recipients.push((connection, time_ms));
                if delivered.slot != slot {
                    self.violations.push(build_violation!(OneOrder, "{id:?} is at {:?} and {slot:?}", delivered.slot));
                }
            }
            Record::View { connection, position, view } => self.add_view(connection, position, view, time_ms),
            Record::DaemonState { generation, position, daemon, is_active, cause } => {
                self.daemon_states.insert((generation, daemon, position), is_active);
                if matches!(cause, ViewCause::Suspended | ViewCause::Resumed) {
                    self.state_changes.insert(((generation, position), daemon, cause));
                }
                if cause == ViewCause::Suspended {
                    keep_earliest(self.suspensions.entry(((generation, position), daemon)).or_insert(time_ms), time_ms);
                }
            }
            Record::End { connection, ending, last_position, is_flushed } => {
                let state = self.get_connection(connection);
                (state.ending, state.end_ms, state.is_flushed) = (Some(ending), time_ms, is_flushed);
                state.last_position = if ending == Ending::Survived { u64::MAX } else { last_position };
            }
            // A restart of the whole host ends the fault early.
            Record::Fault(fault) => self.faults.push(Fault { end_ms: fault.end_ms.min(history_end_ms), ..fault }),
            Record::RingEpoch { generation, epoch, members } => {
                self.ring_members.insert((generation, epoch), members);
                keep_earliest(self.ring_epochs.entry((generation, epoch)).or_insert(time_ms), time_ms);
            }
            Record::Sample(sample) => self.samples.push((time_ms, sample)),
            Record::WritableFile { daemon, path } => {
                self.violations.push(build_violation!(NoDiskState, "daemon {daemon} can write to {path:?}"));
            }
            Record::Exit { was_requested: true, is_success: true, .. } => {}
            Record::Exit { daemon, was_requested: true, .. } => self.failed_stops.push((daemon, time_ms)),
            Record::Exit { .. } => self.violations.push(build_violation!(DaemonExit, "{record:?} at {time_ms} ms")),
            Record::Totals(totals) => self.totals.push((time_ms, totals)),
            Record::Violation(Violation { promise, evidence }) => {
                self.violations.push(Violation { promise, evidence: format!("at {time_ms} ms, {evidence}") });
            }
        }
    }

    fn get_connection(&mut self, connection: u64) -> &mut Connection {
        self.connections.entry(connection).or_default()
    }

    fn add_event(&mut self, connection: u64, position: u64, event: Event, time_ms: u32) -> Slot {
        let state = self.get_connection(connection);
        state.positions.push(position);
        state.last_position = position;
        let slot = (state.generation.unwrap_or_default(), position);
        let (known_event, earliest_ms) = self.events.entry(slot).or_insert_with(|| (event.clone(), time_ms));
        keep_earliest(earliest_ms, time_ms);
        if *known_event != event {
            let evidence =
                format!("{slot:?} is {event:?} for connection {connection}, and {known_event:?} for another");
            self.violations.push(match (known_event, event) {
                (Event::View(first), Event::View(second)) if first.group == second.group => {
                    build_violation!(ViewAgreement, "{evidence}")
                }
                _ => build_violation!(OneOrder, "{evidence}"),
            });
        }
        slot
    }

    fn add_view(&mut self, connection: u64, position: u64, view: View, time_ms: u32) {
        let (generation, _) = self.add_event(connection, position, Event::View(view.clone()), time_ms);
        let memberships = self.memberships.entry((generation, view.group)).or_default();
        let (is_own, member_digest) = (view.changed.contains(&connection), view.member_digest);
        if is_own && view.cause == ViewCause::Join {
            let (join_ms, join_position) = (time_ms, position);
            memberships.push(Membership { connection, join_ms, join_position, leave_position: None, member_digest });
        } else if let Some(membership) = memberships.iter_mut().rfind(|membership| membership.connection == connection)
        {
            membership.member_digest = member_digest;
            membership.leave_position = (is_own && view.cause.is_removal()).then_some(position);
        }
    }

    /// Marks the targets that a ring lists which was first reported in the poll after their fault's start.
    fn add_promotions(&mut self) {
        for fault in &mut self.faults {
            let interval = fault.start_ms..=fault.end_ms.min(fault.start_ms + RING_POLL_INTERVAL_MS);
            let mut rings = self.ring_epochs.iter().filter(|(_, time_ms)| interval.contains(time_ms));
            fault.is_ring_member |= rings.any(|(ring, _)| self.ring_members[ring].contains(&fault.daemon));
        }
    }

    /// A majority is lost if it fails before the ring has replaced the first members that failed.
    fn find_outages(&mut self) {
        const REPLACEMENT_MS: u32 = 2000;
        let failures: Vec<_> = self.faults.iter().filter(|fault| !fault.action.is_degradation()).collect();
        for fault in &failures {
            let concurrent: Vec<_> =
                failures.iter().filter(|other| (other.start_ms..=other.end_ms).contains(&fault.start_ms)).collect();
            let is_recent_member =
                |other: &&&&Fault| other.is_ring_member && other.start_ms + REPLACEMENT_MS >= fault.start_ms;
            let member_count = concurrent.iter().filter(is_recent_member).count() as u32;
            if 2 * member_count >= self.scenario.ring_size || 2 * concurrent.len() as u32 >= self.scenario.daemon_count
            {
                // Only a ring that has lost its state can stay down after the fault, until `removal_timeout`.
                let loses_state = concurrent.iter().any(|other| matches!(other.action, Action::Kill | Action::Stop));
                let min_end_ms = fault.start_ms + if loses_state { REMOVAL_TIMEOUT_MS } else { 0 };
                self.outages.push((fault.scheduled_ms, fault.end_ms.max(min_end_ms) + 5000));
            }
        }
    }

    /// Returns the connections and their ids, in the order of their starts.
    pub fn sort_connections(&self) -> Vec<(&u64, &Connection)> {
        let mut connections: Vec<_> = self.connections.iter().collect();
        connections.sort_by_key(|(_, connection)| (connection.start_ms, connection.end_ms));
        connections
    }

    pub fn list_all_faults(&self) -> impl Iterator<Item = &Fault> {
        self.faults.iter().chain(&self.external_faults)
    }

    /// Lists the faults on `daemon` that may be in force at some time from `start_ms` to `end_ms`.
    pub fn list_daemon_faults(&self, daemon: u32, start_ms: u32, end_ms: u32) -> impl Iterator<Item = &Fault> {
        self.list_all_faults()
            .filter(move |fault| fault.daemon == daemon && fault.scheduled_ms <= end_ms + 1 && fault.end_ms >= start_ms)
    }

    /// Whether `fault` cuts its daemon off. A target that another fault kept from taking part connects the two sides.
    pub fn is_complete(&self, fault: &Fault) -> bool {
        let find_part =
            |daemon| self.faults.iter().find(|part| part.daemon == daemon && part.scheduled_ms == fault.scheduled_ms);
        let is_same_side =
            |part: &Fault| part.peers.iter().all(|peer| *peer == fault.daemon || fault.peers.contains(peer));
        fault.peers.iter().all(|&peer| find_part(peer).is_some_and(is_same_side))
    }

    pub fn has_outage(&self, start_ms: u32, end_ms: u32) -> bool {
        self.outages.iter().any(|outage| outage.0 <= end_ms && outage.1 >= start_ms)
    }

    /// Returns the last position up to which `membership` must have every event of its group.
    pub fn get_last_position(&self, membership: &Membership) -> u64 {
        membership.leave_position.unwrap_or(self.connections[&membership.connection].last_position)
    }

    /// Lists the recorded sends of `sender`, in the order of its calls.
    pub fn list_sends(&self, sender: u64) -> impl DoubleEndedIterator<Item = (&MessageId, &Send)> {
        self.sends.range(MessageId { sender, index: 0 }..=MessageId { sender, index: u32::MAX })
    }

    /// Lists the slots of the recorded sends of `sender` that anyone received.
    pub fn list_send_slots(&self, sender: u64) -> impl DoubleEndedIterator<Item = Slot> {
        self.list_sends(sender).filter_map(|(id, _)| Some(self.deliveries.get(id)?.slot))
    }

    /// Lists the views that remove a connection because it has ended.
    pub fn list_removals(&self) -> impl Iterator<Item = (Slot, &View)> {
        self.events.iter().filter_map(|(&slot, (event, _))| match event {
            Event::View(view) if view.cause.is_removal() && view.cause != ViewCause::Leave => Some((slot, view)),
            _ => None,
        })
    }
}

fn keep_earliest(earliest_ms: &mut u32, time_ms: u32) {
    *earliest_ms = time_ms.min(*earliest_ms);
}
