# Backups

**Decision.** A backup copies the log's own contents: each shard's state as it passes one stamp, and the slices that this state retains. While the shards pass that
stamp, everything but the data path waits, which takes four commits. Trims then follow the copy under a lease. A restore puts the same shards on new nodes, offline.
What settled it: of the nine ways in which a change on one shard can cause one on another, a stamp alone orders only two.

## The problem

The only backup was to stop every node and copy its folder. That copy had three replicas of everything, could go back only onto the same nodes, and kept the cluster's id.

The design said that every position is a consistent cut, for free. We checked that by listing each way in which a change on one shard can cause one on another:

| cause | effect | does a stamp carry it? | if the effect were in a backup without its cause |
| --- | --- | --- | --- |
| a slice that a task read, also when it reads ahead | its marker | yes, by `Append::after` | |
| an admission or a seal | the join or the adoption | yes | |
| a marker | a trim or a raised hold on another shard | **no** | The restored task needs what is gone. |
| an assignment in the catalog | a fence | **no** | The fence has a claim that the catalog has not given. |
| a move in the catalog | its seal | **no** | Nobody finishes the move, and its partition waits for ever. |
| an adoption | the end of the move in the catalog | **no** | The catalog names a home that has nothing. |
| a new stream or job in the catalog | its first records | **no** | Its space is given out again, with records in it. |
| a deletion in the catalog | the retirement of its tags | **no** | A live stream is retired. |
| a row that a Kafka consumer read | the offset that it commits | **no** | The consumer skips rows that are made again. |

So a position cuts only the data path. Besides, fences, offsets and producers' sequence numbers exist only as of now, so a shard must save them at the cut.

## Options for the cut

These were weighed by argument. The first is the simulator's planted bug, and only the last was built.

1. **A stamp in the future, and nothing else.** It is wrong in the ways above whenever one shard passes the stamp a few milliseconds before another.
2. **Carry stamps along every cause.** Beats, trims and holds could. A Kafka client's cannot, and each later feature would have to remember to.
3. **Pause everything for a moment.** That is right for every cause, but the pause is the slowest shard's two commits, or a timeout if one fails.
4. **Pass the cut early when a doubtful command comes,** as Chandy and Lamport's markers do. Every shard must be doing that before any has passed, and doing it is what makes one pass.
5. **Repair at restore time:** clamp offsets, lower holds, roll the catalog back. The backup would have to understand everything that is built on the log.
6. **Have only the doubtful commands wait.** Chosen. They are off the data path and are retried anyway. The rule lists what may go on, so a new command is safe without a thought.

The shards are *prepared*, told the cut, advanced past it, and resumed, each round after all have answered the last. A command that had to wait is then either before
any shard's passing or after all of them, in real time. No clock is trusted: a shard that has come too close to the stamp refuses it, and the backup tries again further ahead.
A shard passes the cut 17 ms of stamps early, so that no run of records straddles it. Stamps jump 100 ms ahead, and an election can move them by two seconds.

The saved state is not replicated. It would double every checkpoint, and its hash maps encode differently on each replica, which would break their digests. If all replicas
restart in the few milliseconds before it is fetched, the backup takes a new cut.

## Keeping trims behind the copy

Holds would have been the obvious means, but they never lapse, they travel with moves, and a trim that a hold has stopped is forgotten. So a shard has a lease for each backup, and remembers
the trims that it puts off. Deletions are not put off, since they are how a full disk is freed. The backup then takes a new cut and goes on from what it has, which is
also its remedy for every other mishap, and the same code as an incremental backup.

At first (`7d4b9c8`) a tag was released only once it was wholly copied. Every node then grows by all of its input for as long as that takes, and writes to new files where it was reusing old ones.
Now (`00bc5e2`) trims follow the copy, and the next page is always of the tags that would be trimmed soonest. A copy that is faster than the input puts off no trim for long. That rests on the
argument and on a scripted scenario: the runs below were too noisy to show a gain.

The pace is that of [copying a shard](copy-pacing.md), with a floor of an eighth of the limit. Without one, a busy cluster would slow the backup to a sixty-fourth, and its disks would fill.

## The files

Each backup is a folder of its own, with hard links to the files that it shares with the last. A shared pool of files would need a collector, and deleting a backup could then
harm another. A file holds one stream or job on one shard, so its contents expire together. The first slice that an increment reads of each tag is the last that it already has. If they differ, the
cluster's folders were rolled back in between, and that shard is copied afresh. Shared files are read before they are linked, or one bad block would spoil every later backup without a word.

## Porting it

This design was built and measured once before, and set aside with other features (`4107e49`). The log has since gained expiries and accepted losses.

- An expiry names the offsets that it removes, so it cannot be made in part. Nor can it be made later, since the retention may have been raised by then.
  One that would outrun a backup is left out, and retention sends it again.
- The check for holes passes over records that an operator has given up, and over the gaps of earlier restores.

The restore was written afresh: see [restores.md](restores.md).

## What it costs

These figures are from the earlier build, and were not measured again. They are of `bench/billing --rate 1000000 --seconds 90`, with 400 tasks and an attribution of 20 or 30 s. The 32 cores and the disk were shared with builds and other tests, at a load average of 25 to 77, so
**these times prove little**. The target is at most a fifth more p99.

| commit | cluster on | copied | p99 before, ms | p99 during, ms | |
| --- | --- | --- | --- | --- | --- |
| `7141677` | disk | 1.9 GiB in 39 s | 332 | 1,589 | Others wrote 350 MB/s to that disk until the backup's 15th second, and a window closed in that time. The p99 of a second was 63 to 270 ms after that. |
| `7141677` | memory | 2.2 GiB in 19 s | 53 | 40 | |
| `7141677` | disk | 2.3 GiB in over 49 s | 99 | 227 | A window closed during the backup, and none before it. |
| `d551704` | disk | 2.0 GiB in 22 s | 81 | 100 | |
| `d551704` | memory | 1.5 GiB in 49 s | 268 | 717 | The same, and the machine was short of cores before the backup began. |

Two of these runs went on to the restore, which took 13 and 16 s for three nodes. In each, 54 to 56 million events were sent again, and all 1,800,000 clicks had the right outcome once. The three others
stopped before that, because a backup outlasted the load. A saturated disk may be made worse by a backup's reads even at the floor's rate; the first run cannot tell.

## What the tests found

`simulate backup` takes about seven backups a seed under all faults and moves, with a link that delays one node's rounds, and restores one. 600 seeds took 4,433 backups, interrupted 1,697 more, and found no fault.
With the wait taken out, it finds a consumer's offset committed for rows that the backup lacks.

## What is left

- A Kafka client that produces because of what it has read is on the data path. Its record can be in a backup without its cause, if both fall within the cut's few milliseconds.
- Rows after the cut are made again in whatever order the shuffle then gives, so a consumer that had them must undo or skip them.
- One process copies everything, with one thread and a sync for each MiB. A killed backup's files are not used by the next.
- No test cuts the power of a real restore. Its notes are checked by killing the command, and its folders by a simulated power cut.
