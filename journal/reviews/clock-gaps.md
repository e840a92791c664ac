# An independent review of a fix: gaps in which a leader did not run age no record

[The fix](../bugs/one-monotonic-clock-jumps.md#both-clocks-jump) is sound. No way was found to delete a record early, or to stop retention for ever.
It could keep records for longer than it said, which is now [fixed](../bugs/pauses-are-rounded-up.md).

## The test that it replaced

`time_that_all_clocks_agree_on_ages_records_though_it_passes_at_once` was wrong. It jumped both clocks of all nodes by eight days, and demanded that a record
written seconds before was then seven days old. The operations guide promises that no change of the clocks ages a record.

The replacement is as strict. It keeps the scene and the demand that producers are accepted, which fails if the gap is left out of the logged time. It adds two more
sets of replicas, a short jump, and the demand that records age again afterwards. Neither test runs the checkers. The new one fails when pauses are not left out.

## Attacks

All but the first were made by reading.

| Attack | Result |
| --- | --- |
| A pause that is spread over many proposals | Each share was rounded up to a millisecond, so a busy shard left out more than the pause. Fixed. |
| Leader changes and restarts | A pause travels in the same reading as the time that it is part of, so both are applied or neither is. A new leader starts its stopwatch at zero. |
| Underflow | The stopwatch never reports more as paused than it counts, and the subtractions saturate. |
| The two clocks leap at different moments | Within the ten seconds of grace the whole leap is a pause. After them it is not counted at all. |
| An idle or quiescent shard | Gaps are measured by the node, whose driver wakes every 10 ms, and not between proposals. |
| A partition moves | Ages are not handed over. Each home ages the records that it stores. |
| Replicas' snapshots differ | The state follows from the logged readings alone, and the snapshot holds all of it. |
| Cases that let time pass by a jump of both clocks | They wait for producers, groups or workers to be forgotten, and none waits for retention. The audit jumps one kind of clock at a time, and demands that nothing is deleted. |

A node on which every turn of the driver takes over three seconds ages no records for as long as that lasts. Clocks that all run fast are still believed.

## A second review

This one asked what else goes by the time that a leader counts.

| Attack | Result |
| --- | --- |
| The steady time, which caps watermarks | It followed a jump of both clocks at once. [Fixed](../bugs/a-pause-carries-watermarks-ahead.md). |
| Groups' offsets and idle producers | They aged by the jump, as was known. [Fixed](../bugs/one-monotonic-clock-jumps.md#both-clocks-jump-and-offsets-and-producers-expire). |
| Several leaps of either clock, some backwards, within and across the ten seconds of grace | In none of 7,776 runs is more time counted outside pauses than the node has run (`no_run_of_leaps_counts_more_outside_pauses_than_the_node_has_run`). |
| A suspension between the driver's readings of its two clocks | By reading, it is a leap of one clock and then the other, within the grace. |
| The coordinator's own clock, a job's `history`, and dead workers | By reading, the first drops only groups without offsets, the second leaves out gaps, and forgetting a dead worker loses nothing. |
