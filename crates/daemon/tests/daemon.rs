//! Whole daemons in threads, through their files and sockets.

use std::fs;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream, UdpSocket};
use std::time::{Duration, Instant};

use ordercast::{Connection, Event, Service};
use ordercast_daemon::admin::{
    Direction, Metrics, PeerFilter, Query, Reply, ShaperRule, State, StatusReport, query_daemon,
};
use ordercast_daemon::config::{HostEntry, ShaperSection};
use ordercast_daemon::{ConfigFile, ConfigSource, DaemonHandle, create_key_file, generate_key, start_daemon};
use tempfile::TempDir;

const TIMEOUT: Duration = Duration::from_secs(60);

fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < TIMEOUT, "timeout while waiting until {description}");
        std::thread::sleep(Duration::from_millis(5));
    }
}

/// One configuration file and one key file for all daemons.
struct Cluster {
    daemons: Vec<DaemonHandle>,
    file: ConfigFile,
    /// Keeps the port of each host that has no daemon yet.
    reserved_sockets: Vec<Option<UdpSocket>>,
    directory: TempDir,
}

impl Cluster {
    fn start(daemon_count: usize, adjust: impl FnOnce(&mut ConfigFile)) -> Self {
        let mut file = ConfigFile {
            key_file: Some("cluster.key".into()),
            metrics_address: Some("127.0.0.1:0".to_owned()),
            ..ConfigFile::default()
        };
        adjust(&mut file);
        let directory = tempfile::tempdir().unwrap();
        create_key_file(&directory.path().join("cluster.key")).unwrap();
        let mut cluster = Self { daemons: Vec::new(), file, reserved_sockets: Vec::new(), directory };
        (0..daemon_count).for_each(|_| cluster.add_host());
        for index in 0..daemon_count {
            let daemon = cluster.start_host(index).unwrap();
            cluster.daemons.push(daemon);
        }
        cluster.wait_until_all(|report| {
            report.status.state == State::Active && report.status.active_daemon_count == daemon_count
        });
        cluster
    }

    fn add_host(&mut self) {
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        let name = Some(format!("d{}", self.reserved_sockets.len()));
        self.file.hosts.push(HostEntry {
            name,
            address: socket.local_addr().unwrap().to_string(),
            failure_domain: None,
        });
        self.reserved_sockets.push(Some(socket));
        self.write_file("ordercast.toml", &self.file.format_toml().unwrap());
    }

    fn write_file(&self, name: &str, text: &str) {
        fs::write(self.directory.path().join(name), text).unwrap();
    }

    fn start_host(&mut self, index: usize) -> anyhow::Result<DaemonHandle> {
        self.reserved_sockets[index] = None;
        start_daemon(ConfigSource {
            path: Some(self.directory.path().join("ordercast.toml")),
            name: Some(format!("d{index}")),
            socket_path: Some(self.directory.path().join(format!("d{index}.sock"))),
            ..ConfigSource::default()
        })
    }

    fn wait_until_all(&self, is_expected: impl Fn(&StatusReport) -> bool) {
        wait_until("every daemon has the expected status", || {
            self.daemons.iter().all(|daemon| is_expected(&get_status(daemon)))
        });
    }
}

