# `tagline chaos` failed a node that had made room

**How it showed.** One run of `tagline chaos` in 18 (seed 49911876535875) ended with "waited 60s in vain until the node finds its disk full". Every answer was right. The seed does not replay it, because it depends on the node's files at that moment.

**Cause.** The fault was wrong, and the node was right. The fault restarts a node with a quota of what its files take, and demands that it then reports a full disk.
But those files include spare segments and waste. This node was given 133 MB, was full for a moment between two polls, and then freed enough to end at 76 MB. It was never full again.

**Fix.** If the node is up, is not full after five seconds, and takes less than its quota, the quota shrinks to that and the node is restarted. It must still report a full disk within the same 60 s, and the fault lasts as long from then on.

**Test.** No test pins it. It was tried with a first quota that was too large on purpose.

**Cost.** Such a run has one more restart.
