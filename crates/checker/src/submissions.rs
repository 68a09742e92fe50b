//! Follows each connection's requests in submission order: FIFO order (P3), causality (P2.5), and requests that had
//! no visible effect (P4, P5.1, P5.3, P8.4).

use std::cell::LazyCell;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use hashbrown::{HashMap, HashSet};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;

use crate::faults::FaultIndex;
use crate::history::{Connection, ConnectionInfo, GroupRequest, History, NEVER, SendEntry, ViewEntry, map_in_parallel};
use crate::log::hash_name;
use crate::memberships::{Interval, Memberships};
use crate::violation::Findings;
use crate::{End, FaultKind, Predicate};

pub(crate) fn check_submissions(
    history: &History,
    memberships: &Memberships,
    faults: &FaultIndex,
    findings: &mut Findings,
) {
    let results = map_in_parallel(&history.logs, |(_, senders)| {
        let mut findings = Findings::default();
        for sender in senders.clone() {
            let (info, connection) = (&history.infos[sender], &history.connections[sender]);
            let findings = &mut findings;
            let (min_position, previous, undelivered) = (0, None, Vec::new());
            Submissions {
                history,
                memberships,
                faults,
                findings,
                sender,
                info,
                connection,
                min_position,
                previous,
                undelivered,
            }
            .check_all();
        }
        findings
    });
    results.into_iter().for_each(|other| findings.merge_findings(other));
    check_reconnects(history, findings);
}

/// Returns the time of the first delivery of any message that was sent after `time_ns`, or of a safe one.
fn find_next_delivery(history: &History, time_ns: u64, is_safe_required: bool) -> u64 {
    let sends = history.sends.iter().flatten().filter(|send| send.is_safe || !is_safe_required);
    let sends = sends.filter(|send| send.send_ns > time_ns && send.get_position().is_some());
    sends.map(|send| send.first_delivery_ns.load(Relaxed)).min().unwrap_or(NEVER)
}

/// A request with a known position.
#[derive(Clone, Copy)]
enum Ordered<'a> {
    Message(usize),
    View(&'a ViewEntry),
}

struct Submissions<'a> {
    history: &'a History,
    memberships: &'a Memberships,
    faults: &'a FaultIndex<'a>,
    findings: &'a mut Findings,
    sender: usize,
    info: &'a ConnectionInfo,
    connection: &'a Connection,
    /// A lower bound of the position of the next request.
    min_position: u64,
    previous: Option<Ordered<'a>>,
    /// The accepted sends after `previous` that nobody delivered, each with a lower bound of its position.
    undelivered: Vec<(usize, u64)>,
}

impl<'a> Submissions<'a> {
    fn check_all(&mut self) {
        let (history, connection) = (self.history, self.connection);
        let sends = &history.sends[self.sender];
        let changing_views = connection.changing_views.iter().map(|&index| &history.views[index]);
        let is_requested = |view: &&ViewEntry| matches!(view.cause, ViewCause::Join | ViewCause::Leave);
        let mut views = changing_views.clone().filter(is_requested).peekable();
        let mut joined_keys = HashSet::new();
        let mut send_index = 0;
        let mut has_request_violation = false;
        for request in &connection.requests {
            let key = request.group_key;
            let is_effective = if request.is_join { joined_keys.insert(key) } else { joined_keys.remove(&key) };
            if !is_effective {
                continue;
            }
            (send_index..request.earlier_send_count).for_each(|index| self.check_send(index));
            send_index = request.earlier_send_count;
            let next_message_position = sends[send_index..].iter().find_map(SendEntry::get_position).unwrap_or(NEVER);
            let is_match =
                |view: &&ViewEntry| view.group_key == key && (view.cause == ViewCause::Join) == request.is_join;
            if let Some(view) = views.next_if(|view| is_match(view) && view.position < next_message_position) {
                self.check_ordered(Ordered::View(view), view.position, request.min_position);
                continue;
            }
            // Nobody may have received the view, if the connection ended before it and the group had no other member.
            let next_position = views.peek().map_or(NEVER, |view| view.position).min(next_message_position);
            if self.info.is_survivor() || next_position < connection.end_position {
                self.report_request(request, views.find(is_match));
                has_request_violation = true;
                break;
            }
        }
        (send_index..sends.len()).for_each(|index| self.check_send(index));
        views.next_if(|view| self.is_abandonment_report(view));
        if let Some(view) = views.next().filter(|_| !has_request_violation) {
            let info = self.info;
            self.findings.add_violation("P8.4", &[info.connection_id], &[], || {
                format!("{} matches no request of {info} in submission order", history.describe_view(view))
            });
        }
        self.check_last_sends(changing_views.into_iter().find(|view| view.cause.is_removal() && !is_requested(view)));
    }

