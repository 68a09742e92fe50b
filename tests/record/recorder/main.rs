//! A client process that records every call, result and event. `history.py` describes the line format.

use std::collections::BTreeSet;
use std::fs::{File, OpenOptions};
use std::io::{BufWriter, Write};
use std::path::PathBuf;
use std::time::Duration;

use ordercast::{ConnectOptions, Connection, Error, Event, Member, Service, Target, Transport};
use sessions::{Client, SessionState, format_prefix};

const MAX_PAYLOAD_BYTES: usize = 1 << 20;
const PHASE_POLL_INTERVAL_US: u64 = 50_000;
/// The probes of all daemons together have a constant rate.
const PROBE_INTERVAL_US_PER_DAEMON: u64 = 3000;
/// Above the 2,048 groups that a departure leaves at once.
const LARGE_MEMBERSHIP_COUNT: usize = 4000;
const MAX_EVENTS_PER_ITERATION: usize = 500;

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Running,
    Draining,
    Finished,
}

struct Recorder {
    socket_path: String,
    client_name: String,
    log_path: String,
    control_directory: PathBuf,
    profile: String,
    transport: Transport,
    send_rate: f64,
    group_count: usize,
    exit_deadline_us: u64,
    log: BufWriter<File>,
    random: fastrand::Rng,
    sequence: u32,
    joined_groups: BTreeSet<String>,
    peer_address: Option<String>,
    daemon_count: usize,
    /// The content of the control file `traffic`: `normal`, `single_recipient`, `burst`, `bulk`, `heavy`, `safe` or `idle`.
    traffic_mode: String,
    session: SessionState,
}

macro_rules! write_record {
    ($recorder:expr, $($argument:tt)*) => { writeln!($recorder.log, $($argument)*).expect("cannot write the log") };
}

mod candidates;
mod sessions;

fn get_time_us() -> u64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1000
}

fn format_error(error: &Error) -> String {
    match error {
        Error::Refused(refusal) => format!("refused:{refusal:?}"),
        Error::Timeout => "timeout".into(),
        Error::ReceiveBufferFull => "receive_buffer_full".into(),
        Error::Closing => "closing".into(),
        Error::SendsDenied { count } => format!("sends_denied:{count}"),
        Error::OutcomeUnknown { .. } => "outcome_unknown".into(),
        Error::Disconnected(reason) => reason.to_string(),
        Error::DaemonLost => "daemon_lost".into(),
        Error::DaemonSilent => "daemon_silent".into(),
        Error::Connect { .. } => "connect_error".into(),
        Error::Rejected { reason, .. } => format!("rejected:{reason}"),
        other => format!("unexpected:{other:?}").replace(' ', "_"),
    }
}

fn format_result(result: &ordercast::Result<()>) -> String {
    result.as_ref().map_or_else(format_error, |()| "ok".into())
}

fn format_members(members: &[Member]) -> String {
    if members.is_empty() {
        return "-".into();
    }
    let format_member =
        |member: &Member| format!("{}:{}:{}", member.connection_id, member.is_suspended as u8, member.name);
    members.iter().map(format_member).collect::<Vec<_>>().join(",")
}

fn format_content(service: Service, groups: &[String], payload: &[u8]) -> String {
    let service_name = if service == Service::Safe { "safe" } else { "agreed" };
    format!("{service_name}|{}|{}|{}", groups.join(","), payload.len(), crc32fast::hash(payload))
}

/// A payload under 4 bytes has its sequence number in an additional destination `sequence/N`.
fn extract_sequence(groups: &[String], payload: &[u8]) -> i64 {
    match payload.first_chunk() {
        Some(bytes) => u32::from_le_bytes(*bytes).into(),
        None => groups.iter().find_map(|group| group.strip_prefix("sequence/")?.parse().ok()).unwrap_or(-1),
    }
}

impl Recorder {
    fn read_phase(&self) -> Phase {
        if self.control_directory.join("finished").exists() {
            Phase::Finished
        } else if self.control_directory.join("draining").exists() {
            Phase::Draining
        } else {
            Phase::Running
        }
    }

    fn update_traffic_mode(&mut self) {
        self.traffic_mode = std::fs::read_to_string(self.control_directory.join("traffic")).unwrap();
    }

    fn get_probe_interval_us(&self) -> u64 {
        PROBE_INTERVAL_US_PER_DAEMON * self.daemon_count.max(15) as u64
    }

