//! Whether bulk items cause a daemon's delivery backlog. Only then does it help to make bulk records wait.
//!
//! Other messages can sustain a backlog without end, and a daemon's later requests wait behind its bulk records.

use ordercast_wire::Reader;
use ordercast_wire::event::{MESSAGE_FRAME, VIEW_FRAME, View};
use ordercast_wire::frame::split_frame;

use crate::format::record::MAX_BODY_BYTES;
use crate::format::routing::Route;
use crate::sequencer::LargeGroups;

/// By this much the other items' work must exceed that of the bulk items. It takes a few milliseconds.
const MIN_EXCESS_WORK: i64 = 16 << 10;

#[derive(Default)]
pub(super) struct BulkShare {
    /// In the present backlog, the work of the other items minus that of the bulk items. It has an upper bound, so
    /// that new bulk items soon count.
    excess_work: i64,
}

impl BulkShare {
    pub fn record_item(&mut self, large_groups: &LargeGroups, frame: &[u8], work: usize) {
        let is_bulk = frame.len() > MAX_BODY_BYTES
            || (large_groups.has_dense_groups() && has_dense_group(large_groups, frame) == Some(true));
        let change = if is_bulk { -(work as i64) } else { work as i64 };
        self.excess_work = (self.excess_work + change).min(2 * MIN_EXCESS_WORK);
    }

    pub fn is_bulk_the_cause(&self) -> bool {
        self.excess_work < MIN_EXCESS_WORK
    }
}

fn has_dense_group(large_groups: &LargeGroups, frame: &[u8]) -> Option<bool> {
    let is_dense = |name: &[u8]| large_groups.get_size(name).local_count > 0;
    match split_frame(frame).ok()? {
        (MESSAGE_FRAME, body) => {
            let mut reader = Reader(body);
            reader.read_u64().ok()?;
            Some(Route::decode(reader.0).ok()?.iterate_names().any(is_dense))
        }
        (VIEW_FRAME, body) => Some(is_dense(View::decode(body).ok()?.group.as_bytes())),
        _ => None,
    }
}
