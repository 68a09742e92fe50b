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

**What remains.** A cold start cannot tell before a majority with rules has joined. A cluster of one has nothing to compare with. A file that is cut off inside or between its rules, or between `[[hosts]]` tables, is still valid.

**Tests.** `file_that_is_cut_off_before_the_end_of_hosts_is_refused` tries every length. Also `package_migrates_only_a_complete_file_without_hosts`, and the modules `access_requirement` and `access_rules`.
