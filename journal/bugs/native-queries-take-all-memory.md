# Searches that came faster than the disk answered them took all of a node's memory

**How it showed.** In `native-queries-take-all-memory`, one user asked where an offset was, again and again, while the node's disk answered no reads. After two million queries the node held 1 GiB, and was still growing.

**Cause.** A leader limits the calls that wait for a commit. But a search goes on to the store after its commit, and nothing limited the store's queue.
Also, an entry's buffer was sized for its queries too, which are not written to it, while the log's memory is limited by the length of its entries. That leaked 64 bytes for each query.

**Fix.** While 4,096 reads are under way, a connection may have only 16 searches among them, and must ask again for others. An entry that fills under half of its buffer is copied out. The node's memory now levels off.

**Test.** The case, which CI runs. With `CALLS=SYNCS` it hangs the syncs instead, where the limit on calls already held the node to 208 MiB over 75 million queries.

**Cost.** Entries that are mostly queries are copied once more.
