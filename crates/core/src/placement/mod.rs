//! The leader's assignment of roles: which daemons are ring members, and which are followers.

mod demotions;
mod follower_selection;
mod leaf_share;
mod planner;

pub(crate) use follower_selection::{compute_min_replica_count, compute_replica_count};
pub(crate) use leaf_share::LeafShare;
pub(crate) use planner::Planner;
