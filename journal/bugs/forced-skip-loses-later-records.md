# A skip could lose more than it said

`tagline shard skip` gives up a committed entry that no replica can decode. It loses acknowledged records only if some replica had a good copy, applied it, and has gone.
That takes two faults among three replicas: the only follower that had the entry got a bad copy, and then the leader was lost.

## Without `--force` (fixed)

**How it showed.** By reading. The command demanded `--force` only for a replica that did not answer. If the leader came back on an empty or old disk, it answered, and was not past the entry.
The skip then went ahead, and `status` said that the entry's appends had never been acknowledged.

**Fix.** Every replica must have stopped at that very entry, or the command demands `--force`. `status` says the same, and names the disk to put back.

**Test.** `a_node_that_answers_from_an_empty_disk_does_not_show_that_nothing_was_acknowledged`.

**Cost.** A replica that merely lags now calls for `--force` too. That takes no second fault: a leader halts as soon as one follower has its bad entry, and may never send it to the other.

## After a restart (fixed)

**How it showed.** A leader applied and acknowledged an entry, and all three replicas restarted before their next checkpoint. If none could decode the entry then, all stopped there. `status` said that its appends were never acknowledged,
and the command asked for no `--force`. The entry's records were lost, and so were the producer's later ones. That takes damage to every copy before it is sealed, or a build that cannot decode what the last one wrote.

**Cause.** A restart goes back to a checkpoint, so a halt shows only that the replica has not applied the entry in this life.

**Fix.** A replica already knows how far an earlier life may have come, because it serves no reads until it is there again: the end of its own log when it started, or of the best log that its peers reported.
Its status now says whether it is short of that point, as `may_have_applied_more`. If any replica says so, the command demands `--force`, and `status` says why and what can be lost.
The peers' logs count, so this also covers a replica on an empty or old disk that is sent the bad entry by a peer.

**Tests.** In `crates/server/tests/cluster/skips.rs`, `a_replica_that_halts_at_an_entry_from_before_its_restart_says_that_it_may_have_applied_it` and the two after it check the new field.
`crates/tagline/tests/control/halts.rs` checks the advice and the refusal on real processes.

**Cost.** The status of a replica has one more field, in format 18. Once a replica of a halted shard has been restarted, the skip needs `--force` even if nothing was acknowledged, since no node can tell.
The audit's `spoil_entries` therefore forces a skip at which all replicas have halted, where it used to run it without `--force`.

## With `--force` (partly fixed)

**How it shows.** A halted follower goes on acknowledging entries, so the leader commits and answers later ones. After the skip these are applied to a state that lacks the skipped entry.
An idempotent producer or a writer that had a record in it now has a gap, and all its later records are refused, although they were acknowledged. The command and the guide spoke only of the one entry. They now say this.

**Fix, from format 23.** Nearly all of an entry is records, so a damaged one mostly still shows whose batches it held. The replica that leads for the skip parses its copy without the checksum, and logs what it finds just before the skip (`node/src/replica/repair/skipped_entry.rs`).
A producer is moved past a lost batch only if that was its next, a later entry goes on from the batch's end, and none repeats the batch. So a damaged number fits nowhere, and changes nothing. No record of the entry is stored, and a retry of one gets an error.
A recovery that skips an entry does the same. A skip at which no replica can have applied the entry is unchanged, since its producers lose nothing by retrying.

A transaction could also commit without a batch that the entry had staged. If the entry has any step of a transaction, or cannot be parsed, the skip now aborts the shard's open transactions, as a recovery does.
One that was committed before the skip stays so, and may lack records.

**Cost.** If the entry was not acknowledged after all, and its producer had a second batch in the log, the first now fails where its retry would have been stored. For 15 minutes of logged time, that producer's other retries on the partition get an unknown outcome.

**What remains.** A task's later records are still refused, because its output and state must be a prefix of what it wrote. So are a producer's if the damage has hit its numbers, or has left nothing to parse.

**Why the skip cannot keep those.** A verdict is reached when an entry is applied, and is not stored. Take two runs whose later entries are the same. In one the lost entry held a producer's batch 1, and its batch 2 was acknowledged.
In the other it held something else, and batch 2 was refused as out of order. The replicas that are left hold the same bytes in both, unless the damage happens to spare what tells them apart. To store batch 2 would make a refused record appear, and out of its order.

**What was tried.** If a leader answers only once a majority has *applied* an entry, nothing from the bad one on is ever acknowledged. [A trial of that](diverged-replica-serves.md) prevented this loss, and was not kept.

Followers can instead check an entry as it arrives, and cut the append short at a bad one, so that it is sent again. That was built in three forms, and none was kept.

| a follower refuses a bad entry | damaged once on the way | damaged on the way every time | bad on the leader | damaged after the check |
| --- | --- | --- | --- | --- |
| never, as now | both halt | **records are lost** | they halt, and it can be skipped | **records are lost** |
| always | sent again | nothing commits, and nobody halts | **nothing commits, nobody halts, and no skip is possible** | **records are lost** |
| unless the same bytes come twice | sent again | **records are lost** | they halt, and it can be skipped | **records are lost** |
| unless the leader says that its own copy is bad too | sent again | nothing commits, and nobody halts | they halt, and it can be skipped | **records are lost** |

The first form lets one fault stop a shard for as long as its leader stays. The second is the smallest that is safe, and helps only if the damage does not recur.
The third prevents the loss in the first test below. It needs a field in every append, and a checksum on both sides for each follower. Where damage recurs, it turns a shard that mends itself from its leader into one that stands still
with no halt for `status` to report. Ten tests of halting fail with it, because they damage entries on the way and expect the shard to halt and mend.

No form closes the gap. Frames already have a checksum, so all this damage is done in memory, and an entry stays there after any check until the store has sealed its page.
If the only follower's copy goes bad in that time and the leader is then lost, no good copy is left, as when [a majority of disks](majority-of-disks-destroyed.md) is destroyed.

[A later review](../reviews/drains-and-vouches.md#two-open-bugs) saw no small and safe fix, and tried none.

**Tests.** In `crates/server/tests/cluster/skips.rs`, `a_forced_skip_loses_records_that_were_numbered_after_those_of_its_entry` damages the entry on the way,
under format 22, and `it_does_so_too_if_the_entry_was_damaged_between_its_arrival_and_the_disk` after that. `an_entry_that_is_bad_on_the_leader_before_anyone_else_has_it_can_be_skipped` fails with the first form.
The tests from `a_forced_skip_keeps_the_later_records_of_a_producer_that_its_entry_still_names` on cover the fix. The last of them is expected to fail, for an entry that cannot be parsed.
