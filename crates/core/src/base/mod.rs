//! Small value types and estimators that know nothing of the protocol.

pub(crate) mod address_spread;
pub(crate) mod daemon_set;
pub(crate) mod delay_estimator;
pub(crate) mod digest;
pub(crate) mod failure_domains;
pub(crate) mod member_list;
pub(crate) mod peak_delay;
pub(crate) mod time;
