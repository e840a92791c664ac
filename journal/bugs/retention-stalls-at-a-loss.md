# Retention stalled on a partition with records that were given up

**How it showed.** In a review, by reading and by a model of one partition. No case on real processes showed it. Nothing was lost, but a partition that took no more writes could stay over its limit on size, or keep expired records.

| cause | the fix | the test |
| --- | --- | --- |
| A search by size moved the floor past a loss and past sound records, but the trim failed or a hold kept it back. Later rounds did not search again, and trimmed only up to the first loss. | A round that has a loss before its floor looks for a sound slice between the two. If there is one, it trims through the last of them. | `a_trim_by_size_past_a_loss_is_made_again_if_it_did_not_take_effect` |
| The partition ended in a loss, so a search by age or size found nothing, and the floor stayed where it was. | If the listing has a loss, a search that finds nothing ends at the last slice. | `a_partition_that_ends_in_a_loss_is_still_trimmed_by_age_and_by_size` |
| All that was left of a partition had been given up. A new leader found no first slice and left the partition out, so the loss never expired. | The last slice stands in for the first. | `a_loss_expires_although_it_is_all_that_a_new_leader_finds_of_a_partition` |

The tests are in `controller/src/retention/round/tests.rs`. The model beside them checks that nothing is trimmed early, and that every sound slice which is due goes in the end.

**Cost, and what remains.** A partition with a loss before its floor takes one more search in each round. That has not been measured.
If a leader's first look finds that a partition begins with a loss, the loss stays until the next sound record is due too. It takes no room, but no new job gets past it until then.
