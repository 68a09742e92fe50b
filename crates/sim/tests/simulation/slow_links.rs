//! Links that lose nothing, but are long or busy.

use std::time::Duration;

use ordercast_core::status::{Event, ReformationReason, Role, SuspensionReason};
use ordercast_sim::{
    Cluster, Fault, Filter, HostIndex, HostSet, Impairment, LinkCapacity, LinkRule, MULTICAST_ADDRESS, Parameters,
    Simulation, Trigger, WorkloadParameters, parse_host_name,
};
use ordercast_wire::request::Service;
use ordercast_wire::subscription::{Start, SubscriptionRequest, Target};

use crate::support::{
    BLOCKED, LoadedCluster, MILLISECOND, Outcome, SECOND, build_parameters, build_ring_parameters, disable_followers,
};

/// Bursts of up to 20 messages of 2,000 bytes: about 21 KB per operation.
fn build_bulk_workload(operations_per_millisecond: u32) -> WorkloadParameters {
    WorkloadParameters {
        mean_interval: MILLISECOND / operations_per_millisecond,
        max_burst_length: 20,
        min_payload_bytes: 2000,
        max_payload_bytes: 2000,
        ..WorkloadParameters::new(18)
    }
}

#[test]
fn window_grows_with_the_path_delay() {
    let mut parameters = build_ring_parameters(9, 9);
    parameters.network.delay = 5 * MILLISECOND;
    // A rotation takes 45 ms, so 42 MB/s need a window of 1.9 MB.
    assert_load_is_held(parameters, 2);
}

#[test]
fn window_grows_when_hops_take_longer_than_their_minimum() {
    let mut parameters = build_ring_parameters(9, 9);
    (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 2, 3 * MILLISECOND);
    assert_load_is_held(parameters, 6);
}

#[test]
fn window_grows_on_a_ring_whose_idle_rotation_is_slow() {
    let mut parameters = build_ring_parameters(9, 9);
    // A rotation takes more than a third of `suspicion_timeout`, even without load.
    (parameters.network.delay, parameters.network.jitter) = (MILLISECOND / 4, 5 * MILLISECOND);
    assert_load_is_held(parameters, 3);
}

fn assert_load_is_held(parameters: Parameters, operations_per_millisecond: u32) {
    let mut simulation = Simulation::form_cluster(parameters);
    // A new generation orders nothing at first, and the load would leave a backlog.
    simulation.run_for(2 * SECOND);
    let outcome =
        LoadedCluster::load_simulation(simulation, build_bulk_workload(operations_per_millisecond)).finish_run();
    assert_eq!(outcome.report.analysis.summary.refused_count, 0);
    outcome.assert_max_reformations(0);
    outcome.assert_only_affected(&[]);
    // The first messages also wait until the window has grown.
    let late_deliveries = outcome.list_deliveries().into_iter().map(|(sample, _)| sample);
    let late_deliveries = late_deliveries.filter(|sample| sample.send_ns > (outcome.start + SECOND / 2).0);
    let max_wait = late_deliveries.map(|sample| crate::support::get_wait(&sample)).max().expect("a delivery");
    assert!(max_wait < 300 * MILLISECOND, "a message waited {max_wait:?}");
}

#[test]
fn delayed_fragments_are_rarely_requested() {
    let mut parameters = build_ring_parameters(9, 9);
    parameters.network.delay = MILLISECOND;
    let mut loaded = LoadedCluster::start_workload(parameters, build_bulk_workload(1));
    let delay = Impairment::Delay { probability: 0.05, min: 2 * MILLISECOND, max: 4 * MILLISECOND };
    loaded.run_fault(Fault::Links(vec![LinkRule::impair_all(Filter::Kind("Entry"), delay)]), SECOND);
    let outcome = loaded.finish_run();
    outcome.assert_max_reformations(0);
    let get_count = |kind| outcome.report.datagram_counts.get(kind).copied().unwrap_or(0);
    assert!(get_count("RepairRequest") * 500 < get_count("Entry"), "{:?}", outcome.report.datagram_counts);
}

#[test]
fn delayed_stream_segments_are_rarely_requested() {
    let mut parameters = build_ring_parameters(6, 3);
    parameters.network.delay = MILLISECOND;
    let mut loaded = LoadedCluster::start_workload(parameters, build_bulk_workload(1));
    let delay = Impairment::Delay { probability: 0.05, min: 2 * MILLISECOND, max: 4 * MILLISECOND };
    loaded.run_fault(Fault::Links(vec![LinkRule::impair_all(Filter::Kind("StreamDown"), delay)]), 2 * SECOND);
    let nodes = loaded.simulation.cluster.iterate_nodes();
    let retransmission_count: u64 = nodes.map(|node| node.get_counters().channel_retransmission_count).sum();
    let segment_count = loaded.finish_run().report.datagram_counts["StreamDown"];
    println!("{retransmission_count} retransmissions of {segment_count} segments");
    assert!(retransmission_count * 100 < segment_count, "{retransmission_count} retransmissions of {segment_count}");
}

