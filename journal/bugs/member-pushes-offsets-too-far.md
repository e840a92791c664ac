# A member could push a tag's offsets past 2^60, and then no replica loaded its checkpoint

**How it showed.** It was found by reading, and has no case. It takes a forged handover or forged counts, so on a secured cluster it takes a member's certificate.

**Cause.** A handover or a checkpoint with such an offset is refused as damaged, but a write that led to one was not.

**Fix.** A tag whose offset or size has reached 2^59 takes no more writes. One entry cannot add as much again.

**Test.** `a_write_after_a_forged_handover_leaves_a_state_that_replicas_load` in `crates/log/src/shard/tags.rs`.

**Cost.** One more lookup for each tag that an entry writes, and one more kind of refusal in the protocol.
