# Healing after the loss of a rack filled the survivors' disks, and then not even a deletion worked

**How it showed.** In the case `healing-fills-every-disk`, six nodes were 72% full when a rack was lost. The others copied its replicas to their last byte, and `stream delete` failed even with all nodes back.

**Cause.** A replica copied a snapshot's slices whatever its node's room.

**Fix.** A new replica stops copying while its node still has room for producers, and goes on when trims have made more (`has_room_to_catch_up` in `node/src/replica/disk_full/admission.rs`). A voter may use a part of the reserve.

**Test.** `a_new_replica_copies_nothing_that_would_get_the_producers_of_its_node_refused`, in `crates/sim/tests/simulator/full_disks.rs`.

**Cost.** Where the survivors have no room, a shard stays a replica short until there is some.