#[test]
fn suspended_leaf_keeps_its_upstream_while_a_slow_rotation_orders_its_acknowledgement() {
    let mut parameters = build_ring_parameters(35, 30);
    parameters.network.delay = 10 * MILLISECOND;
    let workload = WorkloadParameters { mean_interval: 20 * MILLISECOND, ..WorkloadParameters::new(35) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    loaded.simulation.run_for(3 * SECOND);
    loaded.run_fault(Fault::Pause(loaded.leaves.clone()), 2 * SECOND);
    // A rotation takes 300 ms.
    let duration = loaded.simulation.wait_until("every leaf has resumed", 2 * SECOND, |cluster| {
        cluster.get_status(loaded.ring[0]).active_daemon_count == 35
    });
    println!("resumed after {duration:.0?}");
    loaded.finish_run().assert_no_disconnect();
}

#[test]
fn streams_that_catch_up_leave_short_queues() {
    let mut parameters = build_ring_parameters(40, 3);
    (parameters.network.bytes_per_microsecond, parameters.network.delay) = (125, MILLISECOND);
    let workload = WorkloadParameters { min_payload_bytes: 2000, safe_probability: 0.4, ..WorkloadParameters::new(40) };
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let leaves = loaded.leaves[..19].to_vec();
    loaded.run_fault(Fault::Pause(leaves.clone()), 5 * SECOND);
    let start = loaded.simulation.cluster.get_time();
    let outcome = Outcome { start, ..loaded.finish_run() };
    outcome.assert_max_wait(&leaves, 400 * MILLISECOND);
}

#[test]
fn late_fragments_count_as_no_loss() {
    for (seed, is_inbound) in [(0, true), (1, false), (2, true), (3, false)] {
        let mut parameters = Parameters { seed, ..build_parameters(12) };
        parameters.network.delay = 2 * MILLISECOND;
        let workload = WorkloadParameters { mean_interval: SECOND / 7000, ..WorkloadParameters::new(24) };
        let mut loaded = LoadedCluster::start_workload(parameters, workload);
        let delay = Impairment::Delay { probability: 0.3, min: 5 * MILLISECOND, max: 50 * MILLISECOND };
        let member = loaded.ring[4];
        let rule = LinkRule::impair_inbound(&[member], Filter::All, delay);
        loaded.run_fault(Fault::Noise(vec![if is_inbound { rule } else { rule.reverse_direction() }]), 5 * SECOND);
        let outcome = loaded.finish_run();
        // The delay may cost the member its role, and then make it a late leaf.
        let reports_loss = |event: &Event| {
            matches!(
                event,
                Event::SlowReplica { loss_permille: 1.., .. }
                    | Event::Reformation { reason: ReformationReason::PacketLoss, .. }
            )
        };
        assert_eq!(outcome.count_events(reports_loss), 0);
        let is_lagging = |event: &Event| matches!(event, Event::Suspension { reason: SuspensionReason::Lagging, .. });
        assert_eq!(outcome.count_suspensions(), outcome.count_events(is_lagging).min(1));
        outcome.assert_max_reformations(1);
        outcome.assert_only_affected(&[member]);
    }
}

#[test]
fn leaves_follow_an_upstream_in_their_failure_domain() {
    let (host_count, failure_domain_count) = (36, 3);
    let parameters = disable_followers(Parameters { failure_domain_count, ..build_parameters(host_count) });
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(2 * SECOND);
    let upstreams = (0..host_count).filter_map(|host| Some((host, simulation.cluster.get_status(host).upstream?)));
    let near_leaves = upstreams
        .filter(|(host, upstream)| host % failure_domain_count == parse_host_name(upstream) % failure_domain_count);
    assert_eq!(near_leaves.count(), host_count - 9);
}

#[test]
fn leaves_follow_a_follower_in_their_failure_domain() {
    let (host_count, failure_domain_count) = (36, 3);
    let mut parameters = Parameters { failure_domain_count, ..build_parameters(host_count) };
    parameters.tuning.replica_count = Some(18);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(18);
    simulation.run_for(2 * SECOND);
    let upstreams = (0..host_count).filter_map(|host| Some((host, simulation.cluster.get_upstream(host)?)));
    let near_leaves =
        upstreams.filter(|(host, upstream)| host % failure_domain_count == upstream % failure_domain_count);
    assert_eq!(near_leaves.count(), host_count - 18);
}

#[test]
fn leaves_back_off_from_an_upstream_that_does_not_answer() {
    let count_datagrams = |pause: Duration| {
        let mut parameters = build_ring_parameters(21, 1);
        parameters.settings.commit_copies = 1;
        let mut loaded = LoadedCluster::start_default(parameters);
        loaded.run_fault(Fault::Pause(loaded.ring.clone()), pause);
        loaded.finish_run().report.datagram_counts["StreamUp"]
    };
    let probe_count = count_datagrams(8 * SECOND).saturating_sub(count_datagrams(3 * SECOND));
    // One probe of each of 20 leaves every 20 ms would make 5,000.
    assert!(probe_count < 1500, "the leaves sent {probe_count} datagrams in 5 s");
}

#[test]
fn leaf_whose_data_is_delayed_during_a_replacement_stays_active() {
    let workload = WorkloadParameters { mean_interval: MILLISECOND / 5, ..WorkloadParameters::new(24) };
    let mut loaded = LoadedCluster::start_workload(build_ring_parameters(12, 3), workload);
    let delay = Impairment::Delay { probability: 1.0, min: 350 * MILLISECOND, max: 350 * MILLISECOND };
    let slow_transfer = Fault::Links(vec![LinkRule::impair_all(Filter::Kind("TransferDown"), delay)]);
    let transfer_fault = loaded.simulation.cluster.inject_fault(slow_transfer);
    let (crashed, leaf) = (loaded.ring[1], loaded.leaves[0]);
    loaded.simulation.cluster.inject_fault(Fault::Crash(vec![crashed]));
    loaded.simulation.run_until_trigger(Trigger::Datagram("TransferDown"), SECOND).expect("a transfer starts");
    loaded.simulation.run_for(20 * MILLISECOND);
    loaded.run_fault(
        Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::Kind("StreamDown"), delay)]),
        350 * MILLISECOND,
    );
    loaded.simulation.cluster.heal_fault(transfer_fault);
    loaded.finish_run().assert_only_affected(&[crashed]);
}

