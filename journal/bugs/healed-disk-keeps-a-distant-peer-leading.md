# A disk that had healed kept a node with slow links leading

**Found by** a tester's review of [the one rule for absences](../one-absence.md), before any release had it.

**How it showed.** One node of three had three short spells of slow syncs. Twenty seconds later another's round trips took 60 ms, and it still led after 15 s. The promise is 2 s.

**Cause.** Only a few nodes may be out at once, and the first was serving an absence of 90 s. It would have made way only if most of its peers had worse syncs or more loss. With absences of at most 32 s, that gap had been brief.

**Fix.** A node that shows no sign of sickness ends its absence if any one peer is often paused or has slow links, and needs its place. Comparing round trips with the median peer's would have cured only clusters of three.

**Cost.** A node that is only well because it is idle may be tried again sooner.

**Tests.** `health::tests::a_node_that_has_recovered_makes_way_for_one_paused_or_distant_peer_…`, and the case of this name.
