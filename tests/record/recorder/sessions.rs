//! The profiles that subscribe: `resuming`, `resuming_slow`, `resuming_sender`, `resuming_many_groups`,
//! `replaying` and `replaying_slow`.

use std::io::Write;
use std::time::Duration;

use ordercast::{
    ConnectOptions, Connection, Cursor, Error, Prefix, ReconnectingConnection, ReconnectingEvent, Service, Start,
    Target,
};

use crate::{
    MAX_EVENTS_PER_ITERATION, PHASE_POLL_INTERVAL_US, Phase, Recorder, format_error, format_result, get_time_us,
};

const CURSOR_SAMPLE_INTERVAL_US: u64 = 100_000;
const MAX_CURSOR_AGE_US: u64 = 75_000_000;

/// The calls that a plain and a resuming connection have in common.
pub trait Client {
    fn send_message(&mut self, service: Service, groups: &[String], payload: &[u8]) -> ordercast::Result<()>;
    fn change_target(&mut self, target: &Target, is_join: bool) -> ordercast::Result<()>;
    fn flush_requests(&mut self, timeout: Duration) -> ordercast::Result<()>;
    fn receive_event(&mut self, timeout: Duration) -> ordercast::Result<ReconnectingEvent>;
    fn get_last_cursor(&self) -> Option<Cursor>;
    fn get_generation(&self) -> u64;
}

macro_rules! implement_client {
    ($type:ty, $convert_event:expr) => {
        impl Client for $type {
            fn send_message(&mut self, service: Service, groups: &[String], payload: &[u8]) -> ordercast::Result<()> {
                self.send(service, groups, payload).map(drop)
            }

            fn change_target(&mut self, target: &Target, is_join: bool) -> ordercast::Result<()> {
                match (target, is_join) {
                    (Target::Group(group), true) => self.join(group),
                    (Target::Group(group), false) => self.leave(group),
                    (Target::Prefix(_), true) => self.subscribe(Start::Now, std::slice::from_ref(target)),
                    (Target::Prefix(prefix), false) => self.unsubscribe(prefix),
                }
            }

            fn flush_requests(&mut self, timeout: Duration) -> ordercast::Result<()> {
                self.flush(Some(timeout))
            }

            fn receive_event(&mut self, timeout: Duration) -> ordercast::Result<ReconnectingEvent> {
                self.receive(Some(timeout)).map($convert_event)
            }

            fn get_last_cursor(&self) -> Option<Cursor> {
                <$type>::get_last_cursor(self)
            }

            fn get_generation(&self) -> u64 {
                self.get_cursor(0).generation
            }
        }
    };
}

implement_client!(Connection, ReconnectingEvent::Received);
implement_client!(ReconnectingConnection, |event| event);

pub fn format_prefix(prefix: &Prefix) -> String {
    format!("{}*{}*{}", prefix.prefix, prefix.shard_index, prefix.shard_count)
}

fn format_cursor(cursor: Option<Cursor>) -> String {
    cursor.map_or("now".into(), |cursor| format!("{}-{}", cursor.generation, cursor.position))
}

/// The state of one session, and the cursors that the process has stored.
#[derive(Default)]
pub struct SessionState {
    is_resuming: bool,
    settings: String,
    own_id: u64,
    is_connected: bool,
    disconnected_us: u64,
    prefixes: Vec<Prefix>,
    last_cursor: Option<Cursor>,
    stored_cursors: Vec<(u64, Cursor)>,
}

impl Recorder {
    fn is_slow(&self) -> bool {
        self.profile.ends_with("_slow")
    }

    fn draw_prefix(&mut self) -> Prefix {
        let choices = [("g", 16), ("g", 7), ("g1", 1), ("g2", 2), ("inbox/", 12), ("inbox/d1", 5), ("p", 8), ("gq", 1)];
        let (text, shard_count) = choices[self.random.usize(..choices.len())];
        Prefix::new(text).with_shard(self.random.u32(..shard_count), shard_count)
    }

