//! Payloads, and the markers that show which hosts have received the bytes of a safe message.
//!
//! A payload starts with its `send_index`. A safe payload is divided into up to 32 sections. Each section ends with
//! several copies of a marker, so that a datagram boundary cannot split all of them.

use std::sync::LazyLock;

use fastrand::Rng;
use memchr::memmem::Finder;
use ordercast_core::Time;

use crate::HostIndex;

const INDEX_BYTES: usize = 4;
const MAGIC: [u8; 5] = [0xf3, 0x5a, 0xfe, 0x9c, 0xd7];
/// The magic bytes, the section index and the index of the safe message.
const MARKER_BYTES: usize = MAGIC.len() + 1 + 4;
const MIN_SECTION_BYTES: usize = 3 * MARKER_BYTES;
const MAX_SECTION_COUNT: usize = 32;

static MAGIC_FINDER: LazyLock<Finder<'static>> = LazyLock::new(|| Finder::new(&MAGIC));

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Marker {
    message_index: u32,
    section: u8,
}

pub(crate) fn find_markers(bytes: &[u8]) -> impl Iterator<Item = Marker> {
    MAGIC_FINDER.find_iter(bytes).filter_map(|offset| {
        let &[.., section, a, b, c, d] = bytes[offset..].first_chunk::<MARKER_BYTES>()?;
        Some(Marker { message_index: u32::from_le_bytes([a, b, c, d]), section })
    })
}

/// Returns a payload of `byte_count` bytes, or of the least size that has room for the index and the markers.
pub(crate) fn build_payload(rng: &mut Rng, send_index: u32, byte_count: usize, is_safe: bool) -> Vec<u8> {
    let mut payload = vec![0; byte_count.max(INDEX_BYTES + usize::from(is_safe) * MIN_SECTION_BYTES)];
    rng.fill(&mut payload);
    payload[..INDEX_BYTES].copy_from_slice(&send_index.to_le_bytes());
    payload
}

pub(crate) fn read_send_index(payload: &[u8]) -> u32 {
    u32::from_le_bytes(*payload.first_chunk().expect("a delivered payload starts with its send_index"))
}

#[derive(Clone, Copy)]
struct Reception {
    /// A bit for each section that the host has not read.
    missing_sections: u32,
    completed_at: Time,
}

struct SafeMessage {
    /// By host.
    receptions: Vec<Reception>,
    first_delivered_at: Time,
    /// Whether a connection has received it after its tail marker.
    is_in_tail: bool,
}

/// When each host had read each safe payload from its socket.
#[derive(Default)]
pub(crate) struct SafePayloads {
    messages: Vec<SafeMessage>,
}

impl SafePayloads {
    /// Writes the markers into a payload that a client of `origin` sends.
    pub fn register_payload(&mut self, now: Time, origin: HostIndex, host_count: usize, payload: &mut [u8]) {
        let body = &mut payload[INDEX_BYTES..];
        let section_count = (body.len() / MIN_SECTION_BYTES).min(MAX_SECTION_COUNT);
        let section_bytes = body.len() / section_count;
        for (section, bytes) in body.rchunks_exact_mut(section_bytes).take(section_count).enumerate() {
            for marker in bytes[section_bytes - MIN_SECTION_BYTES..].chunks_exact_mut(MARKER_BYTES) {
                marker[..MAGIC.len()].copy_from_slice(&MAGIC);
                marker[MAGIC.len()] = section as u8;
                marker[MAGIC.len() + 1..].copy_from_slice(&(self.messages.len() as u32).to_le_bytes());
            }
        }
        let missing_sections = u32::MAX >> (MAX_SECTION_COUNT - section_count);
        let mut receptions = vec![Reception { missing_sections, completed_at: Time::NEVER }; host_count];
        receptions[origin] = Reception { missing_sections: 0, completed_at: now };
        self.messages.push(SafeMessage { receptions, first_delivered_at: Time::NEVER, is_in_tail: false });
    }

    /// Records that a client of `origin` sends `payload` again, which has no effect unless that is safe.
    pub fn record_resend(&mut self, now: Time, origin: HostIndex, payload: &[u8]) {
        find_markers(payload).for_each(|marker| self.record_reception(now, origin, marker));
    }

    pub fn record_reception(&mut self, now: Time, host: HostIndex, marker: Marker) {
        // Other bytes can equal the magic bytes by chance, so the fields may be out of range.
        let Some(message) = self.messages.get_mut(marker.message_index as usize) else { return };
        let reception = &mut message.receptions[host];
        reception.missing_sections &= !1u32.unbounded_shl(marker.section.into());
        if reception.missing_sections == 0 {
            reception.completed_at = reception.completed_at.min(now);
        }
    }

    /// Records a delivery, and checks that `active_hosts` held the payload before its first one (P7.1, P7.2).
    pub fn check_delivery(&mut self, now: Time, payload: &[u8], active_hosts: &[HostIndex]) {
        self.record_delivery(now, payload).check_receptions(active_hosts);
    }

    /// Records a delivery after a tail marker. The recipient's views no longer show which daemons are active.
    pub fn record_tail_delivery(&mut self, now: Time, payload: &[u8]) {
        self.record_delivery(now, payload).is_in_tail = true;
    }

    /// Checks that `survivors` held each payload of a tail before its first delivery (P7.1, P7.2).
    pub fn check_tails(&self, survivors: &[HostIndex]) {
        let tail_messages = self.messages.iter().filter(|message| message.is_in_tail);
        tail_messages.for_each(|message| message.check_receptions(survivors));
    }

    fn record_delivery(&mut self, now: Time, payload: &[u8]) -> &mut SafeMessage {
        let last_marker = find_markers(&payload[payload.len() - MARKER_BYTES..]).next();
        let message =
            &mut self.messages[last_marker.expect("a safe payload ends with a marker").message_index as usize];
        message.first_delivered_at = message.first_delivered_at.min(now);
        message
    }
}

impl SafeMessage {
    fn check_receptions(&self, active_hosts: &[HostIndex]) {
        for &host in active_hosts {
            assert!(
                self.receptions[host].completed_at <= self.first_delivered_at,
                "P7.1: a safe message was delivered at {:?}, before the active daemon d{host} had received its payload",
                self.first_delivered_at,
            );
        }
    }
}
