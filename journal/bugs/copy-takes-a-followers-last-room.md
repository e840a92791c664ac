# A follower that caught up could take the room that it needed to free itself

**How it showed.** Seeds 111555966468133 and 111555966468099 of `simulate room` made no progress in release 0.5.0. In both, a follower had no byte left, and could write neither a cut nor the entry of a trim.

**Causes.**

1. A page of a copy was accepted if there was room *before* it. Pages grow while a copy hardly gains on its shard. One of 120 KiB came when 138 KiB were free, and the reserve is 96 KiB.
2. A follower had just risen above very low space, and three leaders sent their backlogs at once. It took them until space was critical, although no commit needed it. With framing, 40 KB of entries took 56 KB. When it was needed a second later, 14 KB were left.

**Fix.** A page that is larger than usual must itself fit, or else the copy starts again with small pages. Backlogs stop where space becomes very low, and from there on the leaders decide.

**A wrong turn.** Stopping every copy one page early failed 12 seeds in 6,000. The follower then waited just above the level at which its leader tells it that it is needed.

**Tests.** `a_large_page_of_a_copy_does_not_take_the_room_that_trims_need` scripts the first cause. The second has only its seed, in `sample.rs`: in every script that was tried, the follower caught up by a snapshot instead.
