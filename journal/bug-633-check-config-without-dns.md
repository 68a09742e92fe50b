# 633: `check-config` failed where no host name resolves

**Found by** an independent test of the operator's tools (a model), with the script `check_config_fails_without_dns`.

**Symptom.** On a machine without the internal DNS, the command failed at the first host's lookup, and did not check the key file.

**Cause.** It checks the file as the first resolvable host would read it, and needed that host's address.

**Fix.** If no name resolves, it uses an address that is reserved for documentation, and warns about each name.

**Cost.** None.

**Test.** `file_and_key_are_checked_although_no_name_resolves`.
