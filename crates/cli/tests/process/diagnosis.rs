//! Reports that name another host: `hosts`, `--cluster`, and `status` on a daemon that is not active.

use std::fs;
use std::io::Write;
use std::net::{TcpStream, UdpSocket};
use std::os::unix::net::UnixListener;

use nix::sys::signal::Signal;
use ordercast::wire::handshake::Answer;
use ordercast::{ConnectOptions, Connection, Service};
use ordercast_daemon::admin::{
    Direction, PeerFilter, Query, Reply, Report, ShaperRule, SurveyEntry, SurveyError, query_daemon,
};
use ordercast_daemon::config::HostEntry;
use ordercast_daemon::generate_key;
use serde_json::{Value, json};

use crate::support::{
    Process, TIMEOUT, TestCluster, assert_contains, build_command, fetch_page, run_command, wait_for_value, wait_until,
};

/// Waits until the output of `arguments` has a line that starts with the words of `expected_line`.
#[track_caller]
fn wait_for_line(cluster: &TestCluster, index: usize, arguments: &[&str], expected_line: &str) {
    wait_until(expected_line, || {
        let output = run_command(&mut cluster.build_command(index, arguments), b"").stdout;
        output.lines().any(|line| Vec::from_iter(line.split_whitespace()).join(" ").starts_with(expected_line))
    });
}

/// Waits until `arguments` print a row with `name` that has every field of `expected_fields`.
#[track_caller]
fn wait_for_row(cluster: &TestCluster, index: usize, arguments: &[&str], name: &str, expected_fields: Value) -> Value {
    wait_for_value(&format!("{name} with {expected_fields}"), || {
        let rows = run_command(cluster.build_command(index, arguments).arg("--json"), b"").expect_json();
        let row = rows.as_array()?.iter().find(|row| row["name"] == name)?;
        expected_fields.as_object()?.iter().all(|(key, value)| row[key] == *value).then(|| row.clone())
    })
}

/// The daemons share one host, which is thus the median.
#[test]
fn hosts_shows_each_score_and_its_inputs() {
    let cluster = TestCluster::start(5, &["ring_size=3"]);
    for name in ["daemon-1", "daemon-2", "daemon-5"] {
        let row = wait_for_row(&cluster, 1, &["hosts"], name, json!({"score": 100, "host_scores": null}));
        assert!(row["cpu"]["reference_ns"].as_u64().unwrap() > 0, "{row}");
    }
}

#[test]
fn status_without_a_quorum_names_the_hosts_that_answer() {
    let mut cluster = TestCluster::start(5, &["removal_timeout_ms=2000"]);
    (2..5).for_each(|index| cluster.send_signal(index, Signal::SIGKILL).unwrap());
    for state in ["no_quorum", "searching"] {
        wait_for_line(&cluster, 0, &["status"], &format!("state: {state}"));
        wait_for_line(&cluster, 0, &["status"], "answering: daemon-1, daemon-2");
        wait_for_line(&cluster, 0, &["status"], "unreachable: daemon-3, daemon-4, daemon-5");
    }
    wait_for_row(&cluster, 1, &["hosts"], "daemon-1", json!({"state": "searching", "error": null}));
    wait_for_row(&cluster, 1, &["hosts"], "daemon-5", json!({"state": null, "error": "unreachable"}));
}

#[test]
fn hosts_names_non_voters_refused_reloads_and_the_host_that_blocks_a_change() {
    let mut cluster = TestCluster::start(5, &["ring_size=3"]);
    let mut non_voter_config = cluster.read_config(0);
    non_voter_config.name = Some("non-voter".to_owned());
    non_voter_config.address = Some(non_voter_config.hosts[0].address.replace("127.0.0.1", "127.0.77.1"));
    non_voter_config.socket_path = Some(cluster.directory.path().join("non-voter.sock"));
    let _non_voter = Process::start_daemon(&cluster.write_config(&non_voter_config));
    // A leaf learns the non-voter's address from a ring member.
    (0..5).for_each(|index| _ = wait_for_row(&cluster, index, &["hosts"], "non-voter", json!({"state": "active"})));

    cluster.edit_config(0, |config| config.hosts.truncate(4));
    fs::write(cluster.get_config_path(1), "ring_sise = 3").unwrap();
    (0..2).for_each(|index| cluster.send_signal(index, Signal::SIGHUP).unwrap());
    wait_for_row(&cluster, 0, &["hosts"], "daemon-2", json!({"notes": ["other host list"]}));
    wait_until("the cause", || cluster.run_command(2, &["hosts"], b"").contains("ring_sise"));
}