fn get_status(daemon: &DaemonHandle) -> StatusReport {
    match query_daemon(daemon.get_socket_path(), &Query::Status, TIMEOUT).unwrap() {
        Reply::Status(report) => *report,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

fn get_metrics(daemon: &DaemonHandle) -> Metrics {
    match query_daemon(daemon.get_socket_path(), &Query::Metrics, TIMEOUT).unwrap() {
        Reply::Metrics(metrics) => *metrics,
        reply => panic!("unexpected reply {reply:?}"),
    }
}

fn send_http_request(address: SocketAddr, request_line: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("{request_line}\r\nHost: localhost\r\n\r\n").as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    response
}

fn join_group(daemon: &DaemonHandle) -> Connection {
    let mut connection = Connection::connect(daemon.get_socket_path()).unwrap();
    connection.join("group").unwrap();
    connection.flush(Some(TIMEOUT)).unwrap();
    connection
}

fn receive_payload(connection: &mut Connection) -> Vec<u8> {
    loop {
        if let Event::Message(message) = connection.receive(Some(TIMEOUT)).unwrap() {
            return message.payload;
        }
    }
}

/// Sends one safe message from each connection, and asserts that all connections receive it.
fn exchange_messages(connections: &mut [Connection]) {
    for index in 0..connections.len() {
        let payload = vec![index as u8; 100_000];
        connections[index].send(Service::Safe, &["group"], &payload).unwrap();
        connections.iter_mut().for_each(|connection| assert!(receive_payload(connection) == payload));
    }
}

#[test]
fn http_endpoints_answer_while_another_client_is_silent() {
    let cluster = Cluster::start(1, |_| ());
    let address = cluster.daemons[0].get_metrics_address().unwrap();
    let _silent_client = TcpStream::connect(address).unwrap();
    let _connection = join_group(&cluster.daemons[0]);
    let metrics = send_http_request(address, "GET /metrics HTTP/1.1");
    for line in ["HTTP/1.1 200 OK", "ordercast_clients 1", "ordercast_kernel_drops_total 0", "# EOF"] {
        assert!(metrics.lines().any(|other| other == line), "{line} is missing in {metrics}");
    }
    for (request_line, start, end) in [
        ("GET /healthz?probe HTTP/1.1", "HTTP/1.1 200", "\r\n\r\nactive\n"),
        ("HEAD /healthz HTTP/1.0", "HTTP/1.1 200", "\r\n\r\n"),
        ("GET / HTTP/1.1", "HTTP/1.1 404", "\n"),
        ("POST /metrics HTTP/1.1", "HTTP/1.1 405", "\n"),
        ("\0", "HTTP/1.1 400", "\n"),
    ] {
        let response = send_http_request(address, request_line);
        assert!(response.starts_with(start) && response.ends_with(end), "{request_line}: {response}");
    }
}

#[test]
fn start_fails_with_the_key_of_an_address_in_use() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut cluster = Cluster::start(1, |_| ());
    assert!(cluster.start_host(0).err().unwrap().to_string().contains("cannot bind the UDP address"));
    cluster.file.metrics_address = Some(listener.local_addr().unwrap().to_string());
    cluster.add_host();
    assert!(cluster.start_host(1).err().unwrap().to_string().contains("metrics_address"));
}

#[test]
fn invalid_queries_are_refused() {
    let cluster = Cluster::start(1, |_| ());
    let path = cluster.daemons[0].get_socket_path();
    let error = query_daemon(path, &Query::SetShaperRules(Vec::new()), TIMEOUT).unwrap_err();
    assert!(error.to_string().contains("no [shaper] table"), "{error}");
    let reply = ordercast::query_daemon(path, b"{", TIMEOUT).unwrap();
    assert!(String::from_utf8(reply).unwrap().contains("invalid query"));
}

#[test]
fn partitioned_daemon_is_reported_and_catches_up() {
    let section =
        ShaperSection { one_way_delay_us: 50, jitter_us: 10, loss_percent: 1.0, duplicate_percent: 1.0, seed: 1 };
    let cluster = Cluster::start(3, |file| (file.shaper, file.removal_timeout_ms) = (Some(section), 120_000));
    let mut connections: Vec<_> = cluster.daemons.iter().map(join_group).collect();
    exchange_messages(&mut connections);
    let target = &cluster.daemons[2];
    let set_rules = |rules| query_daemon(target.get_socket_path(), &Query::SetShaperRules(rules), TIMEOUT).unwrap();
    set_rules(vec![ShaperRule { direction: Direction::Both, peers: PeerFilter::All, loss_percent: 100.0 }]);
    exchange_messages(&mut connections[..2]);
    let is_suspension =
        |event: &_| matches!(event, ordercast_daemon::admin::Event::Suspension { daemon, .. } if daemon == "d2");
    assert!(get_status(&cluster.daemons[0]).recent_events.iter().any(|recent| is_suspension(&recent.event)));
    wait_until("the partitioned daemon is unhealthy", || {
        send_http_request(target.get_metrics_address().unwrap(), "GET /healthz HTTP/1.1").starts_with("HTTP/1.1 503")
    });
    set_rules(Vec::new());
    assert_eq!([(); 2].map(|()| receive_payload(&mut connections[2])[0]), [0, 1]);
    assert!(cluster.daemons.iter().any(|daemon| get_metrics(daemon).token_rotation.get_sample_count() > 0));
}

#[test]
fn key_rotation_drops_no_datagram() {
    let cluster = Cluster::start(3, |_| ());
    let mut connections: Vec<_> = cluster.daemons.iter().map(join_group).collect();
    let (old, new) =
        (fs::read_to_string(cluster.directory.path().join("cluster.key")).unwrap(), generate_key().unwrap());
    for text in [format!("{old}\n{new}"), format!("{new}\n{old}"), new] {
        cluster.write_file("cluster.key", &text);
        for daemon in &cluster.daemons {
            daemon.reload_config().unwrap();
            exchange_messages(&mut connections);
        }
    }
    assert!(cluster.daemons.iter().all(|daemon| get_metrics(daemon).network.authentication_failure_count == 0));

    cluster.write_file("cluster.key", &old);
    cluster.daemons[0].reload_config().unwrap();
    wait_until("the old key is refused", || get_metrics(&cluster.daemons[1]).network.authentication_failure_count > 0);
}

#[test]
fn hosts_change_one_at_a_time() {
    let mut cluster = Cluster::start(3, |_| ());
    let mut connections: Vec<_> = cluster.daemons.iter().map(join_group).collect();
    cluster.add_host();
    cluster.daemons[0].reload_config().unwrap();
    cluster.add_host();
    for (daemon, expected) in cluster.daemons.iter().zip(["has not adopted", r#"adds ["d3", "d4"]"#]) {
        assert!(daemon.reload_config().is_err());
        assert!(get_status(daemon).reload_error.unwrap().contains(expected));
    }

    for (removed_index, expected_count) in [(4, 4), (0, 3)] {
        cluster.file.hosts.remove(removed_index);
        cluster.write_file("ordercast.toml", &cluster.file.format_toml().unwrap());
        cluster.daemons.iter().for_each(|daemon| daemon.reload_config().unwrap());
        cluster.wait_until_all(|report| {
            report.status.configured_daemon_count == expected_count && report.reload_error.is_none()
        });
    }
    assert_eq!(get_status(&cluster.daemons[1]).absent_hosts, ["d3"]);
    let added_daemon = cluster.start_host(3).unwrap();
    connections.push(join_group(&added_daemon));
    exchange_messages(&mut connections);
}

#[test]
fn graceful_stop_delivers_accepted_sends_and_removes_the_socket() {
    let mut cluster = Cluster::start(3, |_| ());
    let (mut receiver, daemon) = (join_group(&cluster.daemons[0]), cluster.daemons.pop().unwrap());
    let (mut sender, socket_path) = (join_group(&daemon), daemon.get_socket_path().to_owned());
    sender.send(Service::Agreed, &["group"], b"last").unwrap();
    daemon.stop_daemon().unwrap();
    assert_eq!(receive_payload(&mut receiver), b"last");
    assert!(!socket_path.exists());
}
