# A node on a new disk waits across a cut link

**Found by** the independent test of the log on 2027-01-08. Its case is `new-disk-waits-across-a-cut-link`.

**How it showed.** It had not started after 40 s, since too few other nodes answered.

**Cause.** A node that knows no cluster asked its peers directly, and used no relay.

**Fix.** If the direct answers leave it waiting, it asks up to eight silent nodes through a running node that has answered. The relay only copies bytes, so each answer is still the silent node's own, and one node on a stray folder cannot speak for the others. The last release relays in the same way.

**Test.** CI runs the case, which failed before the fix.
