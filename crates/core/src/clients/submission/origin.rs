//! This daemon's records, from their creation until the sequencer is known to have accepted them.

use std::collections::VecDeque;
use std::time::Duration;

use ordercast_wire::buffer::ByteQueue;
use ordercast_wire::frame::{HEADER_BYTES, peek_frame, split_frame};

use crate::Time;
use crate::clients::retained_messages::RetainedMessages;
use crate::format::datagram::Malformed;
use crate::format::descriptor::PayloadId;
use crate::format::record::{INCARNATION_OFFSET, MAX_BODY_BYTES, RecordType, split_origin_record, write_origin_record};
use crate::format::restore_detection::Watermark;
use crate::format::routing::{Route, iterate_frames};
use crate::transport::channel::Channel;
use crate::transport::context::Context;
use crate::transport::upload_progress::UploadProgress;

/// The capacity that `Origin::checksums` keeps after a burst.
const MAX_IDLE_CHECKSUM_COUNT: usize = 1024;

pub(crate) struct Origin {
    records: ByteQueue,
    /// The `origin_seq` of the first of `records`.
    pub first_seq: u64,
    pub next_seq: u64,
    /// For each `origin_seq` from `first_seq` to `next_seq`, the checksum of the records before it.
    checksums: VecDeque<u32>,
    /// The bytes of `records` that the current upstream has been given since the last reason to submit again.
    submitted_bytes: usize,
    /// An offset of the uplink at which it had been given every record. See [`Self::check_receipt`].
    receipt_offset: Option<u64>,
    /// The `origin_seq` after the last client request. No item frees a proposal, so its age means nothing.
    requests_end_seq: u64,
    /// The `origin_seq` after the last fragment.
    fragments_end_seq: u64,
    /// `(origin_seq, time)`: the records before that number existed at that time. At most one for each record.
    creation_times: VecDeque<(u64, Time)>,
    pub retained: RetainedMessages,
    /// The position of the item that is being handled.
    pub position: u64,
}

fn is_request_end(record_type: RecordType) -> bool {
    !record_type.is_fragment()
        && !matches!(
            record_type,
            RecordType::HostList | RecordType::SettingsProposal | RecordType::SendDelay | RecordType::ClockReading
        )
}

/// Appends the body of `record` to the `body` of its fragments, and returns the result if that is an agreed message.
fn join_payload(body: &mut Vec<u8>, record: &[u8]) -> Result<Option<Box<[u8]>>, Malformed> {
    let (record_type, fields) = split_frame(record)?;
    let (record_type, (_, _, part)) = (RecordType::decode(record_type)?, split_origin_record(fields)?);
    if record_type.is_fragment() {
        body.extend_from_slice(part);
        return Ok(None);
    }
    let fragments = std::mem::take(body);
    if record_type != RecordType::Message {
        return Ok(None);
    }
    let payload = [&fragments, part].concat();
    Ok((!Route::decode(&payload)?.is_safe).then(|| payload.into()))
}

impl Origin {
    pub fn new(first_seq: u64) -> Self {
        Self {
            records: ByteQueue::default(),
            first_seq,
            next_seq: first_seq,
            checksums: VecDeque::from([0]),
            submitted_bytes: 0,
            receipt_offset: None,
            requests_end_seq: first_seq,
            fragments_end_seq: first_seq,
            creation_times: VecDeque::new(),
            retained: RetainedMessages::default(),
            position: 0,
        }
    }

    /// Appends a record whose body is the concatenation of `parts`, and returns its `origin_seq`.
    pub fn push_record(&mut self, record_type: RecordType, parts: &[&[u8]]) -> u64 {
        if parts.iter().map(|part| part.len()).sum::<usize>() > MAX_BODY_BYTES {
            for (index, fragment) in parts.iter().flat_map(|part| part.chunks(MAX_BODY_BYTES)).enumerate() {
                self.push_record(
                    if index == 0 { RecordType::FirstFragment } else { RecordType::Fragment },
                    &[fragment],
                );
            }
            self.fragments_end_seq = self.next_seq;
            return self.push_record(record_type, &[]);
        }
        let previous_checksum = self.checksums[self.checksums.len() - 1];
        let checksum =
            write_origin_record(self.records.get_tail(), record_type, self.next_seq, previous_checksum, parts);
        self.checksums.push_back(checksum);
        self.next_seq += 1;
        if is_request_end(record_type) {
            self.requests_end_seq = self.next_seq;
        }
        self.next_seq - 1
    }

    /// Notes that the item at `position` confirms the request with `origin_seq`.
    pub fn release_records(&mut self, origin_seq: u64) {
        self.free_records(origin_seq);
        self.retained.set_position(origin_seq, self.position);
    }

