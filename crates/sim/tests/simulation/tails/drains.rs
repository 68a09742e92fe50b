//! The replays that run when a generation is lost or stopped. Bugs 2801 and 2906.

use ordercast_wire::cursor::Cursor;
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use super::*;

const MESSAGE_COUNT: usize = 200;

/// Also returns a client of leaf 1 that has joined `g0` and `old`. It needs minutes for its replay of the latter.
fn start_with_slow_reader(protocol_version: u8) -> (Setup, ConnectionIndex) {
    let mut setup = start_with_history(protocol_version);
    let reader = connect_slow_reader(&mut setup);
    (setup, reader)
}

fn start_with_history(protocol_version: u8) -> Setup {
    let mut setup = Setup::with_parameters(|parameters| parameters.settings.protocol_version = protocol_version);
    for _ in 0..MESSAGE_COUNT {
        assert!(setup.simulation.cluster.send_message(setup.clients[0], Service::Safe, &["old"], 1000));
    }
    setup.simulation.run_for(SECOND);
    setup
}

fn connect_slow_reader(setup: &mut Setup) -> ConnectionIndex {
    connect_slow_reader_from(setup, Start::Oldest)
}

fn connect_slow_reader_from(setup: &mut Setup, start: Start) -> ConnectionIndex {
    let cluster = &mut setup.simulation.cluster;
    let reader = cluster.connect_client(setup.leaves[1], "reader").unwrap();
    cluster.set_replay_pace(reader, 16 << 10, 1000);
    let targets = vec![Target::Group("g0"), Target::Group("old")];
    cluster.request_subscription(reader, &SubscriptionRequest::Subscribe { start, targets });
    setup.simulation.run_for(100 * MILLISECOND);
    reader
}

/// Likewise, but the reader's daemon gets no part of the history until the fault is healed.
fn start_with_blocked_reads(has_cursor: bool) -> (Setup, ConnectionIndex, FaultId) {
    let mut setup = start_with_history(9);
    let generation = setup.simulation.cluster.get_status(0).generation.unwrap();
    let start = if has_cursor { Start::After(Cursor { generation, position: 1 }) } else { Start::Oldest };
    let rule = LinkRule::impair_inbound(&setup.leaves[1..2], Filter::Kind("History"), BLOCKED);
    let fault = setup.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    let reader = connect_slow_reader_from(&mut setup, start);
    (setup, reader, fault)
}

fn wait_for_notice(setup: &mut Setup, reader: ConnectionIndex) {
    assert!(setup.simulation.cluster.get_replay_extent(reader).1 < MESSAGE_COUNT / 4);
    setup.simulation.wait_until("the reader's notice", 9 * SECOND, |cluster| !cluster.is_open(reader));
}

#[track_caller]
fn assert_complete_replay(setup: &Setup, reader: ConnectionIndex) {
    let cluster = &setup.simulation.cluster;
    assert_eq!((cluster.get_replay_extent(reader).1, cluster.get_replay_end(reader)), (MESSAGE_COUNT, Some(Ok(()))));
}

/// Leaves one ring member with the history. Every leaf holds an unreleased message.
fn lose_ring_with_held_message(setup: &mut Setup) {
    setup.block_acknowledgements(5..6);
    setup.send_message(0, "g0");
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(setup.ring[..2].to_vec()));
    setup.blocked_streams.drain(..).for_each(|fault| setup.simulation.cluster.heal_fault(fault));
}

#[test]
fn tail_follows_the_drain() {
    for protocol_version in [8, 9] {
        let (mut setup, reader) = start_with_slow_reader(protocol_version);
        lose_ring_with_held_message(&mut setup);
        wait_for_notice(&mut setup, reader);
        assert_complete_replay(&setup, reader);
        assert_eq!(setup.finish_run(), (vec![1; 6], 7));
    }
}

/// The reads succeed only once the other clients have their tails.
#[test]
fn drain_outlasts_the_cut_in_the_next_generation() {
    let (mut setup, reader, fault) = start_with_blocked_reads(true);
    lose_ring_with_held_message(&mut setup);
    let other_client = setup.clients[1];
    setup.simulation.wait_until("the cut", 9 * SECOND, |cluster| !cluster.is_open(other_client));
    setup.simulation.cluster.heal_fault(fault);
    wait_for_notice(&mut setup, reader);
    assert_complete_replay(&setup, reader);
    assert_eq!(setup.finish_run(), (vec![1; 6], 7));
}

/// Bug 4925. A member without a cursor could silently miss a message at its next connection.
#[test]
fn reader_from_the_oldest_position_joins_only_with_its_first_page() {
    let (mut setup, reader, fault) = start_with_blocked_reads(false);
    setup.simulation.run_for(SECOND);
    assert_eq!(setup.simulation.cluster.count_unordered_requests(reader), 1);
    setup.simulation.cluster.heal_fault(fault);
    setup.simulation.wait_until("the join", SECOND, |cluster| cluster.count_unordered_requests(reader) == 0);
    assert!(setup.simulation.cluster.get_replay_extent(reader).1 < MESSAGE_COUNT / 4);
    setup.simulation.cluster.close_connection(reader);
    setup.simulation.finish_run();
}

