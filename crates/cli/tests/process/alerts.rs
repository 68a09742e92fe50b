//! The alert rules and the dashboard's queries, with a real Prometheus and a cluster under faults.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, Service};
use serde_json::{Value, json};

use crate::support::{Process, TIMEOUT, TestCluster, assert_contains, fetch_page, wait_for_value, wait_until};

const RULES: &str = include_str!("../../../../packaging/prometheus/alerts.yml");
const DASHBOARD: &str = include_str!("../../../../packaging/grafana/dashboard.json");
const MANUAL: &str = include_str!("../../../../docs/monitoring.md");
const DAEMON_COUNT: usize = 5;

struct Prometheus {
    _process: Process,
    address: SocketAddr,
}

impl Prometheus {
    /// Each minute of the rules takes one second.
    fn start(cluster: &TestCluster) -> Self {
        let shorten_durations = |rules: String, count| {
            let rules = rules.replace(&format!("[{count}m]"), &format!("[{count}s]"));
            rules.replace(&format!("for: {count}m"), &format!("for: {count}s"))
        };
        let rules = (1..=60).fold(RULES.replace("for: 30s", "for: 1m"), shorten_durations);
        let get_address = |index| cluster.query_status(index).unwrap().metrics_address.unwrap();
        let targets = Vec::from_iter((0..DAEMON_COUNT).map(get_address));
        let config = json!({
            "global": {"scrape_interval": "500ms", "evaluation_interval": "250ms"},
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{"job_name": "ordercast", "static_configs": [{"targets": targets}]}],
        });
        fs::write(cluster.directory.path().join("alerts.yml"), rules).unwrap();
        fs::write(cluster.directory.path().join("prometheus.yml"), config.to_string()).unwrap();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:0"]);
        let process = Process::start(command.current_dir(cluster.directory.path()));
        process.wait_for_stderr("Server is ready");
        let address = wait_for_value("the address of Prometheus", || {
            let log = process.read_stderr();
            log.split_once("\"Listening on\"")?.1.split_once("address=")?.1.split_whitespace().next()?.parse().ok()
        });
        Self { _process: process, address }
    }

    /// The result must be small, because `fetch_page` does not decode chunks.
    fn query_series(&self, expression: &str) -> Vec<Value> {
        let encoded_expression = String::from_iter(expression.bytes().map(|byte| format!("%{byte:02X}")));
        let (status_code, body) = fetch_page(self.address, &format!("/api/v1/query?query={encoded_expression}"));
        assert_eq!(status_code, 200, "{expression}: {body}");
        serde_json::from_str::<Value>(&body).unwrap()["data"]["result"].as_array().unwrap().clone()
    }

    fn has_series(&self, expression: &str) -> bool {
        !self.query_series(&format!("count({expression})")).is_empty()
    }

    /// Returns the names of the alerts that have fired after `start`, without their prefix.
    fn list_alerts(&self, start: Instant) -> BTreeSet<String> {
        let range_ms = start.elapsed().as_millis() + 1;
        let expression =
            format!(r#"count by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{range_ms}ms]))"#);
        let get_name = |series: &Value| series["metric"]["alertname"].as_str().unwrap().replace("Ordercast", "");
        self.query_series(&expression).iter().map(get_name).collect()
    }

    /// Runs `inject_fault`, and waits until each of `expected_names` has fired after its start.
    #[track_caller]
    fn expect_alerts(&self, expected_names: &[&str], inject_fault: impl FnOnce()) {
        let start = Instant::now();
        inject_fault();
        for name in expected_names {
            wait_until(&format!("the alert {name}"), || self.list_alerts(start).contains(*name));
        }
    }
}

fn list_dashboard_queries() -> Vec<String> {
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let targets = dashboard["panels"].as_array().unwrap().iter().flat_map(|panel| panel["targets"].as_array().unwrap());
    let expressions = targets.map(|target| target["expr"].as_str().unwrap());
    expressions.map(|expression| expression.replace("$job", "ordercast").replace("$__rate_interval", "5s")).collect()
}

fn connect_member(cluster: &TestCluster, index: usize, name: &str) -> Connection {
    let options = ConnectOptions::new().name(name).receive_limit_bytes(2 << 20);
    let mut connection = options.connect(cluster.get_socket_path(index)).unwrap();
    connection.join(name).unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();
    connection
}

fn pause_daemon(cluster: &mut TestCluster, index: usize, duration: Duration) {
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
    if Command::new("prometheus").arg("--version").output().is_err() {
        return eprintln!("skipped the alerts under faults, which need prometheus");
    }
    let mut cluster = TestCluster::start(DAEMON_COUNT, &["suspicion_timeout_ms=200", "removal_timeout_ms=4000"]);
    let prometheus = Prometheus::start(&cluster);
    let mut sender = connect_member(&cluster, 0, "sender");
    wait_until("every target, and no alert", || {
        prometheus.has_series(&format!("sum(ordercast_active) == {DAEMON_COUNT}")) && !prometheus.has_series("ALERTS")
    });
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
