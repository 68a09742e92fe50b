//! The leader's assignment of roles: which daemons are ring members, and which are followers.

mod cpu_meter;
mod demotion_budget;
mod demotions;
mod exchanges;
mod follower_demotions;
mod follower_selection;
mod leader_state;
mod planner;
mod promotion_checks;
mod retirements;
mod ring_spread;
mod scores;
mod transfer;

pub(crate) use cpu_meter::CpuMeter;
pub(crate) use follower_selection::compute_replica_count;
pub(crate) use leader_state::LeaderState;
pub(crate) use planner::{Planner, select_spare_host};