    /// Whether `view` is the join with which a stopping daemon reports that it abandons the connection's replay.
    fn is_abandonment_report(&self, view: &ViewEntry) -> bool {
        let mut faults = self.faults.list_faults(self.connection.daemon_key, self.info.open_ns..self.info.end_ns);
        (view.cause, view.group_key) == (ViewCause::Join, hash_name(DAEMON_GROUP))
            && self.info.end == End::Notice(NoticeReason::SlowReader)
            && !self.connection.is_live()
            && faults.any(|fault| fault.kind == FaultKind::Stop)
    }

    fn check_send(&mut self, send_index: usize) {
        let send = &self.history.sends[self.sender][send_index];
        if let Some(position) = send.get_position() {
            self.check_ordered(Ordered::Message(send_index), position, send.min_position);
        } else if !send.is_refused {
            // A view that the connection did not receive may be matched with too early a request.
            let is_bound_certain =
                matches!(self.previous, Some(Ordered::Message(_))) || self.min_position <= self.connection.end_position;
            self.undelivered
                .push((send_index, send.min_position.max(if is_bound_certain { self.min_position } else { 0 })));
        } else if let Some(timeout_ns) = self.faults.scenario.liveness_timeout_ns
            && !self.faults.is_disturbed(self.connection.daemon_key, send.send_ns, timeout_ns)
        {
            self.report_requests("P5.1", &[Ordered::Message(send_index)], "was refused without overload or a fault");
        }
    }

    /// Checks a request at `position` against earlier requests, and against the events received before it.
    fn check_ordered(&mut self, request: Ordered<'a>, position: u64, causal_position: u64) {
        if let Some(previous) = self.previous.filter(|_| position < self.min_position) {
            let are_messages = matches!((previous, request), (Ordered::Message(_), Ordered::Message(_)));
            let predicate = if are_messages { "P3.1" } else { "P3.2" };
            self.report_requests(predicate, &[previous, request], "are not ordered as they were submitted");
        } else if position < causal_position {
            let problem = format!("is ordered before position {}, which its sender had received", causal_position - 1);
            self.report_requests("P2.5", &[request], &problem);
        }
        if !self.undelivered.is_empty() {
            self.check_undelivered(if self.info.is_survivor() { "P4.1" } else { "P5.3" }, position);
        }
        (self.min_position, self.previous) = (position.saturating_add(1), Some(request));
    }

    /// Checks the sends that no ordered request follows. `removal` is the first view that reports the connection's end.
    fn check_last_sends(&mut self, removal: Option<&'a ViewEntry>) {
        if let Some((removal, previous)) = removal.zip(self.previous)
            && removal.position < self.min_position
        {
            self.report_requests("P8.5", &[previous, Ordered::View(removal)], "are ordered with the removal first");
        }
        if self.info.is_survivor() {
            return self.check_undelivered("P4.2", NEVER);
        }
        let max_position = removal.map_or(NEVER, |view| view.position);
        if self.connection.is_confirmed {
            return self.check_undelivered("P5.3", max_position);
        }
        self.undelivered.retain(|&(send_index, _)| send_index < self.connection.submitted_count);
        if !matches!(self.info.end, End::Closed | End::Notice(NoticeReason::DaemonStopped)) {
            return;
        }
        let (faults, sends) = (self.faults, &self.history.sends[self.sender]);
        let (daemon_key, scenario) = (self.connection.daemon_key, faults.scenario);
        // Either one states that every request has a position, whichever faults occurred.
        let is_confirmed = self.info.end == End::Notice(NoticeReason::DaemonStopped)
            || removal.is_some_and(|view| view.cause == ViewCause::Disconnect);
        // An outage that starts while the sends are in flight ends them one `removal_timeout` later.
        let deadline_ns = self.info.end_ns.saturating_add(scenario.recovery_timeout_ns + scenario.removal_timeout_ns);
        // The later sends wait behind a safe one, whose release no agreed message of another sender shows.
        let awaits_release = self.undelivered.first().is_some_and(|&(send_index, _)| sends[send_index].is_safe);
        let outage_deadline_ns = LazyCell::new(|| {
            let end_ns = self.info.end_ns;
            let stall_end_ns =
                faults.find_recovery_end(end_ns).min(find_next_delivery(self.history, end_ns, awaits_release));
            deadline_ns.max(stall_end_ns.saturating_add(scenario.removal_timeout_ns))
        });
        let may_be_lost = |period: Range<u64>| {
            let mut own_faults = faults.list_faults(daemon_key, period.clone());
            own_faults.any(|fault| fault.loses_state() && fault.kind != FaultKind::Stop)
                || faults.has_long_outage(daemon_key, period.start..*outage_deadline_ns)
                || faults.may_lose_ring(period)
        };
        self.undelivered
            .retain(|&(send_index, _)| is_confirmed || !may_be_lost(sends[send_index].send_ns..deadline_ns));
        self.check_undelivered("P4.6", max_position);
    }

