//! The first frame in each direction: a hello or an admin query, and its answer.

use serde::{Deserialize, Serialize};

use crate::event::define_byte_enum;
use crate::frame::{HEADER_BYTES, split_frame, write_frame};
use crate::limits::MAX_CLIENT_NAME_BYTES;
use crate::reader::{DecodeError, Reader, write_name};

/// The version of the client protocol that this crate implements.
pub const PROTOCOL_VERSION: u32 = 1;
/// Largest [`Opening`] frame, prefix included.
pub const MAX_OPENING_FRAME_BYTES: usize = 64 << 10;

pub const HELLO_FRAME: u8 = 0x01;
pub const QUERY_FRAME: u8 = 0x02;
pub const WELCOME_FRAME: u8 = 0x20;
pub const REJECT_FRAME: u8 = 0x21;
pub const REPLY_FRAME: u8 = 0x22;

define_byte_enum! {
    /// What carries a connection's frames after the handshake.
    Transport {
        /// The Unix socket.
        Socket = 0,
        /// One shared-memory queue per direction.
        SharedMemory = 1,
    }
}

define_byte_enum! {
    /// Why a daemon did not accept a connection.
    RejectReason {
        /// The daemon does not implement the client's protocol version.
        UnsupportedVersion = 0,
        /// The first frame was malformed, or did not arrive within the handshake timeout.
        InvalidHandshake = 1,
        /// The client name is too long or contains `@`.
        InvalidName = 2,
        /// An open connection has the client name.
        NameInUse = 3,
        /// The disconnect of the previous connection with the client name was not ordered within the handshake timeout.
        NameNotReleased = 4,
        /// The daemon has `max_client_count` clients.
        ClientLimit = 5,
        /// The daemon has no descriptor or no memory for the connection.
        ResourceLimit = 6,
        /// The daemon is stopping.
        Stopping = 7,
    }
}

/// Checks a requested client name. The error is a complete message.
pub fn check_client_name(name: &str) -> Result<(), String> {
    if name.is_empty() || name.len() > MAX_CLIENT_NAME_BYTES {
        Err(format!("the client name has {} bytes, expected 1 to {MAX_CLIENT_NAME_BYTES}", name.len()))
    } else if name.contains('@') {
        Err(format!("the client name {name:?} contains '@'"))
    } else {
        Ok(())
    }
}

/// A request to register a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hello<'a> {
    pub transport: Transport,
    pub receives_own_messages: bool,
    /// Zero selects the daemon's default.
    pub receive_limit_bytes: u32,
    /// Empty to let the daemon generate one.
    pub name: &'a str,
}

/// The bits with which a client announces the frames and values that it knows beyond the first set of version 1.
pub mod capability {
    /// [`SendDenial`](crate::session::SendDenial), [`JoinRefusal::AccessDenied`](crate::session::JoinRefusal) and
    /// [`Credit::denied_send_count`](crate::session::Credit).
    pub const DENIALS: u32 = 1;
    /// The daemon assigns the token in each of the client's [claims](crate::lease::LeaseMessage::decode_claim).
    pub const CLAIMS: u32 = 2;
    /// [`SendDenial::max_lease_ms`](crate::session::SendDenial).
    pub const LEASE_DENIALS: u32 = 512;
    /// Only the process that has connected uses the socket, so the daemon may end the connection once that has exited.
    pub const SINGLE_PROCESS: u32 = 4;
    /// [`ControlFrame::Backlog`](crate::session::ControlFrame).
    pub const BACKLOG: u32 = 8;
    /// A stopping daemon may pass a file with the event frames that precede its notice.
    pub const BACKLOG_FILE: u32 = 16;
    /// [`EventRef::TailMarker`](crate::session::EventRef), and the safe messages after it.
    pub const TAIL: u32 = 32;
    /// The welcome frame ends with a [`Grant`](super::Grant).
    pub const GRANT: u32 = 64;
    /// The frames of [`subscription`](crate::subscription). A client may use them only if they are granted.
    pub const SUBSCRIPTIONS: u32 = 128;
    /// The frames of [`predecessor`](crate::predecessor). A client may use them only if they are granted.
    pub const RESENDING: u32 = 256;
    /// The frame of [`window`](crate::window), on a socket. If it is granted, the client must write that frame.
    pub const RECEIVE_WINDOW: u32 = 1024;
    /// The frames of [`leave`](crate::leave), together with [`SUBSCRIPTIONS`]. A client may use them only if they are granted.
    pub const LEFT_TARGETS: u32 = 2048;
}

impl Hello<'_> {
    /// Appends a complete frame that announces [`capability`] bits.
    pub fn write_with_capabilities(&self, capabilities: u32, output: &mut Vec<u8>) {
        write_frame(output, HELLO_FRAME, |output| {
            output.extend_from_slice(&PROTOCOL_VERSION.to_le_bytes());
            self.write_fields(output);
            output.extend_from_slice(&capabilities.to_le_bytes());
        });
    }

    /// Returns the [`capability`] bits of `frame`, from which `self` was decoded. The field is optional.
    pub fn read_capabilities(&self, frame: &[u8]) -> u32 {
        const FIXED_BYTES: usize = HEADER_BYTES + 11;
        Reader(frame.get(FIXED_BYTES + self.name.len()..).unwrap_or_default()).read_u32().unwrap_or(0)
    }

    fn write_fields(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&[self.transport as u8, self.receives_own_messages.into()]);
        output.extend_from_slice(&self.receive_limit_bytes.to_le_bytes());
        write_name(output, self.name);
    }
}

