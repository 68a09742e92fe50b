//! [`ClientServer`] with real connections, a simulated clock, and the test in the role of the stream.

use std::net::SocketAddr;
use std::thread;
use std::time::Duration;

use ordercast::{ConnectOptions, Connection, Error, Event, Service, Transport};
use ordercast_core::status::{self, State, SuspensionReason};
use ordercast_core::{ClientKey, Node, Output, Time};
use ordercast_wire::event::{MESSAGE_FRAME, Member, NoticeReason};
use ordercast_wire::frame::write_frame;
use ordercast_wire::request::Content;

use crate::ConfigSource;
use crate::clients::{ClientLimits, ClientServer};

pub const TRANSPORTS: [Transport; 2] = [Transport::Socket, Transport::SharedMemory];
/// On both sides of the size from which a socket gets fragments.
pub const PAYLOAD_SIZES: [usize; 2] = [1000, 40_000];
/// The daemon of every message's sender.
pub const ORIGIN_NAME: &str = "origin";

pub struct Fixture {
    pub clients: ClientServer,
    pub node: Node,
    pub now: Time,
    /// What the node reports.
    pub state: State,
    /// While it is false, a new reader depends on the daemon's wait in a stop, as with a library of 1f108d6.
    pub allows_backlog_files: bool,
    position: u64,
    _directory: tempfile::TempDir,
}

pub struct Reader {
    pub connection: Connection,
    pub key: ClientKey,
    pub delivered_count: u64,
    pub received_count: u64,
}

impl Reader {
    /// Receives up to `max_count` messages without waiting, and checks that they have no gap.
    pub fn receive_messages(&mut self, max_count: u64) -> Result<(), Error> {
        for _ in 0..max_count {
            let Some(Event::Message(message)) = self.connection.try_receive()? else { break };
            assert_eq!(message.payload[..8], self.received_count.to_le_bytes());
            self.received_count += 1;
        }
        Ok(())
    }
}

/// The output of a node that has neither peers nor clients.
pub struct DiscardedOutput;

impl Output for DiscardedOutput {
    fn begin_datagrams(&mut self, _: &[SocketAddr]) {}
    fn push_datagram(&mut self, _: &[u8], _: &[u8]) {}
    fn flush_datagrams(&mut self) {}
    fn get_pushed_bytes(&self) -> u64 {
        0
    }
    fn deliver_frame(&mut self, _: ClientKey, _: &[u8]) {}
    fn confirm_request(&mut self, _: ClientKey, _: usize) {}
    fn end_client(&mut self, _: ClientKey, _: NoticeReason) {}
    fn report_event(&mut self, _: status::Event) {}
    fn record_token_visit(&mut self, _: Time, _: Duration) {}
}

/// Polls the only node of a cluster, on a clock of its own, until it has a quorum. It orders nothing afterwards.
pub fn found_generation(node: &mut Node) {
    let mut now = Time(0);
    while !node.can_bind_connections() {
        assert!(now < Time(0) + Duration::from_secs(5), "the node's state stays {:?}", node.get_state());
        now = node.poll_output(now, &mut DiscardedOutput);
    }
}

impl Fixture {
    pub fn new(limits: ClientLimits) -> Self {
        let mut fixture = Self::create_searching(limits);
        found_generation(&mut fixture.node);
        fixture
    }

