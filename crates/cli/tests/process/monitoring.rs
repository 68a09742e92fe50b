//! `status`, `groups`, `clients`, `top`, `wait`, `/metrics` and `/healthz`.

use std::collections::HashMap;
use std::fs::File;
use std::io::{Read, Write};
use std::sync::{Arc, Mutex};
use std::thread;

use nix::pty::{Winsize, openpty};
use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Service};
use serde_json::Value;

use crate::support::{self, Process, TIMEOUT, TestCluster, assert_contains, run_command, wait_for_value, wait_until};

/// Returns the status code and the body.
fn fetch_page(cluster: &TestCluster, index: usize, path: &str) -> (u16, String) {
    support::fetch_page(cluster.query_status(index).unwrap().metrics_address.unwrap(), path)
}

/// Returns the value of each sample, by its name and labels.
fn fetch_metrics(cluster: &TestCluster, index: usize) -> HashMap<String, f64> {
    let (status_code, body) = fetch_page(cluster, index, "/metrics");
    assert_eq!(status_code, 200);
    let samples = body.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap());
    samples.map(|(name, value)| (name.to_owned(), value.parse().unwrap())).collect()
}

#[test]
fn status_names_a_failed_daemon_and_the_cause() {
    let mut cluster = TestCluster::start(3, &["removal_timeout_ms=600000"]);
    cluster.send_signal(2, Signal::SIGKILL).unwrap();
    let status = wait_for_value("the suspension", || {
        Some(cluster.run_command(0, &["status"], b"")).filter(|status| {
            status.contains("2 active, 3 configured") && status.contains("suspension of daemon-3 (excluded_from_ring)")
        })
    });
    assert_contains(&status, &["daemon-1 at 127.0.0.1:", "ring_member", "suspended:", "removed daemon-3"]);
    run_command(&mut cluster.build_command(0, &["wait", "--daemons", "3", "--timeout", "100ms"]), b"")
        .expect_failure(&["timeout after 100ms", "expected"]);

    cluster.restart_daemon(2).unwrap();
    cluster.run_command(0, &["wait", "--daemons", "3"], b"");
    assert_contains(&cluster.run_command(0, &["status"], b""), &["removal of daemon-3 (restart)"]);

    cluster.stop_daemon(1);
    wait_until("the absent host", || {
        cluster.run_command(0, &["status"], b"").lines().any(|line| line.split_whitespace().eq(["absent:", "daemon-2"]))
    });
}

#[test]
fn groups_and_clients_show_members_rates_and_the_slowest_reader() {
    let cluster = TestCluster::start(2, &[]);
    let load = cluster.start_load();
    let mut slow_reader = ConnectOptions::new().name("slow\x1b").connect(cluster.get_socket_path(0)).unwrap();
    slow_reader.join("idle\n").unwrap();
    slow_reader.flush(Some(TIMEOUT)).unwrap();
    let mut sender = ordercast::Connection::connect(cluster.get_socket_path(0)).unwrap();
    sender.send(Service::Agreed, &["idle\n"], &[0; 1 << 20]).unwrap();
    sender.flush(Some(TIMEOUT)).unwrap();
    let query_json = |subcommand| -> Value {
        run_command(&mut cluster.build_command(0, &[subcommand, "--json", "--interval", "200ms"]), b"").expect_json()
    };

    let groups = wait_for_value("a message rate", || {
        Some(query_json("groups")).filter(|groups| groups[0]["messages_per_second"].as_f64() > Some(0.0))
    });
    assert_eq!((&groups[0]["name"], &groups[0]["local_member_count"]), (&"load".into(), &1.into()));
    assert_eq!(groups[0]["members"].as_array().unwrap().len(), 2);
    assert_eq!((&groups[1]["name"], &groups[1]["messages_per_second"]), (&"idle\n".into(), &0.0.into()));
    let table = cluster.run_command(0, &["groups", "--interval", "0s", "idle\n"], b"");
    let cells: Vec<_> = table.lines().skip(1).flat_map(str::split_whitespace).collect();
    assert_eq!(cells, [r"idle\n", "1", "1", "1", "0", r"slow\u{1b}@daemon-1"]);

    let clients = wait_for_value("a send rate", || {
        let has_sender = |clients: &Vec<Value>| clients.iter().any(|row| row["sends_per_second"].as_f64() > Some(0.0));
        query_json("clients").as_array().cloned().filter(has_sender)
    });
    assert_eq!(clients.len(), 3);
    assert!(clients[0]["queued_bytes"].as_u64() > Some(1 << 19), "{clients:?}");
    assert_eq!(clients[0]["process_id"], std::process::id());
    let table = cluster.run_command(0, &["clients", "--interval", "0s"], b"");
    assert!(table.lines().nth(1).unwrap().starts_with(r"slow\u{1b}"), "{table}");
    load.stop_and_check();
}

