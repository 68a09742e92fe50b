//! The rows of the manual's table of failures that `alerts.rs` lacks, as a real Prometheus shows them.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use ordercast::{Connection, Service};
use ordercast_daemon::admin::{Direction, PeerFilter, Query, Role, ShaperRule};

use crate::alerts::{connect_member, pause_daemon};
use crate::snapshots::restore_snapshot;
use crate::support::{Process, Prometheus, TIMEOUT, TestCluster, build_command, select_daemons, wait_until};

/// Each daemon keeps its metrics port through a restart. No other test binds that IP address.
fn start_cluster(daemon_count: usize, settings: &[&str]) -> Option<(TestCluster, Prometheus)> {
    Prometheus::is_installed().then_some(())?;
    let common_settings = ["ring_size=3", "suspicion_timeout_ms=200", "metrics_address='127.0.79.1:0'"];
    let cluster = TestCluster::start(daemon_count, &[&common_settings, settings].concat());
    for index in 0..daemon_count {
        let address = cluster.query_status(index).unwrap().metrics_address.unwrap();
        cluster.edit_config(index, |config| config.metrics_address = Some(address.to_string()));
    }
    let prometheus = Prometheus::start(&cluster);
    prometheus.wait_for_healthy_cluster(daemon_count);
    Some((cluster, prometheus))
}

fn format_instance(cluster: &TestCluster, index: usize) -> String {
    format!("instance='{}'", cluster.read_config(index).metrics_address.unwrap())
}

/// Counts the evaluations in which the alert has fired with `labels`.
fn format_alert(name: &str, labels: &str) -> String {
    format!("count_over_time(ALERTS{{alertname='Ordercast{name}', alertstate='firing', {labels}}}[1h])")
}

/// Runs `body` while each of `senders` attempts a burst of agreed messages every 5 ms.
fn run_with_traffic(senders: Vec<Connection>, burst_count: usize, body: impl FnOnce()) {
    struct StopGuard<'a>(&'a AtomicBool);
    impl Drop for StopGuard<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::Relaxed);
        }
    }
    let is_done = &AtomicBool::new(false);
    thread::scope(|scope| {
        let _guard = StopGuard(is_done);
        for mut sender in senders {
            scope.spawn(move || {
                while !is_done.load(Ordering::Relaxed) {
                    (0..burst_count).for_each(|_| _ = sender.send(Service::Agreed, &["unused"], &[0; 3000]));
                    sleep(Duration::from_millis(5));
                }
            });
        }
        body();
    });
}

#[test]
fn pause_shows_in_each_role() {
    let Some((mut cluster, prometheus)) = start_cluster(7, &["replica_count=5"]) else { return };
    let mut paused_indices = Vec::new();
    for (role, counter) in
        [(Role::Leaf, "suspensions"), (Role::Replica, "suspensions"), (Role::RingMember, "reformations")]
    {
        let index = select_daemons(&cluster, role, 1, &paused_indices)[0];
        paused_indices.push(index);
        let _member = connect_member(&cluster, index, "member");
        let alert = format_alert("DaemonLags", &format_instance(&cluster, index));
        prometheus.expect_increases(&[&alert, &format!("max(ordercast_{counter}_total)")], || {
            pause_daemon(&mut cluster, index, Duration::from_secs(2));
        });
    }
}

#[test]
fn loss_shows_on_a_leaf_and_on_a_follower() {
    let Some((cluster, prometheus)) = start_cluster(7, &["replica_count=5", "shaper.loss_percent=0"]) else { return };
    let indices = [Role::Leaf, Role::Replica].map(|role| select_daemons(&cluster, role, 1, &[])[0]);
    let instances = indices.map(|index| format_instance(&cluster, index));
    let [leaf_alert, follower_alert] = instances.each_ref().map(|instance| format_alert("PacketLoss", instance));
    let demotion = format!("max_over_time((1 - ordercast_replica{{{}}})[1m:250ms])", instances[1]);
    run_with_traffic(indices.map(|index| connect_member(&cluster, index, "sender")).into(), 1, || {
        prometheus.expect_increases(&[&leaf_alert, &follower_alert, &demotion], || {
            let rule = ShaperRule { direction: Direction::Both, peers: PeerFilter::All, loss_percent: 20.0 };
            for index in indices {
                cluster.query_daemon(index, &Query::SetShaperRules(vec![rule.clone()])).unwrap();
            }
        });
    });
}

#[test]
fn overload_and_a_path_that_drops_full_datagrams_show() {
    let settings = ["limits.send_buffer_bytes=65536", "tuning.segmentation_offload=false"];
    let Some((mut cluster, prometheus)) = start_cluster(4, &settings) else { return };
    let index = select_daemons(&cluster, Role::Leaf, 1, &[])[0];
    let limit_path = cluster.directory.path().join("path_limit");
    cluster.stop_daemon(index);
    let mut command = build_command(&["daemon", "--config"]);
    command.arg(cluster.get_config_path(index)).env("PATH_LIMIT_FILE", &limit_path);
    let library_path = cluster.compile_library("small_path", include_str!("small_path.c"));
    let _daemon = Process::start(command.env("LD_PRELOAD", library_path));
    cluster.run_command(index, &["wait", "--daemons", "4"], b"");
    let sender = connect_member(&cluster, index, "sender");
    let start = Instant::now();
    run_with_traffic(vec![sender], 100, || {
        prometheus.expect_alerts(&["SendsRefused"], || {});
        assert!(!prometheus.list_alerts(start).contains("PathLimited"));
        prometheus.expect_alerts(&["PathLimited"], || fs::write(&limit_path, [0; 1300]).unwrap());
        prometheus.expect_alerts(&["DaemonRemoved"], || fs::write(&limit_path, [0; 400]).unwrap());
    });
}

