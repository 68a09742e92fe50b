//! A reload applies wholly or not at all, and its outcome is visible.

use std::fs;
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;
use std::thread;
use std::time::Duration;

use ordercast_wire::frame::peek_frame;
use ordercast_wire::handshake::{Answer, Hello, Transport};

use crate::support::{TestCluster, assert_contains, build_command, run_command, wait_until};

#[test]
fn refused_file_is_not_applied_once_it_would_be_acceptable() {
    let cluster = TestCluster::start(5, &["ring_size=3"]);
    let reload_with_hosts = |index, host_count| {
        cluster.edit_config(index, |config| config.hosts.truncate(host_count));
        run_command(&mut cluster.build_command(index, &["reload"]), b"")
    };
    cluster.run_command(0, &["wait"], b"");
    reload_with_hosts(0, 4).expect_success();
    reload_with_hosts(0, 3).expect_failure(&["has not adopted the previous change"]);
    (1..5).for_each(|index| _ = reload_with_hosts(index, 4).expect_success());
    cluster.wait_for_status(0, "the adoption", |report| report.status.configured_daemon_count == 4);
    // Three periodic checks of the daemon.
    thread::sleep(Duration::from_millis(1500));
    let report = cluster.query_status(0).unwrap();
    assert!(report.reload_error.is_some() && report.status.is_host_list_current, "{report:?}");
}

#[test]
fn daemon_learns_of_a_reload_whose_file_does_not_parse() {
    let cluster = TestCluster::start(1, &[]);
    let path = cluster.get_config_path(0);
    let text = fs::read_to_string(&path).unwrap();
    // The second file has lost its `socket_path`, and the daemon listens at the default one.
    for (damaged_text, default_socket) in
        [(format!("{text}\nsuspicion_timeout_"), "absent.sock".into()), ("na".to_owned(), cluster.get_socket_path(0))]
    {
        fs::write(&path, damaged_text).unwrap();
        let mut command = build_command(&["reload", "--config"]);
        run_command(command.arg(&path).env("ORDERCAST_SOCKET", default_socket), b"")
            .expect_failure(&["refused the reload"]);
        run_command(&mut cluster.build_command(0, &["wait", "--timeout", "0s"]), b"")
            .expect_failure(&["refused its last reload"]);
        fs::write(&path, &text).unwrap();
        cluster.run_command(0, &["reload"], b"");
    }
}

/// The open rest of bug 507. The daemon does not listen at the default socket.
#[test]
#[should_panic(expected = "wait has ignored the failed reload")]
fn daemon_learns_of_a_reload_whose_file_has_lost_its_socket_path() {
    let cluster = TestCluster::start(1, &[]);
    let path = cluster.get_config_path(0);
    cluster.run_command(0, &["wait"], b"");
    fs::write(&path, "na").unwrap();
    let mut command = build_command(&["reload", "--config"]);
    run_command(command.arg(&path).env("ORDERCAST_SOCKET", "absent.sock"), b"").expect_failure(&[]);
    let outcome = run_command(&mut cluster.build_command(0, &["wait", "--timeout", "30s"]), b"");
    assert!(!outcome.status.success(), "wait has ignored the failed reload");
}

#[test]
fn damaged_file_reloads_no_other_daemon() {
    let cluster = TestCluster::start(1, &[]);
    let path = cluster.directory.path().join("other.toml");
    for text in ["na", ""] {
        fs::write(&path, text).unwrap();
        let mut command = build_command(&["reload", "--config"]);
        run_command(command.arg(&path).env("ORDERCAST_SOCKET", cluster.get_socket_path(0)), b"")
            .expect_failure(&["no daemon was reloaded", "other.toml"]);
    }
}

#[test]
fn keys_that_need_a_restart_are_named_and_do_not_fail_the_reload() {
    let cluster = TestCluster::start(1, &[]);
    cluster.edit_config(0, |config| (config.port, config.socket_path) = (4900, Some("next.sock".into())));
    let mut command = build_command(&["reload", "--config"]);
    command.arg(cluster.get_config_path(0)).env("ORDERCAST_SOCKET", cluster.get_socket_path(0));
    assert_contains(&run_command(&mut command, b"").expect_success(), &["at a restart", "port", "socket_path"]);
    assert_contains(&cluster.run_command(0, &["status"], b""), &["needs a restart", "socket_path"]);
}

#[test]
fn wait_fails_on_a_host_that_has_missed_the_reload_of_a_timeout() {
    let cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.edit_config(index, |config| config.removal_timeout_ms = 20_000);
        cluster.run_command(index, &["reload"], b"");
        if index == 1 {
            wait_until("the failure of wait", || {
                let outcome = run_command(&mut cluster.build_command(2, &["wait", "--timeout", "0s"]), b"");
                outcome.stderr.contains("another daemon's timeouts")
            });
        }
    }
    cluster.run_command(2, &["wait"], b"");
}

#[test]
fn daemon_that_returns_with_a_higher_timeout_accepts_the_current_file() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    cluster.edit_config(2, |config| config.suspicion_timeout_ms = 200);
    cluster.restart_daemon(2).unwrap();
    cluster.wait_for_status(2, "the admission", |report| report.status.generation.is_some());
    cluster.edit_config(2, |config| config.suspicion_timeout_ms = 100);
    cluster.run_command(2, &["reload"], b"");
}

