//! The shared-memory transport: one frame queue per direction, one wake-up descriptor per direction, and one
//! status page per daemon. `docs/internals/client-protocol.md` specifies the layout.
//!
//! The daemon trusts nothing that a client can write. It keeps its own offsets, validates each shared counter, and
//! copies a request out of the queue before decoding it.

mod aio_signal;
mod client;
mod closed;
mod daemon;
mod fragments;
mod mapping;
mod prefetch;
pub mod queue;
mod status;
mod wakeup;

pub use aio_signal::check_aio_support;
pub use client::ClientChannel;
pub use closed::{ClosedEventQueue, open_own_description, release_closed_file};
pub use daemon::{DESCRIPTOR_COUNT, DaemonChannel, EventSender, RequestReceiver};
pub use prefetch::prefetch_value;
pub use status::StatusPage;
pub use wakeup::Wakeup;

/// Indexes of the header words that belong to the transport and not to the queue.
mod word {
    use crate::queue::FIRST_FREE_WORD;

    /// Event queue, written by the daemon: zero, or one more than the notice's reason.
    pub const NOTICE: usize = FIRST_FREE_WORD;
    /// Event queue, written by the client: not zero if it reassembles fragments.
    pub const ACCEPTS_FRAGMENTS: usize = FIRST_FREE_WORD + 1;
    /// Event queue, written by the daemon before it confirms them: number of denied sends.
    pub const DENIED_SEND_COUNT: usize = FIRST_FREE_WORD + 2;
    /// Event queue, written by the daemon: not zero while it has frames for which the queue has lacked space.
    pub const HAS_BACKLOG: usize = FIRST_FREE_WORD + 3;
    /// Request queue, written by the daemon: total cost of the ordered requests.
    pub const CONFIRMED_BYTES: usize = FIRST_FREE_WORD;
    /// Request queue: if not zero, the daemon clears it and signals once `CONFIRMED_BYTES` reaches it.
    pub const CONFIRMATION_THRESHOLD: usize = FIRST_FREE_WORD + 1;
    /// Request queue: if not zero, the daemon clears it and signals once its send buffer is not full.
    pub const AWAITS_BUFFER_SPACE: usize = FIRST_FREE_WORD + 2;
    /// Request queue, written by the client: number of refused requests.
    pub const REFUSED_COUNT: usize = FIRST_FREE_WORD + 3;
}