    fn draw_targets(&mut self) -> Vec<Target> {
        let mut targets = Vec::new();
        if self.profile == "resuming_many_groups" {
            // Over 1,024 targets are joined in several steps.
            let group_count = self.random.usize(1100..3500);
            targets.extend((0..group_count).map(|index| Target::Group(format!("gw{index}"))));
            targets.extend([Target::Group("g1".into()), Target::Prefix(self.draw_prefix())]);
            self.random.shuffle(&mut targets);
        } else if self.profile != "resuming_sender" {
            let group_count = self.random.usize(0..4);
            let groups: Vec<_> = (0..group_count).map(|_| Target::Group(self.draw_group())).collect();
            let prefix_count = self.random.usize(usize::from(group_count == 0)..2);
            let prefixes: Vec<_> = (0..prefix_count).map(|_| Target::Prefix(self.draw_prefix())).collect();
            let busy_group = self.is_slow().then(|| Target::Group("g0".into()));
            for target in groups.into_iter().chain(prefixes).chain(busy_group) {
                if !targets.contains(&target) {
                    targets.push(target);
                }
            }
        }
        targets
    }

    fn draw_start(&mut self) -> Start {
        let now_us = get_time_us();
        self.session.stored_cursors.retain(|(time_us, _)| now_us - time_us < MAX_CURSOR_AGE_US);
        let Some(last_cursor) = self.session.last_cursor.filter(|_| self.profile != "resuming_sender") else {
            return Start::Now;
        };
        let cursors = &self.session.stored_cursors;
        match self.random.u32(..100) {
            0..8 => Start::Now,
            8..18 => Start::Oldest,
            18..20 => Start::After(Cursor { position: last_cursor.position + (1 << 40), ..last_cursor }),
            20..60 if !cursors.is_empty() => Start::After(cursors[self.random.usize(..cursors.len())].1),
            _ => Start::After(last_cursor),
        }
    }

    fn record_target(&mut self, start_us: u64, result: &ordercast::Result<()>, target: &Target, is_join: bool) {
        let (end_us, result_text) = (get_time_us(), format_result(result));
        match target {
            Target::Group(group) => {
                write_record!(self, "J {start_us} {end_us} {result_text} {group}");
                self.joined_groups.extend(result.is_ok().then(|| group.clone()));
            }
            Target::Prefix(prefix) => {
                write_record!(self, "U {start_us} {end_us} {result_text} {} {}", format_prefix(prefix), is_join as u8);
                if result.is_ok() {
                    self.session.prefixes.retain(|other| other != prefix);
                    self.session.prefixes.extend(is_join.then(|| prefix.clone()));
                }
            }
        }
    }

    fn record_cursor(&mut self, client: &impl Client) {
        let (now_us, cursor) = (get_time_us(), client.get_last_cursor());
        write_record!(self, "K {now_us} {}", format_cursor(cursor));
        if let Some(cursor) = cursor.filter(|cursor| cursor.position < 1 << 40) {
            self.session.last_cursor = Some(cursor);
            self.session.stored_cursors.push((now_us, cursor));
        }
    }

    fn record_connection(&mut self, connection_id: u64, name: &str, generation: u64) {
        let (start_us, now_us) = (self.session.disconnected_us, get_time_us());
        write_record!(self, "C {start_us} {now_us} {connection_id} {name} {}", self.session.settings);
        write_record!(self, "G {now_us} {generation}");
        (self.session.own_id, self.session.is_connected) = (connection_id, true);
    }

    fn record_disconnection(&mut self, reason: &str) {
        self.session.disconnected_us = get_time_us();
        if std::mem::take(&mut self.session.is_connected) {
            write_record!(self, "E {} {reason}", self.session.disconnected_us);
        }
    }

    fn perform_session_action(&mut self, client: &mut impl Client) {
        if ["idle", "single_recipient"].contains(&self.traffic_mode.as_str()) {
            return;
        }
        if self.profile == "resuming_sender" {
            match self.random.u32(..100) {
                0..3 => _ = self.flush_requests(client, Duration::from_millis(100)),
                3..5 => (0..self.random.u32(10..60)).for_each(|_| self.send_random_message(client)),
                _ => self.send_random_message(client),
            }
        } else if self.random.u32(..50) == 0 {
            let is_join = self.session.prefixes.len() < self.random.usize(1..3);
            let prefix = if is_join { self.draw_prefix() } else { self.session.prefixes[0].clone() };
            let (start_us, target) = (get_time_us(), Target::Prefix(prefix));
            let result = client.change_target(&target, is_join);
            self.record_target(start_us, &result, &target, is_join);
        } else {
            self.perform_random_action(client);
        }
    }

