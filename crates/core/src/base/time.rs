//! Monotonic time, supplied by the caller.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Nanoseconds on a monotonic clock with an arbitrary origin.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Time(pub u64);

impl Time {
    /// A deadline that never expires.
    pub const NEVER: Time = Time(u64::MAX);
}

impl Add<Duration> for Time {
    type Output = Time;

    #[inline]
    fn add(self, duration: Duration) -> Time {
        Time(self.0.saturating_add(duration.as_nanos() as u64))
    }
}

/// The time since `earlier`, or zero if that is in the future.
impl Sub for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Time) -> Duration {
        Duration::from_nanos(self.0.saturating_sub(earlier.0))
    }
}

/// A [`Time`] that can precede the clock's origin, as an event on another host can after this one's boot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SignedTime(i64);

impl SignedTime {
    pub fn from_age(now: Time, age: Duration) -> Self {
        Self(Self::from(now).0.saturating_sub_unsigned(age.as_nanos() as u64))
    }
}

impl From<Time> for SignedTime {
    #[inline]
    fn from(time: Time) -> Self {
        Self(time.0.cast_signed())
    }
}

/// A deadline, which is the clock's origin if it would precede that.
impl Add<Duration> for SignedTime {
    type Output = Time;

    #[inline]
    fn add(self, duration: Duration) -> Time {
        Time((duration.as_nanos() as u64).saturating_add_signed(self.0))
    }
}

/// The time since `earlier`, or zero if that is in the future.
impl Sub<SignedTime> for Time {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: SignedTime) -> Duration {
        Duration::from_nanos(self.0.saturating_add_signed(earlier.0.saturating_neg()))
    }
}
