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

**Cost.** In such a rescale, the reads of changelogs grow with the square of the first stage's tasks, and that stage changes over all at once. Other jobs are spared that, and still start a partition at its parents' watermark.

**What a cure for all jobs needs.** These were read against the code, and none was built.

- *Following all old tasks in every job.* A task that follows another only for its watermarks still replays its whole changelog. With 400 tasks and billing's state, that is far too much.
- *Taking the least watermark when the rescale is planned.* Receivers go on meanwhile, so an event for a window that has since closed would count as punctual.
- *Having the controller gather the watermarks.* This looks right, and is linear. Closed tasks would have to report their watermarks, also after a restart, and the catalog would carry the least for each input, in a new format.
  Tasks that gain a partition would wait for that, which adds a round of the controller to their pause. Receivers already count such a task as having said the least that any old one has.
