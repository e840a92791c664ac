# A repartitioning charges impressions twice

**Found by** a review of billing and its engine at release 0.6.0. Its cases are `repartition-during-archiving-charges-twice` and `takeover-in-a-repartition-charges-twice`.

**How it showed.** With no fault and the default `grace`, 44 to 65 of 6,800 impressions were charged again when their clicks were sent again. With one killed worker, about 140 of 2,000 were.

**Cause.** An impression that was clicked minutes after it came has an uncharged copy in a segment, and a charged one in the index. A move put archived entries into the index. Archiving went on meanwhile,
and could take the charged copy out of the index just before the uncharged one arrived. The next click trusted the index.

**Fix.** Each of these three would have been enough.

- No segment is made while a task moves state.
- A moved entry that is old goes to the archive's *inbox*, and never to the index (`state/src/block_store/archive/inbox.rs`). That needs format 23.
- Every charge is made behind `Join::is_charged`, which asks the remembered charges and does not trust the impression's mark. For an old impression it reads their archive too, wherever the impression is stored. That also protects the entries which 0.6.0 has moved.

**What was not done.** To write moved entries straight into segments would have the receiver stop committing until a segment is saved. To share the old segments among the new partitions would give each the directory of all.
The archive of charges is not read for a young impression, since every click would then wait for the log. A young impression's mark is set by every charge that counts for it.

**Test.** `billing/tests/model/moves.rs` uses ids again and checks every row, through random moves and crashes, and with a crash at each step of a move that begins at each step of writing a segment: about 1,100 runs, each against the model that a run without a move also meets.

Bugs were planted in the fixed code to check that. The random runs caught each of these: moved entries go to the index, a click skips the archive if the index has its id, and a move leaves out three archived entries.
Both tests caught the old bug, which is all three parts of the fix undone. Undoing the first or the third part, or both, changes no row while the inbox is there, so no test notices that.

**Cost.** Once a task has an archive, each event packs its id once more. A moved archive still takes about eight bytes of memory for each entry, until its blocks are archived again.
