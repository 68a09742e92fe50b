//! After the loss of the whole ring, the survivors deliver the same safe messages behind a marker. Bug 109.

mod drains;
mod exchange;
mod pauses;

use std::ops::Range;

use ordercast_core::Time;
use ordercast_core::status::{Event, Role};
use ordercast_sim::{
    ConnectionIndex, Fault, FaultId, Filter, HostIndex, LinkRule, Parameters, Report, Simulation, TraceLevel, Trigger,
    run_ring_loss,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, Outcome, SECOND, build_parameters};

/// A ring of 3, and 6 leaves with one member of `g0` each.
struct Setup {
    simulation: Simulation,
    start: Time,
    ring: Vec<HostIndex>,
    leaves: Vec<HostIndex>,
    /// By index in `leaves`.
    clients: Vec<ConnectionIndex>,
    blocked_streams: Vec<FaultId>,
}

impl Setup {
    fn new() -> Self {
        Self::with_parameters(|_| {})
    }

    fn with_parameters(configure: impl FnOnce(&mut Parameters)) -> Self {
        let mut parameters = build_parameters(9);
        parameters.settings.ring_size = 3;
        parameters.settings.commit_copies = 2;
        parameters.settings.removal_timeout = 4 * SECOND;
        parameters.tuning.replica_count = Some(3);
        configure(&mut parameters);
        let mut simulation = Simulation::form_cluster(parameters);
        let cluster = &mut simulation.cluster;
        let (start, ring, leaves) =
            (cluster.get_time(), cluster.list_ring_members(), cluster.list_hosts_with_role(Role::Leaf));
        let clients = Vec::from_iter(leaves.iter().map(|&host| cluster.connect_client(host, "member").unwrap()));
        clients.iter().for_each(|&client| cluster.join_group(client, "g0"));
        simulation.run_for(SECOND);
        Self { simulation, start, ring, leaves, clients, blocked_streams: Vec::new() }
    }

    /// The leaves at `indexes` get no further item of this generation.
    fn block_streams(&mut self, indexes: Range<usize>) {
        let rule = LinkRule::impair_inbound(&self.leaves[indexes], Filter::Kind("StreamDown"), BLOCKED);
        self.blocked_streams.push(self.simulation.cluster.inject_fault(Fault::Noise(vec![rule])));
    }

    /// The leaves at `indexes` acknowledge no further item, until the fault is healed.
    fn block_acknowledgements(&mut self, indexes: Range<usize>) -> FaultId {
        let rule = LinkRule::impair_outbound(&self.leaves[indexes], Filter::Kind("StreamUp"), BLOCKED);
        self.blocked_streams.push(self.simulation.cluster.inject_fault(Fault::Noise(vec![rule])));
        self.blocked_streams[self.blocked_streams.len() - 1]
    }

    /// Sends a safe message from the leaf at `index`, and runs for less than any silence limit.
    fn send_message(&mut self, index: usize, group: &str) {
        assert!(self.simulation.cluster.send_message(self.clients[index], Service::Safe, &[group], 100));
        self.simulation.run_for(15 * MILLISECOND);
    }

    fn crash_ring(&mut self) -> FaultId {
        let fault = self.simulation.cluster.inject_fault(Fault::PowerLoss(self.ring.clone()));
        self.blocked_streams.drain(..).for_each(|fault| self.simulation.cluster.heal_fault(fault));
        fault
    }

    /// Returns the number of messages that each of `clients` has received, and the number of all in tails.
    fn finish_run(mut self) -> (Vec<usize>, u64) {
        let clients = self.clients;
        let have_ended = |cluster: &ordercast_sim::Cluster| clients.iter().all(|&client| !cluster.is_open(client));
        self.simulation.wait_until("every client has its notice", 9 * SECOND, have_ended);
        let outcome = Outcome { report: self.simulation.finish_run(), start: self.start };
        let deliveries = outcome.list_deliveries();
        let count_messages =
            |&client: &usize| deliveries.iter().filter(|(sample, _)| sample.recipient_index == client).count();
        (clients.iter().map(count_messages).collect(), outcome.report.analysis.summary.tail_delivery_count)
    }
}

/// Every leaf holds one message of `g0`, which the ring has not released.
fn start_with_held_message() -> Setup {
    let mut setup = Setup::new();
    setup.block_acknowledgements(5..6);
    setup.send_message(0, "g0");
    setup
}

#[test]
fn tail_ends_with_the_last_message_that_every_survivor_holds() {
    let mut setup = start_with_held_message();
    setup.block_streams(2..3);
    setup.send_message(0, "g0");
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![1; 6], 6));
}

/// The restarted daemons found a generation with the first survivor that leaves its own.
#[test]
fn cut_waits_for_the_survivors_that_time_out_later() {
    let mut setup = start_with_held_message();
    setup.block_streams(2..3);
    setup.send_message(0, "g0");
    let crash = setup.crash_ring();
    setup.simulation.cluster.heal_fault(crash);
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(setup.leaves[2..].to_vec()));
    setup.simulation.run_for(900 * MILLISECOND);
    setup.simulation.cluster.heal_fault(pause);
    assert_eq!(setup.finish_run(), (vec![1; 6], 6));
}

