# A review of the last repairs

This review was **by reading alone**, in a few minutes, by someone who wrote none of the changes. Nothing was built or run, so no scenario below has been reproduced.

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
| The stub shard in `retention/round/tests.rs` (`e00b0b7`) | Stricter. It no longer invents slices beyond the partition's last, so a search can find nothing, as a real one does. No assertion changed. |
| The model check (`e00b0b7`) | New, and as strict as the promise about early trims: every trim is judged, for lost slices too, and for earlier homes. It has no holds and no `stream_bytes`. Its check that trims do come leaves out lost slices, and age under a short retention. |

## Attacks

| Change | Result |
| --- | --- |
| Unsynced bytes (`5a94f3f`) | Nothing was found. Closing and syncing count the same pages, witnesses included. A refused batch goes back to the queue without being counted again, so the difference neither drifts nor goes below zero. |
| Pages dropped on arrival (`5a94f3f`) | Nothing was found. A page is dropped before the want advances or anything is imported, so no snapshot is accepted without it. The request is cleared, which lets the copy be deferred. Asking and dropping use one condition, so a page is not fetched over and over while the room stays the same. |
| A snapshot at once (`634e01c`) | Nothing unsafe was found. It is an ordinary draft by the fenced writer, so a deposed controller cannot save it. If a second undecodable record follows that snapshot within one batch of the node's read, the gap never seems to close, and no second snapshot is written. That takes two such records, and ends as the [known issue](../bugs/undecodable-record-stops-work.md) does. |
| A stored batch second in a new epoch (`3aef3dd`) | It cannot acknowledge an unstored record. It only turns a verdict into `MayBeStored`, which is an error, stores nothing and leaves the window alone. It applies only to a later epoch, so it hides no true repeat. See above for the case that it misses. |
| Retention at a loss (`e00b0b7`) | No early trim was found. When a search finds nothing, the floor goes to the last slice, but the trim stops at what has expired, or at the last sound slice, which is over the limit. The new branch trims only to a sound slice that an earlier round had passed. A search that meets damage or a move is refused, and does not pass for one that found nothing. |