#[test]
fn wrong_key_is_named_on_both_sides() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    let key_path = cluster.directory.path().join("other.key");
    ordercast_daemon::create_key_file(&key_path).unwrap();
    cluster.edit_config(2, |config| config.key_file = Some(key_path));
    cluster.restart_daemon(2).unwrap();

    wait_for_line(&cluster, 2, &["status"], "other key: daemon-1, daemon-2");
    let hosts = cluster.read_config(0).hosts;
    for (index, peer_index) in [(2, 0), (0, 2)] {
        let (name, address) = (format!("daemon-{}", peer_index + 1), &hosts[peer_index].address);
        wait_for_line(&cluster, index, &["status"], &format!("incompatible: {name} at {address}: other key"));
        wait_for_row(&cluster, index, &["hosts"], &name, json!({"error": "other key"}));
        wait_until("the log line", || cluster.read_log(index).contains("compare key_file"));
    }
}

#[test]
fn other_version_is_named_and_gets_a_notice_that_is_never_answered() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    let hosts = cluster.read_config(0).hosts;
    // The mock has the address of the stopped daemon, and only that of daemon-1 as its peer.
    let socket = UdpSocket::bind(&hosts[2].address).unwrap();
    socket.connect(&hosts[0].address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket.send(&[5; 64]).unwrap();
    let mut buffer = [0; 2000];
    let notice = wait_for_value("the notice", || {
        let byte_count = socket.recv(&mut buffer).unwrap();
        (byte_count < 29).then(|| buffer[..byte_count].to_vec())
    });
    assert_eq!(notice, b"\x06ordercast rejected");
    let describe_peer =
        |version| format!("incompatible: daemon-3 at {}: other envelope version ({version})", hosts[2].address);
    wait_for_line(&cluster, 0, &["status"], &describe_peer(5));

    // Longer than the least time between two notices.
    std::thread::sleep(std::time::Duration::from_millis(200));
    socket.send(&[&[200], &notice[1..]].concat()).unwrap();
    wait_for_line(&cluster, 0, &["status"], &describe_peer(200));
    socket.set_nonblocking(true).unwrap();
    assert!(std::iter::from_fn(|| socket.recv(&mut buffer).ok()).all(|byte_count| byte_count != notice.len()));
}

#[test]
fn version_status_and_metrics_show_the_build_and_each_step_of_a_key_rotation() {
    let mut cluster = TestCluster::start(2, &[]);
    let report = cluster.query_status(0).unwrap();
    let (build, old_fingerprint) = (&report.build_info.build, &report.key_fingerprints[0]);
    assert!(build.len() == 12 && build.bytes().all(|byte| byte.is_ascii_hexdigit()), "build = {build}");
    let version = format!("(build {build}, protocol {}, ", report.build_info.protocol_versions);
    assert_contains(&run_command(&mut build_command(&["--version"]), b"").expect_success(), &[&version]);

    let key_path = cluster.directory.path().join("cluster.key");
    let keys = fs::read_to_string(&key_path).unwrap() + &generate_key().unwrap();
    fs::write(&key_path, &keys).unwrap();
    cluster.send_signal(0, Signal::SIGHUP).unwrap();
    let row = wait_for_row(&cluster, 1, &["hosts"], "daemon-1", json!({"notes": ["other key file"], "build": build}));
    let fingerprints = [old_fingerprint, row["key_fingerprints"][1].as_str().unwrap()];
    assert!(fingerprints[0] != fingerprints[1] && fingerprints.iter().all(|fingerprint| !keys.contains(fingerprint)));
    assert_contains(&cluster.run_command(0, &["status"], b""), &[&version, &fingerprints.join(", ")]);
    let summary = run_command(build_command(&["check-config"]).arg(cluster.get_config_path(0)), b"").expect_success();
    assert_contains(&summary, &[&fingerprints.join(", ")]);
    let labels = [format!("build=\"{build}\""), format!("key_fingerprints=\"{}\"}} 1", fingerprints.join(","))];
    assert_contains(
        &fetch_page(report.metrics_address.unwrap(), "/metrics").1,
        &["ordercast_build_info{", &labels[0], &labels[1]],
    );
}

