# 4221: the error for a key file's mode advised `chmod` on a read-only volume

**Found by** a check that the list of bugs does not name. It has no script.

**Symptom and cause.** A Kubernetes Secret is mounted read-only, by default with mode 0644. The daemon refuses such a key file, and its only advice was `chmod 600`, which fails there.

**Fix.** On a read-only mount, the error advises setting the mode at the volume's source, and names `defaultMode`.

**Test.** `error_for_a_public_key_file_advises_chmod_only_on_a_writable_volume`, which fails without the fix.