#[test]
fn leaf_whose_data_is_delayed_after_a_resumption_stays_active() {
    let workload = WorkloadParameters { mean_interval: MILLISECOND / 5, ..WorkloadParameters::new(24) };
    let mut parameters = build_ring_parameters(12, 1);
    parameters.settings.commit_copies = 1;
    let mut loaded = LoadedCluster::start_workload(parameters, workload);
    let (paused, leaf) = (loaded.leaves[0], loaded.leaves[1]);
    loaded.run_fault(Fault::Pause(vec![paused]), SECOND);
    loaded.simulation.run_for(2 * SECOND);
    let delay = Impairment::Delay { probability: 1.0, min: 350 * MILLISECOND, max: 350 * MILLISECOND };
    loaded.run_fault(
        Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::Kind("StreamDown"), delay)]),
        350 * MILLISECOND,
    );
    loaded.finish_run().assert_only_affected(&[paused]);
}

#[test]
fn leaf_whose_path_to_a_promoted_member_stalls_stays_active() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(12, 3));
    // An earlier suspension must not cost a leaf its allowance for a new path.
    for leaves in loaded.leaves.clone().chunks(3) {
        loaded.run_fault(Fault::Pause(leaves.to_vec()), 300 * MILLISECOND);
        loaded.simulation.run_for(SECOND);
    }
    // The bursts of the catch-up would excuse a delay for 3 s.
    loaded.simulation.run_for(4 * SECOND);
    let (ring, leaves) = (loaded.ring.clone(), loaded.leaves.clone());
    loaded.simulation.cluster.inject_fault(Fault::Stop(vec![ring[1]]));
    let find_moved_leaf = |cluster: &Cluster| {
        let list_pair = |&leaf: &usize| Some((leaf, cluster.get_upstream(leaf)?));
        leaves.iter().filter_map(list_pair).find(|(_, upstream)| !ring.contains(upstream))
    };
    loaded
        .simulation
        .wait_until("a leaf follows the promoted member", SECOND, |cluster| find_moved_leaf(cluster).is_some());
    let (leaf, upstream) = find_moved_leaf(&loaded.simulation.cluster).expect("a leaf has moved");
    loaded.simulation.run_for(20 * MILLISECOND);
    let start = loaded.simulation.cluster.get_time();
    let rules = LinkRule::impair_pair(leaf, upstream, Filter::All, BLOCKED).add_reverse_direction();
    loaded.run_fault(Fault::Noise(rules), 200 * MILLISECOND);
    assert_eq!(Outcome { start, ..loaded.finish_run() }.count_suspensions(), 0);
}

/// One copy for each other ring member takes 4.4 s on a link of 16 Mbit/s. Retransmissions must not keep a link full.
#[test]
fn large_message_is_ordered_on_slow_links() {
    for seed in 0..16 {
        let mut parameters = Parameters { seed, ..build_parameters(11) };
        parameters.settings.max_datagram_bytes = 1344;
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(2 * SECOND);
        let cluster = &mut simulation.cluster;
        let sender = cluster.connect_client(cluster.list_ring_members()[1], "sender").unwrap();
        let capacity = LinkCapacity { bytes_per_microsecond: 2, transmit_queue_bytes: 1_500_000 };
        cluster.inject_fault(Fault::SlowLink((0..11).collect(), capacity));
        assert!(cluster.send_message(sender, Service::Agreed, &["g0"], 1 << 20));
        let duration = simulation.wait_until("the message is ordered", 20 * SECOND, |cluster| {
            cluster.is_open(sender) && cluster.get_unconfirmed_count(sender) == 0
        });
        println!("seed = {seed}: ordered after {duration:.1?}");
        simulation.finish_run();
    }
}

/// Lets one of 9 ring members order `message_count` messages of 1 MiB in sequence, on links of 320 Mbit/s, beside
/// another member's small ones. Requires that the ring does not change.
fn assert_large_messages_keep_ring(message_count: usize) {
    for seed in 0..4 {
        let mut simulation = Simulation::form_cluster(disable_followers(Parameters { seed, ..build_parameters(11) }));
        simulation.run_for(2 * SECOND);
        let cluster = &mut simulation.cluster;
        let (start, ring) = (cluster.get_time(), cluster.list_ring_members());
        let [sender, other_sender] = [ring[1], ring[4]].map(|host| cluster.connect_client(host, "sender").unwrap());
        let capacity = LinkCapacity { bytes_per_microsecond: 40, transmit_queue_bytes: 8 << 20 };
        cluster.inject_fault(Fault::SlowLink((0..11).collect(), capacity));
        for _ in 0..message_count {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 1 << 20));
            let deadline = simulation.cluster.get_time() + SECOND;
            while simulation.cluster.count_unordered_requests(sender) > 0 {
                assert!(simulation.cluster.get_time() < deadline, "seed {seed}: the large message is not ordered");
                assert!(simulation.cluster.send_message(other_sender, Service::Agreed, &["g0"], 10));
                let is_ordered = |cluster: &Cluster| cluster.count_unordered_requests(other_sender) == 0;
                simulation.wait_until("the small message is ordered", SECOND, is_ordered);
            }
        }
        simulation.run_for(2 * SECOND);
        Outcome { report: simulation.finish_run(), start }.assert_max_reformations(0);
    }
}

/// The 8 copies of a visit of 512 KiB would delay the member's next token by over 100 ms.
#[test]
fn first_visits_of_a_large_message_cause_no_token_timeout() {
    assert_large_messages_keep_ring(1);
}

