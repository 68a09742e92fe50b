//! `/metrics` and `/healthz`. Each connection has a thread, so a slow client delays neither the loop nor other clients.

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Context;

use super::prometheus;
use super::shared_query::SharedQuery;
use crate::admin::{Metrics, State};
use crate::config::Config;
use crate::event_loop::{Controller, EventLoop};

/// Beyond this many connections, the oldest can no longer wait for its request. Idle ones thus block no other.
const MAX_WAITING_COUNT: usize = 128;
/// Further connections wait in the listener's backlog.
const MAX_THREAD_COUNT: usize = 256;
const MAX_BACKLOG_COUNT: i32 = 4096;
const MAX_REQUEST_BYTES: usize = 8192;
const MAX_HEADER_COUNT: usize = 64;
/// For reading the whole request, for the event loop's answer, and for writing the response.
const TIMEOUT: Duration = Duration::from_secs(3);
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);
const THREAD_LIMIT_BACKOFF: Duration = Duration::from_millis(1);
const TEXT_TYPE: &str = "text/plain; charset=utf-8";

/// Returns `None` if the endpoints are off, or if another daemon on this machine has the default address.
pub fn bind_metrics_listener(config: &Config) -> anyhow::Result<Option<TcpListener>> {
    let Some(address) = config.metrics_address else { return Ok(None) };
    match TcpListener::bind(address) {
        Err(error) if config.file.metrics_address.is_none() => {
            tracing::warn!(%address, %error, "/metrics and /healthz are off; set metrics_address to a free address");
            Ok(None)
        }
        result => result.map(Some).with_context(|| format!("cannot listen at metrics_address = \"{address}\"")),
    }
}

/// Stops listening when it is dropped.
pub struct HttpServer(Arc<TcpListener>);

impl HttpServer {
    pub fn start_server(listener: TcpListener, controller: Controller) -> io::Result<Self> {
        socket2::SockRef::from(&listener).listen(MAX_BACKLOG_COUNT)?;
        let listener = Arc::new(listener);
        let server = Self(Arc::clone(&listener));
        thread::Builder::new().name("http".to_owned()).spawn(move || accept_connections(&listener, controller))?;
        Ok(server)
    }
}

impl Drop for HttpServer {
    fn drop(&mut self) {
        // This makes `accept` fail with EINVAL.
        _ = socket2::SockRef::from(&*self.0).shutdown(Shutdown::Both);
    }
}

/// What `/healthz` reports.
#[derive(Clone)]
struct Health {
    state: State,
    faults: String,
    missing_spare: Option<String>,
    refusals: String,
}

impl Health {
    fn from_event_loop(event_loop: &mut EventLoop) -> Self {
        Self {
            state: event_loop.get_state(),
            faults: event_loop.describe_faults(),
            missing_spare: describe_missing_spare(&event_loop.get_metrics()),
            refusals: event_loop.describe_refusals(),
        }
    }
}

struct Queries {
    controller: Controller,
    metrics: SharedQuery<String>,
    health: SharedQuery<Health>,
}

fn accept_connections(listener: &TcpListener, controller: Controller) {
    // Each connection's thread holds one reference.
    let queries = Arc::new(Queries { controller, metrics: SharedQuery::default(), health: SharedQuery::default() });
    let mut streams = VecDeque::<Weak<TcpStream>>::new();
    loop {
        while Arc::strong_count(&queries) > MAX_THREAD_COUNT {
            thread::sleep(THREAD_LIMIT_BACKOFF);
        }
        let result = listener.accept().and_then(|(stream, _)| {
            streams.retain(|stream| stream.strong_count() > 0);
            if streams.len() >= MAX_WAITING_COUNT
                && let Some(oldest) = streams.pop_front().and_then(|stream| stream.upgrade())
            {
                // A request that has arrived is still read and answered.
                _ = oldest.shutdown(Shutdown::Read);
            }
            let (stream, queries) = (Arc::new(stream), Arc::clone(&queries));
            streams.push_back(Arc::downgrade(&stream));
            thread::Builder::new().spawn(move || serve_connection(&stream, &queries))?;
            Ok(())
        });
        match result {
            Ok(()) => {}
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an HTTP connection");
                thread::sleep(ACCEPT_BACKOFF);
            }
        }
    }
}

