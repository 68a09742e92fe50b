//! The checked promises. `README.md` states each one.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    Integrity,
    MembersOnly,
    OneOrder,
    Causality,
    SenderOrder,
    ReconnectOrder,
    RefusedIsUndelivered,
    NoGap,
    NoLoss,
    ViewAgreement,
    Removal,
    UniqueIds,
    DisconnectCause,
    FailureIsReported,
    SafeDelivery,
    MinorityIsSilent,
    Drain,
    DaemonExit,
    NoDiskState,
    FlatResources,
    Liveness,
    PauseIsContained,
    SuspensionViews,
    HealthyIsActive,
    ClockAgreement,
    DegradationIsContained,
}

impl Promise {
    /// Whether a machine without free CPU time can break the promise.
    pub fn depends_on_speed(self) -> bool {
        matches!(
            self,
            Self::Liveness
                | Self::PauseIsContained
                | Self::FailureIsReported
                | Self::HealthyIsActive
                | Self::DegradationIsContained
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub evidence: String,
}

/// Builds a [`Violation`] from a [`Promise`] variant and format arguments.
macro_rules! build_violation {
    ($promise:ident, $($argument:tt)*) => {
        $crate::promise::Violation { promise: $crate::promise::Promise::$promise, evidence: format!($($argument)*) }
    };
}
pub(crate) use build_violation;
