//! Daemons that receive a wrong key, another configuration, malformed datagrams or malformed client frames.

use std::io::{Read, Write};
use std::iter;
use std::net::UdpSocket;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixStream;

use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Error, NoticeReason, Transport};
use ordercast_daemon::admin::State;
use tempfile::TempDir;

use crate::support::{Load, Process, TIMEOUT, TestCluster, assert_contains, build_command, wait_until};

/// Starts three daemons, stops the third, and puts load on the other two.
fn start_without_third_daemon() -> (TestCluster, Load) {
    let mut cluster = TestCluster::start(3, &[]);
    cluster.stop_daemon(2);
    let load = Load::start([0, 1].map(|index| cluster.get_socket_path(index)));
    (cluster, load)
}

fn assert_third_daemon_is_excluded(cluster: &TestCluster, load: Load) {
    load.wait_for_progress();
    assert_eq!(load.stop_and_check(), 2);
    assert_eq!(cluster.query_status(2).unwrap().status.state, State::Searching);
    assert_eq!(cluster.query_status(0).unwrap().status.daemons.len(), 2);
}

#[test]
fn daemon_with_a_wrong_key_is_counted_logged_and_not_admitted() {
    let (mut cluster, load) = start_without_third_daemon();
    ordercast_daemon::create_key_file(&cluster.directory.path().join("wrong.key")).unwrap();
    cluster.edit_config(2, |config| config.key_file = Some("wrong.key".into()));
    cluster.restart_daemon(2).unwrap();

    let address = cluster.get_address(2).to_string();
    wait_until("a log line that names the peer and the key", || {
        (cluster.read_log(0) + &cluster.read_log(1)).lines().any(|line| line.contains(&address) && line.contains("key"))
    });
    assert!((0..2).any(|index| cluster.query_metrics(index).network.authentication_failure_count > 0));
    assert_third_daemon_is_excluded(&cluster, load);
}

#[test]
fn hosts_with_an_old_list_and_key_found_no_cluster_beside_a_running_one() {
    let mut cluster = TestCluster::start(5, &[]);
    ordercast_daemon::create_key_file(&cluster.directory.path().join("old.key")).unwrap();
    (0..2).for_each(|index| cluster.stop_daemon(index));
    for index in 0..2 {
        cluster.edit_config(index, |config| {
            config.key_file = Some("old.key".into());
            config.hosts.truncate(3);
        });
        cluster.restart_daemon(index).unwrap();
        cluster.wait_for_status(index, "a running daemon", |_| true);
        // The running host answers at most 10 times per second, so a founding would have ended by then.
        wait_until("answers of daemon-3", || cluster.query_metrics(index).network.authentication_failure_count >= 20);
    }
    for index in 0..2 {
        cluster.wait_for_status(index, "no generation", |report| report.status.generation.is_none());
    }
}

#[test]
fn loopback_daemons_without_key_file_admit_only_those_of_the_same_user() {
    let mut cluster = TestCluster::start(3, &[]);
    for index in 0..3 {
        cluster.send_signal(index, Signal::SIGKILL).unwrap();
        cluster.wait_for_exit(index, TIMEOUT).unwrap();
        cluster.edit_config(index, |config| config.key_file = None);
    }
    let (home, other_home) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let _daemons = [(0, &home), (1, &home), (2, &other_home)].map(|(index, home)| {
        let mut command = build_command(&["daemon", "--config"]);
        Process::start(command.arg(cluster.get_config_path(index)).env("HOME", home.path()))
    });

    cluster.wait_for_status(0, "two active daemons", |report| report.status.active_daemon_count == 2);
    wait_until("an authentication failure", || {
        (0..2).any(|index| cluster.query_metrics(index).network.authentication_failure_count > 0)
    });
    assert_third_daemon_is_excluded(&cluster, Load::start([0, 1].map(|index| cluster.get_socket_path(index))));
    let modes: Vec<_> =
        home.path().read_dir().unwrap().map(|entry| entry.unwrap().metadata().unwrap().mode()).collect();
    assert_eq!(modes, [0o100_600]);
}