#[test]
fn stopping_daemon_drains_after_the_loss_of_its_generation() {
    let (mut setup, reader) = start_with_slow_reader(9);
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(setup.ring[..2].to_vec()));
    // The stop waits for this send, which is never confirmed.
    setup.send_message(1, "other");
    setup.simulation.cluster.inject_fault(Fault::Stop(vec![setup.leaves[1]]));
    wait_for_notice(&mut setup, reader);
    assert_complete_replay(&setup, reader);
    setup.finish_run();
}

/// The reader's daemon is the first, so the others are still a quorum at its report. Version 8 lacks that report.
#[test]
fn series_of_signals_to_all_daemons_drains_the_first_one() {
    for (protocol_version, expected_end) in [(8, None), (9, Some(Ok(())))] {
        let (mut setup, reader) = start_with_slow_reader(protocol_version);
        let first_host = setup.leaves[1];
        for host in [first_host].into_iter().chain((0..9).filter(|&host| host != first_host)) {
            setup.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
            setup.simulation.run_for(80 * MILLISECOND);
        }
        setup.simulation.wait_until("the reader's notice", 9 * SECOND, |cluster| !cluster.is_open(reader));
        assert_eq!(setup.simulation.cluster.get_replay_end(reader), expected_end);
        setup.finish_run();
    }
}

/// Bug 4484.
#[test]
fn stop_beside_a_running_quorum_has_no_drain() {
    let (mut setup, reader) = start_with_slow_reader(9);
    setup.simulation.cluster.inject_fault(Fault::Stop(vec![setup.leaves[1]]));
    setup.simulation.wait_until("the reader's notice", SECOND, |cluster| !cluster.is_open(reader));
    assert!(setup.simulation.cluster.get_replay_extent(reader).1 < MESSAGE_COUNT / 4);
    setup.simulation.finish_run();
}

/// A report of a gap would be false, and the checker requires `slow_reader` for a replay without an end.
#[test]
fn drain_behind_a_partition_ends_without_a_gap() {
    let (mut setup, reader, _) = start_with_blocked_reads(false);
    setup.simulation.cluster.inject_fault(Fault::Partition(vec![setup.leaves[1]]));
    wait_for_notice(&mut setup, reader);
    assert_eq!(setup.simulation.cluster.get_replay_end(reader), None);
    assert_eq!(setup.simulation.finish_run().analysis.summary.history_unavailable_count, 0);
}

/// Bug 2906. The surviving ring member lacks the last entries before the SUBSCRIBE, which have a
/// message to `group`.
#[test]
fn drain_delivers_the_history_of_a_survivor_that_lacks_the_last_entries() {
    let variants = [(9, "other"), (9, "old"), (8, "old")];
    for (survivor_index, (protocol_version, group)) in (0..3).flat_map(|index| variants.map(|each| (index, each))) {
        let mut setup = start_with_history(protocol_version);
        let survivor = setup.ring.remove(survivor_index);
        let rules = vec![
            LinkRule::impair_inbound(&setup.leaves[1..2], Filter::Kind("History"), BLOCKED),
            LinkRule::impair_inbound(&[survivor], Filter::Kind("Entry"), BLOCKED),
        ];
        let fault = setup.simulation.cluster.inject_fault(Fault::Noise(rules));
        setup.send_message(1, group);
        let reader = connect_slow_reader(&mut setup);
        setup.simulation.cluster.inject_fault(Fault::PowerLoss(setup.ring.clone()));
        setup.simulation.run_for(10 * MILLISECOND);
        setup.simulation.cluster.heal_fault(fault);
        wait_for_notice(&mut setup, reader);
        let message_count = setup.simulation.cluster.get_replay_extent(reader).1;
        assert_eq!(message_count, MESSAGE_COUNT, "the drain omitted stored messages: survivor = {survivor}, {group}");
        setup.finish_run();
    }
}

/// The reader subscribes to 6 MB of history 100 ms before the loss of the ring. Its daemon gets each page `delay` late.
fn drain_large_replay(delay: std::time::Duration) {
    let mut setup = Setup::new();
    for _ in 0..MESSAGE_COUNT {
        assert!(setup.simulation.cluster.send_message(setup.clients[0], Service::Agreed, &["old"], 30_000));
        setup.simulation.run_for(5 * MILLISECOND);
    }
    let impairment = ordercast_sim::Impairment::Delay { probability: 1.0, min: delay, max: delay };
    let rules = [Filter::Kind("History"), Filter::Kind("ControlFragment")]
        .map(|filter| LinkRule::impair_inbound(&setup.leaves[1..2], filter, impairment));
    setup.simulation.cluster.inject_fault(Fault::Noise(rules.to_vec()));
    let reader = connect_slow_reader(&mut setup);
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(setup.ring[..2].to_vec()));
    setup.simulation.wait_until("the reader's notice", 60 * SECOND, |cluster| !cluster.is_open(reader));
    assert_eq!(setup.simulation.cluster.get_replay_extent(reader).1, MESSAGE_COUNT, "the drain is incomplete");
}

#[test]
fn large_drain_on_a_short_path_is_complete() {
    drain_large_replay(MILLISECOND);
}

/// Bug 4623.
#[test]
fn large_drain_on_a_long_path_is_complete() {
    drain_large_replay(80 * MILLISECOND);
}
