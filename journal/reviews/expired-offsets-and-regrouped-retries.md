# Review of five fixes, among them expired offsets and regrouped retries

No attempt lost or hid a kept record. The case that one fix left open was reproduced on a real node, and is now narrower.

| fix | how it was tried | verdict |
| --- | --- | --- |
| `4cc527c`: [trims name their offsets](../bugs/expired-offset-before-a-loss-gives-no-error.md) | By reading, and on a real node. | It is safe, but missed a trim that damage follows. That has a second fix. |
| `d15ea3e`: [regrouped retries](../bugs/renumbered-retry-is-called-refused.md) | By reading, and by undoing it under its tests. | It holds. |
| `c2c81aa`: [one lot at a time](../bugs/wide-fetch-unseats-its-leader.md) | The same. | It holds, and its test fails if the lots are sent together. |
| `fe27474`: [`up` beside a full follower](../bugs/up-waits-for-a-full-follower.md) | By reading only. | It holds. A voter is left behind only when its room is very low, and its node says that it is full before that. |
| [New groups after a pause](../bugs/a-pause-keeps-new-groups-out.md) | By reading only. | It holds. The logged time deletes nothing, and a shard has at most one and a half times its limit of groups. |

## Expired offsets

The number decides no trim. A fetch looks at it only after a search has found no slice at the offset, so it cannot hide a kept record. It could only be too high, and each value comes from a slice at or next to the trim point.

- **Holds and raised retention.** The shard records it only if the whole trim took effect, and an expiry of an older policy is refused first. A hold that is placed during a round can leave it too low, which the bug's page now says.
- **Moves.** A handover leaves it behind, and a survey takes the highest of all homes. A later home's trim ends all that earlier ones have, so that is right.
- **Snapshots and restores.** It is in the tag's state beside the trim point, so both are saved and go back together.
- **Deletion and empty partitions.** It goes with the tag's state, and is never above the tag's end.

**Its case cannot be broken by chance.** It trims by size and has no hold, so the offset is that of the floor, which the trim was computed from. No further search is needed, and a round that fails trims nothing.
The scene waits until it has seen the trim. All that rests on timing ends in "no scene", which is tried three times, as it was while CI expected the case to fail. It held in six runs of six on a crowded machine, and once more after the second fix.

## Regrouped retries

Without the fix, three of its four tests fail. `a_question_behind_the_first_of_an_epoch_is_compared_record_by_record` passes either way: it pins what the shard already did with a list of records.
No test covers the argument with which `admit` tells the fingerprint of an objection.

**The changed test is accepted.** `a_stored_batch_that_comes_second_under_a_new_epoch_is_not_refused_as_closed` guards that stored records are never called refused, and that new ones are.
It still demands exact answers, and still fails if the second batch is told that its topic is closed. That batch is now out of order, as it would be on an open topic, and the test follows it to its next epoch, where it must be recognised.
It no longer demands that a new batch is refused while it is behind another. The shard cannot tell that one from a regrouped retry, so the demand was the bug. The batch must be refused when it comes first.

## Small costs that were not recorded

- A shard that does not answer now costs a ListOffsets request one wait for each lot of 10,000 partitions, and not one in all.
- A group that was last used within ten minutes before a pause is noted only after it, so the pause does not make it overdue.