fn serve_connection(mut stream: &TcpStream, queries: &Queries) -> io::Result<()> {
    let request = read_request(stream)?;
    let (status, content_type, body) = match &request {
        None => ("400 Bad Request", TEXT_TYPE, "invalid or oversized HTTP request\n".to_owned()),
        Some((method, target)) => build_response(method, target, queries)
            .unwrap_or_else(|error| ("503 Service Unavailable", TEXT_TYPE, format!("{error}\n"))),
    };
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\nAllow: GET, HEAD\r\nConnection: close\r\n\r\n",
        body.len()
    );
    let has_body = request.is_none_or(|(method, _)| method != "HEAD");
    // A response that fits the buffer keeps no thread for a client that does not read.
    socket2::SockRef::from(stream).set_send_buffer_size(head.len() + 2 * body.len())?;
    stream.set_write_timeout(Some(TIMEOUT))?;
    stream.write_all(if has_body { head + &body } else { head }.as_bytes())
}

/// Returns the method and the target, or `None` if the request is invalid.
fn read_request(mut stream: &TcpStream) -> io::Result<Option<(String, String)>> {
    let deadline = Instant::now() + TIMEOUT;
    let (mut buffer, mut size) = ([0; MAX_REQUEST_BYTES], 0);
    loop {
        // A timeout of zero is an error, which ends the connection at the deadline.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut buffer[size..]) {
            Ok(0) => return Ok(None),
            Ok(read_size) => size += read_size,
            Err(error) if error.kind() == io::ErrorKind::Interrupted => continue,
            Err(error) => return Err(error),
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        match request.parse(&buffer[..size]) {
            Ok(httparse::Status::Partial) => {}
            Ok(httparse::Status::Complete(_)) => {
                return Ok(request.method.map(str::to_owned).zip(request.path.map(str::to_owned)));
            }
            Err(_) => return Ok(None),
        }
    }
}

/// Returns a line unless a majority of the hosts would remain after the stop of any one.
fn describe_missing_spare(metrics: &Metrics) -> Option<String> {
    let (active_count, host_count) = (metrics.active_host_count, metrics.configured_daemon_count);
    (2 * active_count.saturating_sub(1) <= host_count)
        .then(|| format!("no spare host: {active_count} of {host_count} hosts are active\n"))
}

/// Returns the status line's code and reason, the content type and the body.
fn build_response(
    method: &str,
    target: &str,
    queries: &Queries,
) -> Result<(&'static str, &'static str, String), String> {
    let (path, query) = target.split_once('?').unwrap_or((target, ""));
    let (Queries { controller, metrics, health }, now) = (queries, Instant::now());
    Ok(match (method, path) {
        ("GET" | "HEAD", "/metrics") => {
            let call = || Ok(prometheus::format_metrics(controller.call_function(TIMEOUT, EventLoop::get_metrics)?));
            ("200 OK", prometheus::CONTENT_TYPE, metrics.get_result(now, call)?)
        }
        ("GET" | "HEAD", "/healthz") => {
            let Health { state, mut faults, missing_spare, refusals } =
                health.get_result(now, || controller.call_function(TIMEOUT, Health::from_event_loop))?;
            if query.split('&').any(|parameter| parameter == "spare_host") {
                faults.extend(missing_spare);
            }
            let status = if state == State::Active && faults.is_empty() { "200 OK" } else { "503 Service Unavailable" };
            let state = serde_json::to_string(&state).map_err(|error| error.to_string())?;
            (status, TEXT_TYPE, format!("{}\n{faults}{refusals}", state.trim_matches('"')))
        }
        ("GET" | "HEAD", _) => ("404 Not Found", TEXT_TYPE, "the paths are /metrics and /healthz\n".to_owned()),
        _ => ("405 Method Not Allowed", TEXT_TYPE, "the methods are GET and HEAD\n".to_owned()),
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::CallQueue;

    /// Bug 3210. The test replaces the event loop, and drops each call, so that every answer is 503.
    #[test]
    fn burst_of_requests_queues_one_call_at_a_time_and_loses_no_connection() {
        let (queue, listener) = (CallQueue::new().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
        let address = listener.local_addr().unwrap();
        let _server = HttpServer::start_server(listener, queue.get_controller()).unwrap();
        let send_request = |_| {
            let mut stream = TcpStream::connect(address).unwrap();
            stream.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
            stream
        };
        let start = Instant::now();
        let streams = Vec::from_iter((0..MAX_THREAD_COUNT + 16).map(send_request));
        let reader = thread::spawn(|| Vec::from_iter(streams.into_iter().map(io::read_to_string)));
        while !reader.is_finished() {
            // A call stays queued after its timeout.
            let call_count = queue.take_calls().len();
            assert!(call_count <= 1 + start.elapsed().div_duration_f64(TIMEOUT) as usize, "call_count = {call_count}");
            thread::sleep(Duration::from_millis(1));
        }
        for response in reader.join().unwrap() {
            assert!(response.unwrap().starts_with("HTTP/1.1 503"));
        }
    }
}
