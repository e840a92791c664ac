# A follower that had filled to the brim could not free the room of deleted streams

**How it showed.** In the case `full-follower-cannot-make-room`, three quarters of the streams were deleted, and the node with the small disk stayed full and out of sync.

**Cause.** Streams that are written side by side share files, so freeing some means rewriting the rest, and the follower had no byte left to write to.

**Fix.** A follower is [left behind](follower-ignores-its-quota.md) while it still has room for rewrites. One that commits need [puts off its copy](full-follower-is-needed.md).

**Test.** `a_follower_that_no_commit_needs_keeps_its_reserve_and_catches_up_after_a_partial_trim`, in `crates/sim/tests/simulator/full_disks.rs`.

**Cost.** That of the fix above.

**Another program.** If one took the disk's last byte, only files that were wholly dead could be freed (N59). [A ballast file](../ballast.md) cures that.
The test is `a_node_whose_last_byte_another_program_took_frees_a_partial_trim`, in the same file.
