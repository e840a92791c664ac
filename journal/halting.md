# A replica that cannot decode an entry halts, and replicas compare digests

Each entry carries its leader's checksum. A replica that cannot decode a committed entry stops applying and serving, stays in Raft as a
follower, and goes on from the state of any peer that is past the entry. If there is none, an operator has a *skip* committed to the log.
Every 10 s of activity the replicas compare digests of their state, and one that is outvoted is deleted and copied anew.

## The problem

A replica used to log an error and pass over such an entry, so as [not to crash at every start](limits.md#a-forged-entry-crashed-its-replicas).
It then went on serving with other offsets and fences than its peers, and nothing would ever have shown that. This was found by reading. The
likely causes are bad memory and bugs, since the wire and the disk have checksums.

## Noticing a bad entry

Most flipped bits land in a payload, and such an entry still decodes. Only a checksum sees them.

| option | verdict |
| --- | --- |
| A running checksum of all entries, as part of the digest | The wrong bytes are served until the next comparison, and the cure is a whole new copy. |
| **The leader's checksum in each entry, checked before it is applied** | Chosen. Nothing wrong is ever applied. |

CRC-32C took 10 ns for 200 bytes, 1.2 µs for 64 KiB in the cache and 2.7 µs from memory, on a busy machine. That is 2 to 4% of a core for each
GB/s. A follower pays it once and a leader twice.

## Mending

| option | verdict |
| --- | --- |
| Cut the log before the entry, as after damage to the disk | The leader sends its own copy again, which may be the bad one. |
| Delete the replica and copy it anew | Simplest. But if two of three halt, it throws away two good copies of all earlier data, and it waits for both peers before it votes. Used only for a replica that has diverged, whose slices cannot be trusted. |
| Raft's own request for a snapshot | It refuses entries meanwhile and drops the log, and only a leader answers. The one replica that can decode the entry may have the shortest log, and then nobody leads. |
| **Take any peer's state, copy the missing slices, and keep the log** | Chosen. The replica votes and acknowledges throughout. |

## Skipping

A note on each node's disk, or a list in the topology, would not be ordered against a replica that comes back and mends the others. The
topology also comes from shard 0, which may be the one that has stopped. So the skip is an entry: the order lets a halted replica campaign,
and that one appends it. A replica that meets the skip having applied its entry has diverged. One that has the skip in its log takes no state
from a peer that applied the entry, so that somebody is always left to go on. A test brings such a peer back at each of 70 moments around the skip,
and all three replicas end up alike in each.

## The digest

| option | cost | verdict |
| --- | --- | --- |
| A sum of hashes, updated with each change | Two hashes for each slice, and code at every place that changes the state. Not built. | It cannot see damage to state that is not touched. |
| A hash of a whole checkpoint | Encoding alone takes 35 ms at 250,000 tags | Hash maps are encoded in an order that differs between replicas. |
| **A walk through serde that takes one share of each large map** | 0.07 ms at 1,000 tags, 7.5 ms at 250,000; nothing for each entry | Chosen. A new field is covered with no new code. |

Those are medians of 31, with cold caches. The price is time to notice: up to 64 comparisons for one bad tag among 250,000. Shares go by
the number of entries in a map, not their size, so a few thousand producers that each write many partitions are hashed whole; that was not measured. The
leader's entry fixes the index, and it appends one only if something has happened, so an idle shard sends nothing more.

## What went wrong, and what is left

The test that forges entries first failed with replicas that differed. The guess was an entry that had lost its data, and passed for the
empty one that begins a term. That gap was real and is closed, but it was not the cause: the test had also forged the state that a peer sent, and the
digest had caught that. States and copied slices have no checksum from end to end. A wrong state shows in a later digest, and a wrong slice does not. Copied pages have since been given [one for most of their way](bugs/copied-slice-changes-unnoticed.md).

A test with bad entries, power cuts and lost messages at random found a shard that stood still although one replica had a good copy. That one had
restarted, and did not know that the entry had committed. The halted ones told it their commit index, but its log was too short to match that.
They now name the entry itself.

A replica that is copied from a diverged peer before that one is found out makes the wrong state a majority. And a halted replica cannot take
part in a skip once it has copied slices from a peer that applied the entry, since the store cannot take them back.
