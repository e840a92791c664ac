# `deploy/cluster` overwrote the options that an operator had added

**How it showed.** By reading. The documents tell an operator to set the disk quota and the memory in `tagline.toml`, and each run of the script wrote that file anew.

**Cause.** The script did not read the old file.

**Fix.** It keeps every line that sets a key which the script does not set itself, in its table.

**Test.** `.ci/suites/deploy` adds a quota, and looks for it after two starts and a restart.

**Cost.** None.
