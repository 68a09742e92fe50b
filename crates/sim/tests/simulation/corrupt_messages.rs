//! A request or an item that changes in a log, a retained item or a buffer reaches no client. The history check compares each
//! delivered payload, and requires every message for each client without a notice.

use ordercast_checker::End;
use ordercast_core::Node;
use ordercast_core::status::{Event, Role};
use ordercast_sim::{DatagramCorruption, Fault, Filter, HostIndex, LinkRule, Simulation, get_host_name};
use ordercast_wire::event::{Member, NoticeReason};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, SECOND, build_ring_parameters};

const HOST_COUNT: usize = 12;
const GROUP: &str = "corrupted";
/// From the start of [`GROUP`] in a message.
const PAYLOAD_OFFSET: isize = GROUP.len() as isize + 5;
const CLIENT_NAME: &str = "client";
/// From the start of [`CLIENT_NAME`] in a message: the start of its sender.
const SENDER_OFFSET: isize = -(Member::FIXED_BYTES as isize);

/// Each host has one connection, whose index is that of the host, in [`GROUP`].
struct Setup {
    simulation: Simulation,
    leaf: HostIndex,
    /// That of `leaf`: a follower, if there are any.
    upstream: HostIndex,
    /// A ring member other than `upstream`.
    member: HostIndex,
}

impl Setup {
    fn start_cluster(replica_count: usize) -> Self {
        let mut parameters = build_ring_parameters(HOST_COUNT, 3);
        (parameters.settings.commit_copies, parameters.tuning.replica_count) = (2, Some(replica_count));
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until_replicated(replica_count);
        for host in 0..HOST_COUNT {
            assert_eq!(simulation.cluster.connect_client(host, CLIENT_NAME), Ok(host));
            simulation.cluster.join_group(host, GROUP);
        }
        simulation.run_for(SECOND);
        let cluster = &simulation.cluster;
        let (ring, leaves) = (cluster.list_ring_members(), cluster.list_hosts_with_role(Role::Leaf));
        let leaf = leaves.into_iter().min_by_key(|&leaf| ring.contains(&cluster.get_upstream(leaf).unwrap())).unwrap();
        let upstream = cluster.get_upstream(leaf).unwrap();
        let member = ring.into_iter().find(|&host| host != upstream).unwrap();
        Self { simulation, leaf, upstream, member }
    }

    fn corrupt_datagram(&mut self, destination: HostIndex, kind: &'static str, pattern: &'static str, offset: isize) {
        let corruption = DatagramCorruption { destination, kind, pattern: pattern.as_bytes(), offset };
        self.simulation.cluster.corrupt_datagram(corruption);
    }

    fn send_messages(&mut self, sender: HostIndex, service: Service, message_count: usize, byte_count: usize) {
        for _ in 0..message_count {
            assert!(self.simulation.cluster.send_message(sender, service, &[GROUP], byte_count));
            self.simulation.run_for(5 * MILLISECOND);
        }
    }

    /// Requires that `host`, and no other, has detected the corruption and given a notice.
    #[track_caller]
    fn finish_run(mut self, host: HostIndex) {
        self.simulation.run_for(SECOND);
        let disconnected = Vec::from_iter((0..HOST_COUNT).filter(|&host| !self.simulation.cluster.is_open(host)));
        let events = self.simulation.finish_run().events;
        let mismatches = events.iter().filter(|each| each.event == Event::ChecksumMismatch).map(|each| each.host);
        assert_eq!([disconnected, mismatches.collect()], [[host]; 2]);
    }
}

#[test]
fn corruption_in_a_stream_buffer_gives_only_its_recipient_a_notice() {
    for (replica_count, service) in [(3, Service::Agreed), (3, Service::Safe), (6, Service::Agreed)] {
        for offset in [0, PAYLOAD_OFFSET] {
            let mut setup = Setup::start_cluster(replica_count);
            let leaf = setup.leaf;
            setup.corrupt_datagram(leaf, "StreamDown", GROUP, offset);
            setup.send_messages(setup.member, service, 3, 200);
            setup.finish_run(leaf);
        }
    }
}

