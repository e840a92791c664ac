# A review of the fixes for slow copies, the wrap of sequence numbers, and `shard skip`

None of the three was broken. One costs more than its page said.

## [A snapshot that is slow to cross the link](../bugs/copy-waits-behind-its-own-snapshots.md)

| Attack | How | Result |
| --- | --- | --- |
| Snapshots and pages that are lost, repeated, reordered and up to 0.7 s late, under writes. Old confirmations are replayed to two nodes, and any node loses power in mid-copy. | 300 seeds on three nodes without I/O, with about 19,000 confirmations | Held. Every copy ended, no acknowledged record was missing, and the digests agreed. |
| A confirmation that does not lapse | Planted | The test of the row above fails. It is kept with 20 seeds and shorter records, as `a_copy_ends_although_its_messages_are_lost_late_and_repeated_and_any_node_restarts`. |
| A follower that needs a repeat which is now withheld | Read | A repeat of the same term never changed an offer. A new leader, or the same one in a new term, ignores confirmations of the old term. |
| A follower that drops its offer or restarts | Read | The next snapshot can come up to 0.3 s later than before. |

That test failed twice through faults of its own. It expected a digest from a replica that had passed the comparison by a snapshot, and it wrote more than one read of the rig returns.

## [A retry at the wrap](../bugs/retry-at-the-wrap-is-refused.md)

This was only read. A window always begins at sequence zero, and its count of stored records is reset with its epoch and survives a summary. So the new condition differs from the old one only after a wrap.
A producer that purges its topic within five batches of a wrap to exactly zero, and then sends that same batch with the same timestamps, now has it taken for a retry.
The bytes are those of a true retry, as in [the known issue](../bugs/purged-topic-drops-records.md).

## [`shard skip` without `--force`](../bugs/forced-skip-loses-later-records.md)

| Attack | How | Result |
| --- | --- | --- |
| The new check is taken out | The function and its test were compiled alone | The test fails. |
| A skip that the documents promise is refused | Read | No. They promise it without `--force` where every replica has halted at the entry, and otherwise with it. |
| One bad entry on the leader, with all three nodes up | Three nodes without I/O | The leader halted before the second follower had the entry. That one never halts, so `--force` is needed although nothing is at risk. Its status does not tell it from an old disk. The page now says so. |
| A shard that stops during a move | Read | A new replica that has not caught up calls for `--force` too. |
| Two replicas have halted at the entry, and the third is past it and has diverged | Read | The command says to wait, even with `--force`, but a diverged replica mends nobody. Stopping that node lets the skip go on. It was so before, and is left. |

A check of entries as they arrive was built in three forms, and not kept. [The page](../bugs/forced-skip-loses-later-records.md) has the results.
