# A move that spanned a recovery was reported as done, but never arrived

**Found by** a sweep of `simulate backup` on 2027-01-09. Seeds 38945176355016 and 38945176355110 failed at a164a016.

**How it showed.** In the first, a partition had no home, and its job stalled. In the second, a task failed because its tags could not be written.

**Cause.** A recovery that may lose a shard's tail makes other shards forget which arrivals they await from it, so that they adopt nothing from a lost seal.
A mover had been told that its move was expected before the recovery, and sealed after it. The new home ignored the handover, and answered that it was done.

**Fix.** From format 21 on, a shard refuses a handover of which it knows nothing, and the mover starts again with the first step.

**What remains.** Until it has, which takes two commits, a moved task can be fenced on its new home and fail once.
A review by reading found three more gaps. Only a handover's last piece is checked, so its producers are dropped if another mover repeats the first step between two pieces.
After such a repeat, a handover from a lost seal is accepted too. And the repeated first step can be refused for want of room, although the move is sealed.
The review also found the changed check in `lost_moves.rs` too loose, since it takes either answer to a stale handover. It should work out the exact one.

**Test.** CI runs both seeds.
