# 3207: an IPv6 non-voter exited while no host had a record

**Found by** the independent review of the assumptions about outside systems (a model).

**Symptom.** At an installation with IPv6 pods, a non-voter exited with "the host has no IPv4 address".

**Cause.** The records of `hosts` select the IP version, and a tie selected IPv4, even one of 0 to 0.

**Fix.** In a tie, a daemon whose `address` has only IPv6 selects that.

**Test.** `ipv6_address_is_accepted_although_no_name_resolves` fails without the fix.
