//! A cluster with followers, a sender and a recipient, and the operations that the tests of this directory share.

use std::collections::BTreeSet;
use std::time::Duration;

use ordercast_checker::Sample;
use ordercast_core::Time;
use ordercast_core::status::{Counters, Event, Role};
use ordercast_sim::{
    ConnectionIndex, Fault, FaultId, Filter, HostIndex, Impairment, LinkRule, Parameters, Simulation, get_host_name,
};
use ordercast_wire::request::Service;

use crate::support::{BLOCKED, MILLISECOND, Outcome, SECOND, build_ring_parameters, get_wait};

pub const GROUP: &str = "g0";
pub const LINK: Filter = Filter::Kind("Link");
pub const MICROSECOND: Duration = Duration::from_micros(1);
pub const COMMIT_COPIES: usize = 3;
pub const REPLICA_COUNT: usize = 12;
/// Longer than the suspension of a silent daemon takes.
pub const SUSPENSION_TIME: Duration = Duration::from_millis(400);

/// Returns 3 ring members, 9 followers in 3 holder groups, and 12 leaves.
pub fn build_replica_parameters() -> Parameters {
    let mut parameters = build_ring_parameters(24, 3);
    parameters.settings.commit_copies = COMMIT_COPIES;
    parameters.tuning.replica_count = Some(REPLICA_COUNT);
    parameters
}

pub fn build_delay(delay: Duration) -> Impairment {
    Impairment::Delay { probability: 1.0, min: delay, max: delay }
}

/// A connection, with its host and the replica that served that host when it connected.
#[derive(Clone, Copy)]
pub struct Client {
    pub connection: ConnectionIndex,
    pub host: HostIndex,
    pub upstream: HostIndex,
}

/// The roles are those before any fault.
pub struct ReplicaCluster {
    pub simulation: Simulation,
    pub ring: Vec<HostIndex>,
    pub followers: Vec<HostIndex>,
    pub leaves: Vec<HostIndex>,
    /// On a leaf, and in no group.
    pub sender: Client,
    /// The replicas that hold the payloads of `sender`, starting with its upstream.
    pub holders: Vec<HostIndex>,
    start: Time,
}

impl ReplicaCluster {
    pub fn start_default() -> Self {
        Self::start_cluster(Simulation::new(build_replica_parameters()))
    }

    /// No daemon of `simulation` runs yet.
    pub fn start_cluster(mut simulation: Simulation) -> Self {
        let parameters = simulation.cluster.parameters.clone();
        simulation.start_cluster(parameters.host_count);
        simulation.wait_until_replicated(parameters.tuning.replica_count.expect("the test sets replica_count"));
        // The generation's first wait ends, and the paths no longer count as new.
        simulation.run_for(SECOND);
        let [followers, leaves] = [Role::Replica, Role::Leaf].map(|role| simulation.cluster.list_hosts_with_role(role));
        let sender = connect_client(&mut simulation, leaves[0], "sender");
        let (ring, start) = (simulation.cluster.list_ring_members(), simulation.cluster.get_time());
        let mut cluster = Self { simulation, ring, followers, leaves, sender, holders: Vec::new(), start };
        cluster.holders = cluster.find_holders(sender);
        cluster
    }

    /// Sends a message without a recipient, which only its holders store.
    pub fn find_holders(&mut self, sender: Client) -> Vec<HostIndex> {
        assert!(self.simulation.cluster.send_message(sender.connection, Service::Agreed, &["empty"], 1000));
        let mut holders = BTreeSet::new();
        for _ in 0..100 {
            self.simulation.run_for(100 * MICROSECOND);
            holders.extend(self.simulation.cluster.list_payload_hosts());
        }
        self.wait_until_freed();
        assert_eq!(holders.len(), self.simulation.cluster.parameters.settings.commit_copies, "holders = {holders:?}");
        assert!(holders.remove(&sender.upstream), "the upstream d{} is no holder", sender.upstream);
        [sender.upstream].into_iter().chain(holders).collect()
    }

    pub fn connect_client(&mut self, host: HostIndex, name: &str) -> Client {
        connect_client(&mut self.simulation, host, name)
    }

    /// Connects a member of [`GROUP`].
    pub fn add_recipient(&mut self, host: HostIndex) -> Client {
        let recipient = self.connect_client(host, "recipient");
        self.simulation.cluster.join_group(recipient.connection, GROUP);
        self.wait_until_ordered(recipient);
        self.simulation.run_for(30 * MILLISECOND);
        recipient
    }

