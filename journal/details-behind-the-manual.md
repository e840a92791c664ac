# Details behind the manual

The manual gives each rule and what a user should do about it. This page has the thresholds and mechanisms behind those rules, for those who change Tagline or trace a fault. They describe format 22.

## Failures

See [docs/operations/failures.md](../docs/operations/failures.md).

Replace a disk that keeps failing reads in the same way. Until you do, its node tries an unreadable page again for 30 s, and then repairs it from its peers. It keeps the page until it has a copy, so nothing is lost if reads fail on every replica and later succeed. A node that can read nothing exits, and one that cannot read its latest writes does not start. Files from different moments that are mixed in one directory count as damage.

### How a replica is copied

A new replica, or one that is far behind, takes its shard's state and follows new entries at once. It copies the older records beside them, with the capacity that the live load leaves: the copy backs off
when commits on its node or its source take a tenth longer than without it. So a copy takes longer in a busier cluster, and ends however fast the shard grows. A restart does not begin it again.
While fewer than a majority of the voters are whole and in reach, the copy runs at full speed. A new replica stops copying before its disk is so full that a job would give up state.

Until it has every retained record, the replica is `catching up`, and serves no readers. A new one has no vote until then. One that already votes counts towards no commit, unless the other voters fail to commit for 200 to 400 ms.
If its node has restarted, it stays out of elections too, unless the shard has had no leader for 400 ms.
A voter that has missed little copies up to 128 MiB at full speed.

### Workers and tasks

| Failure | What Tagline does | What to do |
| --- | --- | --- |
| A worker freezes or is partitioned. | Its tasks move after a third of a second. That timeout grows by up to 0.4 s beyond 500 workers. During an overload it grows to 8 s, and falls back within a minute. | Start another. |
| A worker is often paused, as by a CPU quota, swapping or a starved host: for a quarter of the time, in pauses of 25 ms or more, and five times as much as most others. Or it freezes and returns twice within 30 s, and no other does. | Its tasks move within two seconds, or once their state has been loaded elsewhere if they have no standby. They return after it has been well for 10 s, and three times as long with each relapse, up to 14 minutes. At most a quarter of the workers are relieved, and none if most are as slow. | Give it more CPU or memory, or `tagline drain` it. |
| A worker cannot reach a live node by any route. | After about 4 s its tasks move to workers that reach every node, if there are any. It gets tasks again once it reaches that node. | Repair the network. |
| A task hangs. | If a task spends over a second in one step without emitting anything or working through a queue, the tasks on its thread are replaced, and the thread is abandoned. A task that hangs again gets a thread of its own, and is retried after 4, 16, 64 s and so on. If most workers hang at once, nothing moves for a minute. | If the job stalls, fix its code and upgrade it. Restart the worker at some point, because an abandoned thread keeps its memory. |
| A task makes no progress for a minute, on its input or on restoring its state, or spends a minute in one step. | It is replaced, and each successor that gets no further is given longer. While a shard has no leader, a task that is still responsive is left alone. | If that does not help, look for a full disk. |

### Log nodes and their disks

