# 2605: the retention for a crashed daemon discarded the history

See [3300](bug-3300-outage-discards-history.md), which has the same cause, fix and test.