    /// Returns the leaves whose upstreams are no `holders`.
    pub fn list_remote_leaves(&self) -> Vec<HostIndex> {
        let is_remote = |&leaf: &HostIndex| {
            self.simulation.cluster.get_upstream(leaf).is_some_and(|upstream| !self.holders.contains(&upstream))
        };
        self.leaves.iter().copied().filter(is_remote).collect()
    }

    /// Connects a member of [`GROUP`] whose upstream gets the payloads of `sender` only by a push or a fetch.
    pub fn add_remote_recipient(&mut self) -> Client {
        self.add_recipient(self.list_remote_leaves()[0])
    }

    /// Sends to [`GROUP`] from `sender`.
    pub fn send_message(&mut self, service: Service, byte_count: usize) {
        assert!(self.simulation.cluster.send_message(self.sender.connection, service, &[GROUP], byte_count));
    }

    pub fn send_agreed_messages(&mut self, message_count: usize, byte_count: usize) {
        (0..message_count).for_each(|_| self.send_message(Service::Agreed, byte_count));
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.simulation.run_for(duration);
    }

    pub fn inject_fault(&mut self, fault: Fault) -> FaultId {
        self.simulation.cluster.inject_fault(fault)
    }

    pub fn heal_fault(&mut self, fault: FaultId) {
        self.simulation.cluster.heal_fault(fault);
    }

    /// The history check excuses no notice because of this impairment.
    pub fn impair_links(&mut self, rule: LinkRule) -> FaultId {
        self.inject_fault(Fault::Noise(vec![rule]))
    }

    /// Drops the pushes and the answers to fetches that are sent to `replicas`.
    pub fn block_payloads(&mut self, replicas: &[HostIndex]) -> FaultId {
        self.impair_links(LinkRule::impair_inbound(replicas, LINK, BLOCKED))
    }

    pub fn wait_until_ordered(&mut self, client: Client) -> Duration {
        let goal = "the client's requests are ordered";
        self.simulation.wait_until(goal, 8 * SECOND, |cluster| cluster.get_unconfirmed_count(client.connection) == 0)
    }

    pub fn wait_until_freed(&mut self) {
        self.simulation
            .wait_until("no payload is stored", 2 * SECOND, |cluster| cluster.list_payload_hosts().is_empty());
    }

    pub fn get_counters(&self, host: HostIndex) -> Counters {
        self.simulation.cluster.get_node(host).expect("the host has a process").get_counters()
    }

    /// Drains the cluster with its present faults, and checks the history.
    pub fn finish_without_healing(self) -> Outcome {
        Outcome { report: self.simulation.finish_without_healing(), start: self.start }
    }

    pub fn finish_run(mut self) -> Outcome {
        self.simulation.cluster.heal_all_faults();
        self.finish_without_healing()
    }
}

fn connect_client(simulation: &mut Simulation, host: HostIndex, name: &str) -> Client {
    let connection = simulation.cluster.connect_client(host, name).expect("an active daemon accepts clients");
    Client { connection, host, upstream: simulation.cluster.get_upstream(host).unwrap_or(host) }
}

/// Returns the wait of each message from `sender` that `recipient` has received.
pub fn list_waits(outcome: &Outcome, sender: Client, recipient: Client) -> Vec<Duration> {
    let samples = outcome.list_deliveries().into_iter().map(|(sample, _)| sample);
    let is_selected = |sample: &Sample| {
        let connections = outcome.report.analysis.get_connections();
        [(sample.sender_index, sender), (sample.recipient_index, recipient)].iter().all(|(index, client)| {
            connections[*index].daemon_name == get_host_name(client.host)
                && !connections[*index].client_name.contains("probe")
        })
    };
    samples.filter(is_selected).map(|sample| get_wait(&sample)).collect()
}

#[track_caller]
pub fn assert_delivery_count(outcome: &Outcome, sender: Client, recipient: Client, expected_count: usize) {
    assert_eq!(list_waits(outcome, sender, recipient).len(), expected_count, "deliveries on d{}", recipient.host);
}

/// Asserts that no daemon was suspended or demoted, and that the ring has not changed.
#[track_caller]
pub fn assert_stable_roles(outcome: &Outcome) {
    let is_change =
        |event: &Event| matches!(event, Event::Suspension { .. } | Event::Demotion { .. } | Event::Reformation { .. });
    let change = outcome.list_events().find(|reported| is_change(&reported.event));
    assert!(change.is_none(), "a role has changed: {change:?}");
}
