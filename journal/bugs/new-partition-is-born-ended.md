# A partition that a rescale added was born ended

**Found by** an independent test of the core on 2027-01-09, as `new-partition-is-born-ended`.

**How it showed.** One of two partitions had been ended by a heartbeat. After two more were added, the first record of one of those stopped its task for good.

**Cause.** A new partition starts at the least watermark of its task's parents, and receivers took the parents' word for the task too.

**Fix.** Neither inherits the end of time.

**Test.** `a_partition_that_a_rescale_adds_is_not_born_ended`.

## A new partition judged lateness by its parents alone

**How it showed.** This was found by reading. In a test, a partition beside an ended one started with no watermark, so a closed window got a row. One beside a partition that was ahead set a punctual event apart as late.

**Fix.** In a job that sets late events apart, as SQL's windows do, a new partition starts at the least watermark of all old partitions of its stream. The old tasks of the first stage close together,
each task that gains a partition follows all of their changelogs, and receivers count it as having said the least that any of them has.

**Tests.** `an_event_is_punctual_in_a_new_partition_if_it_is_in_the_slowest_old_one` and `an_event_for_a_closed_window_is_late_in_a_partition_that_is_added_beside_an_ended_one` both failed before.

**Cost.** In such a rescale, the reads of changelogs grow with the square of the first stage's tasks, and that stage changes over all at once. So other jobs were spared that, and still started a partition at its parents' watermark.

## The cure for all jobs

- *Following all old tasks in every job* was turned down. A task that follows another only for its watermarks still replays its whole changelog. With 400 tasks and billing's state, that is far too much.
- *Taking the least watermark when the rescale is planned* was too. Receivers go on meanwhile, so an event for a window that has since closed would count as punctual.
- *Gathering after the new tasks have taken over* would add no pause, since the partitions are only created then. But forwarded events would be judged meanwhile by a partition without a watermark.
- *Having the controller gather the watermarks of the closed tasks* was built, and is linear. A task reports them once its closing marker is saved, also after a restart, and the catalog carries the least for each input.
  Tasks that gain a partition wait for that, which adds a heartbeat and a change of the catalog to their pause. The first stage of every job now changes over all at once when its inputs grow.

It needs format 22, from which on it also replaces the quadratic way. The test is `a_job_that_sets_no_events_apart_also_starts_a_new_partition_at_the_slowest_old_one`.