#[test]
fn leaves_of_a_replica_with_a_corrupt_log_get_the_message_from_another() {
    for service in [Service::Agreed, Service::Safe] {
        for offset in [0, PAYLOAD_OFFSET] {
            let mut setup = Setup::start_cluster(3);
            let upstream = setup.upstream;
            setup.corrupt_datagram(upstream, "Entry", GROUP, offset);
            setup.send_messages(setup.member, service, 3, 200);
            setup.finish_run(upstream);
        }
    }
}

#[test]
fn corrupt_retained_item_gives_only_its_recipient_a_notice() {
    for service in [Service::Agreed, Service::Safe] {
        let mut setup = Setup::start_cluster(3);
        let leaf = setup.leaf;
        let pause = setup.simulation.cluster.inject_fault(Fault::Pause(vec![leaf]));
        setup.simulation.run_for(400 * MILLISECOND);
        // More than the stream's window, which has copies from before the corruption.
        setup.send_messages(setup.member, service, 30, 200_000);
        let cluster = &mut setup.simulation.cluster;
        cluster.corrupt_payloads(&cluster.list_ring_members(), Some(leaf));
        cluster.heal_fault(pause);
        setup.finish_run(leaf);
    }
}

/// The pause ends the epoch before the record is ordered, so the follower submits its own copy again.
#[test]
fn corrupt_record_stops_its_upstream_before_it_reaches_the_log() {
    [Service::Agreed, Service::Safe].into_iter().for_each(corrupt_submitted_record);
}

/// The record of an agreed message is a descriptor.
fn corrupt_submitted_record(service: Service) {
    let mut setup = Setup::start_cluster(6);
    let upstream = setup.upstream;
    setup.simulation.cluster.inject_fault(Fault::Pause(vec![setup.member]));
    setup.simulation.run_for(30 * MILLISECOND);
    let rule = LinkRule::impair_outbound(&[upstream], Filter::Kind("FeedUp"), BLOCKED);
    let loss = setup.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    setup.send_messages(setup.leaf, service, 1, 200);
    setup.simulation.cluster.corrupt_payloads(&[upstream], Some(upstream));
    setup.simulation.run_for(100 * MILLISECOND);
    setup.simulation.cluster.heal_fault(loss);
    setup.finish_run(upstream);
}

#[test]
fn corrupt_view_is_not_delivered() {
    // The view's position, its cause and its member.
    for offset in [-18, -2, GROUP.len() as isize + 4] {
        let mut setup = Setup::start_cluster(3);
        let leaf = setup.leaf;
        setup.corrupt_datagram(leaf, "StreamDown", GROUP, offset);
        let connection = setup.simulation.cluster.connect_client(setup.member, "newcomer").unwrap();
        setup.simulation.cluster.join_group(connection, GROUP);
        setup.finish_run(leaf);
    }
}

#[test]
fn message_with_a_corrupt_position_is_not_delivered() {
    for position_byte_index in [0, 3] {
        let mut setup = Setup::start_cluster(3);
        let leaf = setup.leaf;
        setup.corrupt_datagram(leaf, "StreamDown", CLIENT_NAME, SENDER_OFFSET - 8 + position_byte_index);
        setup.send_messages(setup.member, Service::Agreed, 3, 200);
        setup.finish_run(leaf);
    }
}

/// The record's own checksum omits its `origin_seq`, and the sequencer skips a record with an unexpected one.
#[test]
fn entry_with_a_corrupt_origin_seq_is_not_applied() {
    let mut setup = Setup::start_cluster(3);
    let upstream = setup.upstream;
    setup.corrupt_datagram(upstream, "Entry", CLIENT_NAME, SENDER_OFFSET - 16);
    setup.send_messages(setup.member, Service::Agreed, 3, 200);
    setup.finish_run(upstream);
}

#[test]
fn entry_with_a_corrupt_descriptor_is_not_applied() {
    let mut setup = Setup::start_cluster(6);
    let member = setup.member;
    setup.corrupt_datagram(member, "Entry", GROUP, 0);
    let sender = setup.simulation.cluster.list_ring_members().into_iter().find(|&host| host != member).unwrap();
    setup.send_messages(sender, Service::Agreed, 3, 200);
    setup.finish_run(member);
}

