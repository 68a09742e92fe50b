//! The leader's assignment of roles: which daemons are ring members, and which are followers.

mod demotions;
mod follower_selection;
mod planner;

pub(crate) use follower_selection::compute_replica_count;
pub(crate) use planner::Planner;
