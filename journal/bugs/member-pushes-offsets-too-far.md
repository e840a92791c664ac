# A member can push a tag's offsets past 2^60, and then no replica loads its checkpoint (open)

A handover or a checkpoint with such an offset is refused as damaged, but a write that leads to one is not. It takes a forged handover or forged counts, so on a secured cluster it takes a member's
certificate, whose holder can delete every stream anyway. No fix was tried. Refusing the write would add a lookup for each slice.

**Test.** `known_issue_a_write_after_a_forged_handover_leaves_a_state_that_no_replica_loads` in `log/src/shard/tags.rs`.
