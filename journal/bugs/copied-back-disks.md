# What was left after data directories are copied back

N20 to N23 were found by reading, and listed on 2027-01-08. All need most of a shard's disks to be rolled back, which the guarantees assume does not happen. Only the loss of offsets was staged on real processes.

## Fixed

- **A stamp could repeat (N20, N21).** While a copy's stamps are ahead of both the clocks and its logged time, they only count on. Two starts from one copy then gave different records, or two fences, the same position, and a task could miss the rollback. From format 21 on, a cold start skips a random part of a millisecond, so that happens once in a million times. Having the leader propose the skip failed, since it may not have applied its log by then. The test is `disks_that_are_copied_back_twice_under_slow_clocks_give_no_stamp_out_twice`.
- **A disk from over 4,096 terms ago was trusted (N21).** Nothing could show that it was of another history, so its slices were kept. Such a replica is now copied anew. The test is `an_entry_of_another_history_is_ruled_out_or_known_to_be_forgotten`, which covers the rule but not the copy.
- **A group lost its offsets (N22).** While the control shard was down, a coordinator forgot the offsets in a stream that only an undone catalog had deleted. It now forgets offsets only by a catalog from the log. The test is the case `undone-catalog-loses-group-offsets`.

## No bug

- **A partition that a task had never read (N20).** The task's state owes nothing to the lost records, so it is exact for the input that is left.
- **A topology from over 256 branches ago (N21).** Its node takes the cluster's topology, as it would if it knew of the conflict. It then deletes replicas that it should not hold, where it would have exited. Those are of the undone history. The replicas that it keeps are judged by their terms.

## No fix is possible

- **An undone disk's catalog is believed while the control shard is down (N22).** Until a controller has branched, the restored disks are exactly what they would be if their nodes had merely been off. The other disk is then the only current one, and must be believed. Shards that it shows to be rolled back stop, and say so.
- **A worker goes over to a raw copy of its cluster (N23).** The copy has the same bytes and answers at addresses that the cluster had, while the cluster is silent. The worker gets the same messages as if its own cluster's directories had been copied back, which it must follow. `tagline restore` gives a copy an id of its own, which workers refuse.

Both arguments were checked by a separate review, and hold. A copy has every byte that could name its original, and the only other witness, the control shard, is down or silent in both cases.