/// The member's pings wait behind its entries for over 1 s, and those of a replacement would too.
#[test]
fn member_whose_own_burst_fills_its_link_is_not_replaced() {
    assert_large_messages_keep_ring(5);
}

/// Returns the bytes that a leaf has put on its link for a message of 1 MiB, with and without followers. The simulator's
/// slowest link has 8 Mbit/s. With the default timeouts divided by `time_divisor`, it acts as one that is so many times slower.
fn send_over_slow_uplink(time_divisor: u32, transmit_queue_bytes: u64) -> Vec<u64> {
    let send_message = |seed| {
        let mut parameters = Parameters { seed, ..build_ring_parameters(7, 3) };
        parameters.tuning.replica_count = Some(if seed % 2 == 0 { 3 } else { 6 });
        parameters.settings.suspicion_timeout /= time_divisor;
        parameters.settings.removal_timeout /= time_divisor;
        let mut loaded = LoadedCluster::start_default(parameters);
        loaded.simulation.get_workload_mut().mean_interval = 20 * MILLISECOND;
        let cluster = &mut loaded.simulation.cluster;
        let leaf = cluster.list_hosts_with_role(Role::Leaf)[0];
        let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes };
        cluster.inject_fault(Fault::SlowLink(vec![leaf], capacity));
        let (sender, initial_usage) = (cluster.connect_client(leaf, "sender").unwrap(), cluster.get_link_usage(leaf));
        assert!(cluster.send_message(sender, Service::Agreed, &["empty"], 1 << 20));
        let has_ended = |cluster: &Cluster| !cluster.is_open(sender) || cluster.get_unconfirmed_count(sender) == 0;
        loaded.simulation.wait_until("the leaf's message is ordered", 12 * SECOND, has_ended);
        assert!(loaded.simulation.cluster.is_open(sender), "the sender has a notice with seed {seed}");
        loaded.simulation.cluster.get_link_usage(leaf).sent_bytes - initial_usage.sent_bytes
    };
    (0..8).map(send_message).collect()
}

#[test]
fn leaf_with_a_slow_uplink_sends_a_large_message() {
    for transmit_queue_bytes in [16 << 10, 64 << 10] {
        send_over_slow_uplink(4, transmit_queue_bytes);
    }
}

/// The link acts as one of 2 Mbit/s, and the run continues for over four times `removal_timeout` after the upload.
#[test]
fn leaf_with_a_slow_uplink_stays_connected_after_a_large_message() {
    for seed in 0..8 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
        parameters.settings.suspicion_timeout /= 4;
        parameters.settings.removal_timeout /= 4;
        let mut loaded = LoadedCluster::start_default(parameters);
        loaded.simulation.get_workload_mut().mean_interval = 20 * MILLISECOND;
        let (leaf, cluster) = (loaded.leaves[0], &mut loaded.simulation.cluster);
        let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 64 << 10 };
        cluster.inject_fault(Fault::SlowLink(vec![leaf], capacity));
        let sender = cluster.connect_client(leaf, "sender").unwrap();
        assert!(cluster.send_message(sender, Service::Agreed, &["empty"], 1 << 20));
        loaded.simulation.run_for(12 * SECOND);
        let cluster = &loaded.simulation.cluster;
        assert!(cluster.is_open(sender) && cluster.is_flushed(sender), "seed {seed}: the message is not confirmed");
    }
}

/// At 0.5 Mbit/s, the upload takes almost twice `removal_timeout`.
#[test]
fn slow_upload_outlasts_removal_timeout_and_repeats_little() {
    let sent_bytes = send_over_slow_uplink(16, 256 << 10);
    assert!(sent_bytes.iter().all(|&byte_count| byte_count < 5 << 18), "sent_bytes = {sent_bytes:?}");
}

/// Returns a cluster and a leaf whose uplink acts as one of 8 Mbit/s divided by `time_divisor`.
fn form_cluster_with_slow_uplink(seed: u64, time_divisor: u32) -> (Simulation, HostIndex) {
    let mut parameters = Parameters { seed, ..build_ring_parameters(7, 3) };
    parameters.tuning.replica_count = Some(6);
    parameters.settings.suspicion_timeout /= time_divisor;
    parameters.settings.removal_timeout /= time_divisor;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(6);
    simulation.run_for(SECOND);
    let leaf = simulation.cluster.list_hosts_with_role(Role::Leaf)[0];
    let capacity = LinkCapacity { bytes_per_microsecond: 1, transmit_queue_bytes: 64_000 };
    simulation.cluster.inject_fault(Fault::SlowLink(vec![leaf], capacity));
    (simulation, leaf)
}

/// At 1 Mbit/s, the backlog takes over twice `removal_timeout`, while a member sends 20 safe messages per second.
#[test]
fn leaf_with_a_slow_uplink_sends_a_backlog_of_small_messages() {
    let time_divisor = 8;
    for (seed, payload_bytes) in [2000, 16_000, 2000, 16_000].into_iter().enumerate() {
        let (mut simulation, leaf) = form_cluster_with_slow_uplink(seed as u64, time_divisor);
        let cluster = &mut simulation.cluster;
        let [sender, safe_sender] =
            [leaf, cluster.list_ring_members()[0]].map(|host| cluster.connect_client(host, "sender").unwrap());
        cluster.join_group(sender, "g0");
        simulation.run_for(100 * MILLISECOND);
        for _ in 0..3_200_000 / payload_bytes {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["empty"], payload_bytes));
        }
        for _ in 0..1200 {
            assert!(simulation.cluster.send_message(safe_sender, Service::Safe, &["g0"], 200));
            simulation.run_for(50 * MILLISECOND / time_divisor);
        }
        assert!(simulation.cluster.is_open(sender), "the sender was disconnected with payload_bytes = {payload_bytes}");
        assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0);
    }
}