#[test]
fn client_without_the_capability_gets_only_its_notice() {
    let mut setup = start_with_held_message();
    setup.simulation.cluster.disable_tail(setup.clients[1]);
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![1, 0, 1, 1, 1, 1], 5));
}

#[test]
fn survivors_without_a_majority_deliver_no_unreleased_message() {
    let mut setup = start_with_held_message();
    setup.crash_ring();
    setup.simulation.cluster.inject_fault(Fault::PowerLoss(setup.leaves[..2].to_vec()));
    assert_eq!(setup.finish_run(), (vec![0; 6], 0));
}

#[test]
fn client_that_closes_during_the_vote_leaves_its_key_to_a_new_connection() {
    let mut setup = start_with_held_message();
    setup.crash_ring();
    setup.simulation.run_for(4 * SECOND + 700 * MILLISECOND);
    assert!(setup.simulation.cluster.is_open(setup.clients[1]));
    setup.simulation.cluster.close_connection(setup.clients[1]);
    let successor = setup.simulation.cluster.connect_client(setup.leaves[1], "member").unwrap();
    setup.simulation.run_for(3 * SECOND);
    assert!(setup.simulation.cluster.is_open(successor));
    assert_eq!(setup.finish_run(), (vec![1, 0, 1, 1, 1, 1], 5));
}

/// Bug 2715. The daemon compares each claim with this limit.
#[test]
fn daemon_denies_no_valid_lease_while_a_client_waits_for_its_tail() {
    let mut setup = start_with_held_message();
    let (host, lease) = (setup.leaves[1], setup.simulation.cluster.parameters.tuning.max_lease);
    setup.crash_ring();
    while setup.simulation.cluster.is_open(setup.clients[1]) {
        assert!(setup.simulation.cluster.get_node(host).unwrap().get_max_lease() >= lease);
        setup.simulation.run_for(MILLISECOND);
    }
    assert_eq!(setup.finish_run(), (vec![1; 6], 6));
}

/// Bug 4002. The stops begin before and after the daemons leave their generation.
#[test]
fn stopping_daemon_delivers_its_tail_before_it_exits() {
    for delay in [SECOND, 4 * SECOND + 500 * MILLISECOND] {
        let mut setup = start_with_held_message();
        let (crash, host) = (setup.crash_ring(), setup.leaves[1]);
        setup.simulation.cluster.heal_fault(crash);
        setup.simulation.run_for(delay);
        assert!(setup.simulation.cluster.is_open(setup.clients[1]));
        setup.simulation.cluster.inject_fault(Fault::Stop(vec![host]));
        setup.simulation.wait_until("the daemon exits", 8 * SECOND - delay, |cluster| cluster.get_node(host).is_none());
        assert_eq!(setup.finish_run(), (vec![1; 6], 6), "delay = {delay:?}");
    }
}

/// Bug 4001. A stop reports the increase of this counter since its start.
#[test]
fn requests_of_a_waiting_client_count_as_discarded_at_its_notice() {
    let mut setup = start_with_held_message();
    let (host, client) = (setup.leaves[1], setup.clients[1]);
    setup.crash_ring();
    setup.send_message(1, "g0");
    setup.simulation.run_for(4 * SECOND + 500 * MILLISECOND);
    setup.send_message(1, "g0");
    assert_eq!(setup.simulation.cluster.get_node(host).unwrap().get_counters().discarded_request_count, 0);
    setup.simulation.wait_until("the client has its notice", 4 * SECOND, |cluster| !cluster.is_open(client));
    assert_eq!(setup.simulation.cluster.get_node(host).unwrap().get_counters().discarded_request_count, 2);
    setup.finish_run();
}

/// The suspended leaf does not know of its suspension, and holds less than the ring has released.
#[test]
fn suspended_daemon_does_not_lower_the_cut() {
    let mut setup = Setup::new();
    setup.block_streams(5..6);
    setup.send_message(0, "g0");
    setup.simulation.run_for(SECOND);
    assert!(setup.simulation.cluster.get_status(setup.leaves[0]).daemons.iter().any(|daemon| daemon.is_suspended));
    setup.block_acknowledgements(4..5);
    setup.send_message(0, "g0");
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![2, 2, 2, 2, 2, 0], 5));
}

/// No survivor would know of the suspension, so the suspended leaf would lower the cut below the release.
#[test]
fn release_waits_until_the_active_daemons_know_of_a_suspension() {
    let mut setup = Setup::new();
    let observer = setup.simulation.cluster.connect_client(setup.ring[0], "observer").unwrap();
    setup.simulation.cluster.join_group(observer, "g0");
    setup.simulation.run_for(SECOND);
    setup.block_streams(5..6);
    setup.send_message(0, "g0");
    let is_suspension = |event: &Event| matches!(event, Event::Suspension { .. });
    setup.simulation.run_for(40 * MILLISECOND);
    setup.block_streams(0..5);
    setup.simulation.run_until_trigger(Trigger::Event(is_suspension), SECOND).expect("a leaf is suspended");
    setup.simulation.run_for(5 * MILLISECOND);
    let lost_at = setup.simulation.cluster.get_time();
    setup.simulation.expect_safe_agreement(lost_at, &setup.leaves[..5]);
    setup.crash_ring();
    setup.finish_run();
}

