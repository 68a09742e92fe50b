//! `latency`, and the rates that `clients` and `groups` report about other daemons.

use std::thread::sleep;
use std::time::Duration;

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, Event, Service};
use ordercast_daemon::admin::Role;
use serde_json::{Value, json};

use crate::support::{Process, TIMEOUT, TestCluster, assert_contains, run_command, wait_for_value};

fn connect_client(cluster: &TestCluster, index: usize, name: &str) -> Connection {
    ConnectOptions::new().name(name).connect(cluster.get_socket_path(index)).unwrap()
}

#[test]
fn clients_and_groups_of_other_daemons_are_sorted_by_rate() {
    let cluster = TestCluster::start(3, &[]);
    let mut members = [1, 2].map(|index| connect_client(&cluster, index, "member"));
    for member in &mut members {
        member.join("g").unwrap();
        member.flush(Some(TIMEOUT)).unwrap();
    }
    let mut senders =
        [(1, "quiet", 1), (2, "busy", 20)].map(|(index, name, count)| (connect_client(&cluster, index, name), count));
    let mut query_under_load = |arguments: &[&str]| -> Value {
        let mut process = Process::start(&mut cluster.build_command(0, &[arguments, &["--json"]].concat()));
        while process.child.try_wait().unwrap().is_none() {
            for (sender, count) in &mut senders {
                (0..*count).for_each(|_| sender.send(Service::Agreed, &["g"], b"").unwrap());
                sender.flush(Some(TIMEOUT)).unwrap();
            }
            members.iter_mut().for_each(|member| while member.try_receive().unwrap().is_some() {});
            sleep(Duration::from_millis(10));
        }
        process.wait_for_exit().expect_json()
    };

    let clients = query_under_load(&["clients", "--cluster"]);
    assert_eq!([&clients[0]["name"], &clients[1]["name"]], ["busy", "quiet"], "{clients}");
    assert!(clients[2]["events_per_second"].as_f64() > Some(0.0), "{clients}");

    let groups = query_under_load(&["groups", "g", "absent"]);
    assert_eq!(groups.as_array().unwrap().len(), 1, "{groups}");
    assert_eq!(groups[0]["members"], json!(["member@daemon-2", "member@daemon-3"]));
    assert!(groups[0]["local_member_count"] == 0 && groups[0]["messages_per_second"].as_f64() > Some(0.0), "{groups}");

    let groups = query_under_load(&["groups", "--cluster", "absent", "g"]);
    let list_fields = |row: &Value| ["name", "member_count", "sender_daemons"].map(|key| row[key].clone());
    let rows = Vec::from_iter(groups.as_array().unwrap().iter().map(list_fields));
    assert_eq!(json!(rows), json!([["g", 2, ["daemon-3", "daemon-2"]], ["absent", 0, []]]));
    run_command(&mut cluster.build_command(0, &["groups", &"g".repeat(256)]), b"").expect_failure(&["256 bytes"]);
}

#[test]
fn latency_names_the_host_that_stalls() {
    let mut cluster = TestCluster::start(3, &["suspicion_timeout_ms=5000", "removal_timeout_ms=600000"]);
    let load = cluster.start_load();
    let report = wait_for_value("a report that names daemon-2", || {
        cluster.pause_daemons(&[1]).unwrap();
        sleep(Duration::from_millis(500));
        cluster.send_signal(1, Signal::SIGCONT).unwrap();
        load.wait_for_progress();
        let report = run_command(&mut cluster.build_command(0, &["latency", "--json"]), b"").expect_json();
        (report["slowest_host"] == "daemon-2" && report["hosts"][0]["name"] == "daemon-2").then_some(report)
    });
    assert!(report["hosts"][0]["max_stall_ms"].as_f64() > Some(250.0), "{report}");
    assert!(
        report["sends_per_second"].as_f64() > Some(0.0) && report["latency_p99_ms"].as_f64() > Some(0.0),
        "{report}"
    );
    assert_contains(&cluster.run_command(0, &["latency"], b""), &["slowest stage", "slowest host", "to_client"]);
    load.stop_and_check();
}