#[test]
fn message_whose_group_changes_during_its_backup_gets_no_descriptor() {
    let mut setup = Setup::start_cluster(6);
    let rule = LinkRule::impair_inbound(&[setup.upstream], Filter::Kind("Link"), BLOCKED);
    let loss = setup.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    setup.send_messages(setup.leaf, Service::Agreed, 1, 200);
    setup.simulation.cluster.corrupt_payloads(&[setup.upstream], None);
    setup.simulation.cluster.heal_fault(loss);
    setup.simulation.finish_run();
}

#[test]
fn learner_rejects_a_corrupt_snapshot_and_loads_the_next() {
    let mut simulation = Simulation::form_cluster(build_ring_parameters(3, 3));
    let (learner, cluster) = (simulation.cluster.list_ring_members()[2], &mut simulation.cluster);
    cluster.parameters.allows_malformed_input = true;
    let crash = cluster.inject_fault(Fault::Crash(vec![learner]));
    simulation.run_for(SECOND);
    // A host's name, after its length.
    let corruption = DatagramCorruption { destination: learner, kind: "TransferDown", pattern: b"\x02d0", offset: 1 };
    simulation.cluster.corrupt_datagram(corruption);
    simulation.cluster.heal_fault(crash);
    simulation.run_for(5 * SECOND);
    simulation.wait_until_formed();
    assert_eq!(simulation.cluster.get_node(learner).unwrap().get_counters().malformed_datagram_count, 1);
    simulation.finish_run();
}

/// Each possible upstream loses the destinations of a message that it retains for the paused leaf.
fn omit_retained_message() -> Setup {
    let mut setup = Setup::start_cluster(3);
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(vec![setup.leaf]));
    setup.simulation.run_for(400 * MILLISECOND);
    setup.send_messages(setup.member, Service::Agreed, 30, 200_000);
    for member in setup.simulation.cluster.list_ring_members() {
        setup.simulation.cluster.corrupt_node(member, &[setup.leaf], Node::corrupt_destinations);
    }
    setup.send_messages(setup.member, Service::Agreed, 1, 200);
    setup.simulation.cluster.heal_fault(pause);
    setup.simulation.run_for(2 * SECOND);
    let disconnected = Vec::from_iter((0..HOST_COUNT).filter(|&host| !setup.simulation.cluster.is_open(host)));
    assert_eq!(disconnected, [setup.leaf]);
    setup
}

#[test]
fn omitted_retained_message_causes_a_notice_at_the_resumption() {
    let Setup { simulation, leaf, .. } = omit_retained_message();
    let events = simulation.cluster.events.iter().filter(|each| each.event == Event::UpstreamDivergence);
    assert_eq!(Vec::from_iter(events.map(|each| each.host)), [leaf]);
}

/// Bug 116.
#[test]
#[should_panic(expected = "did not receive, although it was eligible")]
fn notice_precedes_every_message_after_an_omitted_retained_one() {
    omit_retained_message().simulation.finish_run();
}

#[test]
fn corrupt_member_list_is_not_delivered() {
    let mut setup = Setup::start_cluster(3);
    let (leaf, cluster) = (setup.leaf, &mut setup.simulation.cluster);
    cluster.corrupt_node(leaf, &[], |node| node.corrupt_member_list(GROUP));
    let connection = cluster.connect_client(leaf, "newcomer").unwrap();
    cluster.join_group(connection, GROUP);
    setup.finish_run(leaf);
}

#[test]
fn corruption_during_a_stop_is_not_reported_as_a_complete_stop() {
    for kind in ["StreamDown", "Entry"] {
        let mut setup = Setup::start_cluster(3);
        let host = if kind == "Entry" { setup.upstream } else { setup.leaf };
        setup.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        setup.corrupt_datagram(host, kind, GROUP, PAYLOAD_OFFSET);
        setup.send_messages(setup.member, Service::Agreed, 3, 200);
        setup.simulation.run_for(SECOND);
        let report = setup.simulation.finish_run();
        let connection = report.analysis.get_connections().iter().find(|each| each.daemon_name == get_host_name(host));
        assert_eq!(connection.unwrap().end, End::Notice(NoticeReason::DaemonRemoved), "kind = {kind}");
    }
}
