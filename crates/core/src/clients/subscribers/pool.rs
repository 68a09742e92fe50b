//! The memory that the queues of all replays of a daemon share.

use crate::ReceiveSpace;

/// The pool is this part of the receive budget.
const BUDGET_DIVISOR: usize = 4;
/// The most unread bytes that a replay causes, unless a message is larger.
const MAX_UNREAD_BYTES: usize = 2 << 20;
const SHORT_MEMORY_UNREAD_BYTES: usize = 64 << 10;

#[derive(Default)]
pub(super) struct Pool {
    pub used_bytes: usize,
    pub replay_count: usize,
}

impl Pool {
    /// Whether a replay whose queues have `queued_bytes` keeps only the position of its next message.
    ///
    /// A full pool has equal shares. Replays keep their frames when later ones reduce their share, so the shares also
    /// shrink with the excess, and are 0 at twice the pool's size.
    pub fn is_over_share(&self, space: ReceiveSpace, queued_bytes: usize) -> bool {
        let pool_bytes = space.budget_bytes / BUDGET_DIVISOR;
        self.used_bytes > pool_bytes
            && queued_bytes > (2 * pool_bytes).saturating_sub(self.used_bytes) / self.replay_count.max(1)
    }

    /// Returns how many bytes one replay may leave unread. Those of all replays fit another quarter of the budget.
    /// The pool does not count as short memory, because smaller pages would keep it full.
    pub fn compute_max_unread_bytes(&self, space: ReceiveSpace) -> usize {
        let quarter_bytes = space.budget_bytes / BUDGET_DIVISOR;
        let is_memory_short = space.total_bytes.saturating_sub(self.used_bytes) > quarter_bytes;
        let share_bytes = if is_memory_short { 0 } else { quarter_bytes / self.replay_count.max(1) };
        share_bytes.clamp(SHORT_MEMORY_UNREAD_BYTES, MAX_UNREAD_BYTES).min(space.limit_bytes / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replays_that_fill_their_shares_in_turn_stay_within_twice_the_pool() {
        let space = ReceiveSpace { limit_bytes: 0, unread_bytes: 0, budget_bytes: 4_000_000, total_bytes: 0 };
        let mut pool = Pool::default();
        for replay_count in 1..=1000 {
            pool.replay_count = replay_count;
            let mut queued_bytes = 0;
            while !pool.is_over_share(space, queued_bytes) {
                (queued_bytes, pool.used_bytes) = (queued_bytes + 1, pool.used_bytes + 1);
            }
        }
        assert!((1_000_000..=2_001_000).contains(&pool.used_bytes), "used_bytes = {}", pool.used_bytes);
    }
}
