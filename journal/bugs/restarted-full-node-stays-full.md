# A follower that was restarted on a disk with no room never made room

**How it showed.** In the case `restarted-full-node-stays-full`, the node kept a deleted stream's files and stayed out of sync.

**Cause.** A follower that cannot store entries asks its leader for the trims, but it did so only after a write had been refused. A store that has no room for the
first cut after opening tries no write at all.

**Fix.** Such a store counts as stuck too (`Store::is_stuck`).

**Test.** `a_store_that_opens_without_room_for_its_first_cut_says_that_it_is_stuck`, in `crates/store/tests/store/space.rs`.

**Cost.** None is known.

**What remains.** Only files that are wholly dead are freed, since a rewrite needs room. A follower now [keeps that room](full-follower-cannot-make-room.md), unless another program takes it.
