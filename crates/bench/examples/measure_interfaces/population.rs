//! Processes that each hold many connections to one daemon, and always read them.

use std::hint::black_box;
use std::io::{self, Read, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Child, Command};

use anyhow::{Context, Result};
use ordercast::{ConnectOptions, Connection, EventRef, RawDescriptors, Transport, ViewCause};
use rustix::buffer::spare_capacity;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use serde::{Deserialize, Serialize};

use crate::library::retry_request;
use crate::{GROUP, TIMEOUT};

const CONTROL_TOKEN: u64 = u64::MAX;
/// Each request is padded to this size.
const REQUEST_BYTES: usize = 512;

/// A process answers with one byte once every connection has completed the request.
#[derive(Serialize, Deserialize)]
pub enum Request {
    Connect {
        socket_path: PathBuf,
        transport: Transport,
        client_count: usize,
    },
    Join,
    Leave,
    /// Each connection receives this many further messages.
    Receive(usize),
}

/// Dropping it kills the processes, which disconnects all their clients at once.
pub struct Population(Vec<(Child, UnixStream)>);

impl Population {
    /// Starts one process for each of `socket_paths`, with an equal share of the clients.
    pub fn connect(socket_paths: &[PathBuf], transport: Transport, total_count: usize) -> Result<Self> {
        let mut population = Self(Vec::new());
        for socket_path in socket_paths.iter().cloned() {
            let (mut control, input) = UnixStream::pair()?;
            control.set_read_timeout(TIMEOUT)?;
            let client_count = total_count / socket_paths.len();
            write_request(&mut control, &Request::Connect { socket_path, transport, client_count })?;
            let mut command = Command::new(std::env::current_exe()?);
            population.0.push((command.arg("--population").stdin(std::os::fd::OwnedFd::from(input)).spawn()?, control));
        }
        population.wait_for_answers()?;
        Ok(population)
    }

    pub fn execute_request(&mut self, request: &Request) -> Result<()> {
        self.0.iter_mut().try_for_each(|(_, control)| write_request(control, request))?;
        self.wait_for_answers()
    }

    fn wait_for_answers(&mut self) -> Result<()> {
        self.0.iter_mut().try_for_each(|(_, control)| control.read_exact(&mut [0])).context("a client has failed")
    }
}

impl Drop for Population {
    fn drop(&mut self) {
        // Both calls fail only if the process is already gone.
        self.0.iter_mut().for_each(|(process, _)| _ = process.kill());
        self.0.iter_mut().for_each(|(process, _)| _ = process.wait());
    }
}

fn write_request(control: &mut UnixStream, request: &Request) -> Result<()> {
    let mut bytes = [0; REQUEST_BYTES];
    postcard::to_slice(request, &mut bytes)?;
    Ok(control.write_all(&bytes)?)
}

/// Reads a connection's events, and counts its messages and the views of its own changes.
fn count_events(connection: &mut Connection) -> Result<usize> {
    let (connection_id, mut event_count) = (connection.get_connection_id(), 0);
    while let Some(event) = connection.try_receive_ref()? {
        event_count += usize::from(match event {
            EventRef::View(view) if !matches!(view.cause, ViewCause::Join | ViewCause::Leave) => false,
            EventRef::View(view) => view.changed.flatten().any(|member| member.connection_id == connection_id),
            EventRef::Message(message) => {
                // One byte of each cache line, as an application that uses the payload would load.
                black_box(message.content.payload.iter().step_by(64).fold(0, |sum, byte| sum ^ byte));
                true
            }
            EventRef::JoinRefused { .. } => true,
            EventRef::TailMarker | EventRef::Subscription(_) | EventRef::Outcome(_) => false,
        });
    }
    Ok(event_count)
}

pub fn run_population() -> Result<()> {
    let mut control = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    let epoll = epoll::create(CreateFlags::CLOEXEC)?;
    epoll::add(&epoll, &control, EventData::new_u64(CONTROL_TOKEN), EventFlags::IN)?;
    let (mut connections, mut ready_events) = (Vec::<Connection>::new(), Vec::with_capacity(256));
    let (mut event_count, mut expected_count, mut is_answer_due) = (0, 0, false);
    loop {
        ready_events.clear();
        epoll::wait(&epoll, spare_capacity(&mut ready_events), None)?;
        for token in ready_events.iter().map(|event| event.data.u64()) {
            if token != CONTROL_TOKEN {
                event_count += count_events(&mut connections[token as usize])?;
                continue;
            }
            let mut bytes = [0; REQUEST_BYTES];
            control.read_exact(&mut bytes)?;
            is_answer_due = true;
            match postcard::from_bytes(&bytes)? {
                Request::Connect { socket_path, transport, client_count } => {
                    for token in 0..client_count as u64 {
                        let options = ConnectOptions::new().transport(transport).track_views(false);
                        let connection = options.connect(&socket_path)?;
                        let RawDescriptors { event, socket, .. } = connection.get_raw_descriptors();
                        let descriptor = if transport == Transport::Socket { socket } else { event };
                        epoll::add(&epoll, descriptor, EventData::new_u64(token), EventFlags::IN | EventFlags::ET)?;
                        connections.push(connection);
                    }
                }
                Request::Receive(message_count) => expected_count += message_count * connections.len(),
                request @ (Request::Join | Request::Leave) => {
                    let submit = if matches!(request, Request::Join) { Connection::join } else { Connection::leave };
                    for connection in &mut connections {
                        retry_request(connection, |connection| submit(connection, GROUP))?;
                    }
                    expected_count += connections.len();
                }
            }
        }
        if is_answer_due && event_count >= expected_count {
            is_answer_due = false;
            control.write_all(&[0])?;
        }
    }
}
