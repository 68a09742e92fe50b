//! Runs the transcripts in `crates/core/transcripts`, and provides the environment of the state machines in them.
//!
//! In a transcript, `# ` starts a comment and `> ` a command. The indented lines after a command are its expected
//! output. `UPDATE_TRANSCRIPTS=1 cargo test -p ordercast-core transcripts` rewrites those, for review as a diff.

use std::fmt::Write;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use ordercast_wire::event::NoticeReason;

use crate::format::status::{Counters, Event};
use crate::transport::batch_pacer::BatchPacer;
use crate::transport::context::Context;
use crate::transport::detector_clock::DetectorClock;
use crate::transport::path_monitor::PathMonitor;
use crate::transport::retransmission_limit::RetransmissionLimit;
use crate::{ClientKey, Config, InputDeferral, Output, Settings, Time, Tuning};

/// The state machines that one transcript drives.
pub(crate) trait Interpreter: Default {
    /// Runs the command that consists of `words`, and returns its lines of output.
    fn run_command(&mut self, words: &[&str]) -> Vec<String>;
}

/// Runs each transcript in `transcripts/<directory_name>` on a new `I`, and panics if any output differs.
pub(crate) fn check_transcripts<I: Interpreter>(directory_name: &str) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("transcripts").join(directory_name);
    let paths = Vec::from_iter(std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()));
    assert!(!paths.is_empty(), "no transcript in {directory_name}");
    let mut differences = String::new();
    for path in paths {
        println!("running {}", path.display());
        let expected = std::fs::read_to_string(&path).unwrap();
        let actual = run_transcript(I::default(), &expected);
        if actual != expected && std::env::var_os("UPDATE_TRANSCRIPTS").is_some() {
            std::fs::write(&path, actual).unwrap();
        } else if actual != expected {
            let equal_count = actual.lines().zip(expected.lines()).take_while(|(left, right)| left == right).count();
            let remainder = Vec::from_iter(actual.lines().skip(equal_count)).join("\n");
            writeln!(differences, "{}:{}: the actual text is\n{remainder}", path.display(), equal_count + 1).unwrap();
        }
    }
    assert!(differences.is_empty(), "{differences}");
}

/// Returns `transcript` with the actual output of each command.
fn run_transcript(mut interpreter: impl Interpreter, transcript: &str) -> String {
    let mut text = String::new();
    for line in transcript.lines().filter(|line| !line.starts_with(' ')) {
        writeln!(text, "{line}").unwrap();
        if let Some(command) = line.strip_prefix("> ") {
            for output_line in interpreter.run_command(&Vec::from_iter(command.split_whitespace())) {
                writeln!(text, "    {output_line}").unwrap();
            }
        }
    }
    text
}

/// The address of the daemon at `index`.
pub(crate) fn get_address(index: usize) -> SocketAddr {
    ([192, 0, 2, 1], index as u16).into()
}

/// A virtual clock, and everything else that a [`Context`] refers to.
pub(crate) struct Environment {
    pub now: Time,
    pub config: Config,
    output: DatagramRecorder,
    counters: Counters,
    random: fastrand::Rng,
    retransmission_limit: RetransmissionLimit,
    detector_clock: DetectorClock,
    path_monitor: PathMonitor,
    batch_pacer: BatchPacer,
}

impl Default for Environment {
    fn default() -> Self {
        let config = Config {
            name: "daemon".into(),
            address: get_address(0),
            failure_domain: String::new(),
            hosts: Vec::new(),
            previous_hosts: Vec::new(),
            settings: Settings::default(),
            tuning: Tuning::default(),
            initial_counter: 0,
            hash_seed: None,
        };
        let (output, counters, retransmission_limit) = Default::default();
        Self {
            now: Time(0) + Duration::from_secs(1),
            config,
            output,
            counters,
            random: fastrand::Rng::with_seed(0),
            retransmission_limit,
            detector_clock: DetectorClock::default(),
            path_monitor: PathMonitor::default(),
            batch_pacer: BatchPacer::default(),
        }
    }
}

impl Environment {
    pub fn create_context(&mut self) -> Context<'_> {
        Context {
            now: self.now,
            paused: Duration::ZERO,
            omitted: Duration::ZERO,
            deadline: Time::NEVER,
            deferral: InputDeferral::default(),
            config: &self.config,
            output: &mut self.output,
            counters: &mut self.counters,
            detector_clock: &mut self.detector_clock,
            random: &mut self.random,
            retransmission_limit: &mut self.retransmission_limit,
            path_monitor: &mut self.path_monitor,
            batch_pacer: &mut self.batch_pacer,
        }
    }

    /// Returns the datagrams since the last call, each with the index of its destination.
    pub fn take_datagrams(&mut self) -> Vec<(usize, Vec<u8>)> {
        std::mem::take(&mut self.output.datagrams)
    }

    pub fn get_evicted_clients(&self) -> &[ClientKey] {
        &self.output.evicted_clients
    }
}

#[derive(Default)]
pub(crate) struct DatagramRecorder {
    destinations: Vec<SocketAddr>,
    pub datagrams: Vec<(usize, Vec<u8>)>,
    evicted_clients: Vec<ClientKey>,
}

impl Output for DatagramRecorder {
    fn get_pushed_bytes(&self) -> u64 {
        0
    }

    fn begin_datagrams(&mut self, destinations: &[SocketAddr]) {
        self.destinations = destinations.to_vec();
    }

    fn push_datagram(&mut self, header: &[u8], body: &[u8]) {
        self.datagrams.extend(self.destinations.iter().map(|address| (address.port().into(), [header, body].concat())));
    }

    fn flush_datagrams(&mut self) {}

    fn deliver_frame(&mut self, _: ClientKey, _: &[u8]) {}

    fn confirm_request(&mut self, _: ClientKey, _: usize) {}

    fn end_client(&mut self, _: ClientKey, _: NoticeReason) {}

    fn evict_subscriber(&mut self, client: ClientKey, _: &str) {
        self.evicted_clients.push(client);
    }

    fn report_event(&mut self, _: Event) {}

    fn record_token_visit(&mut self, _: Time, _: Duration) {}
}