#[test]
fn cluster_reports_find_the_slow_reader_the_busiest_group_and_a_group_without_members() {
    // The reports have many datagrams, and some of them are lost.
    let cluster = TestCluster::start(3, &["shaper.loss_percent=0"]);
    let rules = vec![ShaperRule { direction: Direction::Inbound, peers: PeerFilter::All, loss_percent: 2.0 }];
    query_daemon(&cluster.get_socket_path(0), &Query::SetShaperRules(rules), TIMEOUT).unwrap();
    let mut reader = ConnectOptions::new().name("slow\x1b").connect(cluster.get_socket_path(1)).unwrap();
    let quiet_groups = Vec::from_iter((0..200).map(|index| format!("quiet/{index}")));
    quiet_groups.iter().map(String::as_str).chain(["busy\n"]).for_each(|group| reader.join(group).unwrap());
    reader.flush(Some(TIMEOUT)).unwrap();
    let mut sender = Connection::connect(cluster.get_socket_path(2)).unwrap();
    sender.send(Service::Agreed, &["busy\n"], &[0; 1 << 20]).unwrap();
    sender.flush(Some(TIMEOUT)).unwrap();
    let expected_fields = json!({"daemon": "daemon-2", "process_id": std::process::id()});
    let row = wait_for_row(&cluster, 0, &["clients", "--cluster"], "slow\x1b", expected_fields);
    assert!(row["queued_bytes"].as_u64() > Some(1 << 19), "{row}");
    wait_for_line(&cluster, 0, &["clients", "--cluster"], r"daemon-2 slow\u{1b}");

    let mut send_messages = || {
        for group in quiet_groups.iter().chain(&quiet_groups) {
            sender.send(Service::Agreed, &[group, "busy\n"], b"").unwrap();
        }
        sender.send(Service::Agreed, &["misspelled"], b"").unwrap();
        sender.flush(Some(TIMEOUT)).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(50));
    };
    let rows = wait_for_value("the groups", || {
        let mut process = Process::start(&mut cluster.build_command(0, &["groups", "--cluster", "--json"]));
        while process.child.try_wait().unwrap().is_none() {
            send_messages();
        }
        let rows = process.wait_for_exit().expect_json().as_array()?.clone();
        (rows.len() == 21 && rows[0]["member_count"] == 1).then_some(rows)
    });
    let list_fields =
        |row: &Value| ["name", "member_count", "sender_daemons", "member_daemons"].map(|key| row[key].clone());
    assert_eq!(json!(list_fields(&rows[0])), json!(["busy\n", 1, ["daemon-3"], ["daemon-2"]]));
    let row = rows.iter().find(|row| row["member_count"] == 0).unwrap();
    assert_eq!(json!(list_fields(row)), json!(["misspelled", 0, ["daemon-3"], []]));
}

