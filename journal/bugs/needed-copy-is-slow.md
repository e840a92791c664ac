# A copy that commits needed waited half a minute for peers that were gone

**How it showed.** Seed 61001001 of `simulate state` failed with "waited 30s for the cluster to recover". It was one of about 23,000 fresh seeds of that subject. No record was lost or doubled.

**Cause.** The pacer was suspected, and is not the cause: a trace of every page shows that the copying node got none at all from 4.4 s to 28.7 s, with allowance to spare.
A replica asks its peers for a page in turn, and doubles its wait after each request that times out, from half a second up to eight. Two of the five replicas had been destroyed, and for some seconds
the others could not serve. The requests to the two dead ones took the wait to its limit, and each further round then spent 16 s on them. They could not be removed from the group, since that commit needed the copy.

**Fix.** A peer that has said nothing at all since its previous request gets only the shortest wait, and its timeout does not double the wait for the others (`node/src/replica/repair/catch_up/slow_links.rs`).
Followers seldom hear each other, so once a request has timed out, each further one goes with a probe, which a living node echoes without its disk. A peer that is only slow therefore gets its long wait as before.
A page that is still arriving also prolongs the wait as before. Only the time at which a request is repeated has changed, so safety does not depend on any of this.

**Tests.** In `crates/sim/tests/simulator/lagging.rs`, `a_copy_that_commits_need_does_not_wait_long_for_peers_that_are_gone` builds the scene for outages of eight lengths, and fails without the fix.
`a_copy_still_waits_for_followers_that_are_only_slow_to_read` guards the other side. The seed passes. There is no case.

**Cost.** Two small messages for each request after a timeout, of a kind that the protocol already had. A peer that dies just before it is asked can still cost one long wait.
The probe also makes the live connection between two followers wait for an answer. If none comes, both connections to that peer are dialled afresh after as little as 1.5 s, where the bulk one alone had 5 s (`server/src/peers.rs`), and a page that is on its way is asked for again.
