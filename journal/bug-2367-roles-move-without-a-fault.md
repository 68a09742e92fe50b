# 2367: hosts with much steal time cause reformations and suspensions (open)

**Symptom.** On 400 virtual hosts, all five checked runs of `torvane.toml` and `torvane-faults.toml` violated P10.3, and nothing else. Without a fault, 1 to 5 reformations replaced ring members in 60 s. With faults, a late leaf was suspended during another daemon's pause.

**Cause.** The hosts do stall, and the placement and the detector respond as designed. The checker cannot tell that from an effect of the joins or the pause.

**Attempts.** [Wider limits](slowest-percent.md) for hosts with jitter did not suffice on [poorer hosts](where-the-time-goes.md#with-stable-roles). The checker is unchanged. The host model shows neither violation, so the bug has no test.

**Not tried.** No exchange of members while clients have groups, and no suspension for lateness while another daemon is silent.