#[test]
fn stop_fires_no_alert_unlike_a_crash_and_a_restored_snapshot() {
    let Some((mut cluster, prometheus)) = start_cluster(5, &[]) else { return };
    let [stopped_index, restored_index] = select_daemons(&cluster, Role::Leaf, 2, &[])[..] else { unreachable!() };
    let count_removals = |reason| format!("max(ordercast_removals_total{{reason='{reason}'}})");
    let (start, _member) = (Instant::now(), connect_member(&cluster, stopped_index, "member"));
    prometheus.expect_increases(&[&count_removals("graceful_stop")], || cluster.stop_daemon(stopped_index));
    cluster.restart_daemon(stopped_index).unwrap();
    prometheus.wait_for_healthy_cluster(5);
    // A slow restart can exceed the 2 s that these rules allow here.
    let mut alerts = prometheus.list_alerts(start);
    alerts.retain(|name| !["DaemonDown", "DaemonInactive"].contains(&name.as_str()));
    assert!(alerts.is_empty(), "a graceful stop has fired {alerts:?}");

    let alert = format_alert("DaemonRemoved", "reason='restart'");
    prometheus.expect_increases(&[&alert], || cluster.restart_daemon(stopped_index).unwrap());
    let mut snapshot = None;
    prometheus.expect_increases(&[&count_removals("restart")], || {
        snapshot = Some(restore_snapshot(&mut cluster, restored_index));
    });
}

/// Bug 4042. No other daemon counts the removal.
#[test]
fn crash_of_the_only_daemon_fires_an_alert_unlike_its_stop() {
    let Some((mut cluster, prometheus)) = start_cluster(1, &["ring_size=1"]) else { return };
    prometheus.expect_alerts(&["DaemonCrashed"], || cluster.restart_daemon(0).unwrap());
    cluster.stop_daemon(0);
    cluster.restart_daemon(0).unwrap();
    wait_until("the sample after the stop", || prometheus.has_series("ordercast_previous_process_crashed == 0"));
}

#[test]
fn failures_of_a_minority_and_of_a_majority_show() {
    let Some((mut cluster, prometheus)) = start_cluster(7, &["removal_timeout_ms=4000"]) else { return };
    let kill_daemons = |cluster: &mut TestCluster, indices: &[usize]| {
        indices.iter().for_each(|&index| cluster.send_signal(index, Signal::SIGKILL).unwrap());
    };
    let restart_daemons = |cluster: &mut TestCluster, indices: &[usize]| {
        indices.iter().for_each(|&index| cluster.restart_daemon(index).unwrap());
        cluster.wait_until_formed(TIMEOUT).unwrap();
    };
    let minority = [select_daemons(&cluster, Role::RingMember, 1, &[]), select_daemons(&cluster, Role::Leaf, 2, &[])];
    let mut failed_indices = minority.concat();
    prometheus.expect_alerts(&["QuorumAtRisk", "DaemonDown"], || kill_daemons(&mut cluster, &failed_indices));

    // A further daemon stops without a quorum, and the majority then returns as after a reboot.
    failed_indices.extend(select_daemons(&cluster, Role::RingMember, 1, &failed_indices));
    prometheus.expect_alerts(&["NoQuorum"], || kill_daemons(&mut cluster, &failed_indices[3..]));
    let stopped_index = select_daemons(&cluster, Role::Leaf, 1, &failed_indices)[0];
    let alert = format_alert("DaemonDown", &format_instance(&cluster, stopped_index));
    prometheus.expect_increases(&[&alert], || cluster.send_signal(stopped_index, Signal::SIGTERM).unwrap());
    for &index in &failed_indices {
        fs::remove_file(cluster.get_socket_path(index).with_extension("sock.generation")).unwrap();
    }
    failed_indices.push(stopped_index);
    restart_daemons(&mut cluster, &failed_indices);

    // A formed ring can still exchange a member to spread over the addresses.
    (0..7).for_each(|index| _ = cluster.run_command(index, &["wait", "--daemons", "7"], b""));
    let members = select_daemons(&cluster, Role::RingMember, 2, &[]);
    let leaf_index = select_daemons(&cluster, Role::Leaf, 1, &[])[0];
    let _member = connect_member(&cluster, leaf_index, "member");
    let alert = format_alert("ClientsDisconnected", "reason='no_quorum'");
    prometheus.expect_increases(&[&alert], || kill_daemons(&mut cluster, &members));
    restart_daemons(&mut cluster, &members);

    let is_resolved = || !prometheus.has_series("ALERTS{alertname='OrdercastNoQuorum'}");
    wait_until("the end of the alert NoQuorum", is_resolved);
    prometheus.expect_alerts(&["NoQuorum"], || _ = cluster.run_command(0, &["stop", "--cluster"], b""));
}