    /// The undelivered sends had to be ordered before `max_position`. None may have a certainly eligible recipient.
    fn check_undelivered(&mut self, predicate: Predicate, max_position: u64) {
        let (history, sender, generation) = (self.history, self.sender, self.connection.generation);
        for (send_index, min_position) in self.undelivered.drain(..) {
            let send = &history.sends[sender][send_index];
            let is_eligible = |interval: &&Interval| {
                let has_started = interval.start_ns.saturating_add(self.faults.scenario.clock_error_ns) < send.send_ns;
                let recipient_generation = history.connections[interval.connection].generation;
                if recipient_generation == generation {
                    (has_started || interval.start_position < min_position) && interval.end_position >= max_position
                } else {
                    let may_share_generation = !history.is_generation_identified(generation.max(recipient_generation));
                    may_share_generation && has_started && interval.end_position == NEVER
                }
            };
            if let Some(interval) = self.memberships.list_intervals(history, sender, send).find(is_eligible) {
                let (recipient, id) = (&history.infos[interval.connection], history.get_message_id(sender, send_index));
                self.findings.add_violation(predicate, &[recipient.connection_id, id.connection_id], &[id], || {
                    let message = history.describe_message(sender, send_index);
                    format!("nobody delivered {message}, although it was accepted and {recipient} was eligible")
                });
            }
        }
    }

    fn report_request(&mut self, request: &GroupRequest, later_view: Option<&'a ViewEntry>) {
        if let Some(view) = later_view {
            return self.report_requests(
                "P3.2",
                &[Ordered::View(view)],
                "is ordered after a later request of that member",
            );
        }
        let (history, info, verb) = (self.history, self.info, if request.is_join { "join" } else { "leave" });
        self.findings.add_violation("P8.4", &[info.connection_id], &[], || {
            format!("the request of {info} to {verb} {} had no effect", history.describe_group(request.group_key))
        });
    }

    fn report_requests(&mut self, predicate: Predicate, requests: &[Ordered], problem: &str) {
        let (history, sender) = (self.history, self.sender);
        let get_id = |request: &Ordered| match *request {
            Ordered::Message(send_index) => Some(history.get_message_id(sender, send_index)),
            Ordered::View(_) => None,
        };
        let describe_request = |request: &Ordered| match *request {
            Ordered::Message(send_index) => history.describe_message(sender, send_index),
            Ordered::View(view) => history.describe_view(view),
        };
        let ids: Vec<_> = requests.iter().filter_map(get_id).collect();
        self.findings.add_violation(predicate, &[self.info.connection_id], &ids, || {
            format!("{} {problem}", requests.iter().map(describe_request).collect::<Vec<_>>().join(" and "))
        });
    }
}

/// Checks that the messages of successive connections with one name, or of a connection and its predecessors, do not interleave (P3.3).
fn check_reconnects(history: &History, findings: &mut Findings) {
    let mut senders: Vec<usize> = (0..history.infos.len()).collect();
    senders.sort_by_key(|&sender| history.infos[sender].open_ns);
    let mut last_messages = HashMap::new();
    for sender in senders {
        let root = history.list_predecessors(sender).last().unwrap_or(sender);
        let sends = history.sends[sender].iter().enumerate();
        let mut messages = sends.filter_map(|(send_index, send)| Some((send.get_position()?, sender, send_index)));
        let Some(first) = messages.next() else { continue };
        let key = (
            history.infos[root].client_name.as_str(),
            history.connections[root].daemon_key,
            history.connections[sender].generation,
        );
        if let Some(old) = last_messages.insert(key, messages.next_back().unwrap_or(first))
            && old > first
        {
            let ids = [old, first].map(|(_, sender, send_index)| history.get_message_id(sender, send_index));
            findings.add_violation("P3.3", &ids.map(|id| id.connection_id), &ids, || {
                let [old, new] =
                    [old, first].map(|(_, sender, send_index)| history.describe_message(sender, send_index));
                format!("{old} is ordered after {new}, which a later connection with that name sent")
            });
        }
    }
}
