//! The leader's assignment of roles: which daemons are ring members, and which are followers.

mod demotions;
mod follower_selection;
mod leader_state;
mod planner;
mod promotion_checks;
mod retirements;
mod ring_spread;
mod transfer;

pub(crate) use follower_selection::compute_replica_count;
pub(crate) use leader_state::LeaderState;
pub(crate) use planner::{Planner, select_spare_host};
