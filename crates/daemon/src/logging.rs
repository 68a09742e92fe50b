//! Structured logs on standard error: one line of `key=value` pairs per event, with every value escaped.
//!
//! A separate thread writes the lines, so a blocked pipe cannot stall the event loop. Each log statement has its own
//! rate limit, and its next line reports how many were left out.

use std::fmt::{self, Write as _};
use std::io::{self, Write as _};
use std::sync::mpsc::{self, SyncSender};
use std::sync::{Mutex, PoisonError, RwLock};
use std::thread;
use std::time::{Duration, SystemTime};

use hashbrown::HashMap;
use ordercast_core::Time;
use tracing::callsite::Identifier;
use tracing::field::Field;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Metadata, Subscriber, span};

use crate::clock::read_clock;
use crate::config::LogLevel;

const MAX_QUEUED_LINE_COUNT: usize = 256;
const MAX_VALUE_CHARACTERS: usize = 2000;
/// A log statement may write `BURST_LINE_COUNT` lines at once, and then one per `LINE_INTERVAL`.
const BURST_LINE_COUNT: u32 = 20;
const LINE_INTERVAL: Duration = Duration::from_secs(1);
const FLUSH_TIMEOUT: Duration = Duration::from_secs(1);

enum Record {
    Line(String),
    /// The writer drops the sender once it has written every earlier line.
    Flush(#[expect(dead_code)] SyncSender<()>),
}

/// Waits for the queued lines when it is dropped, for at most `FLUSH_TIMEOUT`.
pub struct LogGuard(SyncSender<Record>);

impl Drop for LogGuard {
    fn drop(&mut self) {
        let (sender, receiver) = mpsc::sync_channel(0);
        if self.0.try_send(Record::Flush(sender)).is_ok() {
            _ = receiver.recv_timeout(FLUSH_TIMEOUT);
        }
    }
}

/// Sets the process's `tracing` subscriber.
pub fn start_logging(level: LogLevel) -> anyhow::Result<LogGuard> {
    let (sender, receiver) = mpsc::sync_channel(MAX_QUEUED_LINE_COUNT);
    thread::Builder::new().name("log".to_owned()).spawn(move || {
        for record in receiver {
            if let Record::Line(line) = record {
                // There is nowhere to report a failure.
                _ = io::stderr().write_all(line.as_bytes());
            }
        }
    })?;
    tracing::subscriber::set_global_default(Logger::new(level, sender.clone()))?;
    Ok(LogGuard(sender))
}

/// Has no effect without [`start_logging`].
pub fn set_log_level(level: LogLevel) {
    tracing::dispatcher::get_default(|dispatch| {
        if let Some(logger) = dispatch.downcast_ref::<Logger>() {
            *logger.max_level.write().unwrap_or_else(PoisonError::into_inner) = convert_level(level);
        }
    });
    tracing::callsite::rebuild_interest_cache();
}

#[derive(Default)]
struct RateLimit {
    /// When the whole burst is available again.
    refilled_at: Time,
    suppressed_count: u64,
}

impl RateLimit {
    fn admit_line(&mut self, now: Time) -> bool {
        let is_admitted = self.refilled_at - now <= LINE_INTERVAL * (BURST_LINE_COUNT - 1);
        if is_admitted {
            self.refilled_at = self.refilled_at.max(now) + LINE_INTERVAL;
        }
        is_admitted
    }
}

struct Logger {
    max_level: RwLock<LevelFilter>,
    limits: Mutex<HashMap<Identifier, RateLimit>>,
    sender: SyncSender<Record>,
}

fn convert_level(level: LogLevel) -> LevelFilter {
    match level {
        LogLevel::Error => LevelFilter::ERROR,
        LogLevel::Warn => LevelFilter::WARN,
        LogLevel::Info => LevelFilter::INFO,
        LogLevel::Debug => LevelFilter::DEBUG,
    }
}

impl Logger {
    fn new(level: LogLevel, sender: SyncSender<Record>) -> Self {
        Self { max_level: RwLock::new(convert_level(level)), limits: Mutex::default(), sender }
    }
}

impl Subscriber for Logger {
    fn enabled(&self, metadata: &Metadata<'_>) -> bool {
        metadata.is_event() && self.max_level_hint().is_some_and(|max_level| *metadata.level() <= max_level)
    }

