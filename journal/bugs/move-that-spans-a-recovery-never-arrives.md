# A move that spanned a recovery was reported as done, but never arrived

**Found by** a sweep of `simulate backup` on 2027-01-09. Seeds 38945176355016 and 38945176355110 failed at a164a016.

**How it showed.** In the first, a partition had no home, and its job stalled. In the second, a task failed because its tags could not be written.

**Cause.** A recovery that may lose a shard's tail makes other shards forget which arrivals they await from it, so that they adopt nothing from a lost seal.
A mover had been told that its move was expected before the recovery, and sealed after it. The new home ignored the handover, and answered that it was done.

**Fix.** From format 21 on, a shard refuses a handover of which it knows nothing, and the mover starts again with the first step.

**Three more gaps.** A review found these by reading, and unit tests then showed them.

- Only a handover's last piece was checked. A mover went on after a recovery had lost its earlier pieces, so a partition arrived without some producers, and their retries could be stored twice.
- Once another mover had repeated the first step, a handover from a lost seal was accepted.
- The repeated first step could be refused for want of room, although the move was sealed.

The first step now answers with the time of the new home's last recovery. The mover puts that in every piece, and the shard refuses a piece that names another time. So one mover carries all pieces, from one seal, with no recovery of the new home between them.
A recovery also keeps the room of each arrival that it stops expecting, and such a writer waits there instead of being fenced.

**Cost.** Format 21 has one more field in a handover. Any recovery of the new home makes a move start again.

**What remains.** By reading, if the recovery loses the first step itself and the shard then reaches its limit of tags or moves, the repeat is refused until there is room.

**A new home that is not recovered** could not tell a lost seal from a kept one, if a mover was frozen between the seal and the adoption for a whole recovery of the old home. Both shards then took the tag's records.
From format 22, `recover` first sends `DoubtSeals` to every running shard, which treats it like a recovery of its own: it stops expecting, and refuses every handover that began earlier.
Only then does `recover` survey the moves for the last time, so a handover is either seen or refused. The tests are `a_new_home_that_is_not_recovered_adopts_nothing_that_a_lost_seal_returned`, which was an expected failure, and
`a_mover_that_sleeps_through_the_loss_of_its_seal_gives_the_tag_no_second_home`. At first only shards with a leader were told, so one that was holding an election still adopted the lost seal. Waiting for every such shard let an unrelated one block the recovery, which
`readers_find_a_guest_whose_admission_the_anchor_has_lost` showed. So each replica's survey now names the shards from which it expects a move. `recover` waits for a shard without a leader
only if that expects one from a shard that may lose its tail, and does nothing if no leader comes. The test is `a_new_home_that_is_electing_a_leader_during_a_recovery_adopts_no_lost_seal`. Any other shard serves again only
through a recovery of its own, or through nodes that the plan took for lost, which the operator has promised to keep off.

**Tests.** CI runs both seeds. The others are `a_mover_must_start_again_if_a_recovery_may_have_lost_its_earlier_pieces`, `what_a_lost_seal_returned_is_refused_although_another_mover_has_repeated_the_first_step`
and `a_recovery_keeps_the_room_for_a_move_that_is_sealed`. The check of every loss in `lost_moves.rs` took either answer to a stale handover, and now demands the refusal.
