//! An active survivor pauses, and loses the datagrams of that time. Bugs 4341 and 4342.

use std::time::Duration;

use super::*;

impl Setup {
    /// Pauses leaf 5 for `duration`, and expects the other survivors to give their notices meanwhile.
    fn pause_last_leaf(&mut self, duration: Duration) {
        let host = self.leaves[5];
        let faults = [Fault::Partition(vec![host]), Fault::Pause(vec![host])];
        let faults = faults.map(|fault| self.simulation.cluster.inject_fault(fault));
        self.simulation.record_late_survivor(host);
        self.simulation.run_for(duration);
        assert!(!self.simulation.cluster.is_open(self.clients[0]) && self.simulation.cluster.is_open(self.clients[5]));
        faults.into_iter().for_each(|fault| self.simulation.cluster.heal_fault(fault));
    }

    fn restart_ring(&mut self) {
        let crash = self.crash_ring();
        self.simulation.cluster.heal_fault(crash);
    }

    /// Sends a safe message that leaf 5 lacks, and pauses that leaf until long after the generation's replacement.
    fn replace_generation_during_pause(&mut self, payload_bytes: usize) {
        assert!(self.simulation.cluster.send_message(self.clients[0], Service::Safe, &["g0"], payload_bytes));
        self.simulation.run_for(15 * MILLISECOND);
        self.restart_ring();
        self.pause_last_leaf(12 * SECOND);
    }
}

/// Bug 4341. The log of leaf 5 has no message for its client when it learns of the replacement.
#[test]
fn paused_survivor_fetches_the_tail_before_it_leaves_a_replaced_generation() {
    for payload_bytes in [100, 100_000] {
        let mut setup = Setup::new();
        setup.block_streams(5..6);
        setup.replace_generation_during_pause(payload_bytes);
        assert_eq!(setup.finish_run(), (vec![1; 6], 6), "payload_bytes = {payload_bytes}");
    }
}

/// Bug 4341. After the first page, the log of leaf 5 has only a released message, and a part of the next.
#[test]
fn paused_survivor_fetches_every_page_after_a_released_message() {
    let mut setup = Setup::new();
    setup.send_message_without_release(5..6);
    setup.replace_generation_during_pause(30_000);
    assert_eq!(setup.finish_run(), (vec![2; 6], 7));
}

/// Bug 4341. As above, but leaf 5 has left the generation before the first page, so its client already waits.
#[test]
fn waiting_client_gets_every_page_after_a_released_message() {
    let mut setup = Setup::new();
    setup.send_message_without_release(5..6);
    assert!(setup.simulation.cluster.send_message(setup.clients[0], Service::Safe, &["g0"], 30_000));
    setup.simulation.run_for(15 * MILLISECOND);
    setup.restart_ring();
    let partition = setup.simulation.cluster.inject_fault(Fault::Partition(vec![setup.leaves[5]]));
    setup.simulation.record_late_survivor(setup.leaves[5]);
    setup.simulation.run_for(6 * SECOND + 300 * MILLISECOND);
    setup.simulation.cluster.heal_fault(partition);
    assert_eq!(setup.finish_run(), (vec![2; 6], 7));
}

/// Bug 4342. The longer pauses outlast both timeouts, and the next generation removes leaf 5 meanwhile.
#[test]
fn survivor_asks_for_the_cut_after_a_pause_during_its_wait() {
    for duration in [4 * SECOND, 8 * SECOND, 20 * SECOND] {
        let mut setup = Setup::new();
        let idle_client = setup.simulation.cluster.connect_client(setup.leaves[5], "idle").unwrap();
        setup.simulation.cluster.join_group(idle_client, "g1");
        setup.simulation.run_for(SECOND);
        setup.block_acknowledgements(4..5);
        setup.send_message(0, "g0");
        setup.restart_ring();
        setup.simulation.wait_until("leaf 5 leaves the generation", 9 * SECOND, |each| !each.is_open(idle_client));
        setup.pause_last_leaf(duration);
        assert_eq!(setup.finish_run(), (vec![1; 6], 6), "duration = {duration:?}");
    }
}
