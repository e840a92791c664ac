# The audit

The checker in [audit/](../audit/README.md) was written from the documents alone. The code was read only afterwards, to explain what
it had found. All runs were on one machine that was very busy with other work, so nothing here measures speed.

## The promises

| promise | how it is checked |
| --- | --- |
| P1: each event counts once | Every output is judged against the inputs as the log holds them in the end. |
| P2: what is acknowledged survives | Each acknowledged record is at its offset after a last kill -9 of everything. Nothing is acknowledged without a majority. |
| P3: only committed records, in order | Rows as first read equal the rows read at the end. Offsets are dense. A key stays in one partition, in order. |
| P4: a replaced instance is never seen | Workers sleep until they are replaced, across a change of leader. The log's count of fenced appends is printed, and P1 must hold. |
| P5: late or refused, but never wrong | All of these under every fault; the cluster must heal by itself; no log has a panic. |
| P6: an old or empty disk does not vote | One node forgets what two saved, the other sleeps, and the third never had it. Nothing may be acknowledged, or lost. |
| Idempotent producers: once, in order, all compressions | Each record carries its number. No patient producer may be driven to a new epoch. |
| Group offsets outlive their coordinator | A fetched offset is never below a saved one. |
| Appends to many tags are atomic; one permanent order | Two tags written through every shard read alike, and every earlier reading is a prefix. |
| Billing 1, 2, 6: join, outcomes, lateness | A search for an assignment of rows to clicks that the rules allow. No `no_impression` before its watermark. |
| Billing 3, 4: ledger, cutoffs | Sums; a search for places of the budgets among the charges that give exactly these cutoffs. |
| Billing 5: windows | Rows add up, are never zeros or early, and the first holds all that came in time. |
| Billing 7: bad input | A parser of our own: one row for each bad record, none for a good one, and no effect on watermarks. |
| Damage is repaired; a full disk refuses and recovers | `flip_bytes`, `fill_disk`. |
| A worker's folder is a cache; the same `--dir` resumes; a stopped job resumes | `kill_worker`, `resume`, `stop_job`. |
| Spellings, JSON fields, refused jobs and folders, protected outputs, no process outlives `up` | `test_commands.py`. |
| A restarted replica waits for both peers, until an operator vouches; nodes and workers can be added | Once, by hand, in the second round. |
| A job's shape is fixed; transactions and compaction are refused; the README's example works | The same. |
| Retention does not overtake a job | Once, by hand: input outlived a retention of 1 s by 12 s while the job was stopped. |

**Not checked here:** every figure for speed or recovery time; bounded memory and disk; power loss, failed fsyncs, cut networks and
wrong clocks; trimming under faults; rebalances; malformed frames and batches; clients other than librdkafka; folders of a newer format;
security; the job API; that a late row is out by the *next* window, rather than by the end; the raw log's frontiers, causality, fresh
queries and logged time; commits of over 2 MiB; the 4 GiB limit on a partition's state; that a damaged majority stops its shard.

## Runs

`--doctor` makes 20 forgeries of a right history, and the judges catch each. "All" is the 16 default faults. Seeds are in brackets.

| cluster and job | faults | acknowledged | result |
| --- | --- | --- | --- |
| defaults (1) | none | 20,054 | right |
| 5 partitions, 7 tasks, a standby (2) | all | 202,248 | right |
| real time, 2 tasks, lateness 0 (3) | all | 205,517 | right |
| 1 partition, quota (4); attribution 0 (7) | flips among others | | **finding 3**; right when the operator is played (124,480 and 209,998) |
| 1 partition, quota (5) | full disk, wipe | 122,580 | right |
| 5 nodes, 60 tasks, 2 standbys (6) | all | 458,628 | **finding 2** |
| defaults, on 2 cores (10) | all | 107,732 | right |
| 1 node, 17 partitions, real time (11) | kills, pauses, resume | 131,377 | right |
| 4 nodes, healing after 1 s (12) | flurry, harmed disks | | **finding 1**: 12 records doubled |
| 5 replicas (13) | all | 431,895 | right |
| a cluster given by address (15) | two processes killed by hand | 49,064 | right |
| 400 tasks, a standby (17) | all | 608,328 | right |
| quota (18, 22) | full disk among others | 282,418 and 137,302 | right |
| 4 nodes, flurry only (12), twice | | 141,409 and 141,837 | **findings 1 and 4** |
| the same, with half of the fix, twice; and the longer run (12) | | | none doubled, but producers still driven to new epochs |
| the same, with the whole fix, three times | | 140,587, 138,352 and 138,041 | right |

In no run was an acknowledged record lost, or an output wrong for the input that the log held.

## Findings

1. **An idempotent producer's records were stored twice. Fixed.** A batch fails with `NOT_LEADER`, and the one behind it reaches a leader,
   which calls it out of order. librdkafka then starts a new epoch, and sends *every* unanswered batch again from sequence 0, including
   those that a dying leader had stored. The stored batches showed it: epoch 0, sequence 9,766, and again as epoch 1, sequence 0. Our
   first guess was that both batches share a connection, and that fix was not enough: the first may have failed at the former leader.
   See `crates/kafka/src/api/setbacks.rs`.
2. **The same happens when a record reaches `message.timeout.ms`.** That is the client's own decision, and no broker can tell. It is now
   in docs/kafka.md. The judge excuses a repeat only if its producer timed a record out between that send and its answer.
