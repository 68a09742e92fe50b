//! A real Prometheus that scrapes a cluster, with the shipped alert rules.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::process::Command;
use std::time::Instant;

use serde_json::{Value, json};

use super::{Process, TestCluster, fetch_page, wait_for_value, wait_until};

pub const RULES: &str = include_str!("../../../../../packaging/prometheus/alerts.yml");

pub struct Prometheus {
    _process: Process,
    address: SocketAddr,
}

impl Prometheus {
    /// Each minute of the rules takes one second.
    pub fn start(cluster: &TestCluster) -> Self {
        let shorten_durations = |rules: String, count| {
            let rules = rules.replace(&format!("[{count}m]"), &format!("[{count}s]"));
            rules.replace(&format!("for: {count}m"), &format!("for: {count}s"))
        };
        let rules = RULES.replace("for: 30s", "for: 1m").replace("uptime_seconds < 600", "uptime_seconds < 10");
        let rules = (1..=60).fold(rules, shorten_durations);
        let get_address = |index| cluster.query_status(index).unwrap().metrics_address.unwrap();
        let targets = Vec::from_iter(cluster.get_local_indices().into_iter().map(get_address));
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

    pub fn has_series(&self, expression: &str) -> bool {
        !self.query_series(&format!("count({expression})")).is_empty()
    }

    /// Returns the names of the alerts that have fired after `start`, without their prefix.
    pub fn list_alerts(&self, start: Instant) -> BTreeSet<String> {
        let range_ms = start.elapsed().as_millis() + 1;
        let expression =
            format!(r#"count by (alertname) (count_over_time(ALERTS{{alertstate="firing"}}[{range_ms}ms]))"#);
        let get_name = |series: &Value| series["metric"]["alertname"].as_str().unwrap().replace("Ordercast", "");
        self.query_series(&expression).iter().map(get_name).collect()
    }

    /// Runs `inject_fault`, and waits until each of `expected_names` has fired after its start.
    #[track_caller]
    pub fn expect_alerts(&self, expected_names: &[&str], inject_fault: impl FnOnce()) {
        let start = Instant::now();
        inject_fault();
        for name in expected_names {
            wait_until(&format!("the alert {name}"), || self.list_alerts(start).contains(*name));
        }
    }

    /// Runs `inject_fault`, and waits until the sum of each of `expressions` has exceeded its earlier value.
    #[track_caller]
    pub fn expect_increases(&self, expressions: &[&str], inject_fault: impl FnOnce()) {
        let query_sum = |expression: &str| -> f64 {
            let series = self.query_series(&format!("sum({expression}) or vector(0)"));
            series[0]["value"][1].as_str().unwrap().parse().unwrap()
        };
        let earlier_sums = Vec::from_iter(expressions.iter().map(|expression| query_sum(expression)));
        inject_fault();
        for (expression, earlier_sum) in expressions.iter().zip(earlier_sums) {
            wait_until(&format!("an increase of {expression}"), || query_sum(expression) > earlier_sum);
        }
    }

    pub fn wait_for_healthy_cluster(&self, daemon_count: usize) {
        wait_until("every target, and no alert", || {
            self.has_series(&format!("sum(ordercast_active) == {daemon_count}")) && !self.has_series("ALERTS")
        });
    }

    /// Prints that the test is skipped, if it returns false.
    pub fn is_installed() -> bool {
        let is_installed = Command::new("prometheus").arg("--version").output().is_ok();
        if !is_installed {
            eprintln!("skipped the alerts under faults, which need prometheus");
        }
        is_installed
    }
}
