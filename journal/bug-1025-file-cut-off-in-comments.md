# 1025: a file that is cut off before `key_file` starts a cluster of one

**Found by** an independent test of the operator's tools (a model), with the script `file_with_only_comments_splits_cluster`.

**Symptom.** `wait` succeeds, and a safe send is confirmed that no other host gets. It is the rest of [506](bug-506-truncated-file.md).

**Cause.** A file without `hosts` and `key_file` configures one daemon on loopback.

**Why it stayed.** Every stored file had to open, and the bytes of a truncated file and of a deliberate one were equal. That constraint was lifted.

**Fix.** Every file must have `hosts`. The package's file now ends with `hosts = []`, and `migrate-config` adds that line to an edited copy at the upgrade. It requires the old file's last key, so that it does not make a truncated copy valid.

## The access rules

TOML puts `[[access]]` after `hosts`, so a file that is cut off between them is valid, and allows everything.

| Option | Result |
| --- | --- |
| A final table, such as `[end]` | Detects every truncation, but every stored file would need an edit |
| Equal rules on all daemons | Rules name local uids, and differ between hosts |
| Count the admitted hosts with rules at each admission | With one of three hosts down, the restarted one finds a minority. So the requirement lasts as long as the generation |
| Remove every daemon without rules once a majority has some | An operator who reloads new rules host by host would disconnect the clients of the second half |
| Let such a founder leave its generation at once | It can be the whole ring, and would found the next one too. A graceful stop hands the ring over, and the next process is refused |
| A new refusal reason | The `status` command of 0.2.0 could not decode it. The reason is `other_settings`, and the mismatch event names `access` |

Chosen: `sequencer/membership/access_requirement.rs`. None of the others was built.

**Wrong guess.** `access = []` looked like the statement "no rules". But it has always denied everything, and two tests rely on that. A new meaning would have opened the daemons with such a stored file, so it stays, and one rule with empty prefixes allows everything.

## Cuts inside the tables

After that, a file was still valid if it was cut off inside or between its `[[access]]` or `[[hosts]]` tables, and at a cold start a daemon without its rules served clients. A rule that loses its `uids` applies to everybody, and tools that sort keys write `uids` last.

**No rule on the text alone can detect that.** The part of a file before its first `[[access]]` is itself a file that 0.3.0 documents, and both must open. A required last line, a count of the tables, or a required `access` would each need an edit of every stored file, and of every program that generates one.

**Fix.** The daemon keeps the access rules, the host names and the socket's mode of the last file that it has accepted. It refuses a file that has lost one of them exactly where the text ends, whatever the order of the tables. The last line `# end` states that such a file is complete. 0.3.0 reads that as a comment, so a rollback works. The package keeps the record in `/var/lib/ordercast`, so that it outlasts a reboot.

| Rejected | Problem |
| --- | --- |
| Refuse any prefix of the last text | The documented removal of `previous_hosts` is one. It also misses a changed file that is cut off |
| Refuse a sole daemon's reload without `access` | That is the documented way to remove its rules, and scripts use it |

**Cost.** A deliberate removal of all rules, or of several `[[hosts]]` tables at a cold start, needs that line once.

**What remains.** A start without the record: the first one, or one after a reboot if the record is in a tmpfs. A reload that removes all rules while no majority of several hosts has any. In both, the input equals that of a correct run. The expected failures are `first_start_refuses_a_truncated_file` and `reload_refuses_a_file_that_is_cut_off_before_the_only_rules_of_the_cluster`.

**Tests.** `file_that_is_cut_off_before_the_end_of_hosts_is_refused` tries every length. Also `package_migrates_only_a_complete_file_without_hosts`, and the modules `access_requirement` and `access_rules`. `config::truncation` tries every length of files with tables. The two earlier tests in `access_rules` delete the record, so that they still reach the cluster's rule.
