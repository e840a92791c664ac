# Two kinds of step make one commit of any size, which a worker must hold in memory.

This is open. No result is wrong, but a commit that outgrows a worker would kill each successor too, as [a hot impression id](one-hot-impression-id-kills-every-worker.md) did.

**How it showed.** In a review, and then in the two `known_issue_` tests of `stream/tests/jobs/large_commits.rs`. Each makes 4 MB of rows in one step, where a commit should have about 256 KiB.
Neither has been run at a size that kills a worker. The other tests there show that timers, windows and sessions that all fall due at once otherwise go into small commits.

**Causes.**

- `interval_join` makes all the pairs of one event in one call. The commit has that event once for each of its partners. Billing does not use this join.
- After a takeover, an event may wait for state that is fetched on demand. The rest of that turn's input is deferred behind it, and counts as read, so no commit can come until all of it is done.
  If one of those records moves the watermark, every timer and window that this makes due fires in that commit (`run_deferred` in `stream/src/task/lane.rs`). Billing has both such state and timers.

**What was considered.** None of these has been built.

- A chore for the rest of an event's pairs would change results. No watermark waits for a chore, so the pairs could be late for a window behind the join, and later events' pairs would overtake them.
- The join could keep the rest as work that is due before any timer, which lets commits come between. It must then save its own watermark, each pair's origin, and any further events that the same record makes.
  Even so, what another branch makes of that record would come before the pairs, where it now comes after them. This is the most promising way.
- A turn could stop taking input once it has deferred a rise of a watermark. Nearly every record raises one, so a task would fetch state for one event at a time after a takeover.
  To stop only where much falls due, it must know the watermark that each operator will have, which is worked out only when the deferred work runs.
