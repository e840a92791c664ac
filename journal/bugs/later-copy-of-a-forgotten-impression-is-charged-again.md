# A copy of a forgotten impression with a later `ts` is charged again

**Found by** reading, in a review of the first fixes for format 23.

**How it showed.** With a horizon of two minutes, a pair was charged. Three minutes later the impression came again with a `ts` that was 1 ms later, and the very same click was charged a second time.

**Cause.** A remembered charge counts for any impression within `attribution + skew` of it. A forgotten one refused only impressions at or below its own `ts`.

**Fix.** The floor that refuses impressions is where it was, but the charges are dropped only up to `attribution + skew` below it (`billing/src/join/novelty.rs`). So a copy is either recognised or refused.
Both floors are stored, from format 23 on. At first only the lower one was, which [lost charges](upgrade-refuses-impressions-within-the-horizon.md) and [missed a longer attribution](longer-attribution-charges-a-later-copy-again.md).

**What was rejected.** To refuse all impressions within that distance above the floor needs no more state. But it loses clicks that rule 6 promises to charge.

**Test.** `a_click_is_not_charged_again_to_a_copy_of_its_forgotten_impression_that_has_a_later_ts`.

**Cost.** Charges take disk space for `attribution + skew` longer, which is a thousandth more by default. A partition's last charges stay until a later one has passed the horizon.

## Under `when-full=shorten`

At first, shortening dropped the charges of the margin too, and put the floor that refuses a margin above them. That refused sound impressions (ten of ten in the case `shorten-refuses-impressions-later-than-any-forgotten-charge`), and still let a copy through if no later impression had been dropped.
Only a charge's id tells a copy from a new impression. So shortening now leaves the margin, as age does, and the floor that refuses is never above a charge. The margin goes only if the charges take more room than the impressions, by 2 MiB (`billing/src/room.rs`).
That test goes by blocks, so a replay may decide otherwise. Only one instance commits, and either decision keeps the rules.

The tests are the case, `under_shorten_a_later_copy_of_a_dropped_pair_is_not_charged_again` and its neighbours. The cost is that up to half of the state that fits can be charges, so impressions are held for less long.

**When the margin goes.** At first that left later copies unguarded, and took only 256 KiB. A test of the fix had another stream fill the disk, which outlasts all impressions, and ten of ten copies were charged again (`shorten-charges-a-later-copy-twice-although-charges-are-small`).
Now every impression up to `attribution + skew` after a charge that went with the margin is refused, however punctual. That time is stored beside the floors, and moves pass it on. The test is `whatever_may_be_a_copy_of_one_of_those_is_refused_also_after_a_move`.

The cost is high: that partition bills no new impression for up to ten minutes by default (`known_issue_new_impressions_are_refused_with_those_copies`). Without the ids, a job can only refuse both kinds or charge both. Never to drop the margin would refuse producers for good if those charges alone fill the disks, which `shorten` is chosen to prevent.
The job cannot tell whether its charges are what fills the disks. A notice that told it their share would spare it this when another stream is the cause. That was not built.

## After version 2

Version 2 remembered no charges, but marked its impressions, and those are kept for a day. An impression that may copy one whose charge is not remembered now looks for that mark, in the archive too.
The test is `nor_is_it_if_version_2_made_the_charge_and_the_impression_is_still_kept`. Only impressions within `attribution + skew` of the charges' floor pay for the lookup.

## After a longer attribution

The margin of that time is enough for the click, which had to fit the attribution of that time. `nor_is_it_if_the_attribution_is_lengthened_after_the_charge_was_forgotten` shows that it is not charged again.

## What is left

Take a charge with `ts` t that is gone, with its impression, while the floor is t. A pair with `ts` t + 1 comes. The stored state is the same whether its id is that of the charge or a new one.
Rule 6 requires the new one to be charged, so no job can keep that rule and refuse the copy. To refuse both [was tried](upgrade-refuses-impressions-within-the-horizon.md), and loses every sound pair in that span in order to stop a producer that changes `ts`. That state arises in two ways.

- Format 22 has forgotten the charge. Under steady traffic the floor leaves that span within `attribution + skew` of `upgrade finish`.
- Version 2 made the charge, in the last `attribution + skew` before the job's upgrade, and its impression has been dropped since. This one could be avoided by reading all those impressions at the upgrade. That was not built, since at full size it reads 300 million of them before the first event.
