//! The periodic release of memory. `run_daemon` installs the process's logger, and its thread runs until
//! the process ends, so this executable has one test.

use std::net::UdpSocket;
use std::path::Path;
use std::sync::{Condvar, Mutex};
use std::thread::{self, ThreadId};
use std::time::{Duration, Instant};

use ordercast_daemon::admin::{NetworkCounters, Query, Reply, query_daemon};
use ordercast_daemon::config::HostEntry;
use ordercast_daemon::{ConfigFile, ConfigSource, create_key_file, run_daemon, start_daemon};

const TIMEOUT: Duration = Duration::from_secs(60);

static CALLER_IDS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
static CALL_CONDITION: Condvar = Condvar::new();

fn record_call() {
    CALLER_IDS.lock().unwrap().push(thread::current().id());
    CALL_CONDITION.notify_one();
}

fn receive_datagram(socket: &UdpSocket) -> Vec<u8> {
    let mut buffer = [0; 2048];
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    let byte_count = socket.recv(&mut buffer).unwrap();
    buffer[..byte_count].to_vec()
}

fn wait_for_datagram_count(socket_path: &Path, expected_count: u64) -> NetworkCounters {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        if let Reply::Metrics(metrics) = query_daemon(socket_path, &Query::Metrics, TIMEOUT).unwrap()
            && metrics.network.received_datagram_count >= expected_count
        {
            return metrics.network;
        }
        assert!(Instant::now() < deadline, "received_datagram_count is under {expected_count} after {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(10));
    }
}

/// The allocator releases only the calling thread's pages.
#[test]
fn daemon_outside_the_ring_repeatedly_releases_memory_on_the_event_loop_thread() {
    let directory = tempfile::tempdir().unwrap();
    create_key_file(&directory.path().join("cluster.key")).unwrap();
    // The peer never answers, so the daemon has no majority and cannot become a ring member.
    let [own_socket, peer_socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
    let hosts = [("d0", &own_socket), ("d1", &peer_socket)].map(|(name, socket)| HostEntry {
        name: Some(name.to_owned()),
        address: socket.local_addr().unwrap().to_string(),
        failure_domain: None,
    });
    let file = ConfigFile {
        key_file: Some("cluster.key".into()),
        metrics_address: Some("127.0.0.1:0".to_owned()),
        hosts: hosts.into(),
        ..ConfigFile::default()
    };
    let path = directory.path().join("ordercast.toml");
    std::fs::write(&path, file.format_toml().unwrap()).unwrap();
    let socket_path = directory.path().join("d0.sock");
    let [source, peer_source] = ["d0", "d1"].map(|name| ConfigSource {
        path: Some(path.clone()),
        name: Some(name.to_owned()),
        socket_path: Some(directory.path().join(format!("{name}.sock"))),
        ..ConfigSource::default()
    });
    let [own_address, peer_address] = [&own_socket, &peer_socket].map(|socket| socket.local_addr().unwrap());

    // The peer runs only until two of its datagrams are recorded.
    drop(peer_socket);
    let peer = start_daemon(peer_source).unwrap();
    let [delayed_datagram, later_datagram] = [(); 2].map(|()| receive_datagram(&own_socket));
    drop(peer);
    let peer_socket = UdpSocket::bind(peer_address).unwrap();
    drop(own_socket);
    let daemon = thread::spawn(move || run_daemon(source, record_call).unwrap());
    receive_datagram(&peer_socket);
    peer_socket.send_to(&later_datagram, own_address).unwrap();
    assert_eq!(wait_for_datagram_count(&socket_path, 1).replay_count, 0);

    let caller_ids = CALLER_IDS.lock().unwrap();
    let expected_count = caller_ids.len() + 2;
    let (caller_ids, _) =
        CALL_CONDITION.wait_timeout_while(caller_ids, TIMEOUT, |ids| ids.len() < expected_count).unwrap();
    assert!(caller_ids.len() >= expected_count, "{} calls within {TIMEOUT:?}", caller_ids.len());
    assert!(caller_ids.iter().all(|&id| id == daemon.thread().id()), "another thread made a call");
    drop(caller_ids);

    peer_socket.send_to(&delayed_datagram, own_address).unwrap();
    assert_eq!(
        wait_for_datagram_count(&socket_path, 2).replay_count,
        1,
        "the idle session still has its replay window"
    );
}
