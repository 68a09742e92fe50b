//! A leaf whose host stalls repeatedly gets the whole backlog of each stall when it next runs.

use std::time::Duration;

use ordercast_core::status::Role;
use ordercast_sim::{Fault, Simulation, StallPattern};
use ordercast_wire::request::Service;

use crate::support::{MILLISECOND, Outcome, SECOND, build_ring_parameters, disable_followers};

/// Shorter than the silence limit.
const STALL_TIME: Duration = Duration::from_millis(70);

/// The stream has 4 MB/s, and the leaf runs for less than a round trip between two stalls.
#[test]
fn repeated_stalls_do_not_add_up() {
    for service in [Service::Agreed, Service::Safe] {
        let mut parameters = disable_followers(build_ring_parameters(5, 3));
        parameters.network.delay = MILLISECOND;
        let mut simulation = Simulation::form_cluster(parameters);
        let cluster = &mut simulation.cluster;
        let (member, leaf) = (cluster.list_ring_members()[0], cluster.list_hosts_with_role(Role::Leaf)[0]);
        let [sender, recipient] = [member, leaf].map(|host| cluster.connect_client(host, "client").unwrap());
        cluster.join_group(recipient, "g");
        simulation.run_for(SECOND);
        let send_messages = |simulation: &mut Simulation, duration_ms| {
            for _ in 0..duration_ms {
                assert!(simulation.cluster.send_message(sender, Service::Agreed, &["g"], 4000));
                assert!(simulation.cluster.send_message(sender, service, &["g"], 10));
                simulation.run_for(MILLISECOND);
            }
        };
        send_messages(&mut simulation, 500);
        let pattern = StallPattern { run_time: MILLISECOND..=MILLISECOND, stall_time: STALL_TIME..=STALL_TIME };
        let start = simulation.cluster.get_time();
        simulation.cluster.inject_fault(Fault::Stalls(vec![leaf], pattern));
        send_messages(&mut simulation, 400);
        let outcome = Outcome { report: simulation.finish_run(), start };
        assert_eq!(outcome.count_suspensions(), 0);
        // A safe message waits for the leaf with its payload, and again with its release.
        let stall_count = if service == Service::Safe { 2 } else { 1 };
        outcome.assert_max_wait(&[], stall_count * STALL_TIME + 25 * MILLISECOND);
    }
}
