//! A thread that opens connections, because a handshake blocks, for long if the daemon is paused.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::anyhow;
use ordercast::{ConnectOptions, Connection};

use super::protocol::Setup;
use crate::parallel::run_in_parallel;

const HANDSHAKE_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// The handshake of a resuming client waits for an ordering round, which real clients do at the same time.
const MAX_RESUMING_HANDSHAKE_COUNT: usize = 32;

pub struct Request {
    /// The client's index in its generator.
    pub local_index: usize,
    pub receive_limit_bytes: Option<u64>,
}

/// Yields one connection for each request, and an error text for each failed attempt before it.
/// Each client has at most one request, which bounds both channels.
pub struct Connector {
    pub requests: Sender<Request>,
    pub results: Receiver<(usize, Result<Connection, String>)>,
}

struct DaemonQueue {
    requests: VecDeque<Request>,
    retry_time: Instant,
    has_succeeded: bool,
}

pub fn format_client_name(client_index: u32) -> String {
    format!("c{client_index}")
}

impl Connector {
    pub fn start(setup: Setup) -> Self {
        let (requests, request_receiver) = mpsc::channel();
        let (result_sender, results) = mpsc::channel();
        thread::spawn(move || serve_requests(&setup, &request_receiver, &result_sender));
        Self { requests, results }
    }
}

fn build_options(setup: &Setup, request: &Request) -> ConnectOptions {
    let client_index = setup.client_indices[request.local_index];
    let options = ConnectOptions::new()
        .name(format_client_name(client_index))
        .resume(setup.workload.is_resuming_client(client_index))
        .transport(setup.transport.into())
        .track_views(false)
        .timeout(HANDSHAKE_TIMEOUT);
    match request.receive_limit_bytes {
        Some(limit_bytes) => options.receive_limit_bytes(limit_bytes as usize),
        None => options,
    }
}

/// Serves the daemons in turn, and backs off from one that fails. Returns once the connector is dropped.
fn serve_requests(setup: &Setup, requests: &Receiver<Request>, results: &Sender<(usize, Result<Connection, String>)>) {
    let mut queues: BTreeMap<usize, DaemonQueue> = BTreeMap::new();
    let max_handshake_count = if setup.workload.resuming_client_share > 0.0 { MAX_RESUMING_HANDSHAKE_COUNT } else { 1 };
    loop {
        let next_time = queues.values().map(|queue| queue.retry_time).min();
        let timeout = next_time.map_or(Duration::MAX, |time| time.saturating_duration_since(Instant::now()));
        let first_request = requests.recv_timeout(timeout);
        if let Err(RecvTimeoutError::Disconnected) = first_request {
            return;
        }
        for request in first_request.into_iter().chain(requests.try_iter()) {
            let daemon_index = setup.workload.get_daemon_index(setup.client_indices[request.local_index]);
            let create_queue =
                || DaemonQueue { requests: VecDeque::new(), retry_time: Instant::now(), has_succeeded: false };
            queues.entry(daemon_index).or_insert_with(create_queue).requests.push_back(request);
        }
        for (&daemon_index, queue) in queues.iter_mut().filter(|(_, queue)| queue.retry_time <= Instant::now()) {
            let request_count = queue.requests.len().min(if queue.has_succeeded { max_handshake_count } else { 1 });
            let (start_time, failed_requests) = (Instant::now(), Mutex::new(Vec::new()));
            let result = run_in_parallel(queue.requests.drain(..request_count), request_count, |request| {
                let local_index = request.local_index;
                let result = build_options(setup, &request).connect(&setup.socket_paths[daemon_index]);
                if result.is_err() {
                    failed_requests.lock().expect("no handshake panics").push(request);
                }
                let result = result.map_err(|error| format!("{:#}", anyhow::Error::new(error)));
                results.send((local_index, result)).map_err(|_| anyhow!("the connector is dropped"))
            });
            if result.is_err() {
                return;
            }
            let failed_requests = failed_requests.into_inner().expect("no handshake panics");
            queue.has_succeeded = failed_requests.is_empty();
            if !queue.has_succeeded {
                // A daemon that does not answer gets at most half of this thread's time.
                queue.retry_time = Instant::now() + RETRY_INTERVAL.max(start_time.elapsed());
                queue.requests.extend(failed_requests);
            }
        }
        queues.retain(|_, queue| !queue.requests.is_empty());
    }
}
