# 732: `check-config` without DNS refused an IPv6 `multicast_address`

**Found by** an independent test of the operator's tools (a model), on bf408e7.

**Symptom.** On a machine where no host name resolves, a valid file with an IPv6 `multicast_address` failed the check.

**Cause.** The fix of 633 lets an IPv4 address stand for the first host's, and `multicast_address` must have that address's IP version.

**Fix.** If the check fails with that address, it is repeated with an IPv6 one.

**Limit.** A file with a top-level `name` or `address` identifies its daemon, so its check needs that one lookup, as the start does.

**Cost.** Without DNS, an invalid file is checked twice.

**Test.** `ipv6_multicast_address_is_accepted_although_no_name_resolves`. The script was not rerun, because it was lost.
