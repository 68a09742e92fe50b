# 115: a sample of the host list decided an admission wrongly

**Found by** an independent test of earlier leads (a model), with the scripts `host_sample_admits_foreign_host` and `host_sample_refuses_listed_host`.

**Symptom.** A cluster that listed 16 of a daemon's 62 hosts admitted it, and one that listed 46 refused it.

**Cause.** A probe has 31 evenly spaced entries, and regular names can correlate with that spacing. The guess had been that only an overlap near one half could be misjudged.

**Fix** (689d8fd). A sample decides only if both lists have the same names and no sampled entry differs. Otherwise the receiver asks for the whole list.

**Cost.** One more round trip for a daemon with another long list.

**Test.** `founding::admission_depends_on_every_entry_of_a_long_list`.
