# Clicks went unbilled when a rack was cut off

**Found by** a run on 220 machines, which was never traced. The case `cut-off-rack-loses-no-charge` repeats its fault with 18 nodes on one machine.

**How it shows.** librdkafka's producers stall for about 62 s, which fits their default timeout for a silent node. With an attribution of 20 s and a grace of 10 s, 3,552 of 60,700 clicks were unbilled.
For each, the impression came over `grace` after the click, or one of them was held up for over `attribution + grace`. With a grace of 70 s, all 62,800 clicks were charged.

**Verdict.** This is probably no bug. `grace` must cover the time for which producers wait for a silent node, as the default does.
The case at first demanded every charge at a grace of 10 s, and then allowed only for late impressions. Both versions failed, and asked more than rule 6 promises.

**A review of the checker** found it weaker than rule 6. It excuses every pair that was held up for over `attribution + grace`, even if both were logged together. So the verdict is not yet shown.
The case should run with `partitioner=crc32`, and go by the gap between the two log times.

The same review then ran it on three nodes, once each. With `crc32`, as the producers use, none of 41,900 clicks went unbilled. With the default partitioner, 4,228 of 41,850 did.
So placement changes the result, and **this is an open bug.** It has not been traced, and no fix has been tried.
