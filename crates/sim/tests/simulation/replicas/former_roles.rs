//! A daemon that has lost a role causes no further traffic for it, which could fill a slow downlink (bug 1622).

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Filter, LinkRule, Trigger};

use super::setup::{LINK, ReplicaCluster};
use crate::support::{BLOCKED, LoadedCluster, MILLISECOND, SECOND, build_ring_parameters};

/// Neither applies the record that demotes the other.
#[test]
fn followers_that_are_demoted_together_discard_their_backlogs() {
    const PAYLOAD_BYTES: usize = 500_000;
    let mut cluster = ReplicaCluster::start_default();
    let hosts = [cluster.holders[0], cluster.holders[1]];
    let link_loss = cluster.impair_links(LinkRule::impair_pair(hosts[0], hosts[1], LINK, BLOCKED));
    cluster.send_agreed_messages(1, PAYLOAD_BYTES);
    cluster.wait_until_ordered(cluster.sender);
    for kind in ["FeedDown", "TransferDown"] {
        cluster.impair_links(LinkRule::impair_inbound(&hosts, Filter::Kind(kind), BLOCKED));
    }
    cluster.simulation.wait_until("both followers are leaves", 2 * SECOND, |cluster| {
        hosts.iter().all(|&host| cluster.get_status(host).role == Role::Leaf)
    });
    let initial_bytes = cluster.simulation.cluster.get_link_usage(hosts[0]).sent_bytes;
    cluster.heal_fault(link_loss);
    cluster.run_for(2 * SECOND);
    let sent_bytes = cluster.simulation.cluster.get_link_usage(hosts[0]).sent_bytes - initial_bytes;
    assert!(sent_bytes < PAYLOAD_BYTES as u64 / 5, "sent_bytes = {sent_bytes}");
    cluster.finish_run().assert_no_disconnect();
}

#[test]
fn learner_requests_no_entries_after_its_transfer_has_ended() {
    let mut loaded = LoadedCluster::start_default(build_ring_parameters(4, 3));
    let (member, learner, simulation) = (loaded.ring[1], loaded.leaves[0], &mut loaded.simulation);
    let block_kind = |kind| Fault::Noise(vec![LinkRule::impair_inbound(&[learner], Filter::Kind(kind), BLOCKED)]);
    simulation.cluster.inject_fault(block_kind("Entry"));
    simulation.cluster.inject_fault(Fault::Crash(vec![member]));
    let find_requester = |simulation: &mut ordercast_sim::Simulation| {
        simulation.run_until_trigger(Trigger::Datagram("RepairRequest"), SECOND).map(|[source, _]| source)
    };
    simulation.run_for(SECOND);
    assert_eq!(find_requester(simulation), Some(learner));
    simulation.cluster.inject_fault(block_kind("TransferDown"));
    simulation.run_for(1100 * MILLISECOND);
    assert_eq!(find_requester(simulation), None);
    loaded.finish_run().assert_only_affected(&[member, learner]);
}
