//! What an upstream needs to know of the ring to judge its leaves, whether or not it is a member.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Load;

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RingConditions {
    /// Of all upstreams, in the latest complete rotation of this epoch.
    pub load: Option<Load>,
    /// See [`Load::get_silence_limit`].
    pub silence_limit: Duration,
    pub rotation_time: Duration,
    /// Whether tokens or repairs often need several attempts, which suggests that this daemon's link loses datagrams.
    pub is_link_lossy: bool,
    /// See [`Token::is_ring_busy`](super::Token::is_ring_busy).
    pub is_ring_busy: bool,
    pub has_learners: bool,
}

impl RingConditions {
    /// The time without progress after which the token counts as lost.
    pub fn get_token_timeout(&self) -> Duration {
        self.silence_limit + 3 * self.rotation_time
    }
}
