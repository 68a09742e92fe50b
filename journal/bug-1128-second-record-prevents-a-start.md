# 1128: a second address record prevents a host's start (open)

**Found by** an independent test of the operator's tools (a model), with the script `second_record_prevents_start`.

**Symptom.** The host's name also has a lower address that the host lacks. `check-config` succeeds, and the start fails with "cannot bind the UDP address".

**Cause.** Every daemon selects the lowest record, so that all agree without an exchange.

**Why it stays.** A host that selected a local record instead would not be at the address that the others probe, and their lists would differ from its own. No fix was tried.
`check-config` and the log now warn about such a name and state the selected address.

**Test.** `name_with_several_addresses_gets_a_warning_with_the_selected_one`, and the expected failure `host_with_a_second_record_selects_its_own_address`.