#[test]
fn hosts_ranks_the_ring_member_that_pauses_first() {
    let mut cluster = TestCluster::start(3, &["suspicion_timeout_ms=5000", "removal_timeout_ms=600000"]);
    let load = cluster.start_load();
    // A stall omits the part of a pause before the first datagram or deadline, which is at most 0.5 s.
    cluster.pause_daemons(&[2]).unwrap();
    sleep(Duration::from_millis(1500));
    cluster.send_signal(2, Signal::SIGCONT).unwrap();
    load.wait_for_progress();
    let table = cluster.run_command(0, &["hosts"], b"");
    let first_row = table.lines().nth(1).filter(|line| line.starts_with("daemon-3")).expect(&table);
    let delay_ms = first_row.split_whitespace().find_map(|cell| cell.strip_suffix("ms")?.parse::<u64>().ok());
    assert!(delay_ms > Some(250), "{table}");
    load.stop_and_check();
}

#[test]
fn status_and_log_show_the_generation_in_one_form() {
    let cluster = TestCluster::start(1, &[]);
    let generation = format!("{:016x}", cluster.query_status(0).unwrap().status.generation.unwrap());
    assert_contains(&cluster.run_command(0, &["status"], b""), &[&generation]);
    wait_for_value("the generation in the log", || cluster.read_log(0).find(&generation));
}

/// The first host becomes a leaf.
#[test]
fn status_lists_the_daemons_by_role() {
    let mut cluster = TestCluster::start(4, &["ring_size=3"]);
    for index in [0, 3] {
        cluster.stop_daemon(index);
        cluster.edit_config(index, |config| config.leaf_only = index == 0);
        cluster.restart_daemon(index).unwrap();
        cluster.wait_until_formed(TIMEOUT).unwrap();
    }
    let roles = Vec::from_iter(cluster.query_status(1).unwrap().status.daemons.iter().map(|daemon| daemon.role));
    assert_eq!(roles, [Role::RingMember, Role::RingMember, Role::RingMember, Role::Leaf]);
}

/// Bug 2807. The leaf's next timer is mostly later than the end of a pause.
#[test]
fn leaf_counts_the_pauses_during_which_a_datagram_waits() {
    const PAUSE_COUNT: u64 = 20;
    let mut cluster = TestCluster::start(4, &["ring_size=3", "suspicion_timeout_ms=300"]);
    let is_leaf = |index: &usize| cluster.query_status(*index).unwrap().status.role == Role::Leaf;
    let leaf_index = wait_for_value("a leaf", || (0..4).find(is_leaf));
    let [mut reader, mut sender] = [leaf_index, (leaf_index + 1) % 4].map(|index| {
        let mut client = connect_client(&cluster, index, "member");
        client.join("g").unwrap();
        client.flush(Some(TIMEOUT)).unwrap();
        client
    });
    let wait_for_message =
        |client: &mut Connection| while !matches!(client.receive(Some(TIMEOUT)).unwrap(), Event::Message(_)) {};
    let previous_count = cluster.query_metrics(leaf_index).loop_stalls.get_sample_count();
    for _ in 0..PAUSE_COUNT {
        // The timers that follow a delivery expire meanwhile.
        sleep(Duration::from_millis(50));
        cluster.pause_daemons(&[leaf_index]).unwrap();
        sender.send(Service::Agreed, &["g"], b"").unwrap();
        wait_for_message(&mut sender);
        sleep(Duration::from_millis(50));
        cluster.send_signal(leaf_index, Signal::SIGCONT).unwrap();
        wait_for_message(&mut reader);
    }
    let stall_count = cluster.query_metrics(leaf_index).loop_stalls.get_sample_count() - previous_count;
    // On a busy machine, the upstream can send some of the messages after the pause.
    assert!(stall_count > PAUSE_COUNT / 2, "the leaf has counted {stall_count} stalls in {PAUSE_COUNT} pauses");
}
