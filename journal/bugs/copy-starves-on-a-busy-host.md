# A copy hardly moved while its hosts were short of CPU

**Found by** two [marathons](../marathon.md), in which an emptied node had not copied about 200 MB after two minutes. Its log said that copying had slowed down for the commits' sake.

**Cause,** from those logs and from reading. The throttle lowers its rate by a third for each 100 ms in which commits are slow, here or at the source, down to 150 kB/s.
If they are slow for another reason, it stays there, and the shard is short of a replica for as long.

**Fix.** While the rate stays within twice its least, the least rises by a fiftieth in each such period, up to 4.9 MB/s after 18 s (`node/src/catch_up_throttle/mod.rs`).
A copy that has found spare capacity runs well above its least, so nothing changes for it.

**Test.** `a_copy_of_200_mb_ends_within_a_minute_and_a_quarter_although_every_page_reports_a_strain`, beside the throttle. The marathon was not repeated.

**Cost.** On a link or disk that has next to nothing to spare, a long copy takes up to 4.9 MB/s from the live load. That is half of [the floor that was removed](../following-first.md), and two fifths of a link of 100 Mbit/s.