    /// Frees the records up to `origin_seq`, and retains their payloads. The sequencer accepts records in order, so it has
    /// accepted all of them.
    fn free_records(&mut self, origin_seq: u64) {
        assert!(origin_seq < self.next_seq);
        let mut fragments = Vec::new();
        while self.first_seq <= origin_seq
            && let Some(record) = peek_frame(self.records.get_bytes())
        {
            if self.retained.is_enabled
                && let Ok(Some(payload)) = join_payload(&mut fragments, record)
            {
                self.retained.add_message(self.first_seq, self.checksums[1], payload);
            }
            let record_bytes = record.len();
            self.records.discard(record_bytes);
            self.submitted_bytes = self.submitted_bytes.saturating_sub(record_bytes);
            self.first_seq += 1;
            self.checksums.pop_front();
        }
        assert_eq!(self.checksums.len() as u64, self.next_seq - self.first_seq + 1);
        assert_eq!(self.first_seq == self.next_seq, self.records.get_size() == 0);
        if self.checksums.len() == 1 {
            self.checksums.shrink_to(MAX_IDLE_CHECKSUM_COUNT);
        }
    }

    fn has_record(&self, id: PayloadId) -> bool {
        let index = id.origin_seq.checked_sub(self.first_seq);
        index.and_then(|index| self.checksums.get((index as usize).checked_add(1)?)) == Some(&id.checksum)
    }

    pub fn has_payload(&self, id: PayloadId) -> bool {
        self.has_record(id) || self.retained.get_payload(id).is_some()
    }

    /// Returns the payload of a message that the sequencer has accepted, which this daemon may not have learned yet.
    pub fn find_ordered_payload(&mut self, id: PayloadId) -> Option<&[u8]> {
        if self.has_record(id) {
            self.retained.is_enabled = true;
            self.free_records(id.origin_seq);
        }
        self.retained.get_payload(id)
    }

    /// Whether this process has created the records that the sequencer has accepted according to `watermark`.
    pub fn has_created_records(&self, watermark: &Watermark) -> bool {
        let Some(index) = watermark.next_origin_seq.get().checked_sub(self.first_seq) else { return true };
        self.checksums.get(index as usize) == Some(&watermark.origin_checksum.get())
    }

    /// Returns the age of the oldest record.
    pub fn measure_delay(&mut self, context: &Context) -> Duration {
        if self.creation_times.back().map_or(self.first_seq, |&(end_seq, _)| end_seq) < self.requests_end_seq {
            self.creation_times.push_back((self.requests_end_seq, context.now));
        }
        while self.creation_times.front().is_some_and(|&(end_seq, _)| end_seq <= self.first_seq) {
            self.creation_times.pop_front();
        }
        self.creation_times.front().map_or(Duration::ZERO, |&(_, created_at)| context.now - created_at)
    }

    /// Returns `None` unless the peer of `uplink` has acknowledged a part of the oldest request, and that is large.
    /// On a slow link, all bytes count: after a move, it can take seconds to repeat the records that are already ordered.
    pub fn measure_upload(&self, now: Time, uplink: &Channel) -> Option<UploadProgress> {
        if now < uplink.sender.slow_until {
            return Some(UploadProgress {
                first_seq: self.first_seq,
                received_bytes: uplink.sender.acked_offset as usize,
            });
        }
        if !uplink.sender.has_large_request {
            return None;
        }
        let unacked_bytes = (uplink.sender.get_end_offset() - uplink.sender.acked_offset) as usize;
        let received_bytes = self.submitted_bytes.checked_sub(unacked_bytes).filter(|&bytes| bytes > 0)?;
        let mut end_offset = 0;
        for (record_type, fields) in iterate_frames(self.records.get_bytes()) {
            end_offset += HEADER_BYTES + fields.len();
            if RecordType::decode(record_type).is_ok_and(is_request_end) {
                break;
            }
        }
        let is_incomplete = end_offset > MAX_BODY_BYTES && received_bytes < end_offset;
        is_incomplete.then_some(UploadProgress { first_seq: self.first_seq, received_bytes })
    }

    /// Starts again from the first record, for a new upstream or after a loss of the quorum.
    pub fn restart_submission(&mut self) {
        (self.submitted_bytes, self.receipt_offset) = (0, None);
    }

    /// Returns whether the upstream has acknowledged all records that existed at an earlier call, or as many as it
    /// accepts. The path to it is then not the reason why they are unordered.
    pub fn check_receipt(&mut self, uplink: &Channel) -> bool {
        let (acked_offset, end_offset) = (uplink.sender.acked_offset, uplink.sender.get_end_offset());
        let has_reached_offset = self.receipt_offset.take_if(|offset| *offset <= acked_offset).is_some();
        if acked_offset < end_offset && self.submitted_bytes == self.records.get_size() {
            self.receipt_offset.get_or_insert(end_offset);
        }
        has_reached_offset || (acked_offset > 0 && acked_offset == end_offset)
    }

    /// The size of the records that the present uplink has not been given.
    pub fn get_unsubmitted_bytes(&self) -> usize {
        self.records.get_size() - self.submitted_bytes
    }

    /// Copies records to `uplink` while its window has room.
    pub fn submit_records(&mut self, uplink: &mut Channel) {
        uplink.sender.has_large_request = self.first_seq < self.fragments_end_seq;
        let incarnation = uplink.incarnation.to_le_bytes();
        while let Some(record) = peek_frame(&self.records.get_bytes()[self.submitted_bytes..])
            && let Some(output) = uplink.sender.reserve_frame()
        {
            let start = output.len();
            output.extend_from_slice(record);
            output[start + INCARNATION_OFFSET..][..incarnation.len()].copy_from_slice(&incarnation);
            self.submitted_bytes += record.len();
        }
    }
}