    fn max_level_hint(&self) -> Option<LevelFilter> {
        Some(*self.max_level.read().unwrap_or_else(PoisonError::into_inner))
    }

    fn event(&self, event: &Event<'_>) {
        let mut limits = self.limits.lock().unwrap_or_else(PoisonError::into_inner);
        let limit = limits.entry(event.metadata().callsite()).or_default();
        let is_queued = limit.admit_line(read_clock())
            && self.sender.try_send(Record::Line(format_line(event, limit.suppressed_count))).is_ok();
        limit.suppressed_count = if is_queued { 0 } else { limit.suppressed_count + 1 };
    }

    // `enabled` refuses spans.
    fn new_span(&self, _: &span::Attributes<'_>) -> span::Id {
        span::Id::from_u64(1)
    }
    fn record(&self, _: &span::Id, _: &span::Record<'_>) {}
    fn record_follows_from(&self, _: &span::Id, _: &span::Id) {}
    fn enter(&self, _: &span::Id) {}
    fn exit(&self, _: &span::Id) {}
}

struct LineWriter(String);

impl tracing::field::Visit for LineWriter {
    fn record_str(&mut self, field: &Field, value: &str) {
        let end = value.char_indices().nth(MAX_VALUE_CHARACTERS).map_or(value.len(), |(index, _)| index);
        let is_plain =
            !value.is_empty() && value.bytes().all(|byte| byte.is_ascii_graphic() && !b"\"=\\".contains(&byte));
        let (value, ellipsis) = (&value[..end], if end < value.len() { "..." } else { "" });
        let value = format!("{value}{ellipsis}");
        _ = if is_plain { write!(self.0, " {field}={value}") } else { write!(self.0, " {field}={value:?}") };
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.record_str(field, &format!("{value:?}"));
    }
}

fn format_line(event: &Event<'_>, suppressed_count: u64) -> String {
    let time = humantime::format_rfc3339_micros(SystemTime::now().max(SystemTime::UNIX_EPOCH));
    let level = event.metadata().level().as_str().to_ascii_lowercase();
    let mut writer = LineWriter(format!("time={time} level={level}"));
    event.record(&mut writer);
    if suppressed_count > 0 {
        _ = write!(writer.0, " suppressed_count={suppressed_count}");
    }
    writer.0 + "\n"
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the lines without their time. Nothing reads the queue while `log_events` runs.
    fn capture_lines(queue_capacity: usize, log_events: impl FnOnce()) -> Vec<String> {
        let (sender, receiver) = mpsc::sync_channel(queue_capacity);
        tracing::subscriber::with_default(Logger::new(LogLevel::Info, sender), log_events);
        let lines = receiver.try_iter().map(|record| match record {
            Record::Line(line) => line.split_once(' ').unwrap().1.to_owned(),
            Record::Flush(_) => unreachable!(),
        });
        lines.collect()
    }

    #[test]
    fn values_are_escaped() {
        let name = "a\nlevel=error \u{1b}[2J\"\u{202e}é";
        let lines = capture_lines(8, || {
            tracing::debug!("below the level");
            tracing::warn!(client = %name, group = "depot/7", count = 3, "evicted a client");
        });
        let expected = r#"level=warn message="evicted a client" client="a\nlevel=error \u{1b}[2J\"\u{202e}é" group=depot/7 count=3"#;
        assert_eq!(lines, [format!("{expected}\n")]);
    }

    #[test]
    fn full_queue_drops_lines_instead_of_blocking() {
        assert_eq!(capture_lines(2, || (0..10).for_each(|index| tracing::info!(index))).len(), 2);
    }

    #[test]
    fn rate_limit_allows_a_burst_and_then_one_line_per_interval() {
        let mut limit = RateLimit::default();
        let mut count_admitted = |now| (0..100).filter(|_| limit.admit_line(now)).count();
        assert_eq!(count_admitted(Time(0)), BURST_LINE_COUNT as usize);
        assert_eq!(count_admitted(Time(0) + LINE_INTERVAL * 3), 3);
        assert_eq!(count_admitted(Time(0) + LINE_INTERVAL * 1000), BURST_LINE_COUNT as usize);
    }
}
