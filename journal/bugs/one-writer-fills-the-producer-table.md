# One user could fill a shard's producer table, and shut all other new producers out

**How it showed.** In `one-writer-fills-the-producer-table`, three requests with invented ids were enough.

**Cause.** The table had one limit for everybody.

**Fix.** It counts producers and pairs for each [owner](borrowed-producer-id-drops-records.md). An owner may take more while its own use plus twice the total is under three times the limit.
One that is alone gets the whole limit, as before. The next then still gets a third of it. None can take the last room from one that has less.

**Tests.** `one_owner_can_neither_use_the_ids_of_another_nor_take_its_room`, and the case.

**Cost.** With several users the table, and so a checkpoint, can be half as large again.

**What remains.** A user who fills the table has the idle producers of others forgotten, and can hold up a move of the partitions that it writes.
A move must carry its producers in one message, so it waits for as long as too many keep writing. `known_issue_a_crowd_of_producers_that_keeps_writing_holds_up_a_move`,
in `crates/log/src/shard/producers/tests.rs`, shows that. A handover in several messages has not been tried.