/// At 0.5 Mbit/s, the upload takes almost twice `removal_timeout`.
#[test]
fn stop_waits_for_a_slow_upload_that_advances() {
    for seed in 0..4 {
        let (mut simulation, leaf) = form_cluster_with_slow_uplink(seed, 16);
        let sender = simulation.cluster.connect_client(leaf, "sender").unwrap();
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["empty"], 1 << 20));
        simulation.cluster.inject_fault(Fault::Stop(vec![leaf]));
        simulation.wait_until("the leaf exits", 12 * SECOND, |cluster| cluster.get_node(leaf).is_none());
        assert_eq!(simulation.cluster.get_unconfirmed_count(sender), 0, "the stop has abandoned the upload");
    }
}

/// A leaf that reads one datagram per `datagram_time` from a buffer of 128 kB acts as one with a downlink of about 2 or
/// 4 Mbit/s.
#[test]
fn leaf_with_a_slow_downlink_receives_a_burst() {
    for (datagram_time, message_count) in [(3 * MILLISECOND, 1000), (5 * MILLISECOND, 1000), (3 * MILLISECOND, 2)] {
        let (mut simulation, leaf) = (Simulation::new(Parameters { read_budget: 1, ..build_ring_parameters(7, 3) }), 6);
        let tuning = &mut simulation.cluster.get_config_mut(leaf).tuning;
        (tuning.is_leaf_only, tuning.receive_buffer_bytes) = (true, 128_000);
        simulation.start_cluster(7);
        simulation.wait_until_formed();
        let [sender, recipient] = [0, leaf].map(|host| simulation.cluster.connect_client(host, "client").unwrap());
        simulation.cluster.join_group(recipient, "g0");
        simulation.run_for(2 * SECOND);
        simulation.cluster.inject_fault(Fault::SlowCpu(vec![leaf], datagram_time));
        simulation.run_for(SECOND);
        for _ in 0..message_count {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 2_000_000 / message_count));
        }
        simulation.run_for(30 * SECOND);
        assert!(simulation.cluster.is_open(recipient), "the recipient was disconnected at {datagram_time:?}");
        simulation.finish_run();
    }
}

/// Sends 2 MB through a leaf's `limit`, beside 20 safe messages per second for the leaf. It must have all of them, or have
/// had all ordered, within `timeout`, and with few changes of its upstream.
fn assert_burst_passes_limit(seed: u64, limit: Impairment, is_inbound: bool, timeout: Duration) {
    let (replica_count, payload_bytes) = [(3, 2000), (6, 2000), (3, 1_000_000), (6, 1_000_000)][seed as usize % 4];
    let mut parameters = Parameters { seed, ..build_ring_parameters(7, 3) };
    parameters.tuning.replica_count = Some(replica_count);
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.wait_until_replicated(replica_count);
    let cluster = &mut simulation.cluster;
    let (member, leaf) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]);
    let [member_client, leaf_client] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(leaf_client, "g0");
    let rule = LinkRule::impair_inbound(&[leaf], Filter::All, limit);
    cluster.inject_fault(Fault::Links(vec![if is_inbound { rule } else { rule.reverse_direction() }]));
    simulation.run_for(2 * SECOND);
    let (sender, group) = if is_inbound { (member_client, "g0") } else { (leaf_client, "empty") };
    for _ in 0..2_000_000 / payload_bytes {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &[group], payload_bytes));
    }
    let (mut upstreams, case) = (Vec::new(), format!("seed = {seed}, limit = {limit:?}"));
    for _ in 0..timeout.as_millis() / 50 {
        assert!(simulation.cluster.send_message(member_client, Service::Safe, &["g0"], 200));
        simulation.run_for(50 * MILLISECOND);
        upstreams.push(simulation.cluster.get_upstream(leaf));
        assert!(simulation.cluster.is_open(leaf_client), "the leaf's client was disconnected with {case}");
    }
    upstreams.dedup();
    let cluster = &simulation.cluster;
    assert_eq!(cluster.get_unconfirmed_count(sender), 0, "{case}");
    assert_eq!(cluster.get_status(member).active_daemon_count, 7, "the leaf has not caught up with {case}");
    assert!(upstreams.len() <= 6, "upstreams = {upstreams:?} with {case}");
    simulation.finish_run();
}

fn assert_bursts_pass_slow_links(is_inbound: bool) {
    for (kilobits_per_second, timeout) in [(1000, 60 * SECOND), (4000, 15 * SECOND), (8000, 8 * SECOND)] {
        for (seed, queue_bytes) in (0..12).zip([16_000, 128_000, 512_000].into_iter().cycle()) {
            assert_burst_passes_limit(
                seed,
                Impairment::RateLimit { kilobits_per_second, queue_bytes },
                is_inbound,
                timeout,
            );
        }
    }
}

#[test]
fn burst_through_a_slow_downlink_causes_few_moves() {
    assert_bursts_pass_slow_links(true);
}

#[test]
fn burst_through_a_slow_uplink_causes_few_moves() {
    assert_bursts_pass_slow_links(false);
}

#[test]
fn burst_through_a_shaper_that_passes_whole_batches_causes_few_moves() {
    for (kilobits_per_second, timeout) in [(2000, 20 * SECOND), (4000, 10 * SECOND), (10_000, 6 * SECOND)] {
        let limit = Impairment::BatchRateLimit { kilobits_per_second, queue_bytes: 200_000 };
        (0..4).for_each(|seed| assert_burst_passes_limit(seed, limit, true, timeout));
    }
}