    /// Returns false once a plain connection has ended.
    fn record_result(&mut self, client: &mut impl Client, result: ordercast::Result<ReconnectingEvent>) -> bool {
        let now_us = get_time_us();
        match result {
            Ok(ReconnectingEvent::Received(event)) => self.record_event(event, self.session.own_id),
            Ok(ReconnectingEvent::Connected { member }) => {
                self.record_connection(member.connection_id, &member.name, client.get_generation());
                self.record_cursor(client);
            }
            Ok(ReconnectingEvent::ConnectionLost { cause, unknown_sends }) => {
                if !unknown_sends.is_empty() {
                    write_record!(self, "X {now_us} {now_us} unexpected:unknown_sends_in_connection_lost");
                }
                self.record_disconnection(&format_error(&cause));
                self.record_cursor(client);
            }
            Ok(ReconnectingEvent::OutcomeUnknown { unknown_sends }) => {
                write_record!(self, "Q {now_us} {} {}", unknown_sends.start, unknown_sends.end)
            }
            Ok(ReconnectingEvent::ConnectFailed { cause }) => {
                write_record!(self, "X {now_us} {now_us} {}", format_error(&cause))
            }
            Ok(other) => write_record!(self, "X {now_us} {now_us} unexpected:{other:?}"),
            Err(Error::SendDenied { send_index, group }) => write_record!(self, "D {now_us} {send_index} {group}"),
            Err(Error::SendsDenied { count }) => write_record!(self, "W {now_us} {count}"),
            Err(error) if self.session.is_resuming => write_record!(self, "X {now_us} {now_us} unexpected:{error:?}"),
            Err(error) => {
                self.record_disconnection(&format_error(&error));
                self.flush_requests(client, Duration::ZERO);
                return false;
            }
        }
        true
    }

