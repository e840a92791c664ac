# A review of the last repairs

This review was **by reading alone**, in a few minutes, by a model that wrote none of the changes. Nothing was built or run, so no scenario below has been reproduced.

## One wrong answer was left

`3aef3dd` recognises a stored batch behind the first of a new epoch only if the Kafka node itself objects to it (`is_repeat`). The shard can also refuse a batch by its own policy:

1. Batches A and B are stored under epoch 0, and their answers are lost.
2. A job takes the topic as its output. The shard has closed it, but the catalog of the shard's leader does not yet show the owner, so that node has no objection.
3. The producer takes epoch 1, and sends A and B again without waiting between them.
4. A gets `MayBeStored`. B's verdict is `OutOfOrder`, which `settle` in `log/src/shard/publish.rs` replaces with `Closed`.

So the producer hears a final `INVALID_TOPIC_EXCEPTION` for B, which consumers can read. Nothing is lost or stored twice. It is the rest of [this bug](../bugs/renumbered-retry-is-called-refused.md).
The cure would be to make the same comparison when the shard has closed the tag. It has since been reproduced in a test, and cured in that way.

## Tests that were changed

| Test | Verdict |
| --- | --- |
| The end of `simulate room` (`39cabad`), against the test before `4db5650` | Nearly as strict as the promise. A lagging replica gets the same 30 s without trims, and the audit after the one further trim excuses nobody. But the excuse begins below 96 KiB free, and a voter is left behind only below 64 KiB. One that is stuck between the two, on a disk that mostly holds kept records, failed the old test and could pass this one. The limit should be two thirds of `low_space_bytes`, and now is. |
| `nodes_that_cannot_decode_a_record_of_the_catalog_get_later_edits_from_the_controller` (`634e01c`) | As strict about the promise, that every node learns of a later edit, and it now demands a snapshot too. It is weaker as a guard of the earlier fix: the edit comes after the snapshot, so it would pass if nodes did not ask their peers during a gap. Its setup also tries up to five clusters. It does so only on the message of the known issue, but does not check that there was an election, so a controller that only sometimes lost office at such a record would pass. |
| The stub shard in `controller/src/retention/round/tests.rs` (`e00b0b7`) | Stricter. It no longer invents slices beyond the partition's last, so a search can find nothing, as a real one does. No assertion changed. |
| The model check (`e00b0b7`) | New, and as strict as the promise about early trims: every trim is judged, for lost slices too, and for earlier homes. It has no holds and no `stream_bytes`. Its check that trims do come leaves out lost slices, and age under a short retention. |

## Attacks

| Change | Result |
| --- | --- |
| Unsynced bytes (`5a94f3f`) | Nothing was found. Closing and syncing count the same pages, witnesses included. A refused batch goes back to the queue without being counted again, so the difference neither drifts nor goes below zero. |
| Pages dropped on arrival (`5a94f3f`) | Nothing was found. A page is dropped before the want advances or anything is imported, so no snapshot is accepted without it. The request is cleared, which lets the copy be deferred. Asking and dropping use one condition, so a page is not fetched over and over while the room stays the same. |
| A snapshot at once (`634e01c`) | Nothing unsafe was found. It is an ordinary draft by the fenced writer, so a deposed controller cannot save it. If a second undecodable record follows that snapshot within one batch of the node's read, the gap never seems to close, and no second snapshot is written. That takes two such records, and ends as the [known issue](../bugs/undecodable-record-stops-work.md) does. |
| A stored batch second in a new epoch (`3aef3dd`) | It cannot acknowledge an unstored record. It only turns a verdict into `MayBeStored`, which is an error, stores nothing and leaves the window alone. It applies only to a later epoch, so it hides no true repeat. See above for the case that it misses. |
| Retention at a loss (`e00b0b7`) | No early trim was found. When a search finds nothing, the floor goes to the last slice, but the trim stops at what has expired, or at the last sound slice, which is over the limit. The new branch trims only to a sound slice that an earlier round had passed. A search that meets damage or a move is refused, and does not pass for one that found nothing. |

## A second reading

This too was by reading alone, by a model that wrote none of these changes.

| Test | Verdict |
| --- | --- |
| The end of `simulate retention` (`27585ac`) | The old test was wrong. Its first call of `survey` only asks and gives `None`, and it counted the wait for the answer as time within the limits, so it could unwrap that `None`. The new one is stricter: no time counts after a survey that is missing or over the limits, and the 30 s are unchanged. The client's wait of 3.2 s is `MAX_PATIENCE_TICKS` in `client/keepalive.rs`. The promise is that work resumes when faults end, with no shorter bound. One weakness is in both versions: after a good survey, the wait for the next answer counts as quiet time, so a run can end on a survey that is 2.5 s old. |
| `known_issue_a_consumer_that_gets_no_metadata_for_ten_seconds_skips_after_a_restore` (`ea396c4`) | As strict. A gap between fetches now counts for a second at most, so the old two fetches show a sleeper, which is refused, and `a_sleep_does_not_count_as_time_to_ask_for_metadata` demands that. A consumer that fetches every second is still admitted unchecked at the eleventh, which is the issue. The assertion is unchanged. |
| `handed_on` in `kafka/leaders.rs` (`62457c8`) | As strict for a client that names itself, with no assertion changed. Without the name, `a_committed_offset_keeps_a_batchs_epoch_and_no_other` would demand what the fix forbids, and the expected failure would no longer hand on an epoch. A nameless client's epoch is now dropped on purpose, and the new test demands that. So the successor of such a client, or of kafka-python, has no epoch to check after a restore. |

| Change | Result |
| --- | --- |
| A renumbered batch for a closed tag (`f27aade`) | Nothing was found. `is_doomed` holds only where `check_item` refuses anyway, so it turns one refusal into another and stores nothing. It needs a later epoch and a checksum, and depends only on replicated state. A merged item for a closed tag is sent back, and judged singly. A new batch with a stored one's count and checksum gets `MayBeStored` instead of `Closed`, which is vague but not wrong. |
| One lot at a time (`c084f76`) | No wrong answer was found. Each lot is confirmed after the fetch began, and partitions need no common moment. If the wait is cancelled, finished lots keep their ends and the rest are asked again. A wide fetch now takes a round trip for each lot, and a lot that fails does not spare the later ones their own wait, though a change of leader ends it. |
| Exact pauses (`c606102`) | Nothing was found. Samples and queries use the same clock, and the sum is in the snapshot. That clock cannot go back while a reading's pause is part of its elapsed time. If it did, records would seem younger. Rounding to milliseconds can add less than one to an age, as it did before. |
