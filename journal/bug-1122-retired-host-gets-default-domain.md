# 1122: a retiring host got the top-level `failure_domain`

**Found by** an independent test of the operator's tools (a model), with the script `retired_host_gets_default_rack`.

**Symptom.** Its real rack got three of five ring members, and that rack's failure disconnected every client.

**Cause.** The first fix of 1029 kept the label only if the new one was empty.

**Fix.** The second fix of 1029.

**Cost.** None.

**Test.** `host_changes::retirement_does_not_replace_the_label_of_an_entry_with_the_default`, which fails without the fix.
