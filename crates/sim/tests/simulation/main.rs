//! Simulated clusters: random seeds, and scripted faults with limits in virtual time.
//!
//! Set `ORDERCAST_SIM_TRACE` to `events`, `clients` or `datagrams` to print the course of a scripted test.

mod access_requirement;
mod broken_links;
mod bursts;
mod cluster_identity;
mod copy_backlog;
mod corrupt_messages;
mod daemon_faults;
mod datagram_limits;
mod direct_acknowledgements;
mod divergence;
mod failover;
mod floods;
mod follower_faults;
mod founding;
mod full_links;
mod generation_continuity;
mod graceful_stop;
mod group_table_limit;
mod host_changes;
mod intake_fairness;
mod large_group_tables;
mod large_ring;
mod late_leaves;
mod leaf_contact;
mod log_safety;
mod mass_changes;
mod member_blame;
mod member_replacement;
mod membership_failures;
mod network_failures;
mod omitted_pauses;
mod open_bugs;
mod quorum_lease;
mod random_delays;
mod record_forwarding;
mod replicas;
mod ring_handover;
mod ring_loss;
mod ring_redundancy;
mod rival_generations;
mod seeds;
mod send_delays;
mod slow_catch_up;
mod slow_links;
mod slow_members;
mod snapshots;
mod stalled_recovery;
mod support;
mod tails;
mod throttled_daemons;
mod timeout_changes;
#[cfg(feature = "next-version")]
mod upgrades;
mod zone_spread;
