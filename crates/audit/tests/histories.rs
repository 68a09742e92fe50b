//! Each check of the merged histories, with a history that fails it and no other.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::SystemTime;

use ordercast::{NoticeReason, ViewCause};
use ordercast_audit::check::{Run, find_violations};
use ordercast_audit::history::{
    Ending, Fault, History, MessageId, Record, Recorder, Sample, Totals, View, read_histories,
};
use ordercast_audit::monitor::compute_member_digest;
use ordercast_audit::promise::{Promise, Violation};
use ordercast_audit::scenario::{Action, Scenario};

/// Connections 1 to 3, each on the daemon with its number, have joined group 0 at positions 1 to 3.
/// Connection 4 is in no group.
#[derive(Clone)]
struct Builder {
    history: History,
    time_ms: u32,
    open_connections: Vec<u64>,
}

impl Builder {
    fn new() -> Self {
        let mut builder =
            Self { history: vec![(0, Record::Start { host_index: 0 })], time_ms: 0, open_connections: Vec::new() };
        (1..=4).for_each(|connection| _ = builder.add_connection(connection, connection as u32));
        for connection in 1..=3 {
            let members = &[1, 2, 3][..connection as usize];
            builder.add_view(connection, ViewCause::Join, connection, members, members);
        }
        builder.advance_time(10_000);
        builder
    }

    fn advance_time(&mut self, duration_ms: u32) -> &mut Self {
        self.time_ms += duration_ms;
        self
    }

    fn add_record(&mut self, record: Record) -> &mut Self {
        self.history.push((self.time_ms, record));
        self.advance_time(10)
    }

    fn add_connection(&mut self, connection: u64, client: u32) -> &mut Self {
        self.open_connections.push(connection);
        self.add_record(Record::Connect { connection, client, is_slow_reader: false });
        self.add_record(Record::Generation { connection, generation: 1 })
    }

    fn add_view(
        &mut self,
        position: u64,
        cause: ViewCause,
        changed: u64,
        members: &[u64],
        recipients: &[u64],
    ) -> &mut Self {
        let view = View { group: 0, cause, changed: vec![changed], member_digest: compute_member_digest(members) };
        for &connection in recipients {
            self.add_record(Record::View { connection, position, view: view.clone() });
        }
        self
    }

    /// Every send is safe.
    fn add_send(&mut self, sender: u64, index: u32) -> &mut Self {
        self.add_record(Record::Send {
            id: MessageId { sender, index },
            groups: vec![0],
            is_safe: true,
            is_accepted: true,
        })
    }

    fn add_deliveries(&mut self, sender: u64, index: u32, position: u64, recipients: &[u64]) -> &mut Self {
        for &connection in recipients {
            self.add_record(Record::Deliver { connection, position, id: MessageId { sender, index } });
        }
        self
    }

    fn add_end(&mut self, connection: u64, ending: Ending, last_position: u64) -> &mut Self {
        self.open_connections.retain(|&open| open != connection);
        self.add_record(Record::End { connection, ending, last_position, is_flushed: false })
    }

    fn add_fault(&mut self, action: Action, daemon: u32, duration_ms: u32) -> &mut Self {
        let (start_ms, end_ms) = (self.time_ms, self.time_ms + duration_ms);
        self.add_record(Record::Fault(Fault {
            scheduled_ms: start_ms,
            action,
            daemon,
            is_ring_member: false,
            peers: Vec::new(),
            start_ms,
            end_ms,
        }))
    }

    fn add_daemon_state(&mut self, position: u64, daemon: u32, cause: ViewCause) -> &mut Self {
        self.add_record(Record::DaemonState {
            generation: 1,
            position,
            daemon,
            is_active: cause == ViewCause::Join,
            cause,
        })
    }

    #[track_caller]
    fn assert_violations(&self, expected: &[Promise]) {
        let mut builder = self.clone();
        builder.advance_time(60_000);
        self.open_connections.iter().for_each(|&connection| _ = builder.add_end(connection, Ending::Survived, 0));
        builder.add_record(Record::Finish);
        assert_history_violations(builder.history, expected);
    }
}

#[track_caller]
fn assert_history_violations(history: History, expected: &[Promise]) {
    let scenario =
        Scenario { hosts: vec![Ipv4Addr::LOCALHOST.into()], daemon_count: 5, ring_size: 3, ..Scenario::default() };
    let violations = find_violations(&Run::merge_histories(scenario, vec![history], &[]));
    let promises: BTreeSet<_> = violations.iter().map(|violation| violation.promise).collect();
    assert_eq!(promises, expected.iter().copied().collect(), "{violations:#?}");
}

