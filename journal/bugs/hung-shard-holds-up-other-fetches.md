# Fetches from a shard that hung held up the consumers of sound shards

**How it showed.** In the case `hung-shard-holds-up-other-fetches`, the disks of a shard's two followers hung while 200 consumers fetched its history. A fetch of history from another shard of the same node took 29 s, until those consumers gave up.

**Cause.** The [turns to read from the log](one-reader-takes-all-memory.md) are shared by all shards. Eight large fetches take all of them, and each kept its turn for the 3 s that a read may take.

**Fix.** A node notes the shards on which a read has failed. A fetch that wants one of those gives its turn back, and first asks the shard where its offset is. If there is no answer, those partitions get `NOT_LEADER_OR_FOLLOWER` as before. An answer clears the note.

**Test.** The case, which now takes about 2 s. It depends on real time, so CI does not run it.

**Cost.** After a failed read, the next fetch of that shard's history asks one more question.

**What remains.** The fetches that have their turns when a shard begins to hang keep them for about 3 s. A shard that answers the question but then does not deliver its records, as when the node's own disk hangs on reads, can still hold the turns. That was not tried.
