# Healing waited for a spare that had no room

**Found by** the independent test of the log on 2027-01-08. Its case is `healing-waits-for-a-full-spare`.

**How it showed.** A shard stayed at two copies with no warning, although another spare had room.

**Cause.** The controller knew nothing of room, and replaced only a dead newcomer.

**Fix.** From format 21 on, a heartbeat says that a copy has stalled. That newcomer gives way to another spare. For an hour it is only a last resort, since giving up the copy frees its room and balancing would choose it again.

**Test.** `a_spare_that_runs_out_of_room_gives_way_to_another_and_is_not_tried_again_at_once`.

**What remains.** A replica that is added by raising `--replicas` still waits for room where it is.
