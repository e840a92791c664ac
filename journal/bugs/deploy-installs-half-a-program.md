# `deploy/cluster` could install half a program

**How it showed.** In the case `deploy-installs-half-a-program`, the connection broke after 1 MB, and the node could not be restarted.

**Cause.** To the remote `cat`, a broken connection looks like the end of the file, so the part was moved into place.

**Fix.** The remote side compares the file's checksum and length with the original's before it moves it.

**Test.** The case itself, which CI runs.

**Cost.** None.
