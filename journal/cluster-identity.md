# Cluster identity

**Decision.** A cluster has a random 128-bit id. The founder with the lowest node id draws it, once every other founder has said that its
folder is empty, and no node runs until all founders have it on disk. Folders record it and greetings name it. A node asks other nodes
which cluster they are of before it opens its store, so a foreign folder is refused without a write.

Founders have since stopped creating a cluster by themselves, and `--force-join` is gone: see [disk-identity.md](disk-identity.md).

## The problem

A cluster had only a name, and all that were started by hand were called "tagline". Raft compares terms and indexes, and those mean nothing
across clusters. All of 100 acknowledged records were lost in two ways. One node was started on the folder of an older
cluster with higher terms, and overwrote the other two. And three nodes whose disks had not been mounted created a new cluster, which then
overwrote the real disks as they came back one at a time.

## Where the id comes from

The options were weighed by reasoning. Only the last was built.

1. **A hash of the founders' list.** It needs no agreement, but both failures above use the same list twice.
2. **The operator makes one, and formats each folder with it,** as in Kafka. It is safe only while formatting is a separate step. Our `--create`
   stays on the command line, so an id beside it would create the same cluster again on empty folders. `--cluster-id` therefore means the
   opposite: never create.
3. **The first controller commits one on the control shard.** Raft would have to run before the id exists, among the very folders that are in
   doubt, and the data shards do not wait for the control shard.
4. **A hash of a random number from each founder.** No founder is special, but each needs a file for its number, and each must ask all others.
5. **The first founder draws it.** The manifest already has room for it, and only that founder asks everyone. The others ask eight.

Creating takes every founder, and not a majority: two nodes with empty folders must not create a cluster while the third, with the real disk,
is still booting. The cost is that a cluster cannot be created with a founder missing.

All founders format their folders before any of them runs. Otherwise "one node has the id, and two are empty" could be a creation that is half
done, or two lost disks. Now it can only be the second, and the empty nodes wait. Before, they followed the third node without a word, however
far behind it was. `--force-join` still does that, on request.

## What a node does when it is outvoted

It cannot know who is wrong: a stale folder beside a healthy majority looks just like the first real disk beside an accidental cluster. So it
writes nothing, and its message gives both readings. Exiting at once would be clearest for the first, and waiting for good would mend the
second with no restart. It waits for 10 s and then exits. Only running nodes count against it, so a stale folder that is itself still asking
cannot hold a healthy node up.

A node whose peers are silent starts, since `status` and `vouch` need it running. If it turns out to be foreign, it has recovered its own store
and written a checkpoint, and the greetings keep it from exchanging a single message with the others.

## What remains

- Without `--cluster-id`, founders that all have empty folders create a new cluster, which accepts writes. Nothing can [tell that from a first start](bugs/founders-on-empty-folders.md).
- A foreign folder that starts before its peers [is written to](bugs/foreign-folder.md).
- The simulator's network has no greetings, though it does model [which process is a node](bugs/replaced-node-comes-back.md). `controller/tests/startup.rs` runs the real decision under seeded crashes and stale answers instead.