#[test]
fn delivery_latency_counts_each_message_and_includes_a_stall() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.run_command(0, &["send", "g"], b"1\n2\n3\n");
    cluster.pause_daemons(&[1, 2]).unwrap();
    let mut sender = Connection::connect(cluster.get_socket_path(0)).unwrap();
    sender.send(Service::Safe, &["g"], b"4").unwrap();
    wait_until("the accepted send", || cluster.query_metrics(0).clients.sent_count == 4);
    let stall = std::time::Duration::from_millis(300);
    std::thread::sleep(stall);
    [1, 2].into_iter().for_each(|index| cluster.send_signal(index, Signal::SIGCONT).unwrap());
    sender.flush(Some(TIMEOUT)).unwrap();
    let max_latency = cluster.query_metrics(0).delivery_latency.get_quantile(1.0).unwrap();
    assert!((stall..TIMEOUT).contains(&max_latency), "max_latency = {max_latency:?}");
    let (_, body) = fetch_page(cluster.query_status(0).unwrap().metrics_address.unwrap(), "/metrics");
    assert_contains(&body, &["ordercast_delivery_latency_seconds_count 4\n"]);
}

#[test]
fn idle_connections_do_not_block_the_health_check() {
    let cluster = TestCluster::start(1, &[]);
    let address = cluster.query_status(0).unwrap().metrics_address.unwrap();
    let _idle_streams = Vec::from_iter((0..100).map(|_| TcpStream::connect(address).unwrap()));
    assert_eq!(fetch_page(address, "/healthz").0, 200);
}

#[test]
fn hosts_gets_the_report_of_a_daemon_whose_address_has_a_second_name() {
    let cluster = TestCluster::start(3, &[]);
    // The outdated name sorts first, so its request arrives first.
    cluster.edit_config(1, |config| {
        let address = config.hosts[0].address.replace("127.0.0.1", "localhost");
        config.hosts.push(HostEntry { name: Some("alias".into()), address, failure_domain: None });
    });
    cluster.run_command(1, &["reload"], b"");
    wait_for_row(&cluster, 1, &["hosts"], "daemon-1", json!({"error": null}));
    wait_for_row(&cluster, 1, &["hosts"], "alias", json!({"error": "address used by daemon-1"}));
}

#[test]
fn concurrent_reports_succeed_while_a_host_is_down() {
    let mut cluster = TestCluster::start(3, &["suspicion_timeout_ms=1000"]);
    cluster.stop_daemon(2);
    let commands = [(); 8].map(|()| Process::start(&mut cluster.build_command(0, &["hosts"])));
    for mut command in commands {
        assert_contains(&command.wait_for_exit().expect_success(), &["daemon-3", "unreachable"]);
    }
}

#[test]
fn hosts_names_the_daemon_that_has_missed_the_reload_of_an_address() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    for (index, expected_notes) in [(0, json!(["other addresses"])), (1, json!([]))] {
        cluster.edit_config(index, |config| config.hosts[2].address = "127.2.0.1".into());
        cluster.run_command(index, &["reload"], b"");
        wait_for_row(&cluster, 0, &["hosts"], "daemon-2", json!({"error": null, "notes": expected_notes}));
    }
    cluster.edit_config(0, |config| {
        config.previous_hosts = config.hosts.clone();
        config.previous_hosts[0].address = config.hosts[0].address.replace("127.0.0.1", "localhost");
    });
    cluster.run_command(0, &["reload"], b"");
    wait_for_row(&cluster, 0, &["hosts"], "daemon-2", json!({"error": null, "notes": []}));
}

#[test]
fn hosts_reaches_an_active_daemon_whose_configured_address_is_outdated() {
    let cluster = TestCluster::start(5, &["ring_size=3"]);
    for index in 0..4 {
        cluster.edit_config(index, |config| config.hosts[4].address = "127.2.0.1:9".into());
        cluster.run_command(index, &["reload"], b"");
        wait_for_row(&cluster, index, &["hosts"], "daemon-5", json!({"error": null}));
    }
}

#[test]
fn hosts_reaches_the_retired_daemons_if_they_include_every_other_ring_member() {
    let cluster = TestCluster::start(5, &["ring_size=3"]);
    let index = wait_for_value("a leaf", || {
        (0..5).find(|&index| cluster.query_status(index).unwrap().status.upstream.is_some())
    });
    cluster.edit_config(index, |config| {
        config.previous_hosts = config.hosts.clone();
        config.hosts = vec![config.hosts[index].clone()];
    });
    cluster.run_command(index, &["reload"], b"");
    for number in 1..=5 {
        wait_for_row(&cluster, index, &["hosts"], &format!("daemon-{number}"), json!({"error": null}));
    }
}

