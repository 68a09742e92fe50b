# 3214: an unattended upgrade stopped at an edited configuration file

**Found by** the independent review of the assumptions about outside systems (a model), by reading.

**Cause.** The file was a conffile, and had changed since 0.2.0, so dpkg asked. With `--force-confnew`, each host became a cluster of one.

**Fix.** The package has the file as a template, which only a first installation copies to `/etc`. A purge removes the copy.

**Test.** `upgrade_debian_package` in `.ci/run` fails without the fix. At first it passed, because dpkg had `force-confold` in its configuration.
