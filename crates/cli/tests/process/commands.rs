//! `daemon`, `cluster`, `keygen` and `completions`.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixDatagram;
use std::path::Path;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{Process, TIMEOUT, assert_contains, build_command, run_command, wait_until};

fn query_json_status(socket_path: &Path) -> Value {
    run_command(build_command(&["status", "--json", "--socket"]).arg(socket_path), b"").expect_json()
}

#[test]
fn daemon_without_a_file_serves_clients_and_notifies_systemd() {
    let directory = TempDir::new().unwrap();
    let (socket_path, notify_path) = (directory.path().join("daemon.sock"), directory.path().join("notify.sock"));
    let notify_socket = UnixDatagram::bind(&notify_path).unwrap();
    notify_socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let wait_for_notification = |expected_line: &str| loop {
        let mut buffer = [0; 1024];
        let size = notify_socket.recv(&mut buffer).unwrap_or_else(|error| panic!("no {expected_line}: {error}"));
        if str::from_utf8(&buffer[..size]).unwrap().lines().any(|line| line == expected_line) {
            break;
        }
    };
    let build_local_command = |arguments: &[&str]| {
        let mut command = build_command(arguments);
        command.env("ORDERCAST_SOCKET", &socket_path);
        command
    };

    let mut command = build_local_command(&["daemon"]);
    let mut daemon = Process::start(command.env("NOTIFY_SOCKET", &notify_path).env("WATCHDOG_USEC", "200000"));
    wait_for_notification("READY=1");
    let listener = Process::start(&mut build_local_command(&["listen", "--json", "g"]));
    listener.wait_for_lines(1);
    run_command(&mut build_local_command(&["send", "--safe", "g"]), b"text\n").expect_success();
    assert_eq!(listener.wait_for_json_lines(2)[1]["payload"], "text");

    // A second daemon must not take the socket of the first.
    run_command(&mut build_local_command(&["daemon"]), b"").expect_failure(&["daemon.sock"]);
    assert_eq!(query_json_status(&socket_path)["process_id"], daemon.child.id());

    let config_path = directory.path().join("unused.toml");
    fs::write(&config_path, "hosts = []").unwrap();
    run_command(build_local_command(&["reload", "--config"]).arg(&config_path), b"")
        .expect_failure(&["reads no file", "unused.toml"]);

    daemon.send_signal(Signal::SIGTERM);
    wait_for_notification("STOPPING=1");
    daemon.wait_for_exit().expect_success();
    assert!(!socket_path.exists());
}

#[test]
fn cluster_outlives_one_daemon_and_stops_the_others_when_interrupted() {
    let directory = TempDir::new().unwrap();
    let get_path = |number: usize, extension: &str| directory.path().join(format!("new/daemon-{number}.{extension}"));
    let mut command = build_command(&["cluster", "--daemons", "5", "--ring-size", "3", "--directory"]);
    let mut cluster = Process::start(command.arg(directory.path().join("new")));
    assert!(cluster.wait_for_lines(1)[0].starts_with("ready"));

    let read_pid = |number| Pid::from_raw(fs::read_to_string(get_path(number, "pid")).unwrap().trim().parse().unwrap());
    let pids = [1, 2, 3, 4, 5].map(read_pid);
    for (number, pid) in (1..).zip(pids) {
        assert!(get_path(number, "toml").is_file() && get_path(number, "log").is_file());
        assert_eq!(query_json_status(&get_path(number, "sock"))["process_id"], pid.as_raw());
    }
    wait_until("3 ring members and 2 leaves", || {
        let statuses = [1, 2, 3, 4, 5].map(|number| query_json_status(&get_path(number, "sock")));
        let count_role = |role: &str| statuses.iter().filter(|status| status["role"] == role).count();
        let is_complete = statuses.iter().all(|status| status["active_daemon_count"] == 5);
        is_complete && count_role("ring_member") == 3 && count_role("leaf") == 2
    });

    kill(pids[4], Signal::SIGKILL).unwrap();
    cluster.wait_for_stderr("daemon-5 exited");
    wait_until("4 active daemons", || query_json_status(&get_path(1, "sock"))["active_daemon_count"] == 4);
    run_command(build_command(&["send", "--safe", "g", "--socket"]).arg(get_path(1, "sock")), b"text").expect_success();

    cluster.send_signal(Signal::SIGINT);
    cluster.wait_for_exit().expect_success();
    assert!(pids.iter().all(|&pid| kill(pid, None).is_err()));
}

#[test]
fn cluster_is_ready_only_once_every_daemon_counts_for_quorum() {
    let directory = TempDir::new().unwrap();
    let mut cluster =
        Process::start(build_command(&["cluster", "--daemons", "3", "--directory"]).arg(directory.path()));
    cluster.wait_for_lines(1);
    let get_socket_path = |number| directory.path().join(format!("daemon-{number}.sock"));
    let waits_ms = [1, 2, 3].map(|number| query_json_status(&get_socket_path(number))["voter_wait_ms"].clone());
    cluster.send_signal(Signal::SIGINT);
    cluster.wait_for_exit().expect_success();
    assert_eq!(waits_ms, [0, 0, 0]);
}

#[test]
fn keygen_creates_a_private_file_and_never_overwrites_one() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("cluster.key");
    run_command(build_command(&["keygen"]).arg(&path), b"").expect_success();
    let key = fs::read_to_string(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);

    run_command(build_command(&["keygen"]).arg(&path), b"").expect_failure(&["cluster.key", "exists"]);
    assert_eq!(fs::read_to_string(&path).unwrap(), key);

    let printed_key = run_command(&mut build_command(&["keygen"]), b"").expect_success();
    assert_eq!((printed_key.len(), key.len()), (65, 65));
    assert_ne!(printed_key, key);
}

#[test]
fn completions_cover_subcommands_and_options() {
    for shell in ["bash", "zsh", "fish"] {
        let script = run_command(&mut build_command(&["completions", shell]), b"").expect_success();
        assert_contains(&script, &["check-config", "ring-size"]);
    }
}

#[test]
fn client_subcommands_name_the_socket_that_they_cannot_reach() {
    let directory = TempDir::new().unwrap();
    for arguments in [&["send", "g"][..], &["listen", "g"], &["status"], &["groups"], &["clients"]] {
        let mut command = build_command(arguments);
        run_command(command.arg("--socket").arg(directory.path().join("absent.sock")), b"")
            .expect_failure(&["absent.sock", "No such file"]);
    }
}
