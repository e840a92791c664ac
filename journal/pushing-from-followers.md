# Who pushes the shuffle: the leader, or a follower

A leader knows of a commit one round trip after it sent the entry. In a group of three, a follower could know half a round trip sooner:
once it has synced the entry, and has heard that the leader has too. The design expected that to save a millisecond.

## Where it can help

Only on the shuffle. A task beside its leader reads its input over loopback, and must send its marker to that leader anyway. Kafka
consumers go to the leader unless they are told their rack.

There are two ways to let the follower know. The leader can sync before it sends, which makes all three appends slower by an fsync to make
one hop faster. Or it can send a second message when its own fsync ends. The second was built, for one follower of each shard, from which
the ledgers then read: commit `bd42ed9`. The next commit removes it.

## The race

2,000,000 events/s and 400 tasks on 56 machines of 2 cores, with that one change to `011589c`. Runs of 14 s, in turn.

| pushed by | p50 ms | p99 ms | TCP segments a second on a machine | join's marker to ledger's, ms |
| --- | --- | --- | --- | --- |
| **leaders** | 20.5, 18.4, 20.2 | 79, 60, 61 | 24,900 to 25,900 | 4.4, 4.1, 4.7 |
| followers | 21.4, 22.1, 22.4 | 62, 61, 82 | 26,800 to 27,100 | 4.8, 5.1, 4.8 |

One earlier pair on 19 machines gave 17.0 against 20.1.

**Followers lose, even on the hop that they were to shorten.** We see two reasons, and did not tell them apart. A leader commits with the
faster of two followers, and a reader of one follower has no such choice, on machines that differ by a factor of two. And the extra
message makes every machine busier. It also rules out [sending to one follower at once](thrift.md), which did win.

Followers still serve replays and standbys, where nobody counts milliseconds.
