//! The checker accepts the histories of an ideal cluster, and rejects mutations of them.

mod history;
mod model;
mod predicates;
mod random;
mod resumption;
mod samples;
mod tails;
