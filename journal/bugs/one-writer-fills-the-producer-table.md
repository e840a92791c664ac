# One user could fill a shard's producer table, and shut all other new producers out

**How it showed.** In `one-writer-fills-the-producer-table`, three requests with invented ids were enough.

**Cause.** The table had one limit for everybody.

**Fix.** It counts producers and pairs for each [owner](borrowed-producer-id-drops-records.md). An owner may take more while its own use plus twice the total is under three times the limit.
One that is alone gets the whole limit, as before. The next then still gets a third of it. None can take the last room from one that has less.

**Tests.** `one_owner_can_neither_use_the_ids_of_another_nor_take_its_room`, and the case.

**Cost.** With several users the table, and so a checkpoint, can be half as large again.

## A crowd held up a move

**How it showed.** While 14,000 producers kept writing to 64 partitions, the seal of a move of those partitions was answered with "busy" for ever. One user can invent that many.
For a single partition about 100,000 were enough, far fewer than the 800,000 pairs that the documents gave.

**Cause.** A handover was one message, so a move waited until the summaries of its producers took under 4 MiB. Up to 20,000 full windows went besides. Those were limited by their number and not
by their size, which had grown with their checksums to over 350 bytes at most. With the most tags that a move may have, a handover could then exceed the 15.75 MiB of a request.
That was found by arithmetic, and not seen. Its partitions would have stayed sealed, with nobody able to adopt them.

**Fix.** The producers go in pieces of at most 4 MiB as they are encoded, in order of owner and id. The first seal freezes the partitions as before. If its handover is not the last, it names the
producer that the next begins with, and the mover asks for that (`Command::SealRest`) once the piece has been adopted. Writers and tags come only with the last piece, so no partition opens before
all its producers are known. The new home applies a piece only to tags that it still awaits, so a late one changes nothing. Each piece carries the bounds on what the old home has forgotten, which covers
a producer that is forgotten between two pieces. Neither shard keeps any state about pieces: a new controller starts from the first.

A move no longer waits for producers or has any forgotten, so that mechanism is gone. Every active producer now takes its offsets along, unless they alone would fill a piece.

Refusing new producers once a partition has as many as one message can carry was rejected. It would refuse a fleet that the table is promised to hold, and a move can have any set of partitions.

**Tests.** `crates/log/src/shard/producers/tests/moves.rs`, whose first test takes the place of the expected failure and of two tests of the single message.
`a_partition_moves_with_more_producers_than_one_message_can_carry`, in `crates/sim/tests/simulator/moves.rs`, goes through the client.

**Cost.** The format has a new command and a new field in a handover. Partitions stay sealed for two more commits with each further piece. A table that is full of pairs takes ten pieces or more,
and the full windows of 200,000 active pairs can add as many again. That could [outlast the mover's patience](slow-handover-starts-again-for-ever.md).

## A move overfilled the table

**How it showed.** One user filled the tables of two shards, and an operator moved that user's partitions from one to the other. Every user's new producers were then refused there,
for as long as the first user kept its producers busy.

**Cause.** The new home takes in all the producers of a move, since it may forget none. They all counted towards the total, and at one and a half times the limit nobody had room.

**Fix.** What arrives while its owner has no room is noted as that owner's excess. It counts against that owner alone, and is the first to be written off when its producers are forgotten.
So the others have exactly the room that they would have had if the owner had filled its share directly. Refusing the move was rejected, because the user could then stop an operator from draining a shard.

**Tests.** `a_move_that_brings_more_producers_than_the_new_home_would_have_let_in_shuts_no_other_user_out` takes the place of the expected failure, and the test after it does the same for pairs.

**Cost.** A checkpoint has a new field, which is part of format 18. As before, a table and its checkpoints are larger by what moves have brought beyond the limit. Other users can now add their shares to that.

## One user's crowd had the idle producers of others forgotten

**Cause.** A crowded table forgot the idlest producers, whoever owned them. A forgotten producer needs a new epoch, and one that sends old timestamps must be restarted.

**Fix.** No producer is forgotten while its owner has at most an equal share of the 60% that a sweep aims for. If the table is fuller than that, some owner has more than its share, so room can still be made.
An owner that has more can lose idle producers, down to its share, even if another user caused the crowding. So can one that is nearly out of room,
since its idle producers would otherwise keep its new ones out for good.

**Tests.** `a_user_who_fills_the_table_has_only_its_own_idle_producers_forgotten`, and the one after it.

**Cost.** None for a cluster with one user. With several, a large user's idle producers go before a small user's that have been idle for longer.
