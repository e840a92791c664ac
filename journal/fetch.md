# Serving fetches

## The problem

Kafka consumers poll, by offset, naming every partition each time. The log pushes, by stamp. A query to the log costs a commit, so
turning each fetch into "where is this offset?" and a read would add a commit to every click's path.

## The options

1. **Ask the log for each fetch.** No state, but see above, and nothing to wake a long poll.
2. **A log read for each connection and partition.** One mechanism for old and new data. But memory is a window for each partition
   of each consumer, and a consumer that is behind does not learn the end.
3. **A shared tail for each partition that is being fetched**, fed by one read for each shard, and option 1 for older offsets.

Only the third was built. A record sent to an idle three-node cluster on one machine reached a waiting consumer in 1.4 ms at the
median and 9.3 ms at p99. One consumer read history at 167 MB/s, a MiB a fetch, counting its own decoding. (All figures here were
taken while the machine was busy with other work, at several times as many runnable threads as cores.)

## Wrong guess: sessions are not worth having

The first version declined fetch sessions, reckoning that an idle partition costs only a look-up. A profile under the billing load
put the work done for each named partition among the door's largest costs. The door's CPU time for a fetch in which
one partition has news:

| partitions | without a session | with one |
| --- | --- | --- |
| 1 | 16 µs | 21 µs |
| 133 | 44 µs | 18 µs |
| 3,000 | 1,083 µs | 127 µs |

A session belongs to its connection, so there is no cache to size or evict. Each partition is still looked at for each fetch; keeping
a list of those with news would remove that too, and has not been needed. A client that opens no session pays the first column.

Equal shares of memory for the tails were wrong too: with thousands of idle partitions, a share is smaller than one ordinary batch,
and every read would have gone the slow way. Busy tails now use what idle ones leave.

## What a deposed leader may say

Its data is committed, and so is right. Only a claim of absence can be wrong: a false `OFFSET_OUT_OF_RANGE` makes a consumer reset
its position, and a false "nothing new" ends `kcat -e` early. Both are confirmed by a query first. That costs a commit for each poll
that times out, and nothing on the path of a record. The high watermark beside data is not confirmed, since that would be option 1.

## Naming leaders

A client that is sent to a frozen node waits out its request timeout, 30 s by default, while one that is told "no leader" asks again
at once. So metadata names a leader only if it proved itself by a commit within half a second. On review that rule had a hole: where
every commit is slower, no client would ever hear of a leader. A late proof is now kept for two seconds.
