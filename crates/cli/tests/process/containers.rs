//! Conditions of containers: process 1, late DNS records and addresses, strict firewalls and sandboxes.

use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixListener, UnixStream};
use std::process::Command;
use std::{fs, io, thread};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use ordercast::{ConnectOptions, Connection, Transport};
use tempfile::TempDir;

use crate::support::{
    EXECUTABLE, Process, RoutedCluster, TIMEOUT, TestCluster, build_command, run_command, wait_for_value, wait_until,
};

const RETRY_MESSAGE: &str = "retrying for up to";

fn build_init_command(arguments: &[&str]) -> Command {
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--net", "--pid", "--fork", "--kill-child"]).args(arguments);
    command
}

#[test]
fn stop_signal_ends_a_starting_daemon_that_is_process_1() {
    if !build_init_command(&["true"]).output().is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped a test that needs user and PID namespaces");
    }
    let directory = TempDir::new().unwrap();
    ordercast_daemon::create_key_file(&directory.path().join("key")).unwrap();
    fs::write(directory.path().join("ordercast.toml"), "key_file = 'key'\nname = 'h1'\nhosts = ['h1']").unwrap();
    let mut command = build_init_command(&[EXECUTABLE, "daemon", "--config", "ordercast.toml"]);
    let mut parent = Process::start(command.current_dir(&directory));
    parent.wait_for_stderr(RETRY_MESSAGE);
    let children = fs::read_to_string(format!("/proc/{0}/task/{0}/children", parent.child.id())).unwrap();
    kill(Pid::from_raw(children.trim().parse().unwrap()), Signal::SIGTERM).unwrap();
    assert_eq!(parent.wait_for_exit().status.code(), Some(128 + Signal::SIGTERM as i32));
}

#[test]
fn error_for_a_public_key_file_advises_chmod_only_on_a_writable_volume() {
    if !build_init_command(&["--mount", "true"]).output().is_ok_and(|output| output.status.success()) {
        return eprintln!("skipped a test that needs user and mount namespaces");
    }
    let directory = TempDir::new().unwrap();
    fs::create_dir(directory.path().join("volume")).unwrap();
    fs::write(directory.path().join("ordercast.toml"), "key_file = 'volume/key'\nhosts = ['127.0.0.1']").unwrap();
    let script = "mount -t tmpfs tmpfs volume; \"$0\" keygen volume/key; chmod 644 volume/key
        mount -o remount,bind,$1 volume; \"$0\" check-config ordercast.toml";
    for (option, expected_advice) in [("rw", "; run chmod 600"), ("ro", "; its volume is read-only")] {
        let mut command = build_init_command(&["--mount", "sh", "-ec", script, EXECUTABLE, option]);
        run_command(command.current_dir(&directory), b"").expect_failure(&["mode 0644", expected_advice]);
    }
}

#[test]
fn daemons_wait_for_their_own_records_and_addresses() {
    let Some(mut cluster) = RoutedCluster::create("") else { return };
    cluster.publish_records("10.0.2.102 h2\n");
    cluster.start_daemon(1);
    cluster.daemons[0].as_ref().unwrap().wait_for_stderr(RETRY_MESSAGE);
    cluster.publish_records("10.0.1.2 h1\n10.0.2.102 h2\n10.0.3.2 h3\n");
    cluster.start_daemon(3);
    cluster.wait_for_daemons(&[1, 3]);
    cluster.append_settings("name = 'h2'");
    cluster.start_daemon(2);
    cluster.daemons[1].as_ref().unwrap().wait_for_stderr("no interface of this machine has it");
    cluster.change_address(2, 102);
    cluster.wait_for_daemons(&[1, 2, 3]);
}

#[test]
fn daemon_waits_for_the_record_of_its_metrics_address() {
    let Some(mut cluster) = RoutedCluster::create("name = 'h1'\nmetrics_address = 'metrics:0'") else { return };
    cluster.start_daemon(1);
    cluster.daemons[0].as_ref().unwrap().wait_for_stderr(RETRY_MESSAGE);
    cluster.publish_records("10.0.1.2 h1 metrics\n");
    cluster.daemons[0].as_ref().unwrap().wait_for_stderr("metrics_address=10.0.1.2:");
}

#[test]
fn early_start_needs_only_the_documented_port() {
    let Some(mut cluster) = RoutedCluster::start("") else { return };
    if !cluster.delay_lookups() {
        return eprintln!("skipped a test that needs /etc/resolv.conf");
    }
    cluster.run_script("ip rule add ipproto udp dport 32768-60999 blackhole");
    cluster.publish_records("10.0.1.2 h1\n10.0.2.2 h2\n");
    cluster.append_settings("name = 'h1'");
    cluster.start_daemon(1);
    cluster.run_command(1, &["wait", "--timeout", "10s"]).expect_success();
}

