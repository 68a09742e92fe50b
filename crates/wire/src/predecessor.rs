//! The frames of the capability [`RESENDING`](crate::handshake::capability::RESENDING), by which a client learns which
//! requests of its previous connection were ordered. `docs/internals/client-protocol.md` has their rules.

use crate::frame::{split_frame, write_frame};
use crate::reader::{DecodeError, Reader};

pub const PREDECESSOR_FRAME: u8 = 0x09;
pub const OUTCOME_FRAME: u8 = 0x1b;

/// Names a connection of this client that has ended, and asks for its [`Outcome`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Predecessor {
    pub generation: u64,
    pub connection_id: u64,
}

impl Predecessor {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        write_frame(output, PREDECESSOR_FRAME, |output| {
            output.extend_from_slice(&self.generation.to_le_bytes());
            output.extend_from_slice(&self.connection_id.to_le_bytes());
        });
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = open_body(frame, PREDECESSOR_FRAME)?;
        Ok(Self { generation: reader.read_u64()?, connection_id: reader.read_u64()? })
    }
}

/// What has become of a [`Predecessor`]'s requests. It is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The connection was in another generation, or the cluster no longer remembers it.
    Unknown,
    Known {
        /// The first so many requests are ordered or refused. No later one has had an effect, or ever will.
        request_count: u64,
        /// How many of those are sends that the access rules have denied.
        denied_send_count: u64,
    },
}

impl Outcome {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        write_frame(output, OUTCOME_FRAME, |output| {
            if let Self::Known { request_count, denied_send_count } = self {
                output.extend_from_slice(&request_count.to_le_bytes());
                output.extend_from_slice(&denied_send_count.to_le_bytes());
            }
        });
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &[u8]) -> Result<Self, DecodeError> {
        let mut reader = open_body(frame, OUTCOME_FRAME)?;
        if reader.0.is_empty() {
            return Ok(Self::Unknown);
        }
        Ok(Self::Known { request_count: reader.read_u64()?, denied_send_count: reader.read_u64()? })
    }
}

fn open_body(frame: &[u8], expected_type: u8) -> Result<Reader<'_>, DecodeError> {
    match split_frame(frame)? {
        (frame_type, body) if frame_type == expected_type => Ok(Reader(body)),
        (frame_type, _) => Err(DecodeError::UnexpectedFrame(frame_type)),
    }
}