const ALL: &[u64] = &[1, 2, 3];

#[test]
fn a_delivery_needs_an_accepted_send() {
    Builder::new().add_send(4, 0).add_deliveries(4, 0, 4, ALL).assert_violations(&[]);
    Builder::new().add_deliveries(4, 0, 4, ALL).assert_violations(&[Promise::Integrity]);
    let refused =
        Record::Send { id: MessageId { sender: 4, index: 0 }, groups: vec![0], is_safe: false, is_accepted: false };
    Builder::new().add_record(refused).add_deliveries(4, 0, 4, ALL).assert_violations(&[Promise::RefusedIsUndelivered]);
}

#[test]
fn a_message_has_one_position_and_a_position_one_event() {
    let mut builder = Builder::new();
    builder
        .add_send(4, 0)
        .add_deliveries(4, 0, 4, ALL)
        .add_deliveries(4, 0, 5, ALL)
        .assert_violations(&[Promise::OneOrder]);
    let mut builder = Builder::new();
    builder.add_send(4, 0).add_send(1, 0).add_deliveries(4, 0, 4, &[1]).add_deliveries(1, 0, 4, &[2, 3]);
    builder.assert_violations(&[Promise::OneOrder]);
}

#[test]
fn a_cycle_through_three_connections_fails() {
    let mut builder = Builder::new();
    for sender in 1..=3 {
        builder.add_send(sender, 0);
    }
    for recipient in 1..=3 {
        builder.add_deliveries(recipient, 0, 4, &[recipient]).add_deliveries(recipient % 3 + 1, 0, 5, &[recipient]);
    }
    builder.assert_violations(&[Promise::OneOrder]);
}

#[test]
fn sends_keep_their_order_also_across_a_reconnection() {
    let mut builder = Builder::new();
    builder.add_send(4, 0).add_send(4, 1).add_deliveries(4, 1, 4, ALL).add_deliveries(4, 0, 5, ALL);
    builder.assert_violations(&[Promise::SenderOrder]);
    let mut builder = Builder::new();
    builder.add_send(4, 0).add_end(4, Ending::Closed, 0).add_connection(5, 4).add_send(5, 0);
    builder.add_deliveries(5, 0, 4, ALL).add_deliveries(4, 0, 5, ALL).assert_violations(&[Promise::ReconnectOrder]);
}

#[test]
fn a_survivor_has_every_event_and_an_ended_connection_a_prefix() {
    let mut builder = Builder::new();
    builder.add_send(4, 0).add_deliveries(4, 0, 4, &[1, 2]).assert_violations(&[Promise::NoGap]);
    builder.add_view(6, ViewCause::Disconnect, 3, &[1, 2], &[1, 2]);
    builder.clone().add_end(3, Ending::Closed, 3).assert_violations(&[]);
    builder.add_end(3, Ending::Closed, 5).assert_violations(&[Promise::NoGap]);
}

#[test]
fn a_message_that_only_a_crashed_daemon_delivered_fails() {
    let mut builder = Builder::new();
    builder.add_send(3, 0).add_deliveries(3, 0, 4, &[3]).add_fault(Action::Kill, 3, 100).add_end(
        3,
        Ending::DaemonLost,
        4,
    );
    builder.add_view(5, ViewCause::DaemonFailed, 3, &[1, 2], &[1, 2]).assert_violations(&[Promise::NoGap]);
}

#[test]
fn only_a_crash_may_lose_the_last_sends() {
    let mut builder = Builder::new();
    builder.add_send(4, 0).assert_violations(&[Promise::NoLoss]);
    builder.clone().add_end(4, Ending::Closed, 0).assert_violations(&[Promise::NoLoss]);
    let stopped = Ending::Notice(NoticeReason::DaemonStopped);
    builder.clone().add_fault(Action::Stop, 4, 100).add_end(4, stopped, 0).assert_violations(&[Promise::NoLoss]);
    let crash =
        |builder: &mut Builder| builder.add_fault(Action::Kill, 4, 100).add_end(4, Ending::DaemonLost, 0).clone();
    let mut crashed = crash(&mut builder.clone());
    crashed.assert_violations(&[]);
    let Some((_, Record::End { is_flushed, .. })) = crashed.history.last_mut() else { panic!("expected an End") };
    *is_flushed = true;
    crashed.assert_violations(&[Promise::NoLoss]);
    crash(builder.add_send(4, 1).add_deliveries(4, 1, 4, ALL)).assert_violations(&[Promise::NoLoss]);
}