    fn draw_interval_us(&mut self, mean_seconds: f64) -> u64 {
        (-(1.0 - self.random.f64()).ln() * mean_seconds * 1e6) as u64
    }

    /// The probability of index `i` is approximately proportional to `1 / (i + 1)`.
    fn draw_group(&mut self) -> String {
        if self.profile.ends_with("many_groups") {
            return format!("gw{}", self.random.usize(..LARGE_MEMBERSHIP_COUNT));
        }
        format!("g{}", ((self.group_count + 1) as f64).powf(self.random.f64()) as usize - 1)
    }

    fn draw_payload_size(&mut self) -> usize {
        match self.random.u32(..10_000) {
            0..3 => MAX_PAYLOAD_BYTES,
            3..6 => self.random.usize(65_536..MAX_PAYLOAD_BYTES),
            6..100 => self.random.usize(2000..70_000),
            100..400 => 1,
            400..1000 => self.random.usize(0..200),
            _ => self.random.usize(200..2000),
        }
    }

    fn get_library_name(&self) -> &'static str {
        if self.transport == Transport::Socket { "rust_socket" } else { "rust_shared_memory" }
    }

    fn record_unknown_sends(&mut self, result: &ordercast::Result<()>) {
        if let Err(Error::OutcomeUnknown { unknown_sends }) = result {
            write_record!(self, "Q {} {} {}", get_time_us(), unknown_sends.start, unknown_sends.end);
        }
    }

    fn send_message(
        &mut self,
        connection: &mut impl Client,
        service: Service,
        mut groups: Vec<String>,
        size: usize,
    ) -> bool {
        self.sequence += 1;
        let mut payload = vec![0; size];
        self.random.fill(&mut payload);
        match payload.first_chunk_mut() {
            Some(bytes) => *bytes = self.sequence.to_le_bytes(),
            None => {
                groups.truncate(63);
                groups.push(format!("sequence/{}", self.sequence));
            }
        }
        let content = format_content(service, &groups, &payload);
        let start_us = get_time_us();
        let result = connection.send_message(service, &groups, &payload);
        self.record_unknown_sends(&result);
        write_record!(self, "S {start_us} {} {} {} {content}", get_time_us(), format_result(&result), self.sequence);
        result.is_ok()
    }

    fn send_random_message(&mut self, connection: &mut impl Client) {
        let draw_count = match self.random.u32(..1000) {
            0..2 => 200,
            2..200 => self.random.usize(2..5),
            _ => 1,
        };
        let mut groups: Vec<_> =
            (0..draw_count).map(|_| self.draw_group()).collect::<BTreeSet<_>>().into_iter().collect();
        self.random.shuffle(&mut groups);
        groups.truncate(64);
        if self.random.u32(..30) == 0 && groups.len() < 64 {
            groups.extend(self.peer_address.clone());
        }
        if self.random.u32(..100) == 0 && groups.len() < 63 {
            groups.insert(self.random.usize(..=groups.len()), "denied".into());
        }
        let service = if self.random.u32(..4) == 0 { Service::Safe } else { Service::Agreed };
        let size = self.draw_payload_size();
        self.send_message(connection, service, groups, size);
    }

    /// Sends an agreed message to one connection, by its inbox group or by its direct address.
    /// In the traffic mode `safe`, the message is safe and also has a shared group.
    fn send_single_recipient_message(&mut self, connection: &mut Connection) {
        let inbox = format!("inbox/d{:02}", self.random.usize(1..=self.daemon_count));
        let group = self.peer_address.clone().filter(|_| self.random.u32(..4) == 0).unwrap_or(inbox);
        let is_bulk = self.traffic_mode == "bulk" && self.random.u32(..4) == 0;
        let size = if is_bulk {
            self.random.usize(20_000..=MAX_PAYLOAD_BYTES) / self.random.usize(1..20)
        } else {
            self.draw_payload_size()
        };
        let size = if self.traffic_mode == "heavy" { size.max(self.random.usize(8000..16_000)) } else { size };
        if self.traffic_mode == "safe" {
            let groups = vec![self.draw_group(), group];
            self.send_message(connection, Service::Safe, groups, size.min(2000));
        } else {
            self.send_message(connection, Service::Agreed, vec![group], size);
        }
    }

    fn change_membership(&mut self, connection: &mut impl Client, group: String, is_join: bool) {
        let start_us = get_time_us();
        let result = connection.change_target(&Target::Group(group.clone()), is_join);
        self.record_unknown_sends(&result);
        let record_type = if is_join { "J" } else { "L" };
        write_record!(self, "{record_type} {start_us} {} {} {group}", get_time_us(), format_result(&result));
        if result.is_ok() && is_join {
            self.joined_groups.insert(group);
        } else if result.is_ok() {
            self.joined_groups.remove(&group);
        }
    }

    fn flush_requests(&mut self, connection: &mut impl Client, timeout: Duration) -> bool {
        let start_us = get_time_us();
        let result = connection.flush_requests(timeout);
        self.record_unknown_sends(&result);
        write_record!(self, "F {start_us} {} {}", get_time_us(), format_result(&result));
        result.is_ok()
    }

    fn perform_random_action(&mut self, connection: &mut impl Client) {
        match self.random.u32(..1000) {
            0..40 if self.joined_groups.len() > self.random.usize(2..7) => {
                let index = self.random.usize(..self.joined_groups.len());
                let group = self.joined_groups.iter().nth(index).unwrap().clone();
                self.change_membership(connection, group, false);
            }
            0..45 => {
                let (group, is_join) = (self.draw_group(), self.random.u32(..8) != 0);
                self.change_membership(connection, group, is_join);
            }
            45..65 => {
                let timeout = Duration::from_millis(self.random.u64(1..400));
                self.flush_requests(connection, timeout);
            }
            65..68 => (0..self.random.u32(10..100)).for_each(|_| self.send_random_message(connection)),
            _ => self.send_random_message(connection),
        }
    }

    /// Returns the interval until the next action.
    fn perform_action(&mut self, connection: &mut Connection) -> u64 {
        match self.profile.as_str() {
            "overload" => {
                let service = if self.random.bool() { Service::Safe } else { Service::Agreed };
                let size = self.random.usize(4000..300_000);
                if self.send_message(connection, service, vec!["overload".into()], size) { 0 } else { 2000 }
            }
            _ if self.traffic_mode == "idle" => PHASE_POLL_INTERVAL_US,
            "inbox" => {
                let message_count = if ["burst", "heavy"].contains(&self.traffic_mode.as_str()) { 10 } else { 1 };
                (0..message_count).for_each(|_| self.send_single_recipient_message(connection));
                if self.random.u32(..20) == 0 {
                    self.flush_requests(connection, Duration::from_millis(20));
                }
                self.draw_interval_us(0.5 / self.send_rate)
            }
            _ if self.traffic_mode == "single_recipient" => PHASE_POLL_INTERVAL_US,
            "agreed_probe" | "safe_probe" => {
                let service = if self.profile == "safe_probe" { Service::Safe } else { Service::Agreed };
                self.send_message(connection, service, vec![format!("probe/{}", connection.get_name())], 16);
                self.get_probe_interval_us()
            }
            _ => {
                self.perform_random_action(connection);
                self.draw_interval_us(1.0 / self.send_rate)
            }
        }
    }

    fn record_event(&mut self, event: Event, own_id: u64) {
        let time_us = get_time_us();
        match event {
            Event::Message(message) => {
                let sequence = extract_sequence(&message.groups, &message.payload);
                let content = format_content(message.service, &message.groups, &message.payload);
                let Member { connection_id, name, .. } = &message.sender;
                let (record_type, position) = (if message.is_replayed { "Y" } else { "M" }, message.position);
                write_record!(self, "{record_type} {time_us} {position} {connection_id} {sequence} {name} {content}");
                if *connection_id != own_id && self.random.u32(..20) == 0 {
                    self.peer_address = Some(message.sender.format_direct_address());
                }
            }
            Event::View(view) => {
                let (changed, snapshot) = (format_members(&view.changed), format_members(&view.snapshot));
                let (position, generation, cause, group) = (view.position, view.generation, view.cause, view.group);
                write_record!(self, "V {time_us} {position} {generation} {cause} {group} {changed} {snapshot}");
            }
            Event::JoinRefused { group, reason } => write_record!(self, "R {time_us} {group} {reason:?}"),
            Event::SubscriptionRefused { prefix, reason } => {
                write_record!(self, "R {time_us} {} {reason:?}", format_prefix(&prefix))
            }
            Event::TailMarker => write_record!(self, "T {time_us} -"),
            Event::Subscribed { position, prefix } => {
                write_record!(self, "B {time_us} {position} 1 {}", format_prefix(&prefix))
            }
            Event::Unsubscribed { position, prefix } => {
                write_record!(self, "B {time_us} {position} 0 {}", format_prefix(&prefix))
            }
            Event::Progress { position, is_replaying } => {
                write_record!(self, "O {time_us} {position} {}", is_replaying as u8)
            }
            Event::HistoryUnavailable { reason } => write_record!(self, "H {time_us} {reason}"),
        }
    }

    fn list_initial_groups(&mut self, connection: &Connection) -> Vec<String> {
        let probe_group = format!("probe/{}", connection.get_name());
        match self.profile.as_str() {
            "inbox" => vec![format!("inbox/{}", connection.get_name().split_once('@').unwrap().1)],
            "agreed_probe" => vec![probe_group, "$daemons".into()],
            "safe_probe" => vec![probe_group],
            "overload" => vec!["overload".into()],
            "many_groups" => (0..LARGE_MEMBERSHIP_COUNT).map(|index| format!("gw{index}")).collect(),
            "slow" => vec!["g0".into(), "g1".into(), self.draw_group()],
            "transient" if self.random.bool() => Vec::new(),
            _ => (0..3).map(|_| self.draw_group()).collect(),
        }
    }

    /// Sends without reading, then closes the connection or kills the process without a flush.
    fn run_transient_connection(&mut self, mut connection: Connection) {
        (0..self.random.u32(1..25)).for_each(|_| self.send_random_message(&mut connection));
        write_record!(self, "E {} closed", get_time_us());
        if self.random.u32(..8) == 0 {
            self.log.flush().expect("cannot write the log");
            rustix::process::kill_process(rustix::process::getpid(), rustix::process::Signal::KILL).unwrap();
        }
        drop(connection);
        if self.random.bool() {
            std::thread::sleep(Duration::from_micros(self.draw_interval_us(1.5).min(3_000_000)));
        }
    }

    /// Sleeps, or starts a period of slow reads. Returns the end of that period, and the time of the next call.
    fn delay_reads(&mut self, now_us: u64) -> (u64, u64) {
        let duration_us = self.random.u64(100_000..6_000_000);
        if !self.random.bool() {
            std::thread::sleep(Duration::from_micros(duration_us));
            write_record!(self, "P {now_us} {}", get_time_us());
        }
        (now_us + duration_us, now_us + duration_us + self.draw_interval_us(3.0))
    }

    /// Returns the connection if it is open at the end of the run.
    fn run_connection(&mut self, mut connection: Connection) -> Option<Connection> {
        let own_id = connection.get_connection_id();
        let close_time_us = match self.profile.as_str() {
            "reconnecting" | "many_groups" => get_time_us() + self.draw_interval_us(6.0),
            _ => self.exit_deadline_us,
        };
        let mut next_action_us = get_time_us() + self.random.u64(..self.get_probe_interval_us());
        let mut next_read_pause_us = get_time_us() + self.draw_interval_us(3.0);
        let (mut phase, mut next_poll_us, mut is_flushed, mut slow_read_end_us) = (Phase::Running, 0, false, 0);
        loop {
            let now_us = get_time_us();
            if now_us >= next_poll_us {
                (phase, next_poll_us) = (self.read_phase(), now_us + PHASE_POLL_INTERVAL_US);
                self.update_traffic_mode();
                self.log.flush().expect("cannot write the log");
            }
            if phase == Phase::Running && now_us >= close_time_us && self.traffic_mode != "idle" {
                write_record!(self, "E {now_us} closed");
                return None;
            }
            if phase == Phase::Running && now_us >= next_action_us {
                next_action_us = now_us + self.perform_action(&mut connection);
            }
            if phase == Phase::Running && self.profile == "slow" && now_us >= next_read_pause_us {
                (slow_read_end_us, next_read_pause_us) = self.delay_reads(now_us);
            }
            if phase == Phase::Draining && !is_flushed {
                is_flushed = self.flush_requests(&mut connection, Duration::from_millis(200));
            }
            let is_reading_slowly = phase == Phase::Running && get_time_us() < slow_read_end_us;
            let wake_time_us = if phase == Phase::Running { next_action_us.min(next_poll_us) } else { next_poll_us };
            let mut result =
                match connection.receive(Some(Duration::from_micros(wake_time_us.saturating_sub(get_time_us())))) {
                    Err(Error::Timeout) => Ok(None),
                    result => result.map(Some),
                };
            for event_count in 1.. {
                match result {
                    Ok(Some(event)) => self.record_event(event, own_id),
                    Ok(None) if phase == Phase::Finished => {
                        write_record!(self, "E {} open", get_time_us());
                        return Some(connection);
                    }
                    Ok(None) => break,
                    Err(Error::SendDenied { send_index, group }) => {
                        write_record!(self, "D {} {send_index} {group}", get_time_us());
                    }
                    Err(error) => {
                        write_record!(self, "E {} {}", get_time_us(), format_error(&error));
                        // The daemon confirms before its notice, so this tells whether all requests were ordered.
                        self.flush_requests(&mut connection, Duration::ZERO);
                        return None;
                    }
                }
                if is_reading_slowly {
                    std::thread::sleep(Duration::from_millis(15));
                }
                if is_reading_slowly || event_count == MAX_EVENTS_PER_ITERATION {
                    break;
                }
                result = connection.try_receive();
            }
        }
    }

    fn run_connections(&mut self) -> Option<Connection> {
        while self.read_phase() == Phase::Running && get_time_us() < self.exit_deadline_us {
            self.update_traffic_mode();
            if self.profile == "transient" && ["idle", "single_recipient"].contains(&self.traffic_mode.as_str()) {
                std::thread::sleep(Duration::from_micros(PHASE_POLL_INTERVAL_US));
                continue;
            }
            let receives_own_messages = self.profile != "reconnecting" || self.random.u32(..4) != 0;
            let receive_limit_bytes = if self.profile == "slow" { 1 << self.random.u32(17..23) } else { 64 << 20 };
            let options = ConnectOptions::new().name(&self.client_name).transport(self.transport);
            let options = options.receive_own_messages(receives_own_messages).receive_limit_bytes(receive_limit_bytes);
            let start_us = get_time_us();
            let mut connection = match options.timeout(Duration::from_secs(6)).connect(&self.socket_path) {
                Ok(connection) => connection,
                Err(error) => {
                    write_record!(self, "X {start_us} {} {}", get_time_us(), format_error(&error));
                    std::thread::sleep(Duration::from_millis(self.random.u64(10..100)));
                    continue;
                }
            };
            let identity = format!("{} {}", connection.get_connection_id(), connection.get_name());
            let library = self.get_library_name();
            let settings = format!(
                "{} {library} {} {}",
                self.profile,
                receives_own_messages as u8,
                connection.get_receive_limit_bytes()
            );
            write_record!(self, "C {start_us} {} {identity} {settings}", get_time_us());
            write_record!(self, "G {} {}", get_time_us(), connection.get_generation());
            (self.sequence, self.joined_groups, self.peer_address) = (0, BTreeSet::new(), None);
            for group in self.list_initial_groups(&connection) {
                self.change_membership(&mut connection, group, true);
            }
            if self.profile == "transient" {
                self.run_transient_connection(connection);
            } else if let Some(connection) = self.run_connection(connection) {
                return Some(connection);
            }
        }
        None
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [
        socket_path,
        client_name,
        log_path,
        control_directory,
        profile,
        transport,
        seed,
        send_rate,
        group_count,
        lifetime_s,
        daemon_count,
    ] = arguments.try_into().expect("expected 11 arguments; see Workload.start_recorder");
    let mut recorder = Recorder {
        log: BufWriter::with_capacity(1 << 18, OpenOptions::new().create(true).append(true).open(&log_path).unwrap()),
        socket_path,
        client_name,
        log_path,
        control_directory: control_directory.into(),
        profile,
        transport: if transport == "rust_socket" { Transport::Socket } else { Transport::SharedMemory },
        send_rate: send_rate.parse().unwrap(),
        group_count: group_count.parse().unwrap(),
        exit_deadline_us: get_time_us() + (lifetime_s.parse::<f64>().unwrap() * 1e6) as u64,
        random: fastrand::Rng::with_seed(seed.parse().unwrap()),
        sequence: 0,
        joined_groups: BTreeSet::new(),
        peer_address: None,
        daemon_count: daemon_count.parse().unwrap(),
        traffic_mode: "normal".into(),
        session: SessionState::default(),
    };
    let has_sessions = ["resuming", "replaying"].iter().any(|prefix| recorder.profile.starts_with(prefix));
    if has_sessions {
        recorder.run_sessions();
    }
    if recorder.profile == "candidate" {
        recorder.run_candidate();
    }
    let connection = if has_sessions { None } else { recorder.run_connections() };
    recorder.log.flush().expect("cannot write the log");
    File::create(format!("{}.done", recorder.log_path)).unwrap();
    if connection.is_some() || has_sessions {
        // The connection stays open until every log is complete, so that its disconnect view is due to no recorder.
        std::thread::sleep(Duration::from_secs(60));
    }
}