#[test]
fn daemon_serves_clients_without_optional_kernel_features() {
    let cluster = TestCluster::start(1, &[]);
    let library_path = cluster.compile_library("sandbox", include_str!("sandbox.c"));
    let [config_path, socket_path] = ["sandbox.toml", "sandbox.sock"].map(|name| library_path.with_file_name(name));
    fs::write(&config_path, "hosts = []\nmetrics_address = 'off'\naccess = [{ join = [''] }]").unwrap();
    let mut command = build_command(&["daemon", "--config"]);
    command.arg(config_path).arg("--socket").arg(&socket_path).env("LD_PRELOAD", library_path);
    let daemon = Process::start(&mut command);
    let mut connection = wait_for_value("the daemon to accept clients", || Connection::connect(&socket_path).ok());
    connection.join("g").unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();
    daemon.wait_for_stderr("SO_PEERGROUPS");
    wait_until("the descriptor table to grow", || {
        let status = fs::read_to_string(format!("/proc/{}/status", daemon.child.id())).unwrap();
        status.lines().find_map(|line| line.strip_prefix("FDSize:")).unwrap().trim().parse::<u32>().unwrap() >= 1024
    });
}

/// The relay passes the bytes without their descriptors, like a sandbox.
#[test]
fn client_without_the_shared_memory_descriptors_does_not_blame_its_limit() {
    let cluster = TestCluster::start(1, &[]);
    let (relay_path, daemon) =
        (cluster.directory.path().join("relay"), UnixStream::connect(cluster.get_socket_path(0)));
    let (listener, daemon) = (UnixListener::bind(&relay_path).unwrap(), daemon.unwrap());
    thread::spawn(move || {
        let client = listener.accept().unwrap().0;
        thread::scope(|scope| {
            for (mut source, mut destination) in [(&client, &daemon), (&daemon, &client)] {
                scope.spawn(move || io::copy(&mut source, &mut destination));
            }
        });
    });
    let error = ConnectOptions::new().transport(Transport::SharedMemory).connect(relay_path).err().unwrap().to_string();
    assert!(error.contains("the sandbox has not passed") && !error.contains("limit"), "{error}");
}

#[test]
fn readiness_reaches_an_abstract_socket() {
    let directory = TempDir::new().unwrap();
    let name = directory.path().to_str().unwrap();
    let socket = UnixDatagram::bind_addr(&SocketAddr::from_abstract_name(name).unwrap()).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let mut command = build_command(&["daemon", "--socket"]);
    let _daemon = Process::start(command.arg(directory.path().join("d.sock")).env("NOTIFY_SOCKET", format!("@{name}")));
    let mut buffer = [0; 64];
    let byte_count = socket.recv(&mut buffer).unwrap();
    assert_eq!(&buffer[..byte_count], b"READY=1\n");
}

/// The removal timeout exceeds `TIMEOUT`, so only the proof of the first process's end can admit the second.
#[test]
fn non_voter_takes_its_identity_from_flags_or_the_environment_and_returns_at_another_address() {
    let cluster = TestCluster::start(3, &["ring_size=3", "replica_count=4", "removal_timeout_ms=600000"]);
    let mut config = cluster.read_config(0);
    (config.name, config.replica_eligible) = (Some("shared".to_owned()), true);
    let config_path = cluster.write_config(&config);
    let get_address = |last_octet: u8| format!("127.0.78.{last_octet}:{}", cluster.get_address(0).port());
    let get_socket_path = |name: &str| cluster.directory.path().join(name);
    let build_daemon_command = |socket_name| {
        let mut command = build_command(&["daemon", "--config"]);
        command.arg(&config_path).arg("--socket").arg(get_socket_path(socket_name));
        command
    };
    let start_daemon = |socket_name, last_octet| {
        let arguments = ["--name", "worker", "--address", &get_address(last_octet), "--failure-domain", "zone-b"];
        Process::start(build_daemon_command(socket_name).args(arguments))
    };
    let wait_for_follower = |last_octet, failure_domain: &str| {
        wait_until("the role of a follower", || {
            let mut command = build_command(&["status", "--json", "--socket"]);
            let output = command.arg(get_socket_path("worker.sock")).output().unwrap();
            serde_json::from_slice::<serde_json::Value>(&output.stdout).is_ok_and(|status| {
                ["name", "role", "address", "failure_domain"].map(|key| status[key].as_str())
                    == ["worker", "replica", &get_address(last_octet), failure_domain].map(Some)
            })
        });
    };
    let variables = [
        ("ORDERCAST_DAEMON_NAME", "worker"),
        ("ORDERCAST_DAEMON_ADDRESS", &get_address(1)),
        ("ORDERCAST_FAILURE_DOMAIN", "zone-a"),
    ];
    let first = Process::start(build_daemon_command("worker.sock").envs(variables));
    wait_for_follower(1, "zone-a");
    run_command(build_command(&["reload", "--socket"]).arg(get_socket_path("worker.sock")), b"").expect_success();
    wait_for_follower(1, "zone-a");
    cluster.run_command(0, &["wait", "--daemons", "4"], b"");

    first.send_signal(Signal::SIGSTOP);
    fs::copy(get_socket_path("worker.sock.process"), get_socket_path("clone.sock.process")).unwrap();
    start_daemon("clone.sock", 2).wait_for_stderr("name_in_use");

    drop(first);
    let _second = start_daemon("worker.sock", 3);
    wait_for_follower(3, "zone-b");
}