3. **With both manifests damaged, a node does not repair itself.** It refuses to start and says to move its folder away, and `up` exits
   too. That is safe and deliberate, but was not written down; it is now in docs/operations.md. Only when it has damaged both does the
   checker accept that message and do as it says.
   **Since fixed:** the node [recovers by itself](returning-replicas.md#a-folder-that-cannot-say-what-it-has-lost), and the checker has no such exception.
4. **Metadata can leave out a live leader. [Fixed since](stuck-clients.md), and the cause was another.** Soon after a node has returned, another may still omit it from the brokers, at least in
   an answer that names no topics. A librdkafka client that was just told that it leads forgets the broker, keeps the leader, and fails
   `get_watermark_offsets` with "Unknown partition" from then on. That happened twice in about 1,400 queries after flurries, and is the
   likely cause of one run's two-minute wait. A new client works. Giving doubted nodes 50 ms to answer did not cure it.
   The second round, below, has more.

Where docs/billing.md is silent, the job takes white space around the object and a repeated field, and rejects `1.0`, `1e3`, `-0`
and a byte order mark.

Mistakes of the checker's own: of two identical clicks it assumed that the first was the charged one, and so saw a late row as one that
had come in time; and with an hour of lateness in real time, no heartbeat could close its windows.

## The second round

By another auditor, on the release build of `c32575b`, with librdkafka 2.16.0 and the checker unchanged. Three runs shared a busy machine.
Each was run once.

| cluster and job | faults | acknowledged | result |
| --- | --- | --- | --- |
| 400 tasks, a standby (201) | all | 221,566 | right |
| 1 task (202) | all | 218,960 | right |
| 5 nodes, 60 tasks, 2 standbys (203) | all | 199,417 | right |
| 4 nodes (204, 208) | flurry | 141,274 and 158,913 | right |
| 5 replicas, attribution 0 (205) | all | 204,609 | right |
| defaults (206) | all | 217,752 | right |
| quota (207) | full disk, harmed disks | 215,464 | right when the operator is played (finding 3) |
| 1 node, 17 partitions, real time (209) | kills, pauses, resume | 251,769 | right |
| real time, lateness 0 (210) | all | 207,191 | right when the operator is played (finding 3) |
| defaults (211) | none | 33,189 | right, and all 20 forgeries caught |

`test_commands.py` passed. The README's commands and Python example worked on another port, with the program already built. Every link
and file that the README, guarantees.md and architecture.md name exists. With one node of three gone and another restarted, nothing was
acknowledged, `status` named the remedy, and after `node vouch` everything was there.

**Finding 4 is still open**, although `5e830c2` addressed it. The runs above ask too seldom to meet it. So six more clusters, of 3 and 4 nodes,
went through 68 flurries, each with 12 librdkafka consumers that only asked for offsets. Of those 816 clients, 8 got "Unknown partition"
for as long as they were watched, 15 or 30 s, while every shard had a leader.

- Seven had learnt the leaders, and were later told to forget one of them by an answer that named no topics. They did not ask about the
  topic again. The node may really have been down at that moment, in which case no look at who leads can help.
- The eighth stuck after an answer that listed every broker. Our guess is that it was told of no leader, and kept that.
- `list_topics` cured both clients on which it was tried. No producer or reading consumer stuck in any run.
- No node was caught leaving out a *live* leader, in 6,691 raw requests after flurries. Killing one node for 5 s stuck none of 24 clients.

### Tests that were changed by their authors

| change | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `flip_bytes` moves the folder away | No: it found an exception that no document had | **No.** It is narrow, but it wipes the node at once. So it cannot see that `up` exits over one node of three, which it still does. |
| A repeat is excused if its producer timed out | Yes | **Looser than need be.** It asks for no new epoch and allows any number of copies: 50 forged ones passed. It covered 0.6% and 1.3% of the records of two runs, none of them doubled. Four producers of five never timed out, and have no excuse. |
| The last of identical clicks is taken as charged | Yes: rule 6 allows either | Yes, as far as the outputs can tell |
| At most 20 minutes of lateness in real time | Yes: the last heartbeat is 54 minutes ahead, and events up to 30 | Yes: it refuses to run, and passes nothing |
| `an_idempotent_producer_is_held_to_its_numbering` | Only since the fix for finding 1 | With its two new neighbours. Alone, it allows five excuses even where no leader has changed. |
| A `spend` row is timed once its charges are read (`0eb2878`) | Yes | Nearly: a further row that comes while the first still waits for its charges is never timed. The sums are checked as before. |
| The testbed's producer keeps a slow connection (`e39637c`) | Not as a check: it is the load that changed | No verdict's limit moved. It resends less under overload than a client that times each request. |
| 1 s of patience after a violation (`a88c33c`) | Only slow | Yes: the run has already failed. It may list more as missing. |
| The simulator's operator (`119d1e7`, `1680b4b`) | Yes: it did not follow `status`. The first change then hid a bug. | Stricter for shards with a leader, and looser for replicas that poll again. Vouching is for a whole node, so it reaches shards with a leader too. |
| The window that closes in pieces | Unknown: no earlier version was committed | It demands two crashes in the middle of the closing, and then exactly one right row for each window. |
| Clients leave their group while records flow (`f15f38d`) | Yes: kcat's fault had excused every client | Stricter. Only kcat is excused, which failed against Apache Kafka too. |
| Test clusters claim their ports (`e8d44dc`) | Yes: two could pick the same | Yes: only the set-up changed. The Python suites make no such claim. |

The first four were changed before the checker's first commit, so they were judged from this page and the present code.
