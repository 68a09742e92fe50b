//! The records of a run, and their files. Times are milliseconds since the run's start.

use std::fs::File;
use std::io::{Read, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use ordercast::{NoticeReason, ViewCause};
use serde::{Deserialize, Serialize};

use crate::clock::Clock;
use crate::promise::Violation;
use crate::scenario::Action;

const MAX_SLEEP_MS: u32 = 1000;

/// The group index of `$daemons`.
pub const DAEMONS_GROUP: u32 = u32::MAX;
/// The group index of a connection's own direct address.
pub const DIRECT_GROUP: u32 = u32::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct MessageId {
    pub sender: u64,
    /// Counts the sender's send calls, refused ones included.
    pub index: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// The connection was open at the end of the drain.
    Survived,
    /// The client closed it.
    Closed,
    Notice(NoticeReason),
    DaemonLost,
    DaemonSilent,
    /// The library returned an error that no failure explains.
    LibraryError,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub group: u32,
    pub cause: ViewCause,
    pub changed: Vec<u64>,
    /// The digest of the members after the view, as the recipient has tracked them.
    pub member_digest: u32,
}

/// A fault on one daemon. It is certainly in force from `start_ms` to `end_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fault {
    /// The scheduled start, which the targets of one fault share.
    pub scheduled_ms: u32,
    pub action: Action,
    pub daemon: u32,
    /// According to the agent, just before the fault. The check adds the promotions that the agent had not yet seen.
    pub is_ring_member: bool,
    /// For a network fault, the other targets, which the daemon still reaches.
    pub peers: Vec<u32>,
    pub start_ms: u32,
    pub end_ms: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sample {
    pub daemon: u32,
    pub process_id: u32,
    pub rss_kib: u32,
    pub descriptor_count: u32,
}

/// Counts over all groups, since the agent's previous `Totals`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    pub accepted_count: u64,
    pub refused_count: u64,
    pub delivery_count: u64,
    pub view_count: u64,
    /// Events that were compared with another member's echo of them.
    pub compared_count: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The first record of a file.
    Start {
        host_index: usize,
    },
    Connect {
        connection: u64,
        client: u32,
        is_slow_reader: bool,
    },
    /// Precedes the connection's first event.
    Generation {
        connection: u64,
        generation: u64,
    },
    Send {
        id: MessageId,
        groups: Vec<u32>,
        is_safe: bool,
        is_accepted: bool,
    },
    Deliver {
        connection: u64,
        position: u64,
        id: MessageId,
    },
    View {
        connection: u64,
        position: u64,
        view: View,
    },
    /// What a view of `$daemons` says about one daemon.
    DaemonState {
        generation: u64,
        position: u64,
        daemon: u32,
        is_active: bool,
        cause: ViewCause,
    },
    /// `last_position` is that of the last event in any group. `is_flushed` is what the library said at the end.
    End {
        connection: u64,
        ending: Ending,
        last_position: u64,
        is_flushed: bool,
    },
    Fault(Fault),
    RingEpoch {
        generation: u64,
        epoch: u64,
        members: Vec<u32>,
    },
    Sample(Sample),
    /// A file that a daemon has open for writing, other than its log.
    WritableFile {
        daemon: u32,
        path: String,
    },
    /// A daemon's process ended, other than by the agent's SIGKILL.
    Exit {
        daemon: u32,
        was_requested: bool,
        is_success: bool,
    },
    Totals(Totals),
    Violation(Violation),
    /// The last record of a file, unless the agent was killed.
    Finish,
}

/// The records of one agent process, each with its time.
pub type History = Vec<(u32, Record)>;

/// The run's clock and the agent's history file.
pub struct Recorder {
    pub(crate) clock: Clock,
    pending: Mutex<PendingRecords>,
    encoder: Mutex<zstd::Encoder<'static, File>>,
}

#[derive(Default)]
struct PendingRecords {
    bytes: Vec<u8>,
    last_ms: u32,
}

impl Recorder {
    /// Waits until `start`, and creates a new file in `directory`.
    pub fn create_file(directory: &Path, host_index: usize, start: SystemTime) -> Result<Self> {
        std::thread::sleep(start.duration_since(SystemTime::now()).unwrap_or_default());
        let created_ms = start.elapsed().unwrap_or_default().as_millis().try_into().context("the start is too old")?;
        let clock = Clock::new(created_ms);
        let path = directory.join(format!("host-{host_index}-{created_ms}.history"));
        let file = File::create_new(&path).with_context(|| format!("cannot create {path:?}"))?;
        let encoder = Mutex::new(zstd::Encoder::new(file, 6)?);
        let recorder = Self { clock, pending: Mutex::default(), encoder };
        recorder.append_record(Record::Start { host_index });
        Ok(recorder)
    }

    pub fn get_time_ms(&self) -> u32 {
        self.clock.get_time_ms()
    }

    pub fn sleep_until(&self, time_ms: u32) {
        // The clock can be corrected meanwhile.
        while let remaining_ms @ 1.. = time_ms.saturating_sub(self.get_time_ms()) {
            std::thread::sleep(Duration::from_millis(remaining_ms.min(MAX_SLEEP_MS).into()));
        }
    }

    pub fn append_record(&self, record: Record) {
        self.append_timed_record(self.get_time_ms(), record);
    }

    pub fn append_timed_record(&self, time_ms: u32, record: Record) {
        let mut pending = self.pending.lock().expect("no holder panics");
        let elapsed_ms = time_ms.wrapping_sub(std::mem::replace(&mut pending.last_ms, time_ms)) as i32;
        postcard::to_io(&(elapsed_ms, record), &mut pending.bytes).expect("writing to a Vec cannot fail");
    }

    /// Makes the records so far readable, even if the process is then killed.
    pub fn flush_records(&self) -> Result<()> {
        let mut encoder = self.encoder.lock().expect("no holder panics");
        let bytes = std::mem::take(&mut self.pending.lock().expect("no holder panics").bytes);
        encoder.write_all(&bytes).and_then(|()| encoder.flush()).context("cannot write the history")
    }
}

/// Reads every `.history` file under `directory`. A file that is cut short gives its complete records.
pub fn read_histories(directory: &Path) -> Result<Vec<History>> {
    let mut histories = Vec::new();
    for entry in std::fs::read_dir(directory).with_context(|| format!("cannot list {directory:?}"))? {
        let path = entry?.path();
        if path.is_dir() {
            histories.extend(read_histories(&path)?);
        } else if path.extension().is_some_and(|extension| extension == "history") {
            let mut bytes = Vec::new();
            // The frame is never finished, so this always ends in an error. `Record::Finish` marks a complete file.
            _ = zstd::Decoder::new(File::open(&path)?)?.read_to_end(&mut bytes);
            let (mut history, mut time_ms, mut rest) = (History::new(), 0u32, &bytes[..]);
            while let Ok(((elapsed_ms, record), remainder)) = postcard::take_from_bytes::<(i32, Record)>(rest) {
                time_ms = time_ms.wrapping_add_signed(elapsed_ms);
                history.push((time_ms, record));
                rest = remainder;
            }
            histories.push(history);
        }
    }
    Ok(histories)
}
