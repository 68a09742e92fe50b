//! What a membership counts against `max_group_table_bytes`.

use ordercast_wire::event::Member;
use ordercast_wire::limits::{MAX_CLIENT_NAME_BYTES, MAX_DAEMON_NAME_BYTES, MAX_GROUP_NAME_BYTES};

/// The memory of a group with one member besides its names, just after the hash tables have grown: in the sequencer's
/// table, and in that of the member's daemon.
const MEMBERSHIP_OVERHEAD_BYTES: usize = 384 + 320;

/// What a membership with the longest names counts against `max_group_table_bytes`.
pub const MAX_MEMBERSHIP_COST_BYTES: u64 =
    get_membership_cost(MAX_GROUP_NAME_BYTES, Member::FIXED_BYTES + MAX_CLIENT_NAME_BYTES + 1 + MAX_DAEMON_NAME_BYTES);

/// The limit of a join record that states none.
pub(crate) const DEFAULT_GROUP_TABLE_BYTES: u64 = 1_000_000 * MAX_MEMBERSHIP_COST_BYTES;

/// A replica with the member among its clients has both tables. Each stores the member, and the group's name twice.
pub(crate) const fn get_membership_cost(name_bytes: usize, member_bytes: usize) -> u64 {
    (MEMBERSHIP_OVERHEAD_BYTES + 4 * name_bytes + 2 * member_bytes) as u64
}
