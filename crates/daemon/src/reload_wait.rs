//! How long a reload waits for its daemon to learn of a change of the host list or the timeouts.

use std::time::Duration;

use ordercast_core::status::State;

/// A daemon that has just resumed from a pause considers itself active until it hears from the cluster.
const MIN_CATCH_UP_WAIT: Duration = Duration::from_secs(1);
/// Counts from the last advance of the daemon's position.
const MAX_CATCH_UP_WAIT: Duration = Duration::from_secs(10);
/// With the lookups, this is below the default `--timeout` of `ordercast reload`, so that its result is final.
const MAX_TOTAL_WAIT: Duration = Duration::from_secs(40);

#[derive(Default)]
pub struct ReloadWait {
    position: u64,
    /// The time from the start of the wait to the last change of `position`.
    advanced_after: Duration,
}

impl ReloadWait {
    /// Returns whether the cluster's refusal is final. Fails if the daemon is still too far behind to know.
    pub fn has_ended(&mut self, elapsed: Duration, state: State, position: u64) -> anyhow::Result<bool> {
        if std::mem::replace(&mut self.position, position) != position {
            self.advanced_after = elapsed;
        }
        let limit = if state == State::Active { MIN_CATCH_UP_WAIT } else { self.advanced_after + MAX_CATCH_UP_WAIT };
        anyhow::ensure!(
            elapsed >= limit || elapsed < MAX_TOTAL_WAIT,
            "this daemon is still catching up, so it cannot check the hosts and timeouts; reload again once it is active"
        );
        Ok(elapsed >= limit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the second in which the wait ends, and whether it ends without an error.
    fn run_wait(state: State, advance_duration_s: u64) -> (u64, bool) {
        let mut wait = ReloadWait::default();
        let poll_wait =
            |second| (second, wait.has_ended(Duration::from_secs(second), state, second.min(advance_duration_s)));
        let (second, result) = (0..100).map(poll_wait).find(|(_, result)| !matches!(result, Ok(false))).unwrap();
        (second, result.is_ok())
    }

    #[test]
    fn reload_waits_while_a_catch_up_advances() {
        assert_eq!(run_wait(State::Suspended, 0), (10, true));
        assert_eq!(run_wait(State::Suspended, 25), (35, true));
        assert_eq!(run_wait(State::Suspended, 100), (40, false));
        assert_eq!(run_wait(State::Active, 100), (1, true));
    }
}