#[test]
fn short_pause_explains_no_lost_send_of_a_closed_connection() {
    for (duration_ms, expected) in [(2000, &[Promise::NoLoss][..]), (12_000, &[])] {
        let mut builder = Builder::new();
        builder.add_send(4, 0).add_end(4, Ending::Closed, 0).add_fault(Action::Pause, 4, duration_ms);
        builder.assert_violations(expected);
    }
}

#[test]
fn removal_needs_an_uninterrupted_isolation_of_removal_timeout() {
    let (removed, violated) = (Ending::Notice(NoticeReason::DaemonRemoved), &[Promise::DisconnectCause][..]);
    for (gap_ms, expected) in [(500, &[][..]), (4000, violated)] {
        let mut builder = Builder::new();
        builder.add_fault(Action::Pause, 4, 5000).advance_time(5000 + gap_ms).add_fault(Action::Pause, 4, 5000);
        builder.advance_time(5000).add_end(4, removed, 0).assert_violations(expected);
    }
    Builder::new()
        .add_fault(Action::Partition, 4, 12_000)
        .advance_time(5000)
        .add_end(4, removed, 0)
        .assert_violations(violated);
}

#[test]
fn short_pause_of_a_majority_explains_no_disconnect() {
    for (duration_ms, expected) in [(2000, &[Promise::DisconnectCause][..]), (12_000, &[])] {
        let mut builder = Builder::new();
        (0..3).for_each(|daemon| _ = builder.add_fault(Action::Pause, daemon, duration_ms));
        builder.advance_time(10_000).add_end(4, Ending::Notice(NoticeReason::NoQuorum), 0).assert_violations(expected);
    }
}

#[test]
fn short_pause_of_a_majority_explains_no_late_suspension() {
    for (duration_ms, expected) in [(2000, &[Promise::HealthyIsActive][..]), (6000, &[])] {
        let mut builder = Builder::new();
        (0..3).for_each(|daemon| _ = builder.add_fault(Action::Pause, daemon, duration_ms));
        builder.advance_time(12_000).add_daemon_state(4, 4, ViewCause::Suspended).assert_violations(expected);
    }
}

#[test]
fn a_stop_in_a_partition_must_report_its_lost_sends() {
    let mut builder = Builder::new();
    builder.add_fault(Action::Partition, 4, 20_000).add_send(4, 0).add_fault(Action::Stop, 4, 20_000);
    builder.advance_time(10_000);
    let stopped = Ending::Notice(NoticeReason::DaemonStopped);
    builder.clone().add_end(4, stopped, 0).assert_violations(&[Promise::NoLoss]);
    let failed_exit = || Record::Exit { daemon: 4, was_requested: true, is_success: false };
    builder.add_end(4, Ending::Notice(NoticeReason::NoQuorum), 0).add_record(failed_exit()).assert_violations(&[]);
    let mut connected = Builder::new();
    connected.add_fault(Action::Stop, 4, 100).add_end(4, stopped, 0).add_record(failed_exit());
    connected.assert_violations(&[Promise::DaemonExit]);
}

