# An independent review of the stream engine and billing under arbitrary schedules, and of the controller's snapshot

`Rehearsal::step` offers every task all of its input and saves each marker at once, and the simulator's job has no timers. So this review added a `Scheduler` (`dataflow/src/test_driver/scheduler.rs`).
It lets each feed, fetch and marker take its own time, crashes one task at a time, after up to every saved marker, and hands half of those tasks to standbys. It has one shard, and trims only changelogs.

## What was attacked

| Part | How | Verdict |
| --- | --- | --- |
| [The limits on deferred timers](../bugs/deferred-timers-make-a-huge-commit.md) | Two processes with timers and state on demand. The same records were cut into other batches, with a takeover after a fifth of the commits or after all. That was done for 180 seeds, of which CI runs 12. | No result changed. |
| Every operator | The tests in `outages` have a fourth timing, which uses the scheduler. They were also run with five other inputs, and with a takeover after up to every commit. | Nothing but the known issues. |
| Billing | A model of all seven rules but bad JSON, compared along the way and at the end (`billing/tests/model`). It varies the attribution, the lateness, pacing, the widths of the streams, the cache and colliding fingerprints. Its traffic has ids of 64 bytes in each alphabet, reused ids, the least and greatest amounts, and times at each limit. It was run for 1,200 seeds, of which CI runs 12. | [An absurdly long attribution](../bugs/huge-attribution-charges-early-clicks.md) charged the wrong clicks. Fixed. Nothing else. |
| [The controller's snapshot](../bugs/edits-after-an-undecodable-record.md) | Read | A second bad record went unanswered if it was read together with the snapshot for the first. Fixed. |
| Removing a job and starting it again, and upgrades of `lateness` and `pace-above` | Read only | Nothing. |

## The open wrong answers

| Bug | Outcome |
| --- | --- |
| [Events after the end of time](../bugs/events-after-the-end-of-time.md) | Fixed, by a refusal that names the record. |
| [Late events behind an unsorted shuffle](../bugs/outage-changes-what-timers-do.md) | Fixed, but for what [a later review](late-events.md) found. |
| Timers of one side after a shuffle | Open. The bug's page now shows why no rule within partitions can do, and what is left to try. No code was written for it. |

## Tests that changed

These changes were made by this review, and [another](late-events.md) has checked them.

| Test | Change |
| --- | --- |
| `outages.rs` | It has one more timing. The other three have the same input and faults as before. |
| The known issue of a late event's session | It is a plain test now, with the same job and input. |
| The known issue of the end of time | The same input must now stop the job with its reason. |