/// Bug 994.
#[test]
fn burst_passes_a_downlink_of_250_kbit_s() {
    let limit = Impairment::RateLimit { kilobits_per_second: 250, queue_bytes: 512_000 };
    assert_burst_passes_limit(2, limit, true, 200 * SECOND);
}

/// Bug 994. The link needs about 80 s.
#[test]
fn large_messages_pass_a_downlink_of_250_kbit_s_with_a_short_queue() {
    let limit = Impairment::RateLimit { kilobits_per_second: 250, queue_bytes: 16_000 };
    [2, 3, 7, 11].into_iter().for_each(|seed| assert_burst_passes_limit(seed, limit, true, 240 * SECOND));
}

/// Bug 2202. The message needs over 32 s, so a move after `removal_timeout` would also remove the leaf.
#[test]
fn short_outage_of_a_slow_downlink_does_not_restart_a_large_message() {
    let mut simulation = Simulation::form_cluster(disable_followers(build_ring_parameters(7, 3)));
    let cluster = &mut simulation.cluster;
    let (member, leaf) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]);
    let [member_client, leaf_client] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(leaf_client, "g0");
    let impair_downlink = |impairment| Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::All, impairment)]);
    cluster.inject_fault(impair_downlink(Impairment::RateLimit { kilobits_per_second: 250, queue_bytes: 16_000 }));
    simulation.run_for(2 * SECOND);
    assert!(simulation.cluster.send_message(member_client, Service::Agreed, &["g0"], 1_000_000));
    simulation.run_for(15 * SECOND);
    let upstream = simulation.cluster.get_upstream(leaf);
    let outage = simulation.cluster.inject_fault(impair_downlink(BLOCKED));
    simulation.run_for(400 * MILLISECOND);
    simulation.cluster.heal_fault(outage);
    simulation.run_for(2 * SECOND);
    assert!(simulation.cluster.is_open(leaf_client), "the leaf's client was disconnected");
    assert_eq!(simulation.cluster.get_upstream(leaf), upstream);
    simulation.finish_run();
}

/// Bug 994.
#[test]
fn burst_passes_an_uplink_of_125_kbit_s() {
    let limit = Impairment::RateLimit { kilobits_per_second: 125, queue_bytes: 128_000 };
    assert_burst_passes_limit(0, limit, false, 400 * SECOND);
}

/// Bug 1103.
#[test]
fn large_messages_pass_a_shaper_of_1_mbit_s_with_a_long_queue() {
    let limit = Impairment::BatchRateLimit { kilobits_per_second: 1000, queue_bytes: 512_000 };
    assert_burst_passes_limit(3, limit, true, 60 * SECOND);
}

/// Bug 1103.
#[test]
fn large_messages_pass_a_shaper_of_1_mbit_s_with_a_short_queue() {
    let limit = Impairment::BatchRateLimit { kilobits_per_second: 1000, queue_bytes: 64_000 };
    [2, 3, 7].into_iter().for_each(|seed| assert_burst_passes_limit(seed, limit, true, 60 * SECOND));
}

/// Bug 1522. Each other replica queues payloads for the follower, which also fetches until it learns of its demotion.
#[test]
fn follower_with_a_slow_downlink_receives_a_burst_as_a_leaf() {
    for (seed, host_count, replica_count, kilobits_per_second) in
        [(0, 8, 6, 1000), (2, 8, 6, 1000), (6, 8, 6, 1000), (1, 22, 18, 2000)]
    {
        let mut parameters = Parameters { seed, ..build_ring_parameters(host_count, 3) };
        parameters.tuning.replica_count = Some(replica_count);
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(replica_count);
        let cluster = &mut simulation.cluster;
        let follower = *cluster.list_hosts_with_role(Role::Replica).last().unwrap();
        let mut senders = Vec::from_iter((0..host_count).map(|host| cluster.connect_client(host, "client").unwrap()));
        let recipient = senders.remove(follower);
        cluster.join_group(recipient, "g0");
        simulation.run_for(2 * SECOND);
        let limit = Impairment::RateLimit { kilobits_per_second, queue_bytes: 100_000 };
        simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(&[follower], Filter::All, limit)]));
        for &sender in senders.iter().cycle().take(1500) {
            assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 2000));
        }
        // Twice `removal_timeout`.
        for _ in 0..400 {
            assert!(simulation.cluster.send_message(senders[0], Service::Agreed, &["g0"], 200));
            simulation.run_for(50 * MILLISECOND);
        }
        assert!(simulation.cluster.is_open(recipient), "the recipient was disconnected with seed = {seed}");
        simulation.finish_run();
    }
}

/// Bug 1622. Each follower has queued payloads for the others when it is demoted.
#[test]
fn several_followers_with_slow_downlinks_receive_a_burst_as_leaves() {
    for seed in 0..6 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(15, 5) };
        parameters.tuning.replica_count = Some(11);
        let workload = WorkloadParameters {
            mean_interval: MILLISECOND / 3,
            max_burst_length: 1,
            min_payload_bytes: 1000,
            max_payload_bytes: 2000,
            ..WorkloadParameters::new(30)
        };
        let simulation = &mut LoadedCluster::start_workload(parameters, workload).simulation;
        let followers = simulation.cluster.list_hosts_with_role(Role::Replica)[..4].to_vec();
        let limit = Impairment::RateLimit { kilobits_per_second: 1500, queue_bytes: 100_000 };
        for host in followers {
            simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(&[host], Filter::All, limit)]));
        }
        simulation.run_for(SECOND);
        simulation.get_workload_mut().mean_interval = 20 * MILLISECOND;
        simulation.run_for(13 * SECOND);
        let has_removal = simulation.cluster.events.iter().any(|each| matches!(each.event, Event::Removal { .. }));
        assert!(!has_removal, "a daemon was removed with seed = {seed}");
    }
}