#[test]
fn a_stop_of_every_daemon_loses_nothing() {
    for (recipients, reason, expected) in [
        (ALL, NoticeReason::DaemonStopped, &[][..]),
        (&[1, 2], NoticeReason::DaemonStopped, &[Promise::NoLoss]),
        (&[], NoticeReason::DaemonStopped, &[Promise::NoLoss]),
        (ALL, NoticeReason::NoQuorum, &[Promise::DisconnectCause]),
    ] {
        let mut builder = Builder::new();
        let stop_ms = builder.add_send(4, 0).advance_time(1000).time_ms;
        for daemon in 0..5 {
            builder.time_ms = stop_ms;
            builder.add_fault(Action::Stop, daemon, 1000);
        }
        builder.add_deliveries(4, 0, 4, recipients);
        for connection in 1..=4 {
            builder.add_end(connection, Ending::Notice(reason), 3 + u64::from(recipients.contains(&connection)));
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn a_view_has_the_same_members_everywhere() {
    let mut builder = Builder::new();
    builder.add_view(4, ViewCause::Suspended, 3, &[1, 2], &[1]).add_view(4, ViewCause::Suspended, 3, ALL, &[2, 3]);
    builder.add_view(5, ViewCause::Resumed, 3, ALL, ALL).assert_violations(&[Promise::ViewAgreement]);
}

#[test]
fn an_ended_connection_is_removed_once_after_its_messages_with_its_cause() {
    let remove =
        |builder: &Builder, position, cause| builder.clone().add_view(position, cause, 3, &[1, 2], &[1, 2]).clone();
    let mut closed = Builder::new();
    closed.add_end(3, Ending::Closed, 3).assert_violations(&[Promise::Removal]);
    let mut removed = remove(&closed, 4, ViewCause::Disconnect);
    removed.assert_violations(&[]);
    remove(&removed, 5, ViewCause::Disconnect).assert_violations(&[Promise::Removal]);
    removed.add_send(3, 0).add_deliveries(3, 0, 5, &[1, 2]).assert_violations(&[Promise::Removal]);
    remove(&closed, 4, ViewCause::SlowReader).assert_violations(&[Promise::Removal]);
    remove(&closed, 4, ViewCause::DaemonFailed).assert_violations(&[Promise::Removal]);
    remove(closed.clone().add_fault(Action::Stop, 3, 100), 4, ViewCause::DaemonStopped).assert_violations(&[]);
    remove(closed.add_fault(Action::Kill, 3, 100), 4, ViewCause::DaemonStopped).assert_violations(&[Promise::Removal]);
}

#[test]
fn a_healthy_daemon_counts_as_failed_only_after_a_majority_was_cut_off_for_removal_timeout() {
    for (daemon_count, duration_ms, elapsed_ms, expected) in [
        (3, 12_000, 10_000, &[][..]),
        (2, 12_000, 10_000, &[Promise::Removal]),
        (3, 12_000, 5000, &[Promise::Removal]),
        (3, 2000, 10_000, &[Promise::Removal]),
    ] {
        let mut builder = Builder::new();
        (0..daemon_count).for_each(|daemon| _ = builder.add_fault(Action::Partition, daemon, duration_ms));
        builder.advance_time(elapsed_ms).add_end(3, Ending::Closed, 3);
        builder.add_view(4, ViewCause::DaemonFailed, 3, &[1, 2], &[1, 2]).assert_violations(expected);
    }
}

#[test]
fn promotion_that_the_agent_had_not_seen_counts_for_the_majority() {
    for (members, expected) in [(vec![0, 1, 2], &[][..]), (vec![0, 2, 3], &[Promise::DisconnectCause])] {
        let mut builder = Builder::new();
        builder.add_fault(Action::Kill, 0, 2000).add_fault(Action::Pause, 1, 2000);
        builder.add_record(Record::RingEpoch { generation: 1, epoch: 2, members }).advance_time(10_000);
        builder.add_end(4, Ending::Notice(NoticeReason::NoQuorum), 0).assert_violations(expected);
    }
}

fn list_degradations() -> [Action; 5] {
    [
        Action::Loss,
        Action::CpuQuota(10),
        Action::Throttle(100.try_into().unwrap()),
        Action::Delay(80),
        Action::Reorder(30),
    ]
}

#[test]
fn degradation_explains_no_disconnect() {
    for action in list_degradations() {
        let mut builder = Builder::new();
        builder.add_fault(action, 4, 20_000).advance_time(15_000);
        builder.assert_violations(&[]);
        builder
            .add_end(4, Ending::Notice(NoticeReason::DaemonRemoved), 0)
            .assert_violations(&[Promise::DisconnectCause]);
    }
}

#[test]
fn degradation_affects_the_other_daemons_only_at_first() {
    let violated = &[Promise::DegradationIsContained][..];
    for action in list_degradations() {
        for (sender, elapsed_ms, expected) in [(1, 500, &[][..]), (1, 1500, violated), (4, 1500, &[])] {
            let mut builder = Builder::new();
            builder.add_fault(action, 4, 5000).advance_time(elapsed_ms);
            let id = MessageId { sender, index: 0 };
            let refusal = Record::Send { id, groups: vec![0], is_safe: false, is_accepted: false };
            builder.clone().add_record(refusal).assert_violations(expected);
            builder
                .add_send(sender, 0)
                .advance_time(1100)
                .add_deliveries(sender, 0, 4, ALL)
                .assert_violations(expected);
        }
    }
}

#[test]
fn a_reused_connection_id_fails() {
    Builder::new().add_end(4, Ending::Closed, 0).add_connection(4, 0).assert_violations(&[Promise::UniqueIds]);
}

#[test]
fn a_disconnect_needs_its_cause() {
    let notices =
        [NoticeReason::SlowReader, NoticeReason::DaemonStopped, NoticeReason::DaemonRemoved, NoticeReason::NoQuorum];
    for ending in notices.map(Ending::Notice).into_iter().chain([Ending::DaemonLost, Ending::DaemonSilent]) {
        Builder::new()
            .add_fault(Action::Pause, 4, 2000)
            .add_end(4, ending, 0)
            .assert_violations(&[Promise::DisconnectCause]);
    }
    Builder::new()
        .add_fault(Action::Stop, 4, 100)
        .add_end(4, Ending::DaemonLost, 0)
        .assert_violations(&[Promise::DisconnectCause]);
    Builder::new()
        .add_fault(Action::Pause, 4, 20_000)
        .advance_time(12_000)
        .add_end(4, Ending::DaemonSilent, 0)
        .assert_violations(&[]);
}

#[test]
fn a_crash_or_a_long_partition_ends_the_connections() {
    Builder::new().add_fault(Action::Kill, 4, 100).assert_violations(&[Promise::FailureIsReported]);
    Builder::new().add_fault(Action::Partition, 4, 20_000).assert_violations(&[Promise::FailureIsReported]);
}

#[test]
fn a_safe_message_waits_for_a_paused_daemon_without_members() {
    let mut builder = Builder::new();
    builder.add_daemon_state(1, 0, ViewCause::Join).add_fault(Action::Pause, 0, 2000).add_send(1, 0);
    builder.clone().add_deliveries(1, 0, 5, ALL).assert_violations(&[Promise::SafeDelivery]);
    builder.clone().advance_time(2000).add_deliveries(1, 0, 5, ALL).assert_violations(&[]);
    builder.add_daemon_state(4, 0, ViewCause::Suspended).add_deliveries(1, 0, 5, ALL).assert_violations(&[]);
}

#[test]
fn a_partitioned_minority_neither_orders_nor_delivers_new_messages() {
    for daemon in [4, 3] {
        let mut builder = Builder::new();
        builder.add_fault(Action::Partition, daemon, 2000).add_send(4, 0).add_deliveries(4, 0, 4, ALL);
        builder.assert_violations(&[Promise::MinorityIsSilent]);
    }
}

#[test]
fn a_partition_counts_only_if_all_of_its_targets_took_part() {
    let build_part = |daemon, peer| {
        let (action, start_ms, end_ms) = (Action::Partition, 10_000, 12_000);
        Record::Fault(Fault {
            scheduled_ms: start_ms,
            action,
            daemon,
            is_ring_member: false,
            peers: vec![peer],
            start_ms,
            end_ms,
        })
    };
    let mut builder = Builder::new();
    builder.add_record(build_part(4, 0)).add_send(4, 0).add_deliveries(4, 0, 4, ALL).assert_violations(&[]);
    builder.add_record(build_part(0, 4)).assert_violations(&[Promise::MinorityIsSilent]);
}

#[test]
fn a_delay_or_a_refusal_needs_a_fault() {
    let refusal = Record::Totals(Totals { refused_count: 1, ..Totals::default() });
    for (is_faulty, expected) in [(false, &[Promise::Liveness][..]), (true, &[])] {
        let mut builder = Builder::new();
        if is_faulty {
            builder.add_fault(Action::Loss, 4, 2000);
        }
        builder.clone().add_record(refusal.clone()).assert_violations(expected);
        builder.add_send(4, 0).advance_time(4000).add_deliveries(4, 0, 4, ALL).assert_violations(expected);
    }
}

#[test]
fn a_slow_reconnection_needs_a_fault() {
    let reconnect = |builder: &mut Builder, delay_ms| {
        builder.add_end(4, Ending::Closed, 0).advance_time(delay_ms).add_connection(5, 4).clone()
    };
    reconnect(&mut Builder::new(), 2000).assert_violations(&[]);
    reconnect(&mut Builder::new(), 4000).assert_violations(&[Promise::Liveness]);
    reconnect(Builder::new().add_fault(Action::Kill, 0, 2000), 7000).assert_violations(&[]);
    reconnect(Builder::new().add_fault(Action::Kill, 0, 2000), 9000).assert_violations(&[Promise::Liveness]);
}

#[test]
fn a_suspension_needs_a_recent_fault_on_that_daemon() {
    for (faulty_daemon, elapsed_ms, expected) in
        [(4, 1000, &[][..]), (0, 1000, &[Promise::HealthyIsActive]), (4, 6000, &[Promise::HealthyIsActive])]
    {
        let mut builder = Builder::new();
        builder.add_fault(Action::Loss, faulty_daemon, 2000).advance_time(elapsed_ms);
        builder.add_daemon_state(4, 4, ViewCause::Suspended).assert_violations(expected);
    }
}

#[test]
fn a_suspension_or_resumption_reaches_the_groups_before_the_next_message() {
    for cause in [ViewCause::Suspended, ViewCause::Resumed] {
        let mut builder = Builder::new();
        builder.add_fault(Action::Loss, 3, 2000).add_daemon_state(4, 3, cause).add_send(4, 0);
        builder.clone().add_view(5, cause, 3, ALL, ALL).add_deliveries(4, 0, 6, ALL).assert_violations(&[]);
        builder.add_deliveries(4, 0, 5, ALL).assert_violations(&[Promise::SuspensionViews]);
        builder.add_view(6, cause, 3, ALL, ALL).assert_violations(&[Promise::SuspensionViews]);
    }
}

#[test]
fn a_leaf_pause_suspends_only_that_leaf_once_and_reforms_nothing() {
    let mut builder = Builder::new();
    builder.add_record(Record::RingEpoch { generation: 1, epoch: 1, members: Vec::new() }).add_fault(
        Action::Pause,
        0,
        2000,
    );
    builder.add_daemon_state(4, 0, ViewCause::Suspended).assert_violations(&[]);
    builder.clone().add_daemon_state(5, 0, ViewCause::Suspended).assert_violations(&[Promise::PauseIsContained]);
    let expected = [Promise::PauseIsContained, Promise::HealthyIsActive];
    builder.clone().add_daemon_state(5, 4, ViewCause::Suspended).assert_violations(&expected);
    builder
        .add_record(Record::RingEpoch { generation: 1, epoch: 2, members: Vec::new() })
        .assert_violations(&[Promise::PauseIsContained]);
}

#[test]
fn growing_memory_or_descriptors_fail() {
    for (rss_step, descriptor_step, expected) in
        [(0, 0, &[][..]), (500, 0, &[Promise::FlatResources]), (0, 1, &[Promise::FlatResources])]
    {
        let mut builder = Builder::new();
        for index in 0..40 {
            let (rss_kib, descriptor_count) = (20_000 + index * rss_step, 400 + index * descriptor_step);
            builder
                .add_record(Record::Sample(Sample { daemon: 0, process_id: 1, rss_kib, descriptor_count }))
                .advance_time(30_000);
        }
        builder.assert_violations(expected);
    }
}

#[test]
fn the_agents_own_findings_are_reported() {
    for (record, promise) in [
        (Record::Exit { daemon: 0, was_requested: false, is_success: true }, Promise::DaemonExit),
        (Record::Exit { daemon: 0, was_requested: true, is_success: false }, Promise::DaemonExit),
        (Record::WritableFile { daemon: 0, path: "state".into() }, Promise::NoDiskState),
        (Record::Violation(Violation { promise: Promise::Causality, evidence: String::new() }), Promise::Causality),
    ] {
        Builder::new().add_record(record).assert_violations(&[promise]);
    }
}

#[test]
fn a_missing_or_unfinished_history_fails() {
    assert_history_violations(Vec::new(), &[Promise::Drain]);
    assert_history_violations(Builder::new().history, &[Promise::Drain]);
}

#[test]
fn a_file_gives_its_flushed_records() {
    let directory = tempfile::tempdir().unwrap();
    let recorder = Recorder::create_file(directory.path(), 0, SystemTime::now()).unwrap();
    let records =
        [(900, Record::RingEpoch { generation: u64::MAX, epoch: 2, members: Vec::new() }), (800, Record::Finish)];
    records.iter().for_each(|(time_ms, record)| recorder.append_timed_record(*time_ms, record.clone()));
    recorder.flush_records().unwrap();
    recorder.append_record(Record::Finish);
    assert_eq!(read_histories(directory.path()).unwrap()[0][1..], records);
}
