//! The periodic call of `release_free_memory`. `run_daemon` installs the process's logger, and its thread runs until
//! the process ends, so this executable has one test.

use std::net::UdpSocket;
use std::sync::{Condvar, Mutex};
use std::thread::{self, ThreadId};
use std::time::Duration;

use ordercast_daemon::config::HostEntry;
use ordercast_daemon::{ConfigFile, ConfigSource, create_key_file, run_daemon};

const TIMEOUT: Duration = Duration::from_secs(60);

static CALLER_IDS: Mutex<Vec<ThreadId>> = Mutex::new(Vec::new());
static CALL_CONDITION: Condvar = Condvar::new();

fn record_call() {
    CALLER_IDS.lock().unwrap().push(thread::current().id());
    CALL_CONDITION.notify_one();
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
    let socket_path = Some(directory.path().join("d0.sock"));
    let source = ConfigSource { path: Some(path), name: Some("d0".to_owned()), socket_path };
    drop(own_socket);
    let daemon = thread::spawn(move || run_daemon(source, record_call).unwrap());

    let (caller_ids, _) =
        CALL_CONDITION.wait_timeout_while(CALLER_IDS.lock().unwrap(), TIMEOUT, |ids| ids.len() < 2).unwrap();
    assert!(caller_ids.len() >= 2, "{} calls within {TIMEOUT:?}", caller_ids.len());
    assert!(caller_ids.iter().all(|&id| id == daemon.thread().id()), "another thread made a call");
}
