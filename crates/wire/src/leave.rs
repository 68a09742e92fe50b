//! The frames of the capability [`LEFT_TARGETS`](crate::handshake::capability::LEFT_TARGETS), by which a leave outlasts
//! its connection. `docs/internals/client-protocol.md` has their rules.

use crate::frame::{split_frame, write_frame};
use crate::reader::{DecodeError, Reader};
use crate::subscription::{Start, Target};

pub const TRACKED_LEAVE_FRAME: u8 = 0x0b;
pub const RESUBSCRIBE_FRAME: u8 = 0x0c;

/// A request of a resuming client.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LeaveRequest<'a> {
    /// Leaves a group or unsubscribes from a prefix. The cluster remembers the first position of the random `leave_id`.
    TrackedLeave { leave_id: u64, target: Target<'a> },
    /// A SUBSCRIBE whose last targets have the unanswered leaves `leave_ids`. It ends each at its leave, if that is ordered.
    Resubscribe { leave_ids: Vec<u64>, start: Start, targets: Vec<Target<'a>> },
}

impl<'a> LeaveRequest<'a> {
    /// Appends a complete frame. The caller has checked the limits.
    pub fn write(&self, output: &mut Vec<u8>) {
        match self {
            Self::TrackedLeave { leave_id, target } => write_frame(output, TRACKED_LEAVE_FRAME, |output| {
                output.extend_from_slice(&leave_id.to_le_bytes());
                target.write(output);
            }),
            Self::Resubscribe { leave_ids, start, targets } => write_frame(output, RESUBSCRIBE_FRAME, |output| {
                output.extend_from_slice(&(leave_ids.len() as u32).to_le_bytes());
                output.extend(leave_ids.iter().flat_map(|leave_id| leave_id.to_le_bytes()));
                start.write(output);
                targets.iter().for_each(|target| target.write(output));
            }),
        }
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        match frame_type {
            TRACKED_LEAVE_FRAME => {
                Ok(Self::TrackedLeave { leave_id: reader.read_u64()?, target: Target::read(&mut reader)? })
            }
            RESUBSCRIBE_FRAME => {
                let leave_count = reader.read_u32()?;
                let leave_ids = (0..leave_count).map(|_| reader.read_u64()).collect::<Result<Vec<_>, _>>()?;
                let (start, targets) = (Start::read(&mut reader)?, Target::read_list(reader)?);
                if leave_ids.len() > targets.len() {
                    return Err(DecodeError::InvalidValue { field: "leave_count", value: leave_count.into() });
                }
                Ok(Self::Resubscribe { leave_ids, start, targets })
            }
            _ => Err(DecodeError::UnexpectedFrame(frame_type)),
        }
    }
}
