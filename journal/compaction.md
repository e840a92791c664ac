# Compacted topics

**The cleaner copies survivors into a second tag, and the shard's state points at that copy.** One command changes the pointer and trims. After a hundred overwrites, with nodes killed and paused
and a partition moved, a topic settled at 1.5 to 2.5 times its live size, and 1,500 fresh simulator seeds lost no record.

## The problem

Connect, MirrorMaker 2 and stateful Streams applications all stopped at "cleanup.policy can only be delete". Accepting the setting and removing nothing would have started them, and then filled the disks.
Kafka rewrites its segments. Here a replica takes a hole in a tag's offsets for damage, and replicas repair each other by copying slices, so nothing can be removed from the middle of a tag.

## Options

Only the last was built. The others were rejected on paper.

| option | why not |
| --- | --- |
| Each replica cleans its own store | Replicas would differ, and repair could not tell cleaning from loss. |
| A copy, and a manifest in a third tag | It needs no new command, but the manifest and the trim are two steps. After a move, two shards can each write a manifest, and a deposed cleaner can trim a copy that came into use just after it looked. |
| A copy, and a pointer in the tag's state | Chosen. The shard compares the old pointer, the holds and the catalog's version when it applies the command, and holds the copy itself. The pointer goes along with moves and backups, and every `Describe` has it. |

Survivors pass through Raft again at each pass. At the default ratio a pass writes at most twice the new bytes that set it off.

## Choices within it

- **Two tags in turn.** Trims remove only a prefix, so the remains of an interrupted pass must not lie behind the copy that is in use.
- **Survivors share batches.** Kafka keeps each batch's 61-byte header. After random overwrites most batches have one survivor, so that header would outweigh a small record. Only records of one codec share a batch.
- **Each chunk lists the slices that it stands for,** at about ten bytes each. A job then gets survivors at their old positions, with their old logged times, merged with its other inputs. A task has one cursor for each shard,
  so delivering survivors first would have let a crash skip another input's records.
- **No dependence on the worker's catalog.** A task looks for survivors only when a read fails as trimmed. It then reads each tag from a stamp that it was told, so a pass in between fails the read again. A read from "the earliest slice" would have skipped silently.
- **Retention searches no compacted partition.** A search passes over compacted slices, and a trim up to what it found would have ended all survivors. Such a partition is trimmed by age alone, and the cleaner sees to its size.
  That is why `retention.topic.bytes` is refused for it.
- **Whole keys, not hashes,** so no collision can delete a record.

## Measurements

`tests/cases/compacted-topic-stays-small`, on a debug build and an overloaded machine. Sizes are what the log retains, over the size of one write of every key.

| live size | settled | after a restore | after five more overwrites | peak |
| --- | --- | --- | --- | --- |
| 1.1 MB | 1.52 | 1.02 | 1.06 | 13.7 |
| 30 MB | 2.28 | 1.00 | 2.24 | 6.8 |
| 30 MB | 2.51 | 1.47 | 1.00 | 9.4 |

The peaks are well over three times. The last second is never compacted, rounds are a second apart, and nothing is compacted during an election, while these producers overwrite the topic about once a second or faster.

A node's files lag behind the log, because the store reuses segments and waits before it rewrites. In the last run they took 536 MB when the writes ended, 335 MB after 40 s, and 112 MB after 140 s.
Of those, 67 MB were the two open segments that any node has.

## What went wrong

A reader that a pass overtook got some slices twice: it went on from the new trim point, which could lie before what it had read. Tasks skip those by their offsets, but `stream read` would have printed them.
The simulator found it in half of its first 60 seeds.

## What is left

- [A review](reviews/compaction-and-sinks.md) tried a `recover` that loses records, and survivors that every replica has lost. New jobs and sinks cannot pass such a loss.
- A task that is taken over among survivors reads the copy from its start again, and drops what it has had.
- A pass holds 128 MiB of keys. A partition with many millions of new keys needs many passes, and each writes all survivors.
