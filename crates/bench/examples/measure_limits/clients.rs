//! The connections of one case, and the operations that the cases share.

use std::io::{ErrorKind, Read, Write};
use std::os::unix::net::UnixStream;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use ordercast::wire::handshake::{Hello, capability};
use ordercast::wire::subscription::{self, SubscriptionRequest};
use ordercast::{ConnectOptions, Connection, Error, EventRef, Service, Start, SubscriptionEvent, Target, Transport};
use ordercast_bench::LocalCluster;

use crate::TIMEOUT;

pub const MAX_RECEIVE_LIMIT_BYTES: usize = 64 << 20;
const FLOOD_DURATION: Duration = Duration::from_secs(3);

pub struct Clients<'a> {
    pub cluster: &'a mut LocalCluster,
    /// The daemons' indexes.
    pub member_index: usize,
    pub leaf_index: usize,
    /// These stay open until the last phase.
    pub connections: Vec<Connection>,
    pub streams: Vec<UnixStream>,
}

pub fn build_options(transport: Transport) -> ConnectOptions {
    ConnectOptions::new().transport(transport).track_views(false).timeout(TIMEOUT)
}

/// Discards the queued events, and returns how many of them are refusals.
pub fn discard_events(connection: &mut Connection) -> Result<usize> {
    let mut refusal_count = 0;
    while let Some(event) = connection.try_receive_ref()? {
        refusal_count += usize::from(matches!(
            event,
            EventRef::JoinRefused { .. } | EventRef::Subscription(SubscriptionEvent::SubscriptionRefused { .. })
        ));
    }
    Ok(refusal_count)
}

/// Returns the number of refused targets.
pub fn subscribe_targets(connection: &mut Connection, targets: &[Target]) -> Result<usize> {
    connection.subscribe(Start::Now, targets)?;
    connection.flush(Some(TIMEOUT))?;
    discard_events(connection)
}

pub fn wait_for_replay_end(connection: &mut Connection) -> Result<()> {
    loop {
        match connection.receive_ref(Some(TIMEOUT))? {
            EventRef::Subscription(SubscriptionEvent::Progress { is_replaying: false, .. }) => return Ok(()),
            EventRef::Subscription(SubscriptionEvent::HistoryUnavailable(gap)) => {
                bail!("the replay ended with {gap:?}")
            }
            _ => {}
        }
    }
}

impl<'a> Clients<'a> {
    pub fn new(cluster: &'a mut LocalCluster, member_index: usize, leaf_index: usize) -> Self {
        Self { cluster, member_index, leaf_index, connections: Vec::new(), streams: Vec::new() }
    }

    pub fn into_open_clients(self) -> (Vec<Connection>, Vec<UnixStream>) {
        (self.connections, self.streams)
    }

    /// Connects to the ring member.
    pub fn add_connection(&mut self, options: &ConnectOptions) -> Result<&mut Connection> {
        self.connections.push(options.connect(self.cluster.get_socket_path(self.member_index))?);
        Ok(self.connections.last_mut().expect("it was just added"))
    }

    /// Opens a socket to the ring member without the library, which takes more than one descriptor for it.
    pub fn add_stream(&mut self, requests: &[u8], write_timeout: Duration) -> Result<()> {
        let hello =
            Hello { transport: Transport::Socket, receives_own_messages: true, receive_limit_bytes: 0, name: "" };
        let mut bytes = Vec::new();
        hello.write_with_capabilities(capability::SUBSCRIPTIONS, &mut bytes);
        let mut stream = UnixStream::connect(self.cluster.get_socket_path(self.member_index))?;
        stream.set_read_timeout(Some(TIMEOUT))?;
        stream.set_write_timeout(Some(write_timeout))?;
        stream.write_all(&bytes)?;
        stream.read_exact(&mut [0])?;
        let result = stream.write_all(requests);
        stream.set_nonblocking(true)?;
        self.streams.push(stream);
        Ok(result?)
    }

    pub fn add_subscribed_stream(&mut self, target: subscription::Target) -> Result<()> {
        let mut request = Vec::new();
        SubscriptionRequest::Subscribe { start: Start::Now, targets: vec![target] }.write(&mut request);
        self.add_stream(&request, TIMEOUT)
    }

    /// Adds `count` connections with the targets for their index. They do not read afterwards.
    pub fn add_subscribers(
        &mut self,
        count: usize,
        options: &ConnectOptions,
        list_targets: impl Fn(usize) -> Vec<Target>,
    ) -> Result<()> {
        for index in 0..count {
            self.add_connection(options)?.subscribe(Start::Now, &list_targets(index))?;
        }
        Ok(self.connections.iter_mut().try_for_each(|connection| connection.flush(Some(TIMEOUT)))?)
    }

    /// Connects to the ring member, as a sender that is not among [`Self::connections`].
    fn connect_sender(&self) -> Result<Connection> {
        Ok(build_options(Transport::SharedMemory).connect(self.cluster.get_socket_path(self.member_index))?)
    }

    pub fn send_messages(
        &self,
        count: usize,
        service: Service,
        groups: &[impl AsRef<str>],
        bytes: usize,
    ) -> Result<()> {
        let (mut sender, payload) = (self.connect_sender()?, vec![0; bytes]);
        (0..count).try_for_each(|_| sender.send_blocking(service, groups, &payload, Some(TIMEOUT)))?;
        Ok(sender.flush(Some(TIMEOUT))?)
    }

    /// Keeps the windows of `sender_count` connections full for [`FLOOD_DURATION`], while all connections read.
    pub fn flood_groups(
        &mut self,
        sender_count: usize,
        service: Service,
        groups: &[String],
        bytes: usize,
    ) -> Result<()> {
        let mut senders = Result::<Vec<_>>::from_iter((0..sender_count).map(|_| self.connect_sender()))?;
        let (start, payload) = (Instant::now(), vec![0; bytes]);
        while !senders.is_empty() {
            for sender in senders.iter_mut().filter(|_| start.elapsed() < FLOOD_DURATION) {
                match (0..1000).try_for_each(|_| sender.send(service, groups, &payload)) {
                    Ok(()) | Err(Error::Refused(_)) => {}
                    Err(error) => return Err(error.into()),
                }
            }
            // A slow reader is an expected result.
            self.connections.retain_mut(|connection| discard_events(connection).is_ok());
            self.streams.retain_mut(|stream| {
                std::io::copy(stream, &mut std::io::sink()).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
            });
            if start.elapsed() > TIMEOUT {
                bail!("the flood was not confirmed within {TIMEOUT:?}");
            } else if start.elapsed() > FLOOD_DURATION && senders[0].is_flushed()? {
                senders.swap_remove(0);
            }
            std::thread::sleep(Duration::from_micros(200));
        }
        Ok(())
    }
}
