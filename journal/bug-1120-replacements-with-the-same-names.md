# 1120: new machines with the names of the replaced ones founded a second cluster

**Found by** an independent test of the operator's tools (a model), with the script `replacements_with_same_names`.

**Symptom.** Five hosts were replaced by the procedure for several hosts, and each new entry kept its `name`. Both sets of machines ordered, `wait` succeeded on both, and no client got a notice.

**Cause.** A host is only its name, so the new machines were a majority of `previous_hosts` too.

**Fix.** A reload refuses a file in which a name has different addresses in the two lists. A stored file must still open, so a start only warns. A founding vote then counts for `previous_hosts` only if it comes from the previous address.

That rule alone would not suffice: once the cluster has admitted one new machine in place of an old one, the old one can vote elsewhere. Two running machines with one name remain the clone of [117](bug-117-overlapping-lists-and-clones.md), also if DNS or a change without `previous_hosts` gives the name to the second.

**Undone.** 9574d2b refused such a file at a start too, which broke the rule that stored files open.

**Cost.** A file that moves hosts must have the new addresses in both lists. The changelog has the upgrade step.

**Test.** `reloads::reload_refuses_a_name_with_different_addresses_in_the_two_lists` for the refusal, and `founding::new_machines_with_the_names_of_previous_hosts_are_no_majority_of_them`. Each fails without the fix.
