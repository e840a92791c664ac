# librdkafka's DeleteRecords kept failing after a change of leader

**Found by** an independent test of clients on 2027-01-09, by a model that had not written the code. Its case is `delete-records-fails-after-a-move`.

**How it showed.** After a move, an admin client got `NOT_LEADER_FOR_PARTITION` for as long as it tried. The last release had served it.

**Cause.** [An earlier fix](moved-partition-forgets-its-first-offset.md) left deletions to the leader, and librdkafka does not refresh its metadata at that error.

**Fix.** Any node deletes again. One that does not lead waits for two of the periods at which a leader's cache asks for its partitions' starts, and then answers.
A leader whose own question takes over a second can still serve the records until it has the answer.

**Test.** `records_that_are_deleted_at_a_follower_are_gone_from_the_leaders_cache`.