#[test]
fn top_follows_the_ring_and_quits_on_q() {
    let mut cluster = TestCluster::start(3, &[]);
    run_command(&mut cluster.build_command(0, &["top"]), b"").expect_failure(&["not a terminal"]);
    let _listener = cluster.start_listener(0, &["--name", "c\x1b[2J", "g"]);

    let size = Winsize { ws_row: 40, ws_col: 120, ws_xpixel: 0, ws_ypixel: 0 };
    let terminal = openpty(&size, None).unwrap();
    // In its own session, the process cannot open the terminal that runs the tests.
    let mut command = std::process::Command::new("setsid");
    command.args(["--ctty", crate::support::EXECUTABLE, "top", "--interval", "50ms", "--socket"]);
    command.arg(cluster.get_socket_path(0)).stdin(terminal.slave.try_clone().unwrap());
    let mut top = Process::start_with_stdout(&mut command, |_| terminal.slave.into());
    let mut keyboard = File::from(terminal.master);
    let parser = Arc::new(Mutex::new(vt100::Parser::new(size.ws_row, size.ws_col, 0)));
    let (mut output, thread_parser) = (keyboard.try_clone().unwrap(), parser.clone());
    thread::spawn(move || {
        let mut buffer = [0; 4096];
        while let Ok(size @ 1..) = output.read(&mut buffer) {
            thread_parser.lock().unwrap().process(&buffer[..size]);
        }
    });
    let wait_for_screen = |text: &str| wait_until(text, || parser.lock().unwrap().screen().contents().contains(text));

    ["Ring of 3", "3 active, 3 configured", "token rotation", r"c\u{1b}[2J"].into_iter().for_each(wait_for_screen);
    wait_for_screen("0 sends/s, p50");
    cluster.stop_daemon(2);
    ["Ring of 2", "removal of daemon-3 (graceful_stop)"].into_iter().for_each(wait_for_screen);
    cluster.send_signal(0, Signal::SIGKILL).unwrap();
    wait_for_screen("not updated");
    keyboard.write_all(b"q").unwrap();
    top.wait_for_exit().expect_success();
    wait_until("the primary screen", || !parser.lock().unwrap().screen().alternate_screen());
}

#[test]
fn metrics_count_traffic_and_faults() {
    let mut cluster = TestCluster::start(3, &[]);
    let listener = cluster.start_listener(0, &["g"]);
    cluster.run_command(0, &["send", "g"], b"1\n2\n3\n");
    listener.wait_for_lines(4);
    let metrics = fetch_metrics(&cluster, 0);
    assert_eq!(metrics["ordercast_accepted_sends_total"], 3.0);
    assert_eq!(metrics["ordercast_configured_daemons"], 3.0);
    assert!(metrics["ordercast_delivered_events_total"] >= 4.0);
    assert!(metrics["ordercast_token_rotation_seconds_count"] > 0.0);
    assert!(metrics["ordercast_token_hold_seconds_count"] > 0.0);
    assert!(metrics[r#"ordercast_stage_seconds_count{stage="commit"}"#] > 0.0);
    assert!(metrics[r#"ordercast_sent_batches_total{kind="entry"}"#] > 0.0);
    assert_eq!(metrics[r#"ordercast_backpressure_seconds_total{reason="send_buffer"}"#], 0.0);
    assert_contains(&cluster.run_command(0, &["status"], b""), &["data path", "to_client", "batches/s"]);

    cluster.send_signal(2, Signal::SIGKILL).unwrap();
    wait_until("a suspension and a reformation", || {
        let later_metrics = fetch_metrics(&cluster, 0);
        ["ordercast_suspensions_total", "ordercast_reformations_total"]
            .iter()
            .all(|&name| later_metrics[name] > metrics[name])
    });
    assert_eq!(fetch_page(&cluster, 0, "/absent").0, 404);
}

#[test]
fn alert_rules_use_only_exported_metrics() {
    let metrics = fetch_metrics(&TestCluster::start(1, &[]), 0);
    let words = include_str!("../../../../packaging/prometheus/alerts.yml")
        .split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names: Vec<_> = words.filter(|word| word.starts_with("ordercast_")).collect();
    assert!(!names.is_empty());
    for name in names {
        assert!(metrics.keys().any(|key| key.split('{').next() == Some(name)), "{name} is not exported");
    }
}

#[test]
fn health_check_fails_without_a_quorum() {
    let mut cluster = TestCluster::start(3, &[]);
    wait_until("status 200", || fetch_page(&cluster, 0, "/healthz") == (200, "active\n".to_owned()));
    cluster.pause_daemons(&[1, 2]).unwrap();
    wait_until("status 503", || fetch_page(&cluster, 0, "/healthz").0 == 503);
    [1, 2].into_iter().for_each(|index| cluster.send_signal(index, Signal::SIGCONT).unwrap());
    wait_until("status 200", || fetch_page(&cluster, 0, "/healthz").0 == 200);
}