#[test]
fn cold_start_names_previous_hosts_as_its_obstacle() {
    let mut cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
    }
    cluster.edit_config(0, |config| {
        config.previous_hosts = config.hosts.clone();
        config.hosts.truncate(1);
    });
    cluster.restart_daemon(0).unwrap();
    wait_for_line(&cluster, 0, &["status"], "unreachable: daemon-2, daemon-3");
    assert_contains(&cluster.run_command(0, &["status"], b""), &["3 hosts in previous_hosts"]);
    run_command(&mut cluster.build_command(0, &["wait", "--timeout", "0s"]), b"").expect_failure(&["previous_hosts"]);
}

#[test]
fn hosts_does_not_report_a_previous_machine_at_the_address_of_its_replacement() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(0);
    cluster.edit_config(0, |config| {
        config.previous_hosts = config.hosts.clone();
        config.hosts.iter_mut().for_each(|host| host.address = host.address.replacen("127.0.", "127.3.", 1));
    });
    cluster.restart_daemon(0).unwrap();
    wait_for_line(&cluster, 0, &["status"], "unreachable: daemon-2, daemon-3");
}

#[test]
fn group_report_names_a_daemon_that_misses_only_the_survey_of_the_rates() {
    let directory = tempfile::tempdir().unwrap();
    let socket_path = directory.path().join("daemon.sock");
    let listener = UnixListener::bind(&socket_path).unwrap();
    let _daemon = std::thread::spawn(move || {
        let reports = [Report::BeginTraffic, Report::Traffic(Default::default()), Report::MemberCounts(Vec::new())];
        reports.map(|report| {
            let entries = ["running", "paused"].map(|name| {
                let is_silent = name == "paused" && matches!(report, Report::Traffic(_));
                let result = if is_silent { Err(SurveyError::Unreachable) } else { Ok(report.clone()) };
                SurveyEntry { name: name.to_owned(), address: None, result }
            });
            let (mut stream, _) = listener.accept().unwrap();
            let body = serde_json::to_vec(&Reply::Survey(entries.into())).unwrap();
            stream.write_all(&Answer::Reply(&body).encode()).unwrap();
            stream
        })
    });
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_ordercast"));
    let output = command.args(["groups", "--cluster", "--socket"]).arg(socket_path).output().unwrap();
    assert_eq!(String::from_utf8(output.stderr).unwrap(), "ordercast: the report omits paused: unreachable\n");
}

/// The busier groups have a member, and fill several pages of the sender's report.
#[test]
fn group_report_finds_a_quiet_group_without_members_among_many() {
    let cluster = TestCluster::start(3, &[]);
    let groups = Vec::from_iter((0..500).map(|index| format!("{index:0200}")));
    let [mut member, mut sender] = [1, 2].map(|index| Connection::connect(cluster.get_socket_path(index)).unwrap());
    groups.iter().for_each(|group| member.join(group).unwrap());
    member.flush(Some(TIMEOUT)).unwrap();
    wait_until("only the quiet group has no member", || {
        let mut process = Process::start(&mut cluster.build_command(0, &["groups", "--cluster", "--json"]));
        while process.child.try_wait().unwrap().is_none() {
            for group in groups.iter().chain(&groups).map(String::as_str).chain(["misspelled"]) {
                sender.send_blocking(Service::Agreed, &[group], b"", Some(TIMEOUT)).unwrap();
            }
            sender.flush(Some(TIMEOUT)).unwrap();
            while member.try_receive().unwrap().is_some() {}
        }
        let rows = process.wait_for_exit().expect_json();
        let names = rows.as_array().unwrap().iter().filter(|row| row["member_count"] == 0).map(|row| &row["name"]);
        names.eq(["misspelled"])
    });
}