/// Bug 1621. The follower's backups fill its uplink before it has a stream that could measure that link.
#[test]
fn follower_with_a_slow_uplink_sends_a_burst_as_a_leaf() {
    let is_disconnected = |&seed: &u64| {
        let mut parameters = Parameters { seed, ..build_ring_parameters(8, 3) };
        parameters.tuning.replica_count = Some(6);
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(6);
        let cluster = &mut simulation.cluster;
        let (member, follower) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Replica)[0]);
        let [recipient, sender] = [member, follower].map(|host| cluster.connect_client(host, "client").unwrap());
        cluster.join_group(recipient, "g0");
        simulation.run_for(2 * SECOND);
        let limit = Impairment::RateLimit { kilobits_per_second: 1000, queue_bytes: 100_000 };
        simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[follower], Filter::All, limit)]));
        (0..2000).for_each(|_| assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 1000)));
        simulation.wait_until("the burst is confirmed or lost", 60 * SECOND, |cluster| {
            cluster.is_flushed(sender) || !cluster.is_open(sender)
        });
        !simulation.cluster.is_open(sender)
    };
    let failed_seeds = Vec::from_iter((0..8).filter(is_disconnected));
    assert!(failed_seeds.is_empty(), "the sender was disconnected with the seeds {failed_seeds:?}");
}

/// Bug 1304. During a catch-up, the leaf's datagrams to its second upstream are lost.
#[test]
fn leaf_leaves_an_unreachable_upstream_within_half_of_removal_timeout() {
    let mut parameters = disable_followers(build_ring_parameters(6, 5));
    parameters.settings.suspicion_timeout = 450 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    let cluster = &mut simulation.cluster;
    let (ring, leaf) = (cluster.list_ring_members(), cluster.list_hosts_with_role(Role::Leaf)[0]);
    let [sender, recipient] = [ring[0], leaf].map(|host| cluster.connect_client(host, "client").unwrap());
    cluster.join_group(recipient, "g0");
    simulation.run_for(3 * SECOND);
    let limit = Impairment::RateLimit { kilobits_per_second: 50_000, queue_bytes: 500_000 };
    simulation.cluster.inject_fault(Fault::Links(vec![LinkRule::impair_inbound(&[leaf], Filter::All, limit)]));
    let block_upstreams = |simulation: &mut Simulation, hosts| {
        let rule = LinkRule::impair_outbound(&[leaf], Filter::All, BLOCKED);
        simulation.cluster.inject_fault(Fault::Links(vec![LinkRule { destinations: HostSet::Only(hosts), ..rule }]))
    };
    let first_upstream = simulation.cluster.get_upstream(leaf);
    let first_fault = block_upstreams(&mut simulation, Vec::from_iter(first_upstream));
    for _ in 0..6 {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 1_000_000));
        simulation.wait_until("the message is confirmed", 10 * SECOND, |cluster| cluster.is_flushed(sender));
    }
    simulation.wait_until("the leaf moves", 5 * SECOND, |cluster| cluster.get_upstream(leaf) != first_upstream);
    simulation.cluster.heal_fault(first_fault);
    simulation.run_for(300 * MILLISECOND);
    let upstream = simulation.cluster.get_upstream(leaf);
    block_upstreams(&mut simulation, Vec::from_iter(upstream));
    simulation.wait_until("the leaf moves again", 5 * SECOND, |cluster| cluster.get_upstream(leaf) != upstream);
    simulation.run_for(10 * SECOND);
    assert!(simulation.cluster.is_open(recipient));
    simulation.finish_run();
}

/// Bug 1304. Each forwarded request selects a random follower.
#[test]
fn leaf_with_a_backlog_finds_the_only_follower_that_it_reaches() {
    for seed in 0..4 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(14, 3) };
        parameters.tuning.replica_count = Some(9);
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(9);
        simulation.run_for(SECOND);
        let cluster = &mut simulation.cluster;
        let (leaves, followers) =
            (cluster.list_hosts_with_role(Role::Leaf), cluster.list_hosts_with_role(Role::Replica));
        let (member, leaf) = (cluster.list_ring_members()[0], leaves[0]);
        let follower = followers.into_iter().find(|&host| Some(host) != cluster.get_upstream(leaf)).unwrap();
        let [sender, recipient] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
        cluster.join_group(recipient, "g0");
        simulation.run_for(SECOND);
        let destinations = HostSet::Except([&leaves[..], &[follower]].concat());
        let rule = LinkRule { destinations, ..LinkRule::impair_outbound(&[leaf], Filter::All, BLOCKED) };
        simulation.cluster.inject_fault(Fault::Links(vec![rule]));
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 200_000));
        simulation.wait_until("the leaf has a reachable upstream", 5 * SECOND, |cluster| {
            cluster.get_upstream(leaf) == Some(follower)
        });
        simulation.run_for(SECOND);
        assert!(simulation.cluster.is_open(recipient), "seed = {seed}");
        simulation.finish_run();
    }
}

