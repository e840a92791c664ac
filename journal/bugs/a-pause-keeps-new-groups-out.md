# After a long pause, groups that nobody used kept new ones out

**How it showed.** Once [pauses no longer aged offsets](one-monotonic-clock-jumps.md), the first version of the case `old-groups-never-lapse` failed again. It fills a shard with 50,000 groups and moves both clocks
two months ahead. A new consumer was refused, and would have been for another week.

**Cause.** That fix keeps offsets across a pause, because a jump of both clocks looks the same. The groups that it kept still counted for the limit.

**Fix.** The note that a group is unused has the logged time beside the uptime. A group that is over a week old by the logged time alone is kept, but does not count for the limit on groups.
That holds for at most a quarter of the limit, so memory stays bounded whatever the clocks do. Nothing is deleted early, and a newcomer gets in.

**Test.** `groups_that_only_a_pause_has_aged_are_kept_but_do_not_shut_newcomers_out` in `crates/kafka/src/groups/size_tests.rs`.

**Cost.** A shard can hold 12,500 more groups. The coordinator asks one more query at a takeover and every ten minutes. The note is longer, which changed format 17.
The kept groups' offsets still count for their limit in bytes until they lapse or are deleted.