    pub fn create_searching(limits: ClientLimits) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let socket_path = Some(directory.path().join("daemon.sock"));
        let config = ConfigSource { socket_path, ..Default::default() }.load_config().unwrap();
        let (mut options, now) = (config.get_client_options(), Time(0) + Duration::from_secs(1000));
        options.limits = limits;
        let (clients, node) = (ClientServer::bind(options, now).unwrap(), Node::new(config.node, 1, Time(0)));
        Self {
            clients,
            node,
            now,
            state: State::Active,
            allows_backlog_files: false,
            position: 0,
            _directory: directory,
        }
    }

    /// The reader counts as an event loop, so it never waits for the daemon, which runs on the same thread.
    pub fn connect_reader(&mut self, transport: Transport) -> Reader {
        let reader = self.connect_polling_reader(transport);
        reader.connection.get_raw_descriptors();
        reader
    }

    pub fn connect_polling_reader(&mut self, transport: Transport) -> Reader {
        let socket_path = self.clients.options.socket_path.clone();
        let options = ConnectOptions::new().transport(transport).timeout(Duration::from_secs(60));
        let thread = thread::spawn(move || options.connect(socket_path).unwrap());
        while !thread.is_finished() {
            self.run_iterations(Duration::ZERO);
            thread::yield_now();
        }
        let connection = thread.join().unwrap();
        let is_own = |key: &&ClientKey| self.clients.connections[**key].connection_id == connection.get_connection_id();
        let key = *self.clients.sessions.values().find(is_own).unwrap();
        self.clients.connections[key].accepts_backlog_file &= self.allows_backlog_files;
        Reader { connection, key, delivered_count: 0, received_count: 0 }
    }

    pub fn connect_readers(&mut self, transport: Transport, reader_count: usize) -> Vec<Reader> {
        (0..reader_count).map(|_| self.connect_reader(transport)).collect()
    }

    /// Advances the clock by `duration`, and runs the iterations that are then due.
    pub fn run_iterations(&mut self, duration: Duration) {
        self.now = self.now + duration;
        loop {
            self.clients.update_delivery_delay(self.now, self.now, self.state);
            self.clients.poll_input(self.now, &mut self.node);
            if self.clients.flush_output(self.now, &mut self.node) > self.now {
                return;
            }
        }
    }

    /// Advances the clock by `duration`, in which the process does not run.
    pub fn pause_daemon(&mut self, duration: Duration) {
        let deadline = self.now;
        self.now = deadline + duration;
        self.clients.update_delivery_delay(self.now, deadline, self.state);
    }

    /// Suspends the daemon if it is active, and reports that its stream has `lag`.
    pub fn report_lag(&mut self, lag: Duration) {
        if std::mem::replace(&mut self.state, State::Suspended) != State::Suspended {
            let daemon = self.clients.options.daemon_name.clone();
            self.clients.handle_cluster_event(&status::Event::Suspension { daemon, reason: SuspensionReason::Silent });
        }
        self.clients.report_stream_lag(self.now, lag);
        self.run_iterations(Duration::ZERO);
    }

    pub fn resume_daemon(&mut self) {
        self.state = State::Active;
        let daemon = self.clients.options.daemon_name.clone();
        self.clients.handle_cluster_event(&status::Event::Resumption { daemon });
        self.run_iterations(Duration::ZERO);
    }

    /// Delivers 4 MiB between the daemon's suspension with `lag` and its resumption.
    pub fn deliver_catch_up(&mut self, readers: &mut [Reader], payload_bytes: usize, lag: Duration) {
        self.report_lag(lag);
        self.deliver_messages(readers, payload_bytes, 4 << 20);
        self.resume_daemon();
    }

    pub fn is_connected(&self, reader: &Reader) -> bool {
        self.clients.connections.get(reader.key).is_some_and(|connection| {
            connection.connection_id == reader.connection.get_connection_id() && !connection.output.is_closed()
        })
    }

    /// Delivers one message, without an iteration. The connected `readers` must have had the same number of messages.
    pub fn deliver_message(&mut self, readers: &mut [Reader], payload_bytes: usize) {
        let (mut frame, mut payload) = (Vec::new(), vec![0; payload_bytes]);
        payload[..8].copy_from_slice(&readers[0].delivered_count.to_le_bytes());
        self.position += 1;
        write_frame(&mut frame, MESSAGE_FRAME, |output| {
            output.extend_from_slice(&self.position.to_le_bytes());
            Member { connection_id: 1, is_suspended: false, name: &format!("sender@{ORIGIN_NAME}") }.write(output);
            Content::write(output, Service::Agreed, &["g"], &payload);
        });
        for reader in readers {
            reader.delivered_count += 1;
            if self.is_connected(reader) {
                self.clients.deliver_frame(reader.key, &frame);
            }
        }
    }

    /// Delivers messages with `total_bytes` of payload, and runs the iterations after each 40,000 bytes.
    pub fn deliver_messages(&mut self, readers: &mut [Reader], payload_bytes: usize, total_bytes: usize) {
        for index in 1..=total_bytes / payload_bytes {
            self.deliver_message(readers, payload_bytes);
            if (index * payload_bytes) % 40_000 < payload_bytes {
                self.run_iterations(Duration::from_micros(10));
            }
        }
    }

    /// Lets `reader` receive everything that was delivered to it, and returns the time that this took.
    pub fn drain_reader(&mut self, reader: &mut Reader) -> Duration {
        let start = self.now;
        while reader.received_count < reader.delivered_count {
            assert!(self.now - start < Duration::from_secs(1), "received_count stays at {}", reader.received_count);
            self.run_iterations(Duration::from_micros(100));
            reader.receive_messages(u64::MAX).unwrap();
        }
        self.now - start
    }
}
