# A node on a new disk waits across a cut link

**Found by** the independent test of the log on 2027-01-08. Its case is `new-disk-waits-across-a-cut-link`.

**How it showed.** It had not started after 40 s, since too few other nodes answered.

**Cause.** A node that knows no cluster asks its peers directly, and uses no relay.

**Fix.** None has been tried. `--cluster-id` lets it start.

**Test.** The case is expected to fail.