| Failure | What Tagline does | What to do |
| --- | --- | --- |
| A node stalls repeatedly, without restarting. | From the second stall, its shards wait 4 s before they transfer leadership back, and then 8, 16 and 32 s. `tagline wait` waits as long. A restart, or 30 s without trouble, resets that. | Find out why it stalls. |
| A node is degraded: its syncs take over 8 ms or it loses over 0.5% of its packets, and that is three times worse than most of its peers. | It gives up leadership within about a second, and `status` says why. Slow syncs must last for 5 s unless they are also three times the slowest that any healthy peer has lately had. Tasks leave the workers on its machine, after 15 s if the disk is the cause. Whatever the symptom, everything returns once it has been healthy for 10 s, times three for each relapse, up to 810 s. Nothing moves if most nodes are as bad, or while the node writes 64 MiB/s or more, since it is then only busy. | Check its disk or network, or `tagline drain` it. |
| A node is often paused, by the same measure as a worker. Its own work does not count as a pause. For nodes and workers alike, nor does any wait on a full machine of one or two cores. | It gives up leadership within two seconds, however busy it is, and tasks leave its machine. They return as a worker's do. | Give it more CPU or memory, or `tagline drain` it. |
| A virtual machine's host withholds 10 points more of the CPU time than its peers' hosts do. For two seconds, its node's syncs are slow as above, or its commits take over 100 ms and three times its peers'. If the host withholds 45% for ten seconds, 6 ms and twice its peers' suffice. | It gives up leadership, and tasks leave its machine. It does not count as healthy while the host withholds 30%. At most a quarter of the nodes that it and its peers hear do so. | Look at `steal` in `top`, and `tagline drain` the machine if that stays high. |
| A node's network is slow for any reason, such as a full link, a queue or distance. On most of its links, even the quickest round trips take 25 ms, and three times as long as most of its peers'. | It gives up leadership within two seconds, or seven if it writes 64 MiB/s or more, and tasks leave its machine. They return as after pauses. Nothing moves if half of its peers are degraded already. | Check its network, unless it is meant to be far away. |
| One node's disk is full. | It transfers leadership to replicas that have free space, until it has some again. | [Free some space](../docs/operations/retention.md#when-a-disk-is-full). |
| Both copies of a node's manifest are damaged. | It renames its files to `*.aside`, copies its shards from its peers, and deletes those files once the peers are known to have everything. | Nothing is needed, if it is started with `--create` or `--join`. |
| A replica cannot decode an entry, or its state [differs from the majority's](../docs/guarantees.md#when-a-replica-is-wrong). | It halts, and is repaired from its peers. Its node logs `this replica has stopped serving`. `status` shows a warning meanwhile, and a note afterwards. If replicas differ and no majority agrees, all keep serving, and `status` warns. | Test that machine's memory. |

### The network

| Failure | What Tagline does | What to do |
| --- | --- | --- |
| Two machines cannot reach each other. | Their connections are relayed through a third node, after about 0.5 s if they were busy and 1.6 s if they were idle. Leaders stay where they are, every replica keeps up, and `status` warns. Connections go direct again within 5 s of the link's return. A worker whose link to the controller fails loses its tasks, and gets tasks again after about 12 s. Kafka clients are not relayed, and must reach every leader themselves. | Repair the link, which the logs of both ends name. |
| Kafka clients cannot reach one node. | If its responses are not delivered while other nodes are serving, it gives up leadership. It leads again only after a Kafka request has reached it, or it has restarted. | Repair the network. If no client tries that node by itself, point one at it. |

## Backups

See [docs/operations/backups.md](../docs/operations/backups.md).

While the shards agree on the position, Kafka producers wait for about two commits, so that no record in the backup can follow from one that it lacks.
Offset commits, takeovers and changes to the catalog wait for about four, and tasks never wait. If the command dies at that moment, the wait ends after 0.4 seconds, or after up to 3.2 if earlier attempts had failed.
The command then copies from followers at up to `--max-rate`, and slows to an eighth of that if commits slow down. It shows its progress on standard error.

### Offsets and leader epochs jump ahead

Every partition continues at an offset far beyond any that the old cluster can have reached, and a fetch inside that gap returns the next record. That is why no consumer skips a new record.
Until a partition gets a new record, its end offset is the one before the gap.
Topics that are created later also begin beyond the gap, even on shards that are added later.

The new offsets follow from the time of the restore. They rise by about four million for each second since 2026, and stay below 2^53. Leader epochs rise by one for each second.
So a second restore, even of the same backup, gives higher offsets and epochs than the first, provided that the clock is right.

In a restored cluster, an election uses up two seconds' worth of epochs, a partition's move about five minutes' worth, and a `tagline recover` about 35 minutes' worth.
If you restore again sooner than that, restart the Kafka clients, or they may not find their leaders.

## Data directories

See [docs/operations/disks.md](../docs/operations/disks.md).

Before a node opens its store, it asks the other nodes which cluster they belong to. While it waits, its log says why.

| Its directory | The other nodes | What the node does |
| --- | --- | --- |
| It belongs to a cluster. | Most of those that answer run a different cluster. | It writes nothing, and exits with an error if that is still so after 10 s. In a tie it waits. |
| It belongs to a cluster. | They give any other answer, or none. | It starts. Unless it has `--cluster-id` or the only replica of a shard, it writes nothing until a node of its cluster has answered. It exchanges no messages with nodes of another cluster. |
| It is empty or damaged. | They agree on a cluster, as defined below. | It joins that cluster as a [new disk](../docs/operations/disks.md#disks-and-mounts). It refuses a damaged directory of another node or cluster, and leaves it unchanged. |
| It is empty. | Most are silent, or they belong to different clusters. | It writes nothing, and waits. Start the other nodes, or give it `--cluster-id`. |
| It is empty, and the node's id is new. | One that `--join` names is running. | It joins that cluster. |

The other nodes agree on a cluster if most of those that are not empty themselves belong to it, if most of one shard's replicas do, or if one of them belongs to the cluster that `--cluster-id` names.

## Recovery

See [docs/operations/recovery.md](../docs/operations/recovery.md).

Nodes that reach no controller tell each other of all the nodes that they know. So the command finds every running node, even if it is given one that was off while others were added.

The best log is the newest among all replicas that answer, including learners. If too few disks are left to be sure that it is complete, the plan says in capitals what may be lost.
That includes older records if the best log's replica was still copying them, or had only just done so while its peers trimmed or compacted them. The recovered shard fetches whatever any survivor has of them, even one that was leaving the shard or was itself copying.
If no other survivor has a log, the plan lists up to 1,000 ranges that were still to be copied, and the command gives up the parts of them that no disk turns out to have. Whatever else is left [has to be given up](../docs/operations/recovery.md#records-that-every-replica-has-lost) by another run of the command.
Copy the surviving data directories before you confirm such a plan.

## Disk space

See [docs/operations/retention.md](../docs/operations/retention.md).

**If only one follower is full,** it is left behind, and catches up once trimming has freed its disk. Give it space soon, because until then new records have one copy fewer.
If the shard comes to need that follower for its majority, it takes part again at once, and is shown as catching up until it has copied the records that it lacks.
Meanwhile it does not lead, and a move of the shard's replicas ends only once most of the new replicas have every record. A new replica stops copying before its node would have to refuse producers.

**Some space is reserved for partitions that a job has read to the end,** because the job may need their next records before it can work through a backlog elsewhere.
Such a partition still accepts a batch every few seconds. The reserve is 32 MiB for each stream and shard, plus 2 MiB for each partition, or less under a quota below 4 GiB.
If a job's own output fills the disk further, the job waits too.

**A file named `ballast` guards against other programs.** Once the file system has less than 8 GiB free, a node allocates 128 MiB in its data directory, or less under a quota below 4 GiB.
It counts that as free space. If another program takes the last byte, the node shortens the file to vote, trim and reclaim space. The file holds no data, and goes when 16 GiB are free.

**A node also reserves a little space for restarting** on a disk with no free bytes. If that is used up as well, the node exits and says so. Free a megabyte, and start it again.

Billing makes room by itself in this order. Each step takes about five seconds, and the next follows only if the disks are still short.

| The disks | What a step gives up | What that costs |
| --- | --- | --- |
| Nearly full: within 512 MiB, or a 16th of what the node holds if that is more, of refusing producers | With `grace=auto`, the oldest 16th of the impressions and waiting clicks, as far as they are older than `attribution` and an hour | Pairs that are further apart than that go unbilled, until both events are sent again. |
| Nearly full, and none of those are left | The oldest 16th of the remembered charges, as far as they are older than the promised `attribution + grace` | Impressions that old can no longer be billed by sending them again. |
| Full | The older half of either | The same. |
| Full, and no such charges are left, with `when-full=refuse`, which is the default | Nothing | Producers are refused until you act. |
| The same with `when-full=shorten` | The oldest 16th of all its state | Clicks on those impressions, and the clicks that have waited longest, go unbilled with the cause `expired`. Producers are refused for some seconds before each step. |

No step can cause a second charge. A click that is settled early becomes a row of `unbilled`, so its room is freed only by that stream's retention. Under `shorten`, billing gives way to whatever fills the disks, even another stream. `tagline status` and `tagline_job_held_seconds` show how far back it reaches now.

## Limits on clients

See [docs/operations/client-limits.md](../docs/operations/client-limits.md).

The sizes here are for a machine or container with 12 GiB or more. With less, they shrink in proportion, down to an eighth at 1.5 GiB. So do the limits on consumer groups and on [lookups](../docs/lookups.md#when-no-task-runs).
So that the largest request always fits, partly received requests keep at least 144 MiB, and waiting requests 189 MiB. The limits on groups follow the cluster's smallest node. Set a container's memory limit if a node shares its machine.

| Resource | Limit for each node | What happens at the limit |
| --- | --- | --- |
| Connections, including HTTP | 20,000. It is fewer if that would leave the store and the peers less than a quarter of the limit on open files, or fewer than 256 files. | The connections that have been silent longest are closed, so a new client always gets in. |
| Partly received requests | 392 MiB. A request of up to 32 KiB is not counted, and never waits. | A large request waits for its turn among those of about its size. Meanwhile, a sender that would need over 2.5 s for its request may be closed. A request of over 16 MiB has 2 s more for each further 16 MiB. |
| Produce requests that are not yet answered | 128 MiB as they were sent, which takes up to about four times that in memory. | The node stops reading a connection that has over 16 KiB outstanding, until some of that is answered. |
| Kafka requests that are waiting, and fetch sessions | 512 MiB, by an estimate. Up to 16 KiB are not counted. A Produce request counts while it is validated, and afterwards only for its padding and its refused batches. | The connections that hold most are closed. |
| Responses that clients have not read | 512 MiB for each protocol. Kafka responses of up to 16 KiB are not counted. | The Kafka connections with the oldest responses are closed. So are the native connections that are furthest behind, by bytes times waiting time. |
| Unsaved changes to consumer groups | 64 MiB for each coordinator. | An offset commit of over 16 KiB, or a join to a group of that size, gets `COORDINATOR_LOAD_IN_PROGRESS`, and the client retries. |
| Native subscriptions | 768 MiB, counting 1 KiB for each and 64 bytes for each tag. | The connections that have most lose all of theirs, with the error `TooManyTags`. |
| Seeks | 16 for each connection, while the store has 4,096 reads queued. | Further seeks are refused as busy, and the client retries. |

Three more rules always apply:

- A sender that pauses for 30 s in the middle of a large request is closed.
- Large responses about groups are built one at a time. Those are every ListGroups, and any DescribeGroups or OffsetFetch that copies over 16 KiB.
- A shard copies at most 64 MiB of new data for its subscribers at a time, and serves the others from its store.

The node logs every connection that it closes. `tagline_connections_evicted_total` counts those of the table's first two rows.
HTTP requests and TLS handshakes have [fixed limits of their own](../docs/security.md#limits-before-login), so a client that cannot log in cannot use up this memory.

## Limits on groups and producers

See [docs/kafka.md](../docs/kafka.md).

- If the cluster's smallest node has under 12 GiB, these limits [shrink in proportion](../docs/operations/client-limits.md), since that node may take over any shard.
  Members keep 16 MiB on each shard, unless that comes to over a quarter of the node. They then share that quarter, so with 1.5 GiB and 64 shards each has 6 MiB.
- An offset counts as 160 bytes, plus its topic's name and its metadata. The last quarter of that memory is reserved for groups of up to 16 KiB. A commit that does not fit gets `INVALID_COMMIT_OFFSET_SIZE`, but one that adds nothing is always accepted. Delete groups to free memory.
- A member counts as twice its metadata, plus its assignment and about 600 bytes. A join that does not fit gets `GROUP_MAX_SIZE_REACHED`.
- A shard accepts up to a quarter more groups, in place of those that would have expired if outages and pauses counted.
- A group counts against the user who created it. Users who each hold under a sixteenth of a limit may together exceed it by a quarter.

### Idempotent producers

One user cannot shut the others out. A user who has filled the table leaves a third as much for the next user. No producer is forgotten if its user has space to spare, and holds no more than an equal share of 60% of the table.
A partition that moves to another shard takes all of its producers along, and any that exceed their user's quota there count against that user alone.

## Priorities

See [docs/kafka/priorities.md](../docs/kafka/priorities.md).

If the log cannot take a job's urgent and normal input as fast as it comes, that job's [age](../docs/architecture/time.md#age) stands still, so no record misses its partner. Its state grows meanwhile. A node goes by any of these signs on a connection:

- A produce request is unanswered for over a second, or is refused because the node is busy.
- The node leaves the next request unread for most of half a second.

`tagline stream write` tells the nodes itself when its input has waited for over a second, which is also so while it loads a large file.

A backlog that shows none of these signs still arrives with old event times, and a job [goes on waiting](../docs/jobs/state.md#waiting-for-slow-producers) for as long as such records keep arriving, up to its horizon.
In billing, that covers impressions, and the archive of impressions covers a backlog of clicks.

### Pacing

A producer sends each leader a request for every linger, however little it has. So once over 40 producers of jobs' input keep several requests open on a node, the node answers each of them one request at a time.
The interval is 1 ms for every eight such producers, and 40 ms at most. They then send fewer and fuller requests, which costs both sides less CPU and compresses better.
A record waits up to one interval in its producer, and is committed and read without further delay. **Its acknowledgement takes up to five intervals.**

While a node's machine has no CPU to spare, it paces the producers of other topics too, and a small machine paces fewer producers by more.
It never paces librdkafka, a producer that has only one request open, or a connection that has lately fallen behind. A full or refused batch gets the next answer out at once.

## Producers' retries

See [docs/kafka/producer-errors.md](../docs/kafka/producer-errors.md).

### Ordinary retries

A retry gets `DUPLICATE_SEQUENCE_NUMBER` if the shard no longer knows its offset. That tells the client that the batch is stored, but not where.
A shard keeps the offsets of each producer's last five batches, for the 200,000 pairs of producer and partition that wrote most recently.

A batch that reuses the sequence numbers of a stored batch counts as a retry only if its checksum matches. Otherwise it is out of order. For example, franz-go starts a topic's sequence numbers from zero again
after it has purged the topic. That batch is refused, and is then stored under a new epoch. If the shard no longer has the producer's checksums, and the batch has no later timestamp than the earlier ones, it fails with `UNKNOWN_SERVER_ERROR`.

As in Kafka, a new batch with the same sequence numbers, records and timestamps as one of the last five may be mistaken for a retry.
KafkaJS and Sarama give each try new timestamps, so those are not compared, except in a batch with which Sarama begins a later epoch. Even there they are not, if that connection has begun each earlier epoch in the partition.

### Batches that arrive out of order

If a batch fails with a retriable error, here or at the previous leader, the batches behind it are out of order. They get `NOT_ENOUGH_REPLICAS` in place of `OUT_OF_ORDER_SEQUENCE_NUMBER`, up to five times, so that the client simply retries.

librdkafka gets more attempts, because it may have sent the earlier batch to a node that [stood in for a missing leader](../docs/kafka.md#problems-with-librdkafka). At the batch's ninth attempt with no batch before it, those behind it get `OUT_OF_ORDER_SEQUENCE_NUMBER`,
and librdkafka sends them all again under a new epoch. At the tenth, the batch gets `INVALID_PRODUCER_EPOCH`. It then fails alone, and is not stored.

### Producers that a partition does not know

A producer must begin each partition, and each epoch, at sequence 0. Otherwise its second batch could overtake a first one that was refused with a retriable error.

A partition no longer knows a producer if the topic was created again, the cluster was restored, or the shard has [forgotten the producer](../docs/kafka.md#idempotent-producers). The producer's next batch is then refused, and the client takes a new epoch
and sends it again. With librdkafka that takes about seven seconds, and the batch fails without being stored unless another is in flight behind it. Later batches are stored.

KafkaJS and aiokafka take no new epoch, so they may begin a partition above sequence 0. If the topic was created again under the partition's present leader, KafkaJS goes on at once.
One batch fails first for aiokafka, and for a KafkaJS that has both its own client id and its own `timeout`. Otherwise their batches fail for a minute. For the next 15 minutes, the retry of a stored batch
gets `UNKNOWN_SERVER_ERROR`, after which KafkaJS must be restarted. Either must be restarted if the shard has forgotten it, or a restore has taken only some of its records in a partition.

A batch that could be the retry of a forgotten one fails with `UNKNOWN_SERVER_ERROR`. That is so if its producer id is no newer than one that was forgotten,
and its timestamps are no later than the latest that was forgotten. A producer of old records that meets this must be restarted.
Producers with timestamps in the future are not forgotten, unless there are over 15,000 of them or they have over 100,000 pairs of producer and partition.

### Retries under a new epoch

When one record times out, or fails permanently as for being too large, librdkafka takes a new epoch and sends all of its other unacknowledged records again. Other libraries can do the same.
Some of those records may already be stored, and their sequence numbers no longer show that. So a batch that begins a new epoch, and seems to repeat one of the producer's last five batches, fails with `UNKNOWN_SERVER_ERROR`.
Any new records in that batch fail with it.

| Client | A batch seems to be a repeat if | How often such batches are refused |
| --- | --- | --- |
| librdkafka | it has the middle or last record of any of those five, with the same timestamp. If the shard no longer has the producer's offsets, it is enough that the batch has no later timestamp than the earlier ones. | Always. A producer that keeps sending them must be restarted. |
| franz-go | it equals one of them. | Five times. |
| Java | it equals one of them. Java can retry from further back, so a batch may also be refused if it is no later than the last batches that the producer sent before its latest three connections. A request that times out counts as a new connection. | Five times for each node. |
| Sarama, or a client that gives no name | it equals one of them, or begins with the same key and value as the previous epoch did. | For Sarama, once, or five times if the timestamps are equal too. |

Clients other than librdkafka are not refused if the whole of the previous epoch was acknowledged on their connection.

## Topics

See [docs/kafka/topics.md](../docs/kafka/topics.md).

`DeleteRecords` raises the first offset exactly, but frees only whole batches. For an offset in a gap, as a restore leaves, both it and `ListOffsets` give the gap's near side.
Any node takes it. One that does not lead the partition, or has only just taken over, answers two seconds later, and by then the leader's cache serves none of those records. So does every node for a partition that has ever moved to another shard.
A fetch gives -1 as the log start for 10 s after that has moved, and while it may lie on a shard that the partition has left. `ListOffsets` always gives it.

While a shard has yet to take a topic's raised limit, new policy or new job, `DescribeConfigs` waits up to 5 s, and then gives `REQUEST_TIMED_OUT` for that topic.

A topic that is deleted and created again has a new id, so franz-go must be told to purge it, as with Kafka. A group's offsets do not carry over to the new topic.
To be sure of that, the group's coordinator needs an answer from one of the topic's shards or from the control shard. If none of those answers within a second, as when they have no leader,
offset commits for that topic fail with `COORDINATOR_LOAD_IN_PROGRESS`. So does an `OffsetFetch` that would return one of its offsets.

### Compaction

- A topic also keeps the last few seconds of writes, and whatever is written while its shard cannot compact. A node's files shrink up to about two minutes after the topic does.
- Each shard compacts one partition at a time, and each node has one thread for it. A pass keeps up to 128 MiB of new keys in memory, and leaves later records to the next pass. A partition may have about 100 GiB of survivors, before compression.
  If a partition's passes keep failing, as for lack of disk space, its node logs "compaction keeps failing".
- Survivors follow a partition that moves to another shard. The old shard keeps its records until every replica of the new one has a copy. So [`tagline recover`](../docs/operations/recovery.md) loses them only if it continues
  from an empty disk or an old copy of one, and its plan then names the partition. Damage to the same spot on every replica costs up to 512 KiB of survivors.

## Guarantees

See [docs/guarantees.md](../docs/guarantees.md).

- **No replica skips an entry, or applies other bytes than the leader proposed.** Each entry carries the leader's checksum. A replica that cannot decode a committed entry halts.
  It then serves no client and does not lead, but it still votes and stores entries. It resumes from the state of any peer that is past the entry.
- **If no replica can decode the entry, the shard stops** until an operator [skips it](../docs/operations/recovery.md#an-entry-that-no-replica-can-decode). The skip is itself committed to the log,
  so it holds for every replica, even one that is down. A replica that had applied the entry is copied anew.
- **Replicas compare digests of their state** at the same index. They do so every 10 s while the shard takes commands, and after a restart. A replica that the majority outvotes is deleted and copied anew,
  but until then it may serve wrong answers. Of a table with over 4,096 tags, writers or producers, each comparison covers the size and one part. So a fault in one of 250,000 tags can take 64 comparisons to show.
  The digest does not cover stored records, which have the disk's checksums. They also have one while they are copied between replicas.

## The test bed

See [docs/testbed.md](../docs/testbed.md).

Each stream has its own idempotent `acks=all` lz4 producer, which batches as the Java client does. In `bench billing` every stream
lingers for 5 ms, which counts toward latency; `--linger-*` changes that. It leaves the numbers of shards and workers, and the retention of input, to the product's
defaults. The commands that are about faults and changes linger 50 ms for bids and impressions, and 2 ms for clicks and budgets.

Each partition has a single producer, so batches are larger than those of an exchange with hundreds of senders. With `--producers N`, each stream of events has
N producers that all write to every partition. Nobody then knows the order in a partition, so `--late`, `--garbage`, `--audit` and `--share` cannot be used, and
offsets are only checked to rise. All outputs are judged as before, so a producer that falls behind the others by `lateness` can fail the run.

`--late`, `--duplicates`, `--orphans` and `--garbage` add what the standard load lacks. `demo` and `chaos` always do.

Jobs that these commands start have a `grace` of 10 s, which `bench billing --grace` changes, to `auto` if you like. With `--adjustments`, the load also has refunds, repeated and bad adjustments, and cancelled budgets. Keys are placed by `murmur2`, as the job expects. With `--misplace`, every impression and
click goes to another partition, so that the job must forward it.

With `--mixed-producers`, and always in `chaos`, each stream of events has these six producers, and all write to every partition. The times are for a `grace` of 10 s, and scale with it.
The oracle learns each record's offset from its acknowledgement, so it still knows the order in every partition.

| places keys | clock | sends | writes |
| --- | --- | --- | --- |
| by `murmur2` | right | at once | plain JSON |
| by `murmur2` | right | every 3 s | a byte order mark, and `"250000"` |
| by `murmur2` | 4 s fast, and 30 minutes in its heartbeats to partition 0 | at once | `2.5E5` |
| by `crc32` | right | nothing for 3 s in every 10, and then its backlog | a schema registry's five bytes |
| by `fnv1a` | 2 s slow | at once | `250000.0` |
| anywhere, with no key | right | 1 s late | Kafka Connect's envelope |

After the load, a run waits for its last unmatched clicks to outlive `grace`. If that is over about a minute, it does not wait, and reports how many clicks are still held.

Before a run of 30 s or more on a cluster of their own, `bench billing`, `bench log` and `bench markers` sync its disk. Otherwise the kernel would write out
the last build [in the middle of the run](slow-seconds.md).

### Chaos

`tagline chaos --seconds N --seed S` prints its schedule and carries it out on 4 log nodes and 5 workers in 3 racks.
Faults of workers and of the log overlap. The seed fixes the load and the schedule, but not how real processes interleave;
for that there is the simulator.

- **Kill** and **pause** a worker, all workers, a log node, a leader, the controller, a shard's majority, a rack, everything.
- **Partition** them: both ways, outward, inward, or on one link. All connections pass through proxies, which hold bytes
  back and deliver them when the cut heals. Kafka clients reach every node throughout.
- **Wipe** or **roll back** a disk, half of the time when its only living peer has missed the same records.
- **Flip bits** in a node's files, running or not, and **fill** its disk by shrinking its quota to what it uses.
- Make **zombies**. `--zombies` runs the four kinds alone, and demands that the log's count of refusals rises for each.
- With `--healing`, **hang** a worker's task threads while its heartbeats go on, which needs the right to trace it, and **restart two log nodes beside
  a dead one**. These run alone, and fail unless every task runs again while the fault lasts.
- With `--links`, **cut the link between two machines** for 15 s, and then two such links. Machine N has log node N and worker N. No charge may wait over 2 s,
  and the cluster must be whole while the cut lasts.
- With `--upgrade`, start with an older release, give each process this one in turn, take two of them back and forth again, and **finish the upgrade**, amid all the usual faults.
- With `--planned`, **restart** and **drain** processes and **upgrade** the job, amid the seed's kills, pauses and partitions only.
- With `--sick`, **slow** or **stall** a leader's syncs, slow all nodes' syncs, **delay** 2% of a leader's traffic as a loss would, and **cut its clients off**, amid the same.
  It needs a C compiler. The proxies hide the last two from the node's kernel, so they test only the answers. `bench/faults` has the real thing, and needs root.

With `--grow` it also adds shards, and moves tasks and partitions between shards a few times a second. With `--rescale` it also gives the job more or fewer tasks, again and again.

One node's disk is harmed at a time, and no other's until it is whole again. A run also fails if a process ends by itself,
or if the cluster is not whole a minute after the last fault. Then the processes' logs are kept. Power cuts, failing
`fsync`s and jumping clocks are left to the simulator. `crates/tagline/tests/control/clocks.rs` also shifts the clocks of real nodes.

For a soak, `--output-retention 2m` lets the outputs expire, so that disk can level off. Each is then read a second time when it is half
that old, and the run fails if one has gone before its second reading.

## Smaller details

**Operations**

- `tagline status` reports a node as down if it has not answered in three times as long as most nodes took, which is between 0.35 and 1.7 s. It also warns of shards with a single replica, which `--json` lists under `advice`.
- A spare that runs out of room gives way to another, and is a last resort for the next hour. A node takes part in one move of a replica at a time, unless a dead replica is being replaced.
- The control shard has five replicas if there are five nodes, unless three would share one of several racks.
- `tagline up` gives its workers `--nice 10` if their task threads outnumber the cores, and keeps each process's arguments in `NAME.args`. It leaves removed nodes out. Workers that it leaves out count as down for an hour.
- A cluster that got five replicas from `tagline settings` is restored with three, and adds the others by itself. If a recovery has lost records that the previous backup holds, the next one copies their shards afresh.
- A recovery takes the catalog from the node that remembers the latest one, waiting up to 30 s for each survivor and 5 s for any other node. A recovered shard learns from the others which of its shuffles they write, before it serves a reader.
- A shard doubts its clocks after a step ahead of over 20 s, a suspension of over a minute, two minutes without a leader, or if its leader's process started over 20 s after the last entry.
- A file that is mostly trimmed is rewritten after two minutes, or after 15 s if the disk has less free space than the node uses. A nearly full node rewrites one as soon as an eighth is trimmed.
- A node that restarts gets its users from the control shard or from a peer that has stayed up, and never from a disk.

**Jobs**

- A task that starts over 2 s behind, or falls over 10 s behind, counts as working off a backlog until it has caught up. After an overload, a bulk stream's rate can double about three times a second.
- The rate limit for background traffic covers produce requests of over 64 KiB, whose large batches are appended one at a time. A merged batch is compressed only if all of its producers have used the same codec.
- A rescale starts its new tasks one after another, over up to ten seconds. If it adds partitions, all tasks that read inputs change over together.
- A replay's options become parameters whose names start with `replay.`, which `--param` cannot set. Records that it skips are read from the log, but not decoded.
- A task with state on demand ends a batch early if more than 256 timers or windows could fall due in it, or if timers would advance by more than a second. An automatic standby keeps the newest sixteenth of the entries.
- A task's own figure for its lag is used if it has committed within two seconds. `status` does not check for a partition that holds windows back while a task is down or far behind.
- A task receives at most 5,000 packets a second from a shuffle. At a linger of 5 ms, each producer costs each leader about 300 packets a second.
- Lookups that arrive within a millisecond share one check that their tasks are current. Confirming that a key has no value may need all the shards of its stage, and that a job or a table does not exist needs the control shard.

**Sinks**

- A row that Postgres refuses is tried alone, twice, before its record is rejected. An upsert costs Postgres about five times as much CPU as an append. Under row-level security or rules, each append takes a statement instead of `COPY`.
- A reject's header `tagline.filling` says which filling of the table it belongs to. If the sink is new, or the database goes back by more than `--rewind`, the sink reads its stream of rejects, and repeats none that is still there.
- Rows of `tagline_sink_rejected` with a negative offset note the format by whose rules keys are read, and the restores, compactions and changes of schema since.
- A `bytea` key column gets the record's key byte for byte also if the value's field has the same text as that key.

**Formats**

- Format 21 also added watermarks in handovers, inputs' roles, groups that have outlived a restore, producers that begin midway, a skip in stamps at a cold start, and more facts in size reports, heartbeats, moves and recoveries.
- Format 22 also adds the least watermarks of a rescale, marks on the keys that a SQL job has converted, notices of a shortage of disk space, the homes of moved changelogs, pauses and round trips in heartbeats, each founder's process, each node's memory, and the uptime at a jump of offsets.
