//! The scheduling attributes of the event loop's thread.

use rustix::process::{getpriority_process, setpriority_process};

/// The default of 50 us is as long as a token hop.
const TIMER_SLACK_NS: u64 = 1000;

pub fn lower_timer_slack() {
    if let Err(error) = nix::sys::prctl::set_timerslack(TIMER_SLACK_NS as _) {
        tracing::info!(%error, "cannot lower the timer slack");
    }
}

/// Raises the thread's priority while it circulates the token, because every message waits for each ring member.
pub struct Priority {
    /// `None` if the priority is to stay as it is.
    ring_member_nice: Option<i32>,
    is_raised: bool,
}

impl Priority {
    /// A nice value that the operator has set takes precedence.
    pub fn new(ring_member_nice: i32) -> Self {
        let is_adjustable = ring_member_nice != 0 && getpriority_process(None) == Ok(0);
        Self { ring_member_nice: is_adjustable.then_some(ring_member_nice), is_raised: false }
    }

    /// On Linux the nice value belongs to the calling thread.
    pub fn set_raised(&mut self, is_raised: bool) {
        if std::mem::replace(&mut self.is_raised, is_raised) != is_raised
            && let Some(nice) = self.ring_member_nice
            && let Err(error) = setpriority_process(None, if is_raised { nice } else { 0 })
        {
            tracing::info!(nice, %error, "cannot raise a ring member's priority without CAP_SYS_NICE or RLIMIT_NICE");
            self.ring_member_nice = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demotion_restores_the_nice_value() {
        let get_nice = || getpriority_process(None).unwrap();
        let initial_nice = get_nice();
        let mut priority = Priority::new(-3);
        priority.set_raised(true);
        assert_eq!(get_nice(), priority.ring_member_nice.unwrap_or(initial_nice));
        priority.set_raised(false);
        assert_eq!(get_nice(), initial_nice);
    }
}
