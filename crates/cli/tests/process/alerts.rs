//! The alert rules and the dashboard's queries, with a real Prometheus and a cluster under faults.

use std::collections::BTreeSet;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, Cursor, Service, Start, Target};
use serde_json::Value;

use crate::support::{Prometheus, RULES, TIMEOUT, TestCluster, assert_contains, wait_until};

const DASHBOARD: &str = include_str!("../../../../packaging/grafana/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
const DAEMON_COUNT: usize = 5;

fn list_dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let expressions = targets.map(|target| target["expr"].as_str().unwrap());
    expressions.map(|expression| expression.replace("$job", "ordercast").replace("$__rate_interval", "5s")).collect()
}

pub fn connect_member(cluster: &TestCluster, index: usize, name: &str) -> Connection {
    let options = ConnectOptions::new().name(name).receive_limit_bytes(2 << 20);
    let mut connection = options.connect(cluster.get_socket_path(index)).unwrap();
    connection.join(name).unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();
    connection
}

pub fn pause_daemon(cluster: &mut TestCluster, index: usize, duration: Duration) {
    cluster.pause_daemons(&[index]).unwrap();
    sleep(duration);
    cluster.send_signal(index, Signal::SIGCONT).unwrap();
}

#[test]
fn each_alert_links_to_its_section_of_the_manual() {
    let rules = Vec::from_iter(RULES.split("- alert: ").skip(1));
    assert_eq!(rules.len(), MANUAL.matches("\n### Ordercast").count());
    for rule in rules {
        let name = rule.lines().next().unwrap();
        assert_contains(rule, &[&format!("/docs/monitoring.md#{}\n", name.to_lowercase())]);
        assert_contains(MANUAL, &[&format!("\n### {name}\n")]);
    }
}

#[test]
fn healthy_cluster_fires_no_alert_and_each_fault_fires_one() {
    if !Prometheus::is_installed() {
        return;
    }
    let mut cluster = TestCluster::start(DAEMON_COUNT, &["suspicion_timeout_ms=200", "removal_timeout_ms=4000"]);
    let prometheus = Prometheus::start(&cluster);
    let mut sender = connect_member(&cluster, 0, "sender");
    prometheus.wait_for_healthy_cluster(DAEMON_COUNT);
    let start = Instant::now();
    // Every rule but that of the reformations has a `for` of at most 10 minutes.
    while start.elapsed() < Duration::from_secs(11) {
        sender.send_blocking(Service::Safe, &["sender"], b"", Some(TIMEOUT)).unwrap();
        sender.receive(Some(TIMEOUT)).unwrap();
        sleep(Duration::from_millis(10));
    }
    assert_eq!(prometheus.list_alerts(start), BTreeSet::new());
    for expression in list_dashboard_queries() {
        // The comparison drops NaN, which is the quantile of a histogram without a sample or an infinite bucket.
        assert!(prometheus.has_series(&format!("({expression}) >= 0")), "no data for {expression}");
    }

    let _reader = connect_member(&cluster, 1, "reader");
    prometheus.expect_alerts(&["SlowReaderDisconnected"], || {
        wait_until("the eviction", || {
            sender.send_blocking(Service::Agreed, &["reader"], &[0; 1 << 18], Some(TIMEOUT)).unwrap();
            cluster.query_metrics(1).clients.slow_reader_count > 0
        });
    });

    let mut resumer = ConnectOptions::new().name("resumer").connect(cluster.get_socket_path(1)).unwrap();
    prometheus.expect_alerts(&["ResumptionFailed"], || {
        resumer
            .subscribe(Start::After(Cursor { generation: 1, position: 1 }), &[Target::Group("resumer".into())])
            .unwrap();
    });
    wait_until("the client's name in the log", || {
        let is_complete =
            |line: &str| ["resumption failed", "resumer", "other_generation"].iter().all(|part| line.contains(part));
        cluster.read_log(1).lines().any(is_complete)
    });

    let _clients = ["first", "second"].map(|name| connect_member(&cluster, 4, name));
    prometheus.expect_alerts(&["EventLoopStalls"], || {
        for _ in 0..30 {
            // A query makes the daemon run after each pause.
            pause_daemon(&mut cluster, 4, Duration::from_millis(150));
            cluster.query_metrics(4);
        }
    });
    prometheus.expect_alerts(&["DaemonLags"], || pause_daemon(&mut cluster, 4, Duration::from_secs(2)));
    cluster.wait_until_formed(TIMEOUT).unwrap();
    prometheus.expect_alerts(&["DaemonDown", "DaemonRemoved"], || cluster.pause_daemons(&[4]).unwrap());
    prometheus.expect_alerts(&["ClientsDisconnected"], || cluster.send_signal(4, Signal::SIGCONT).unwrap());
    wait_until("the clients' names in the log", || {
        let is_complete = |line: &str| ["disconnected", "first", "second"].iter().all(|part| line.contains(part));
        cluster.read_log(4).lines().any(is_complete)
    });

    cluster.wait_until_formed(TIMEOUT).unwrap();
    prometheus.expect_alerts(&["QuorumAtRisk"], || cluster.pause_daemons(&[3, 4]).unwrap());
    prometheus.expect_alerts(&["NoQuorum", "RequestsDiscarded"], || {
        cluster.pause_daemons(&[1, 2]).unwrap();
        sender.send(Service::Safe, &["sender"], b"").unwrap();
    });
    wait_until("the sender's name in the log", || {
        cluster.read_log(0).lines().any(|line| line.contains("unconfirmed requests") && line.contains("sender"))
    });
}