#[test]
fn configuration_mismatch_names_the_field_and_both_values() {
    let (mut cluster, load) = start_without_third_daemon();
    cluster.edit_config(2, |config| config.suspicion_timeout_ms = 75);
    cluster.restart_daemon(2).unwrap();

    wait_until("the mismatch in the log", || cluster.read_log(2).contains("field=suspicion_timeout"));
    let status = cluster.run_command(2, &["status"], b"");
    assert_contains(&status, &["configuration mismatch: suspicion_timeout_ms is 75 here and 100 at 127.0.0.1:"]);
    assert_third_daemon_is_excluded(&cluster, load);
}

/// Returns a datagram under the cluster's key, which the stopped third daemon is configured to send to `socket`.
fn capture_datagram(cluster: &TestCluster, socket: &UdpSocket) -> Vec<u8> {
    cluster.edit_config(2, |config| {
        config.hosts.remove(0);
        config.hosts[0].address = socket.local_addr().unwrap().to_string();
    });
    let _daemon = Process::start_daemon(&cluster.get_config_path(2));
    let mut buffer = vec![0; 65_536];
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let size = socket.recv(&mut buffer).unwrap();
    buffer[..size].to_vec()
}

#[test]
fn malformed_datagrams_are_counted_and_affect_no_client() {
    let (cluster, load) = start_without_third_daemon();
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let authentic_datagram = capture_datagram(&cluster, &socket);
    let mut random = fastrand::Rng::with_seed(1);
    let generate_bytes = |size| iter::repeat_with(|| random.u8(..)).take(size).collect();
    let mut datagrams: Vec<Vec<u8>> = [1, 7, 40, 1472, 9000, 65_507].map(generate_bytes).into();
    for index in 0..authentic_datagram.len() {
        let mut corrupted_datagram = authentic_datagram.clone();
        corrupted_datagram[index] ^= 1 << random.u8(..8);
        datagrams.extend([corrupted_datagram, authentic_datagram[..index].to_vec()]);
    }

    // Batches of this size fit the smallest receive buffer.
    let mut sent_count = 0;
    for batch in datagrams.chunks(32) {
        for datagram in batch {
            socket.send_to(datagram, cluster.get_address(0)).unwrap();
            sent_count += u64::from(!datagram.is_empty());
        }
        wait_until("a count for each datagram", || {
            let network = cluster.query_metrics(0).network;
            network.authentication_failure_count + network.version_mismatch_count >= sent_count
        });
    }
    load.wait_for_progress();
    assert_eq!(load.stop_and_check(), 2);
    assert!(cluster.read_log(0).lines().count() < datagrams.len() / 2, "the log is not rate-limited");
}

#[test]
fn malformed_client_frames_end_only_their_connection() {
    let cluster = TestCluster::start(1, &[]);
    let load = cluster.start_load();
    let inputs: [&[u8]; 3] = [b"GET / HTTP/1.1\r\n\r\n", &[0xff; 64], &[0; 64]];
    for input in inputs {
        let mut stream = UnixStream::connect(cluster.get_socket_path(0)).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(input).unwrap();
        let mut reply = Vec::new();
        stream.read_to_end(&mut reply).unwrap();
        assert!(!reply.is_empty(), "no error frame in reply to {input:?}");
    }
    for input in inputs {
        let options = ConnectOptions::new().transport(Transport::Socket);
        let mut connection = options.connect(cluster.get_socket_path(0)).unwrap();
        nix::unistd::write(connection.get_raw_descriptors().socket, input).unwrap();
        let result = connection.receive(Some(TIMEOUT));
        assert!(matches!(result, Err(Error::Disconnected(NoticeReason::ProtocolViolation))), "{result:?}");
    }
    load.wait_for_progress();
    assert_eq!(load.stop_and_check(), 1);
    let counters = cluster.query_metrics(0).clients;
    assert_eq!((counters.rejected_connection_count, counters.protocol_violation_count), (3, 3));
}
