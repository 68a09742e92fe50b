//! Everything that crosses a boundary: datagrams, records, items, the configuration, outputs and the status.

pub(crate) mod checked_frame;
pub(crate) mod config;
pub(crate) mod cpu_metrics;
pub(crate) mod datagram;
pub(crate) mod descriptor;
pub(crate) mod dynamic_settings;
pub(crate) mod group_table;
pub(crate) mod host_list;
pub(crate) mod item;
pub(crate) mod item_index;
pub(crate) mod lease_duration;
pub(crate) mod membership_cost;
pub(crate) mod message_checksum;
pub(crate) mod messages;
pub mod metrics;
pub(crate) mod output;
pub(crate) mod readiness;
pub(crate) mod record;
pub(crate) mod ring_config;
pub(crate) mod rollback;
pub(crate) mod routing;
pub mod status;
pub(crate) mod tail;
pub(crate) mod timeouts;
pub(crate) mod version;
pub(crate) mod witnessed_hosts;