    /// Returns "open" at the end of the run, "closed" at the end of the session's lifetime, and otherwise "ended".
    fn run_session(&mut self, client: &mut impl Client) -> &'static str {
        let close_time_us = get_time_us() + self.draw_interval_us(if self.session.is_resuming { 50.0 } else { 4.0 });
        let mut next_action_us = get_time_us() + self.random.u64(..300_000);
        let mut next_read_pause_us = get_time_us() + self.draw_interval_us(3.0);
        let (mut phase, mut next_poll_us, mut is_flushed, mut slow_read_end_us) = (Phase::Running, 0, false, 0);
        let (mut next_sample_us, min_rate) = (0, if self.profile == "resuming_many_groups" { 60.0 } else { 8.0 });
        let sends_requests = self.session.is_resuming || self.random.bool();
        loop {
            let now_us = get_time_us();
            if now_us >= next_poll_us {
                (phase, next_poll_us) = (self.read_phase(), now_us + PHASE_POLL_INTERVAL_US);
                self.update_traffic_mode();
                self.log.flush().expect("cannot write the log");
            }
            if now_us >= next_sample_us {
                self.record_cursor(client);
                next_sample_us = now_us + CURSOR_SAMPLE_INTERVAL_US + self.random.u64(..CURSOR_SAMPLE_INTERVAL_US * 4);
            }
            if phase == Phase::Running && now_us >= close_time_us {
                return "closed";
            }
            if phase == Phase::Running && now_us >= next_action_us {
                if sends_requests {
                    self.perform_session_action(client);
                }
                next_action_us = now_us + self.draw_interval_us(1.0 / self.send_rate.max(min_rate));
            }
            if phase == Phase::Running && self.is_slow() && now_us >= next_read_pause_us {
                (slow_read_end_us, next_read_pause_us) = self.delay_reads(now_us);
            }
            if phase == Phase::Draining && !is_flushed {
                is_flushed = self.flush_requests(client, Duration::from_millis(200));
            }
            let is_reading_slowly = phase == Phase::Running && get_time_us() < slow_read_end_us;
            let wake_time_us = if phase == Phase::Running { next_action_us.min(next_poll_us) } else { next_poll_us };
            let mut timeout = Duration::from_micros(wake_time_us.saturating_sub(get_time_us()));
            for _ in 0..MAX_EVENTS_PER_ITERATION {
                match client.receive_event(std::mem::take(&mut timeout)) {
                    Err(Error::Timeout) if phase == Phase::Finished => return "open",
                    Err(Error::Timeout) => break,
                    result => {
                        if !self.record_result(client, result) {
                            return "ended";
                        }
                    }
                }
                if is_reading_slowly {
                    std::thread::sleep(Duration::from_millis(15));
                    break;
                }
            }
        }
    }

    /// Returns whether the session is open at the end of the run.
    fn finish_session(&mut self, client: &impl Client, end_reason: &str) -> bool {
        self.record_cursor(client);
        self.record_disconnection(end_reason);
        write_record!(self, "Z {} {end_reason}", get_time_us());
        end_reason == "open"
    }

    /// Runs one session after another, each from a stored cursor and possibly on another daemon.
    /// The last one is leaked, so that it stays open until the process exits.
    pub fn run_sessions(&mut self) {
        self.session.is_resuming = self.profile.starts_with("resuming");
        for session_index in 0.. {
            if self.read_phase() != Phase::Running {
                return;
            }
            self.update_traffic_mode();
            let mut socket_path = self.socket_path.clone().into();
            if self.random.u32(..4) < if self.session.is_resuming { 1 } else { 3 } {
                socket_path =
                    self.control_directory.join(format!("d{:02}.sock", self.random.usize(1..=self.daemon_count)));
            }
            let receives_own_messages = self.random.u32(..4) != 0;
            let receive_limit_bytes = if self.is_slow() { 1 << self.random.u32(17..23) } else { 8 << 20 };
            let name = format!("{}s{session_index}", self.client_name);
            let options = ConnectOptions::new().name(&name).transport(self.transport).resume(self.session.is_resuming);
            let options = options.receive_own_messages(receives_own_messages).receive_limit_bytes(receive_limit_bytes);
            let (start, targets) = (self.draw_start(), self.draw_targets());
            let start_text = match start {
                Start::Oldest => "oldest".into(),
                Start::Now => format_cursor(None),
                Start::After(cursor) => format_cursor(Some(cursor)),
            };
            let profile = if self.is_slow() { "slow" } else { &self.profile };
            self.session.settings =
                format!("{profile} {} {} {receive_limit_bytes}", self.get_library_name(), receives_own_messages as u8);
            (self.sequence, self.peer_address, self.session.disconnected_us) = (0, None, get_time_us());
            self.joined_groups.clear();
            self.session.prefixes.clear();
            let daemon_name = socket_path.file_stem().unwrap().to_str().unwrap().to_owned();
            let header =
                format!("{name}@{daemon_name} {} {start_text} {}", self.session.is_resuming as u8, targets.len());
            let header = format!("{header} {}", self.session.settings);
            if self.session.is_resuming {
                let start_us = get_time_us();
                let mut connection = ReconnectingConnection::new(socket_path, options).unwrap();
                write_record!(self, "N {start_us} {header}");
                let result = connection.subscribe(start, &targets);
                targets.iter().for_each(|target| self.record_target(start_us, &result, target, true));
                let end_reason = self.run_session(&mut connection);
                if self.finish_session(&connection, end_reason) {
                    return std::mem::forget(connection);
                }
                let start_us = get_time_us();
                let result = connection.close(Some(Duration::from_secs(5)));
                self.record_unknown_sends(&result);
                write_record!(self, "F {start_us} {} {}", get_time_us(), format_result(&result));
            } else {
                let start_us = get_time_us();
                let mut connection = match options.timeout(Duration::from_secs(2)).connect(socket_path) {
                    Ok(connection) => connection,
                    Err(error) => {
                        write_record!(self, "X {start_us} {} {}", get_time_us(), format_error(&error));
                        std::thread::sleep(Duration::from_millis(self.random.u64(10..100)));
                        continue;
                    }
                };
                let subscribe_us = get_time_us();
                let result = connection.subscribe(start, &targets);
                if result.is_err() {
                    // The connection has ended, or its daemon's buffer is full, before it has had any effect.
                    write_record!(self, "X {start_us} {} {}", get_time_us(), format_result(&result));
                    continue;
                }
                write_record!(self, "N {subscribe_us} {header}");
                self.record_connection(
                    connection.get_connection_id(),
                    connection.get_name(),
                    connection.get_generation(),
                );
                targets.iter().for_each(|target| self.record_target(subscribe_us, &result, target, true));
                let end_reason = self.run_session(&mut connection);
                if self.finish_session(&connection, end_reason) {
                    return std::mem::forget(connection);
                }
            }
        }
    }
}