#[test]
fn searching_daemon_accepts_a_lower_timeout_only_with_a_change_that_its_admission_needs() {
    let mut cluster = TestCluster::start(2, &["suspicion_timeout_ms=150", "removal_timeout_ms=3000"]);
    cluster.send_signal(1, nix::sys::signal::Signal::SIGKILL).unwrap();
    cluster.wait_for_status(0, "the end of the generation", |report| report.status.generation.is_none());
    cluster.edit_config(0, |config| config.suspicion_timeout_ms = 100);
    run_command(&mut cluster.build_command(0, &["reload"]), b"").expect_failure(&["previous_suspicion_timeout_ms"]);

    let key_path = cluster.directory.path().join(cluster.read_config(0).key_file.unwrap());
    fs::write(&key_path, fs::read_to_string(&key_path).unwrap() + &ordercast_daemon::generate_key().unwrap()).unwrap();
    run_command(&mut cluster.build_command(0, &["reload"]), b"").expect_failure(&["previous_suspicion_timeout_ms"]);

    ordercast_daemon::create_key_file(&cluster.directory.path().join("next.key")).unwrap();
    cluster.edit_config(0, |config| config.key_file = Some("next.key".into()));
    cluster.run_command(0, &["reload"], b"");
}

/// The old addresses remain, so no daemon moves.
fn start_renumbered_cluster() -> TestCluster {
    let cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.edit_config(index, |config| {
            config.hosts.iter_mut().for_each(|host| host.address = host.address.replacen("127.0.", "127.1.", 1));
        });
        cluster.run_command(index, &["reload"], b"");
    }
    cluster
}

#[test]
fn daemon_without_a_free_descriptor_does_not_move() {
    let cluster = start_renumbered_cluster();
    let report = cluster.query_status(0).unwrap();
    let set_limit = |limit: u32| {
        let arguments = [format!("--pid={}", report.process_id), format!("--nofile={limit}:")];
        run_command(std::process::Command::new("prlimit").args(arguments), b"").expect_success()
    };
    set_limit(8);
    wait_until("the fault", || cluster.read_log(0).contains("descriptor"));
    // The daemon checks its address twice a second.
    thread::sleep(Duration::from_secs(1));
    set_limit(1024);
    assert!(!cluster.read_log(0).contains("cannot move"), "the daemon has tried to move");
    assert_eq!(cluster.query_status(0).unwrap().address, report.address);
}

#[test]
fn reload_refuses_a_name_with_different_addresses_in_the_two_lists() {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.edit_config(0, |config| {
        config.previous_hosts = config.hosts.clone();
        config.hosts[2].address = "127.2.0.1".into();
    });
    run_command(&mut cluster.build_command(0, &["reload"]), b"").expect_failure(&["daemon-3", "a new name"]);
    cluster.stop_daemon(0);
    cluster.restart_daemon(0).unwrap();
    cluster.run_command(0, &["wait"], b"");
    cluster.run_command(0, &["reload"], b"");
}

#[test]
fn hosts_reaches_daemons_that_have_not_yet_moved_to_their_new_addresses() {
    let cluster = start_renumbered_cluster();
    wait_until("an answer of every host", || !cluster.run_command(0, &["hosts"], b"").contains("unreachable"));
    assert_contains(&cluster.run_command(0, &["hosts"], b""), &["daemon-1", "daemon-2", "daemon-3"]);
}

#[test]
fn connection_gets_a_raised_removal_timeout_as_soon_as_the_status_has_it() {
    let cluster = TestCluster::start(1, &[]);
    for timeout_ms in [20_000, 30_000, 40_000] {
        cluster.edit_config(0, |config| config.removal_timeout_ms = timeout_ms);
        cluster.run_command(0, &["reload"], b"");
        let timeout_ms = u128::from(timeout_ms);
        cluster.wait_for_status(0, "the adoption", |report| {
            report.status.settings.removal_timeout.as_millis() == timeout_ms
        });
        let hello =
            Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "" };
        let (mut stream, mut frame) = (UnixStream::connect(cluster.get_socket_path(0)).unwrap(), Vec::new());
        hello.write_with_capabilities(0, &mut frame);
        stream.write_all(&frame).unwrap();
        let mut answer = [0; 1024];
        let byte_count = stream.read(&mut answer).unwrap();
        let answer = Answer::decode(peek_frame(&answer[..byte_count]).unwrap()).unwrap();
        assert!(
            matches!(answer, Answer::Welcome(welcome) if u128::from(welcome.silence_timeout_ms) >= timeout_ms),
            "{answer:?} with removal_timeout_ms = {timeout_ms}"
        );
    }
}

#[test]
fn restarted_daemon_rejoins_after_every_host_got_a_new_address() {
    let mut cluster = start_renumbered_cluster();
    cluster.stop_daemon(2);
    cluster.restart_daemon(2).unwrap();
    cluster.wait_for_status(2, "the start", |_| true);
    cluster.run_command(2, &["wait", "--timeout", "5s"], b"");
}
