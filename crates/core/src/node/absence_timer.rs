//! The time for which a daemon may be without a quorum before it gives its clients a notice.
//!
//! Other timers omit all pauses of this process, which lengthens them without a limit on a throttled one. This one omits
//! only the longest pause since the last contact, because the whole cluster may have shared that.

use std::time::Duration;

use crate::Time;
use crate::format::timeouts::Timeouts;
use crate::transport::context::Context;

#[derive(Default)]
pub(crate) struct AbsenceTimer {
    /// The argument of the last check.
    available_at: Time,
    /// [`Context::paused`] at the last check.
    paused: Duration,
    /// The longest pause since `available_at`, and the sum of the others.
    longest_pause: Duration,
    counted_pauses: Duration,
}

impl AbsenceTimer {
    /// Returns whether [`Context::get_absence_limit`] has passed since `available_at`. The process must also have run for
    /// long enough to find another upstream. Call it in each poll, which delimits the pauses.
    #[inline]
    pub fn check_timeout(&mut self, context: &mut Context, available_at: Time) -> bool {
        let pause = context.paused - std::mem::replace(&mut self.paused, context.paused);
        if available_at == self.available_at {
            self.counted_pauses += pause.min(self.longest_pause);
            self.longest_pause = pause.max(self.longest_pause);
        } else {
            *self = Self { available_at, paused: self.paused, ..Self::default() };
        }
        let running_time = context.get_absence_limit().saturating_sub(self.counted_pauses);
        context.check_deadline(available_at + running_time.max(context.get_duration(Timeouts::MIN_ABSENCE_LIMIT)))
    }
}