/// Bug 1632. Jitter makes the learner request the tails of batches that are still arriving.
#[test]
fn jitter_on_a_long_path_does_not_slow_a_transfer() {
    for seed in 0..4 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(5, 3) };
        (parameters.network.delay, parameters.network.jitter) = (10 * MILLISECOND, MILLISECOND);
        parameters.settings.max_datagram_bytes = 8900;
        let mut simulation = Simulation::form_cluster(disable_followers(parameters));
        simulation.run_for(2 * SECOND);
        // The snapshot includes the 4 MB that a paused leaf has not acknowledged.
        let cluster = &mut simulation.cluster;
        let (ring, leaf) = (cluster.list_ring_members(), cluster.list_hosts_with_role(Role::Leaf)[0]);
        let sender = cluster.connect_client(ring[0], "sender").unwrap();
        cluster.inject_fault(Fault::Pause(vec![leaf]));
        (0..40).for_each(|_| assert!(cluster.send_message(sender, Service::Safe, &["g0"], 100_000)));
        simulation.run_for(2 * SECOND);
        simulation.cluster.inject_fault(Fault::Crash(vec![ring[1]]));
        simulation.run_until_trigger(Trigger::Datagram("TransferDown"), 2 * SECOND).expect("a transfer starts");
        simulation.wait_until("the ring is complete", SECOND, |cluster| cluster.get_status(ring[0]).ring.len() == 3);
    }
}

/// Bug 1633. The entries alone would be more than the leaf can read.
#[test]
fn multicast_entries_do_not_reach_a_leaf_with_a_slow_cpu() {
    let mut parameters = disable_followers(Parameters { read_budget: 4, ..build_ring_parameters(4, 3) });
    parameters.tuning.multicast_address = Some(MULTICAST_ADDRESS);
    let mut simulation = Simulation::form_cluster(parameters);
    let cluster = &mut simulation.cluster;
    let (member, leaf) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]);
    let sender = cluster.connect_client(member, "sender").unwrap();
    cluster.inject_fault(Fault::SlowCpu(vec![leaf], 4 * MILLISECOND));
    for _ in 0..300 {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 50_000));
        simulation.run_for(10 * MILLISECOND);
    }
    assert_eq!(simulation.cluster.get_node(member).unwrap().get_counters().suspension_count, 0);
}

/// Bug 994. The shaper passes the first window at once, and then nothing for 4 s.
#[test]
fn burst_passes_an_uplink_shaper_of_125_kbit_s_that_passes_whole_batches() {
    for seed in 0..2 {
        let mut simulation = Simulation::form_cluster(Parameters { seed, ..build_ring_parameters(5, 3) });
        simulation.run_for(2 * SECOND);
        let cluster = &mut simulation.cluster;
        let (member, leaf) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]);
        let [safe_sender, sender] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
        let limit = Impairment::BatchRateLimit { kilobits_per_second: 125, queue_bytes: 128_000 };
        cluster.inject_fault(Fault::Links(vec![LinkRule::impair_outbound(&[leaf], Filter::All, limit)]));
        (0..100).for_each(|_| assert!(cluster.send_message(sender, Service::Agreed, &["empty"], 2000)));
        for _ in 0..800 {
            assert!(simulation.cluster.send_message(safe_sender, Service::Safe, &["g0"], 200));
            simulation.run_for(50 * MILLISECOND);
        }
        assert!(simulation.cluster.is_open(sender) && simulation.cluster.is_flushed(sender), "seed = {seed}");
    }
}

/// Bug 2470. The history of 6 MB has one shard on one daemon, and 32 KiB for each round trip would take 3 s.
#[test]
fn replay_on_a_long_path_has_several_pages_in_flight() {
    let mut parameters = disable_followers(build_ring_parameters(3, 1));
    parameters.network.delay = 8 * MILLISECOND;
    let mut simulation = Simulation::form_cluster(parameters);
    simulation.run_for(SECOND);
    let [member, leaf] = [Role::RingMember, Role::Leaf].map(|role| simulation.cluster.list_hosts_with_role(role)[0]);
    let sender = simulation.cluster.connect_client(member, "sender").unwrap();
    for _ in 0..300 {
        assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g0"], 20_000));
        simulation.run_for(2 * MILLISECOND);
    }
    let reader = simulation.cluster.connect_client(leaf, "reader").unwrap();
    let request = SubscriptionRequest::Subscribe { start: Start::Oldest, targets: vec![Target::Group("g0")] };
    simulation.cluster.request_subscription(reader, &request);
    let start = simulation.cluster.get_time();
    simulation.wait_until("the replay has ended", 10 * SECOND, |cluster| cluster.get_replay_end(reader).is_some());
    let duration = simulation.cluster.get_time() - start;
    assert_eq!(simulation.cluster.get_replay_extent(reader).1, 300);
    assert!(duration < 1500 * MILLISECOND, "the replay took {duration:?}");
    simulation.finish_run();
}

/// Bug 2471. About half of the full pages lack a part. With a timeout for each, the stop takes 2 to 3.5 s.
#[test]
fn handover_of_the_history_repeats_an_incomplete_page_before_its_timeout() {
    for seed in 0..3 {
        let mut parameters = Parameters { seed, ..build_ring_parameters(12, 3) };
        parameters.tuning.replica_count = Some(12);
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.run_for(2 * SECOND);
        let workload = WorkloadParameters::new(24);
        simulation.start_workload(WorkloadParameters { min_payload_bytes: 1000, max_payload_bytes: 3000, ..workload });
        simulation.run_for(SECOND);
        simulation.get_workload_mut().mean_interval *= 100;
        let loss = LinkRule::impair_all(Filter::Kind("History"), Impairment::Loss(0.03));
        simulation.cluster.inject_fault(Fault::Noise(vec![loss]));
        let follower = simulation.cluster.list_hosts_with_role(Role::Replica)[0];
        simulation.cluster.inject_fault(Fault::Stop(vec![follower]));
        simulation.wait_until("the follower has exited", 2 * SECOND, |cluster| cluster.get_node(follower).is_none());
        simulation.finish_run();
    }
}
