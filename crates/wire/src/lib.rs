//! Codecs for the frames that a client and its daemon exchange.
//!
//! Decoders borrow from their input and return an error for any malformed byte sequence.

pub mod buffer;
pub mod cursor;
pub mod event;
pub mod frame;
pub mod handshake;
pub mod lease;
pub mod leave;
pub mod limits;
pub mod predecessor;
pub mod reader;
pub mod request;
pub mod session;
pub mod subscription;
pub mod window;

pub use reader::{DecodeError, Reader};
