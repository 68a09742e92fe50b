//! Connection attempts with exponential backoff, and one descriptor that outlives each connection.

use std::io;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use ordercast_wire::handshake::capability;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::rand::{GetRandomFlags, getrandom};
use rustix::time::{Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime};

use crate::fork::ProcessSocket;
use crate::handshake::register_client;
use crate::options::SocketSelector;
use crate::poller::convert_duration;
use crate::{ConnectOptions, Connection, Error, Result};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(10);
const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Debug)]
struct Attempt {
    thread: JoinHandle<Result<Connection>>,
    /// Its drop ends the handshake.
    socket_copy: ProcessSocket,
}

#[derive(Debug)]
pub struct Connector {
    socket_selector: SocketSelector,
    pub options: ConnectOptions,
    epoll: OwnedFd,
    /// Without a connection, it expires when the retry delay or the attempt ends.
    timer: Arc<OwnedFd>,
    /// The handshake blocks for as long as the daemon is paused, so a thread performs it.
    attempt: Option<Attempt>,
    retry_delay: Duration,
}

pub fn draw_random_id() -> io::Result<u64> {
    let mut random_bytes = [0; 8];
    getrandom(&mut random_bytes, GetRandomFlags::empty())?;
    Ok(u64::from_le_bytes(random_bytes))
}

impl Connector {
    pub fn new(socket_path: Option<PathBuf>, mut options: ConnectOptions) -> io::Result<Self> {
        options.capabilities |= capability::CLAIMS | capability::LEASE_DENIALS;
        if options.name.is_none() {
            // The daemon orders a connection after the previous one of its name. A name that it generates differs each time.
            options.name = Some(format!("client-{:016x}", draw_random_id()?));
        }
        let epoll = epoll::create(CreateFlags::CLOEXEC)?;
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK)?;
        epoll::add(&epoll, &timer, EventData::new_u64(0), EventFlags::IN)?;
        set_timer(&timer, Some(Duration::ZERO));
        let (socket_selector, timer) = (SocketSelector::new(socket_path), Arc::new(timer));
        Ok(Self { socket_selector, options, epoll, timer, attempt: None, retry_delay: MIN_RETRY_DELAY })
    }

    /// Returns the result of an attempt that has ended. Only call it while there is no connection.
    pub fn poll_attempt(&mut self) -> Option<Result<Connection>> {
        rustix::io::read(&*self.timer, &mut [0; 8]).ok()?;
        let result = match self.attempt.take() {
            Some(attempt) => self.finish_attempt(attempt),
            None => Err(self.start_attempt().err()?),
        };
        match result {
            Ok(_) => self.retry_delay = MIN_RETRY_DELAY,
            Err(_) => self.schedule_attempt(),
        }
        Some(result)
    }

    pub fn discard_connection(&mut self, mut connection: Connection) {
        connection.signal_waiters();
        // A child of `fork` can have a copy of the descriptor, so closing it does not deregister it.
        if let Ok(descriptor) = connection.get_descriptor() {
            let _ = epoll::delete(&self.epoll, descriptor);
        }
        self.schedule_attempt();
    }

    /// Makes the descriptor readable after `delay`, and not before. Only call it while there is a connection.
    pub fn set_wakeup_delay(&self, delay: Option<Duration>) {
        set_timer(&self.timer, delay);
    }

    fn schedule_attempt(&mut self) {
        set_timer(&self.timer, Some(self.retry_delay));
        self.retry_delay = MAX_RETRY_DELAY.min(self.retry_delay * 2);
    }

    fn start_attempt(&mut self) -> Result<()> {
        let socket_path = self.socket_selector.select_path();
        let (options, timer) = (self.options.clone(), self.timer.clone());
        let (socket, socket_copy) =
            ProcessSocket::create_with_copy().map_err(|cause| Error::Connect { path: socket_path.clone(), cause })?;
        let thread = thread::Builder::new().name("ordercast-connect".into()).spawn(move || {
            let result = register_client(&socket_path, &options, || Ok(socket));
            set_timer(&timer, Some(Duration::ZERO));
            result
        })?;
        self.attempt = Some(Attempt { thread, socket_copy });
        Ok(())
    }

    fn finish_attempt(&self, attempt: Attempt) -> Result<Connection> {
        let mut connection = attempt.thread.join().expect("the handshake does not panic")?;
        attempt.socket_copy.close_copy();
        let descriptor = connection.get_descriptor()?;
        epoll::add(&self.epoll, descriptor, EventData::new_u64(0), EventFlags::IN).map_err(io::Error::from)?;
        Ok(connection)
    }
}

impl AsFd for Connector {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}

fn set_timer(timer: &OwnedFd, delay: Option<Duration>) {
    // A value of zero disarms the timer.
    let it_value = convert_duration(delay.map_or(Duration::ZERO, |delay| delay.max(Duration::from_nanos(1))));
    let setting = Itimerspec { it_interval: convert_duration(Duration::ZERO), it_value };
    timerfd_settime(timer, TimerfdTimerFlags::empty(), &setting).expect("the descriptor and the setting are valid");
}
