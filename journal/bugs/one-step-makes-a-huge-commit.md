# All pairs of one event of an interval join make one commit of any size, which a worker must hold in memory.

This is open. No result is wrong, but a commit that outgrows a worker would kill each successor too, as [a hot impression id](one-hot-impression-id-kills-every-worker.md) did.
A second kind of step did the same, and [is fixed](deferred-timers-make-a-huge-commit.md).

**How it showed.** In a review, and then in `known_issue_all_pairs_of_one_event_of_an_interval_join_are_one_commit`, in `stream/tests/jobs/large_commits.rs`. It makes 4 MB of rows in one step, where a commit should have about 256 KiB.
It has not been run at a size that kills a worker. The other tests there show that timers, windows and sessions that all fall due at once go into small commits.

**Cause.** `interval_join` makes all the pairs of one event in one call. The commit has that event once for each of its partners. Billing does not use this join.

**What was considered.** Neither of these has been built.

- A chore for the rest of an event's pairs would change results. No watermark waits for a chore, so the pairs could be late for a window behind the join, and later events' pairs would overtake them.
- The join could keep the rest as work that is due before any timer, which lets commits come between. It must then save its own watermark, each pair's origin, and any further events that the same record makes.
  Even so, what another branch makes of that record would come before the pairs, where it now comes after them. This is the most promising way.
