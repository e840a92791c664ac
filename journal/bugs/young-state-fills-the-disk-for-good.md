# Disks that fill with young state stop billing until an operator acts

**Who found it.** [A review of changed tests](../reviews/changed-tests-for-format-19.md), which saw that the two `silent-clicks-*` cases had been given a short grace and pauses to avoid it.

**How it showed.** In `young-state-fills-the-disk-for-good`, no click was taken two graces after a burst had filled the disk.

**Cause.** By rule 6, age leaves out the time in which the log could not have taken a record's partner. A full disk refuses clicks, so no impression grows old enough to go.

**Fix.** Nearly full disks go on taking clicks. Impressions age meanwhile, and clicks do not, which is just what rule 6 says. It needs format 21, and a release of the job that was made in it.

1. Billing's release names `clicks` as the input to keep open. When a shard says that it is full, the ticker asks every leader to take that stream (`node/src/replica/disk_full/open_inputs.rs`).
2. The clock runs for as long as no batch of it is refused, and those ticks are marked as one-sided.
3. Each task saves the marked spells, and hands them on in a rescale (`dataflow/src/task/aging/one_sided.rs`). Clicks' timers leave them out of the grace.

| Other cure | Why not |
| --- | --- |
| Let age run while producers are refused. | Impressions would go while their clicks were still being refused, which loses charges. |
| Only refuse or slow impressions before clicks. | The clicks of refused impressions would age, as they did [under push-back](lasting-push-back-loses-clicks.md). |
| Keep two clocks. | It changes every stored birth and what tasks announce. One clock and a list of spells change neither. |

**Tests.** The case, and `while_full_disks_take_only_clicks_impressions_age_and_clicks_do_not`.

**Cost.** Clicks can use the first half of the room for markers, which is at most 341 MiB on a node. A click is held up to about ten seconds longer for each spell.
Impressions now go while others are refused. So those of a producer that was already `attribution` behind the rest can come to fall under rule 6's exception, as they would if it stayed away for as long.

**What remains, and why no fix is possible.** If clicks use that room up before the oldest impression may go, they are refused too, and an operator must act as before.
By rule 6, an impression may go only after the log has taken clicks for `attribution + grace`. Each click whose impression is being refused must be kept until the log has taken impressions for `grace`.
So nothing may go until those clicks are stored, and for any disk there is a rate at which they do not fit.

## The fix was taken out again

An independent test of it on 2027-01-09 found that it loses charges. Its case is `refused-impressions-fall-below-the-floor`, in which 489 of 8,118 clicks went unbilled, and none without the fix.
Impressions aged and were let go while the log refused others. That raised the floor above the refused ones, which then counted as old. A stop that loses nothing is better, so the bug is open again.
Leaving those spells out of the floor's reckoning has not been tried.

## Why age does not run again when the overload has ended

Another cure would let age run on full disks once no producer has been refused for a while. It was considered, and not built, because it can lose charges.
A refused producer may wait for any time before it tries again, so silence does not show that nothing waits. A new leader does not know what the old one refused either.
A refused click's impression would then age out, or a refused impression would fall below the floor. Both break rule 6, and the stop loses nothing.

## How it ended

Disks that cannot hold the promise force a choice between stopping and losing clicks, so [that choice is now the user's](../room-for-state.md). Under `when-full=shorten` billing drops its oldest state, and the case holds.
By default it stops and loses nothing, and `status` foresees that and names the cure, which `full-disk-is-cured-as-status-says` checks.
