//! Requests and flushes that wait, which they do without the connection's lock.
//!
//! A request is submitted at once, or queued, or first in the queue. Only the first one is retried, and no request is
//! submitted while an earlier one is queued. A flush is never queued.

use std::collections::VecDeque;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use ordercast::waiter::Waiter;
use ordercast::{Error, Refusal, Result};

use crate::client::Client;
use crate::connection::{State, lock_state, ordercast_connection, wait_until_readable};

/// A receiving thread can consume the descriptor's signal of a new connection or an outcome, so a request also polls.
const RESTORATION_POLL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Waits {
    /// The threads whose request is queued, in call order.
    queue: VecDeque<Thread>,
    /// The cause of the first request's wait, which a later request with a timeout of zero returns.
    refusal: Option<Refusal>,
    /// Saves the next wait the creation of its descriptors.
    idle_waiter: Option<Waiter>,
}

/// A timeout that starts when the call first has to wait, so that other calls do not read the clock.
pub struct Timeout {
    duration: Option<Duration>,
    started_at: Option<Instant>,
}

impl Timeout {
    pub fn new(duration: Option<Duration>) -> Self {
        Self { duration, started_at: None }
    }

    /// Fails once no time remains.
    pub fn get_remaining_time(&mut self) -> Result<Option<Duration>> {
        let elapsed = self.started_at.get_or_insert_with(Instant::now).elapsed();
        match self.duration.map(|duration| duration.saturating_sub(elapsed)) {
            Some(Duration::ZERO) => Err(Error::Timeout),
            remaining_time => Ok(remaining_time),
        }
    }
}

/// Runs `submit` after the earlier requests, and repeats it while it is refused.
pub fn retry_request<T>(
    connection: Option<&ordercast_connection>,
    timeout: Option<Duration>,
    submit: impl Fn(&mut Client) -> Result<T>,
) -> Result<T> {
    let first_output = lock_state(connection, |State { client, waits, .. }| {
        match waits.refusal.map_or_else(|| submit(client), |refusal| Err(Error::Refused(refusal))) {
            Err(Error::Refused(refusal)) if timeout != Some(Duration::ZERO) => {
                waits.refusal = Some(refusal);
                waits.queue.push_back(thread::current());
                Ok(None)
            }
            result => result.map(Some),
        }
    })?;
    if let Some(output) = first_output {
        return Ok(output);
    }
    let mut timeout = Timeout::new(timeout);
    let result = wait_until_first(connection, &mut timeout).and_then(|()| {
        wait_for_output(connection, timeout, |client| {
            // Each refused attempt counts in the client's statistics.
            if !client.is_sendable_or_ended() {
                return Ok(None);
            }
            match submit(client) {
                Err(Error::Refused(_)) => Ok(None),
                result => result.map(Some),
            }
        })
    });
    lock_state(connection, leave_queue).and(result)
}

fn wait_until_first(connection: Option<&ordercast_connection>, timeout: &mut Timeout) -> Result<()> {
    while lock_state(connection, |state| Ok(state.waits.queue[0].id() != thread::current().id()))? {
        timeout.get_remaining_time()?.map_or_else(thread::park, thread::park_timeout);
    }
    Ok(())
}

fn leave_queue(State { client, waits, .. }: &mut State) -> Result<()> {
    waits.queue.retain(|queued| queued.id() != thread::current().id());
    if let Some(next) = waits.queue.front() {
        next.unpark();
        return Ok(());
    }
    waits.refusal = None;
    // An event loop that the queue has refused waits for the descriptor.
    client.get_connection().inspect(|connection| connection.signal_waiters());
    Ok(())
}

/// Repeats `poll` after each edge of the connection, until it has an output.
pub fn wait_for_output<T>(
    connection: Option<&ordercast_connection>,
    mut timeout: Timeout,
    mut poll: impl FnMut(&mut Client) -> Result<Option<T>>,
) -> Result<T> {
    let (mut waiter, mut descriptor, mut remaining_time) = (None, None, None);
    loop {
        let output = lock_state(connection, |State { client, waits, .. }| {
            if let Some(waiter) = &waiter {
                client.handle_edges(waiter);
            }
            waits.idle_waiter = waiter.take().or(waits.idle_waiter.take());
            let output = poll(client)?;
            if output.is_none() {
                remaining_time = timeout.get_remaining_time()?;
                if client.is_restoring() {
                    descriptor = Some(client.get_descriptor()?);
                } else {
                    let connection = client.get_connection().ok_or(Error::NotConnected)?;
                    waiter = Some(connection.prepare_waiter(waits.idle_waiter.take())?);
                }
            }
            Ok(output)
        })?;
        match (output, descriptor.take()) {
            (Some(output), _) => return Ok(output),
            (None, Some(descriptor)) => {
                let timeout = remaining_time.unwrap_or(Duration::MAX).min(RESTORATION_POLL_INTERVAL);
                wait_until_readable(descriptor, Some(timeout))?;
            }
            (None, None) => {
                waiter.as_mut().expect("a poll without output prepares it").wait_for_edges(remaining_time)?
            }
        }
    }
}