/// The ring suspends every leaf, and returns in time to vote. Only its members hold their own message.
#[test]
fn ring_that_was_cut_off_does_not_raise_the_cut() {
    let mut setup = Setup::new();
    let sender = setup.simulation.cluster.connect_client(setup.ring[0], "sender").unwrap();
    setup.simulation.cluster.join_group(sender, "g0");
    setup.simulation.run_for(SECOND);
    setup.clients.push(sender);
    // The first message is released, but leaf 1 gets only its payload.
    let acknowledgement_loss = setup.block_acknowledgements(5..6);
    setup.send_message(0, "g0");
    setup.block_streams(1..2);
    setup.simulation.cluster.heal_fault(acknowledgement_loss);
    setup.simulation.run_for(40 * MILLISECOND);
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(setup.ring.clone()));
    setup.blocked_streams.drain(..).for_each(|fault| setup.simulation.cluster.heal_fault(fault));
    setup.send_message(6, "g0");
    setup.simulation.run_for(4 * SECOND + 400 * MILLISECOND);
    setup.simulation.cluster.heal_fault(partition);
    assert_eq!(setup.finish_run(), (vec![1; 7], 1));
}

/// A daemon without a member gets no release, and keeps the payload until the next one.
#[test]
fn tail_has_no_message_from_before_a_join() {
    let mut setup = Setup::new();
    setup.simulation.cluster.join_group(setup.clients[0], "g1");
    setup.send_message(0, "g1");
    setup.simulation.cluster.join_group(setup.clients[1], "g1");
    setup.simulation.run_for(15 * MILLISECOND);
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![1, 0, 0, 0, 0, 0], 0));
}

#[test]
fn tail_has_no_message_that_the_removal_of_its_origin_has_discarded() {
    let mut setup = Setup::new();
    // After a later suspension, the admission of the origin's next process would wait for a release.
    let pause = setup.simulation.cluster.inject_fault(Fault::Pause(vec![setup.leaves[1]]));
    setup.simulation.run_for(400 * MILLISECOND);
    setup.simulation.cluster.heal_fault(pause);
    setup.simulation.run_for(10 * MILLISECOND);
    setup.block_acknowledgements(5..6);
    setup.send_message(0, "g0");
    setup.send_message(1, "g0");
    setup.simulation.cluster.restart_daemons(&setup.leaves[1..2]);
    let is_removal = |event: &Event| matches!(event, Event::Removal { .. });
    setup.simulation.run_until_trigger(Trigger::Event(is_removal), SECOND).expect("the origin is removed");
    setup.send_message(0, "g0");
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![2, 0, 2, 2, 2, 2], 10));
}

#[test]
fn tail_has_no_message_of_an_election() {
    let mut setup = Setup::new();
    setup.simulation.cluster.join_group(setup.clients[1], "leader#election");
    setup.simulation.run_for(15 * MILLISECOND);
    setup.block_acknowledgements(5..6);
    setup.send_message(1, "leader#election");
    setup.send_message(0, "g0");
    setup.crash_ring();
    assert_eq!(setup.finish_run(), (vec![1; 6], 6));
}

fn count_tail_deliveries(seeds: impl Iterator<Item = u64>) -> u64 {
    let count_deliveries = |report: Report| report.analysis.summary.tail_delivery_count;
    seeds.map(|seed| count_deliveries(run_ring_loss(seed, TraceLevel::Off))).sum()
}

#[test]
fn random_ring_losses_without_followers_keep_safe_messages_uniform() {
    assert!(count_tail_deliveries((0..40).step_by(2)) > 0);
}

#[test]
fn random_ring_losses_with_followers_keep_safe_messages_uniform() {
    assert!(count_tail_deliveries((1..40).step_by(2)) > 0);
}

/// Returns the result of [`Setup::finish_run`] after a seventh client's join between a payload and its release.
fn run_join_behind_held_message(is_view_lost: bool) -> (Vec<usize>, u64) {
    let mut setup = start_with_held_message();
    let joiner = setup.simulation.cluster.connect_client(setup.leaves[2], "joiner").unwrap();
    setup.clients.push(joiner);
    setup.simulation.cluster.join_group(joiner, "other");
    setup.simulation.run_for(15 * MILLISECOND);
    if is_view_lost {
        setup.block_streams(2..3);
    }
    setup.simulation.cluster.join_group(joiner, "g0");
    setup.simulation.run_for(15 * MILLISECOND);
    setup.crash_ring();
    setup.finish_run()
}

/// The open rest of bug 4520.
#[test]
#[should_panic(expected = "the tail omitted a member")]
fn tail_reaches_a_member_whose_daemon_lacks_its_join_view() {
    assert_eq!(run_join_behind_held_message(false), (vec![1; 7], 7));
    assert_eq!(run_join_behind_held_message(true), (vec![1; 7], 7), "the tail omitted a member");
}
