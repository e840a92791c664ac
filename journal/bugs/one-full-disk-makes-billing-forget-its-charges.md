# One full disk of three makes billing forget its charges

**Found by** a check of recorded histories at release 0.6.0, when another program filled one disk for 6 s. Its case is `one-full-disk-makes-billing-forget-its-charges`.

**How it showed.** None of 20 missed pairs was charged when it was sent again 43 s later, with a horizon of a week. No record had been refused.

**Cause.** A leader told the ticker that disks were nearly full by its own store alone. It hands over only once it is full, and two such answers make a notice.

**Fix.** From format 23 on, each message between nodes says whether its sender has room. A leader reports no shortage while the other voters that have room make a majority.
What peers said before was not enough, since it does not tell a disk that is nearly full from an empty one.

**Test.** `a_tick_tells_of_nearly_full_disks_only_if_commits_need_them`.

**Cost.** Each message has one more byte. A node whose disk was smaller than the others' filled up, which took [another fix](optional-impressions-keep-the-smallest-disk-full.md).
