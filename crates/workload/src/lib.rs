//! What the benchmark and the simulator's host model run: a [`workload`] file, the groups that its seed determines in a
//! [`plan`], the [`schedule`] of its operations, and the [`targets`] of its faults.

pub mod overrides;
pub mod plan;
pub mod random;
pub mod schedule;
pub mod targets;
pub mod workload;
