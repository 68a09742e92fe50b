//! What a hypervisor can do to a host: restore a memory snapshot, or omit a pause from its clock.

use std::time::Duration;

use ordercast_core::Time;
use ordercast_wire::request::{Content, Request, Service};

use crate::process::Process;
use crate::{Cluster, ConnectionIndex, Fault, HostIndex, Simulation};

pub struct Snapshot {
    host: HostIndex,
    process: Process,
    taken_at: Time,
    /// The host's clients are part of the snapshot, so the history omits what happens to them until the restore.
    connections: Vec<ConnectionIndex>,
}

impl Simulation {
    /// Returns the result of `build_simulation`, and a snapshot of the host that it selects. A node cannot be cloned,
    /// so the snapshot comes from a second, identical run. The host's clients must have no unconfirmed request.
    pub fn take_snapshot(build_simulation: impl Fn() -> (Self, HostIndex)) -> (Self, Snapshot) {
        let ((mut simulation, host), (mut copy, _)) = (build_simulation(), build_simulation());
        let cluster = &mut simulation.cluster;
        assert_eq!(cluster.transport.digest, copy.cluster.transport.digest, "build_simulation is not deterministic");
        let process = copy.cluster.hosts[host].process.take().expect("the host has a process");
        let connections = cluster.clients.list_open_connections(host);
        for &index in &connections {
            assert!(cluster.is_flushed(index), "c{index} has an unconfirmed request");
            cluster.clients.connections[index].is_unrecorded = true;
        }
        let taken_at = cluster.now;
        (simulation, Snapshot { host, process, taken_at, connections })
    }
}

impl Cluster {
    /// Sends a message to the group `unrecorded`, on a connection that a later restore returns to its earlier state.
    /// The history omits it, so no client may receive it.
    pub fn send_unrecorded_message(&mut self, sender: ConnectionIndex, payload: &[u8]) {
        let mut encoded = Vec::new();
        Content::write(&mut encoded, Service::Agreed, &["unrecorded"], payload);
        let request = Request::Send(Content::decode(&encoded).expect("the content is within the limits"));
        let connection = &mut self.clients.connections[sender];
        assert!(connection.is_unrecorded, "c{sender} is not part of a snapshot");
        connection.unconfirmed.push_back((request.get_cost_bytes(), self.now));
        let host = connection.host;
        let process = self.hosts[host].process.as_mut().expect("the host has a process");
        process.node.submit_request(connection.key, request).expect("only a join can fail");
        self.schedule_wakeup(host, self.now);
    }

    /// Lets the node's clock omit `duration`, which the paused `host` has just spent. With `is_wall_clock_corrected`, the
    /// node learns of it from another clock.
    pub fn omit_pause(&mut self, host: HostIndex, duration: Duration, is_wall_clock_corrected: bool) {
        let process = self.hosts[host].process.as_mut().expect("the host has a process");
        process.omit_time(duration);
        if is_wall_clock_corrected {
            process.node.record_omitted_time(duration);
        }
    }
}

impl Simulation {
    /// Ends the host's process, and after `downtime` continues the one in `snapshot`, with its clock and its clients.
    pub fn restore_snapshot(&mut self, snapshot: Snapshot, downtime: Duration) {
        let Snapshot { host, mut process, taken_at, connections } = snapshot;
        let crash = self.cluster.inject_fault(Fault::PowerLoss(vec![host]));
        self.cluster.faults.last_mut().expect("inject_fault has added a record").is_restore = true;
        self.run_for(downtime);
        let cluster = &mut self.cluster;
        process.omit_time(cluster.now - taken_at);
        (process.wake_time, process.deferral, process.is_restored) = (Time::NEVER, Default::default(), true);
        cluster.hosts[host].process = Some(process);
        cluster.heal_fault(crash);
        for index in connections {
            let connection = &mut cluster.clients.connections[index];
            connection.is_unrecorded = false;
            connection.unconfirmed.clear();
            connection.ordered.clear();
        }
        cluster.schedule_wakeup(host, cluster.now);
    }
}