/// A client's first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Opening<'a> {
    Hello(Hello<'a>),
    /// An admin query with a JSON body. It registers no client.
    Query(&'a [u8]),
}

impl<'a> Opening<'a> {
    /// Appends a complete frame.
    pub fn write(&self, output: &mut Vec<u8>) {
        let frame_type = if matches!(self, Self::Hello(_)) { HELLO_FRAME } else { QUERY_FRAME };
        write_frame(output, frame_type, |output| {
            output.extend_from_slice(&PROTOCOL_VERSION.to_le_bytes());
            match self {
                Self::Hello(hello) => hello.write_fields(output),
                Self::Query(body) => output.extend_from_slice(body),
            }
        });
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        if !matches!(frame_type, HELLO_FRAME | QUERY_FRAME) {
            return Err(DecodeError::UnexpectedFrame(frame_type));
        }
        let mut reader = Reader(body);
        let version = reader.read_u32()?;
        if version != PROTOCOL_VERSION {
            return Err(DecodeError::UnsupportedVersion(version));
        }
        if frame_type == QUERY_FRAME {
            return Ok(Self::Query(reader.0));
        }
        Ok(Self::Hello(Hello {
            transport: reader.read_u8()?.try_into()?,
            receives_own_messages: reader.read_u8()? != 0,
            receive_limit_bytes: reader.read_u32()?,
            name: reader.read_name("client name")?,
        }))
    }
}

/// The parameters of a registered connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Welcome<'a> {
    pub connection_id: u64,
    /// The client refuses a request while its unordered requests cost this much.
    pub send_window_bytes: u32,
    pub receive_limit_bytes: u32,
    /// The client reports a daemon that gives no heartbeat for this long.
    pub silence_timeout_ms: u32,
    /// `CLIENT_NAME@DAEMON_NAME`.
    pub name: &'a str,
}

/// The end of the welcome frame for a client that has announced [`capability::GRANT`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    /// The announced [`capability`] bits that the daemon implements.
    pub capabilities: u32,
    /// The order that all positions of this connection belong to. It is 0 if the notice `no_quorum` follows at once.
    pub generation: u64,
}

impl Welcome<'_> {
    /// Returns a complete frame.
    pub fn encode(&self, grant: Option<Grant>) -> Vec<u8> {
        let mut frame = Vec::new();
        write_frame(&mut frame, WELCOME_FRAME, |output| {
            output.extend_from_slice(&self.connection_id.to_le_bytes());
            output.extend_from_slice(&self.send_window_bytes.to_le_bytes());
            output.extend_from_slice(&self.receive_limit_bytes.to_le_bytes());
            output.extend_from_slice(&self.silence_timeout_ms.to_le_bytes());
            write_name(output, self.name);
            if let Some(grant) = grant {
                output.extend_from_slice(&grant.capabilities.to_le_bytes());
                output.extend_from_slice(&grant.generation.to_le_bytes());
            }
        });
        frame
    }

    /// Returns the grant of `frame`, from which `self` was decoded.
    pub fn read_grant(&self, frame: &[u8]) -> Option<Grant> {
        const FIXED_BYTES: usize = HEADER_BYTES + 21;
        let mut reader = Reader(frame.get(FIXED_BYTES + self.name.len()..)?);
        Some(Grant { capabilities: reader.read_u32().ok()?, generation: reader.read_u64().ok()? })
    }
}

/// A daemon's first frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer<'a> {
    Welcome(Welcome<'a>),
    Reject {
        reason: RejectReason,
        message: &'a str,
    },
    /// The JSON answer to a query.
    Reply(&'a [u8]),
}

impl<'a> Answer<'a> {
    /// Returns a complete frame.
    pub fn encode(&self) -> Vec<u8> {
        let mut frame = Vec::new();
        match self {
            Self::Welcome(welcome) => return welcome.encode(None),
            Self::Reject { reason, message } => write_frame(&mut frame, REJECT_FRAME, |output| {
                output.push(*reason as u8);
                output.extend_from_slice(message.as_bytes());
            }),
            Self::Reply(body) => write_frame(&mut frame, REPLY_FRAME, |output| output.extend_from_slice(body)),
        }
        frame
    }

    /// Decodes a complete frame.
    pub fn decode(frame: &'a [u8]) -> Result<Self, DecodeError> {
        let (frame_type, body) = split_frame(frame)?;
        let mut reader = Reader(body);
        match frame_type {
            WELCOME_FRAME => Ok(Self::Welcome(Welcome {
                connection_id: reader.read_u64()?,
                send_window_bytes: reader.read_u32()?,
                receive_limit_bytes: reader.read_u32()?,
                silence_timeout_ms: reader.read_u32()?,
                name: reader.read_name("member name")?,
            })),
            REJECT_FRAME => {
                Ok(Self::Reject { reason: reader.read_u8()?.try_into()?, message: reader.read_text("reject message")? })
            }
            REPLY_FRAME => Ok(Self::Reply(body)),
            _ => Err(DecodeError::UnexpectedFrame(frame_type)),
        }
    }
}

/// Returns what precedes the body of an [`Answer::Reply`], which can be too large to copy.
pub fn encode_reply_header(body_bytes: usize) -> Vec<u8> {
    let mut header = Vec::new();
    crate::frame::write_header(&mut header, REPLY_FRAME, body_bytes);
    header
}
