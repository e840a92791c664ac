# The audit

The checker in [audit/](../audit/README.md) was written from the documents alone. The code was read only afterwards, to explain what
it had found. All runs were on one machine that was very busy with other work, so nothing here measures speed.

## The promises

They are in [audit/PROMISES.md](../audit/PROMISES.md), with their results. The rounds before the ninth went by an older list, which this page had until `7725b8a`.

## The first round

`--doctor` made 20 forgeries of a right history, and the judges caught each. "All" was 16 kinds of fault. Seeds are in brackets.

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
   See `crates/kafka/src/compat/sequence_errors.rs`.
2. **The same happens when a record reaches `message.timeout.ms`.** That is the client's own decision, and no broker can tell. It is now
   in docs/kafka.md. The judge excuses a repeat only if its producer timed a record out between that send and its answer,
   and since the third round asks for more.
3. **With both manifests damaged, a node does not repair itself.** It refuses to start and says to move its folder away, and `up` exits
   too. That is safe and deliberate, but was not written down; it is now in docs/operations.md. Only when it has damaged both does the
   checker accept that message and do as it says.
   **Since fixed:** the node [recovers by itself](returning-replicas.md#a-folder-that-cannot-say-what-it-has-lost), and the checker has no such exception.
4. **Metadata can leave out a live leader. [Fixed since](stuck-clients.md), and the cause was another.** Soon after a node has returned, another may still omit it from the brokers, at least in
   an answer that names no topics. A librdkafka client that was just told that it leads forgets the broker, keeps the leader, and fails
   `get_watermark_offsets` with "Unknown partition" from then on. That happened twice in about 1,400 queries after flurries, and is the
   likely cause of one run's two-minute wait. A new client works. Giving doubted nodes 50 ms to answer did not cure it.
   The second round, below, has more.

Where docs/billing.md is silent, the job takes white space around the object and a repeated field, and rejects `1.0`, `1e3`
and a byte order mark. It rejected `-0` too, until a review: that is an integer, and in range.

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

## The third round

By a third auditor, on release builds, with librdkafka from confluent-kafka 2.16.1. The machine was very busy. Each run was made once.
"All" is now 25 kinds of fault, of which `stutter` came after seeds 301 to 304. There are 26 forgeries, and each was caught.

| build | cluster and job | faults | changes | acknowledged | result |
| --- | --- | --- | --- | --- | --- |
| `680cbf3` | defaults (301) | all | | 278,643 | **finding 5**: 2 records doubled |
| | 12 tasks, a standby, lulls (302) | all | all | 306,577 | right |
| | 5 nodes, topics first, real time (303) | all | all | 343,801 | **finding 5**: 74 doubled |
| | 4 nodes, healing after 1 s (304) | cuts, kills | moves | 264,198 | **finding 5**: a new epoch, none doubled |
| | seven runs with the client's trace on (1 to 7) | cuts, pauses | | | **finding 5** in one |
| | 3 to 5 nodes (311 to 313) | `stutter` | | | right |
| `adcf461` | 20 tasks, a standby, topics first, lulls (321) | all | all | 313,438 | right |
| | quota (322) | full and harmed disks, visitors | all | 243,701 | right |
| | 5 replicas, 100 tasks, attribution 0 (323) | all | all | 353,556 | right |
| | real time, lateness 0 (324) | harmed disks, kills | moves, upgrades | 704,795 | right |
| | given by address (331) | all paused for 45 s, all killed | all | 267,132 | right |
| `03e154c` | 303 and 304 again, after the cure | as before | as before | 356,553 and 291,465 | right |
| | 301 again | all | | 307,291 | **finding 7** |
| | 3 to 5 nodes (341 to 343) | cuts, flurries | | 288,176 to 298,321 | right |
| | the same, with producers that hide that they are librdkafka (351 to 353) | cuts, flurries | | 290,845 to 304,781 | none doubled without a timeout; **finding 7** in 352 |
| | 12 tasks, a standby, lulls (344) | all | all | 327,003 | right |
| | eight short runs with 12 s of patience (361 to 368) | `cut_one_way` | | | **finding 7** in 364 |
| | twelve more, with the clients' traces on (370 to 381) | `cut_one_way` | | | right |

The second build has no cure for finding 5, and its runs happened not to meet it. In no run was an acknowledged record lost, or an output
that was read wrong for the input that the log held. In 352, 364 and the second 301, rows were missing because a client had stuck. `test_commands.py` and `test_limits.py` passed on the first build.

**The excuse for a repeat is narrower.** A further copy must lie in a batch of the same producer with a later epoch. Another record of that
producer must have timed out while this one was unanswered, once for each further copy. The acknowledgement must name the last copy.
Three forgeries each break one of the first conditions. To see epochs the checker sends Fetch requests of its own.

### Findings

5. **An idempotent producer's records were stored twice, though none had timed out.** Fixed in `03e154c`.
   A node that knows no leader for a shard names itself in metadata, which was the [cure for finding 4](stuck-clients.md). The client sends
   it a batch, and hears `NOT_LEADER`. The next metadata names the true leader again, and the client sends it the *following* batch first.
   That leader has had the same term all along, and stored the last batch that it saw, so the cure for finding 1 did not apply. It answered
   `OUT_OF_ORDER_SEQUENCE_NUMBER`, and librdkafka took a new epoch. Two traces of the client show just this, and `test_gaps.py` plays it out.
   Our first guess was that a short stall of the leader is enough. Three runs of `stutter` did not find it.
6. **The clients' test of moves could not run.** `9176465` removed a method of the harness that it calls. It is back, and the test passes.
7. **A client can stay stuck after a one-way cut has healed. [Fixed since](stuck-clients.md#producers-and-readers-that-stuck), as guessed below.** In 352 a reading consumer got nothing more, for 120 s, from any partition
   of one shard, whose leader had not changed. In 364 a producer got no answer for one partition for 24 s. In 301 one got none
   for a shard's partitions for four minutes, though its requests time out after 1.5 s, and they were stored once the nodes restarted. The cluster was well,
   and a new consumer read everything. During such cuts a client is told of another leader every few milliseconds, as stand-ins and the true
   one take turns. Our guess is that this loses a partition inside librdkafka. No run with traces on the stuck client has met it.
   The other verdicts of those runs follow from it. That of integrity in 301 is only that an unanswered record's partition was not known.
   After the cure its author ran 301, 352 and 364 once each, and all were right (317,238, 295,773 and 5,324 acknowledged). In 352 the
   producers were not renamed. The options of 364 had not been kept, and were inferred from its log.

### Tests that were changed by their authors

All changes to tests, the simulator and the testbed since `011589c` were read, whether or not their authors had listed them.

| change | is the new one as strict? |
| --- | --- |
| `flip_bytes` no longer moves the folder away | Stricter. The same draws, and no help for the node. |
| The simulator ruins manifests, and no longer wipes a node that cannot start | Stricter. A fault is added and an excuse is gone. Every seed's schedule has shifted, but the seeds and their number are as before. |
| The scripted lying fsync no longer wipes | Stricter: every node must start. |
| `VolatileCache` in place of the random lying fsync | Yes. Both test the durability checker, on the same 300 seeds. We counted 19 seeds that find the new bug and 1 that finds the old, so the old test hung on luck. The new bug is cruder, but the scripted test keeps the old one. |
| The store's model wipes a store that has lost track | Yes. It takes the place of a refusal to open, and is allowed only after flips, as that was. It does not look at what such a store kept; `damage.rs` does. |
| `chaos --output-retention` | Stricter. Outputs past their retention used to be skipped. Now one that goes before its second reading fails the run. |
| `chaos --planned` and `--grow` | Yes: the old schedules are untouched. A process that was sent SIGTERM may end in any way, so a panic while handing over would pass there. This audit looks for those. |
| A task loses its worker during a rollout (`e30867b`) | **No.** The old one was wrong, since a silent death takes over 150 ms to notice. But the new one kills *before* the rollout. We added a test that kills at each of 20 steps of it, and allows 500 ms. It passes. |
| The clients' kills and pauses share a body with the test of moves | Yes: the same faults, times and assertions. |
| The client that only asks for offsets (`9176465`) | Stricter. It passes as it is, and we saw its first case fail with the cure turned off. See also finding 6. |
| The owner of an output partition comes from the plan | Yes. It trusts the plan a little more, and the verdict on instances is as before. |
| The largest publish has a serial (`d9199d5`) | Yes. The old one was wrong, since "unknown" is allowed without a serial. The assertions are the same. The oversized publish gained one too, so none is tried without. |
| `test_gaps.py` says that it is librdkafka, and allows 100 excuses in place of 5 | Changed by its own author after the cure, and judged in the fourth round. It had asked of every client what kafka.md promises only to librdkafka, which alone is sent to stand-ins. It still fails on the build before the cure. |
| The format number in greetings and folders (`be41f2f`) | Yes: the same attacks with the new preamble, and one more. The refusal of another format has moved to `format.rs`. |
| A busy shard hardly waits for a follower | New. That it was not changed after failing is its author's word: it has one commit. |
| Narrow inputs are accepted, and outputs never shrink (`65bc474`) | Yes, for the promise as it now stands. Each case that changed sides is asserted on the other. No fault is involved. |
| A newer format is 200; the message for two damaged manifests; the testbed's logins; a worst second in `bench recovery` | Yes: no verdict, limit or load moved. |

## The fourth round

By a fourth auditor, on release builds, with the same client. Up to a dozen runs shared a busy machine. Each was made once.
The list of promises was read against the design, the contract and the documents again. It gained three rows, and more that is not checked.
`--rough-start` is new, and so are three forgeries, which makes 29.

### Before the last fixes

On `1d782ca`. The options of 303, 304, 352 and 364 had not all been kept, and were inferred from this page and from their logs.

| cluster and job | faults | changes | acknowledged | result |
| --- | --- | --- | --- | --- |
| 3 shards, 4 workers (301) | all | | 310,953 | right |
| 5 nodes, topics first, real time (303) | all | all | 415,612 | right |
| 4 nodes (304) | cuts, kills | moves | 344,176 | right |
| 4 nodes (352), and again once its true options were found | cuts, flurries | | 291,479 and 278,728 | right |
| everything on 3 cores (364) | `cut_one_way`, for 150 s | | 57,881 | right |
| defaults (420) | none | | 33,246 | right, and all 29 forgeries caught |
| 4 nodes, 400 tasks, a standby (421) | all | | 320,957 | right |
| quota, lulls, a standby (422) | full and harmed disks | all | 240,618 | right |
| 27 short runs of 3 to 5 nodes (401 to 415, 430 to 441) | during `job start` | | | **finding 8** in 409, 411 and 413; the rest right |

In those 27, nodes were killed or paused 50 times while the command ran, and the command itself was killed 36 times.

8. **A record was refused, though it had been stored.** A client writes to a topic just before a job takes it as an output. The leader stores
   the batch, and dies or pauses before it answers. The retry comes once the job owns the topic, and hears `INVALID_TOPIC_EXCEPTION`, which
   is final. Consumers read the record. Eleven records met this, and none was lost or doubled. The door asked who owns the topic before
   the shard could recognise the retry. Likewise, once `max.message.bytes` was lowered, the retry of a stored batch got `MESSAGE_TOO_LARGE`.
   **Fixed** in `5fb21d3`: the shard is asked first.

### After the fix of finding 8

On `5fb21d3`.

| cluster and job | faults | changes | acknowledged | result |
| --- | --- | --- | --- | --- |
| 3 shards, 4 workers (501) | all | all | 359,419 | right, and all 29 forgeries caught |
| 4 nodes, 400 tasks, a standby (502) | all | all | 439,726 | right |
| 5 replicas, 60 tasks, 2 standbys, lulls, a rough start (503) | all | all | 468,440 | right |
| quota, lulls, a standby (504) | full and harmed disks, visitors | all | 277,791 | right |
| 4 nodes (505) | cuts, flurries, `stutter` | moves | 262,018 | right |
| 2 tasks, real time, lateness 0 (506) | all | all | 316,633 | right |
| 5 nodes, topics first, attribution 0 (507) | all | all | 366,279 | right |
| defaults (508) | none | | 33,117 | right, and all 29 forgeries caught |
| 301, 352 and 364 again | as before | | 291,053, 282,039 and 59,149 | right |
| 30 short runs of 3 to 5 nodes (409, 411, 413, 510 to 536) | during `job start` | | | **finding 9** in 409, 513 and 519; the rest right |
| 409 four more times, with the client's trace on | the same | | | **finding 9** in one |
| 30 short runs, with the judge replaced (402 to 413, 513, 519, 540 to 555) | the same | | | right |
| `test_commands.py`, `test_gaps.py`, `test_limits.py` | | | | **finding 10** in one test of nine |

9. **A final refusal can double a producer's other records. A limit, documented in `59b0b18`.** When any batch is refused for good, librdkafka
   takes a new epoch, just as after a timeout. It then sends again, as new, what is in doubt on its *other* partitions. The trace shows it:
   `REQUEST_TIMED_OUT` at epoch 0, a refusal elsewhere, and the same record under epoch 2. No broker can tell. On a job's output the second
   copy is refused, so the client hears that a stored record failed. On another topic it is stored: in a trial with pauses, a producer that
   also sent an oversized record four times a second had 2 of 19,633 doubled, and its neighbour none. guarantees.md now names both outcomes, and kafka.md
   the new epoch. The behaviour is as it was.

   So our judge asked too much, and we replaced it. The producer that writes to all outputs is excused if it had already been refused on
   another partition. Alone, that excuse would have hidden all three cases of finding 8, some of which may really have been this.
   So each partition now also has a producer to itself, which has no excuse. That fails 3 of 12 runs on `1d782ca`, and none of the same 12 after the fix.
   The maintainer, who did not write this change (`3f3e809`), checked and accepted it. So did the fifth auditor.
10. **Deleted topics keep their producers, until a shard takes no new ones. Fixed in `59b0b18`.** Since `ca090d0`, a shard with 200,000 pairs of producer and partition
    makes newcomers wait for some to be silent for 15 minutes. Deleting a topic did not free its pairs. So `test_limits.py`, which had passed in the third
    round, stalled at its 51st topic of 4,000 partitions. No answer was wrong. That test is too long for CI, so nothing else had noticed.
    A full shard now forgets the pairs of deleted topics. The test passes unchanged.

### After the last fix

By a fifth auditor, on the release build of `59b0b18`, with the checker as of `3f3e809`. The seeds and options are those of the runs on `5fb21d3`.
Each was made once, on a busy machine, and these are all of them. "Stored again" counts records doubled under a new epoch after
their producer's own timeout, which is finding 2.

| cluster and job | faults | changes | acknowledged | stored again | result |
| --- | --- | --- | --- | --- | --- |
| 3 shards, 4 workers (501) | all | all | 313,800 | 31 | right, and all 29 forgeries caught |
| 4 nodes, 400 tasks, a standby (502) | all | all | 380,382 | 0 | right |
| 5 replicas, 60 tasks, 2 standbys, lulls, a rough start (503) | all | all | 403,500 | 0 | right |
| quota, lulls, a standby (504) | full and harmed disks, visitors | all | 275,937 | 0 | right |
| 4 nodes (505) | cuts, flurries, `stutter` | moves | 270,810 | 45 | right |
| 2 tasks, real time, lateness 0 (506) | all | all | 317,095 | 0 | right |
| 5 nodes, topics first, attribution 0 (507) | all | all | 366,548 | 0 | right |
| defaults (508) | none | | 33,131 | 0 | right, and all 29 forgeries caught |
| 3 shards, 4 workers (301) | all | | 291,266 | 231 | right |
| 4 nodes (352) | cuts, flurries | | 281,922 | 38 | right |
| everything on 3 cores (364) | `cut_one_way`, for 150 s | | 60,952 | 13 | right |
| 30 short runs of 3 to 5 nodes (409, 411, 413, 510 to 536) | during `job start` | | 6,421 to 12,254 | 0 | right |
| `test_commands.py`, `test_gaps.py`, `test_limits.py` | | | | | all nine pass |

There is no new finding. The fix touched no fault test: it added one test, and moved the pinned formats to 8.

### On separate machines

The maintainer made these runs and their faults, and we have only their results. Unless marked, each had four machines, 240 s of traffic, all changes and lulls.
The faults were three partitions and a one-way one, two pauses, lost packets with a slow disk, and power cuts: of one machine, of all,
and of one whose disk was then wiped. The runs marked "clocks" had 200 s in real time instead. One clock was an hour ahead for 45 s, another
two hours behind for 45 s, and one machine lost power.

| build | acknowledged | result |
| --- | --- | --- |
| `d9199d5` | | **finding 5**: three producers were driven to a new epoch, and nothing was doubled |
| `1d782ca` (665510) | 719,762 | right; 254 were stored again after their producer's own timeout |
| `5fb21d3` (480318) | 720,150 | right; none stored again |
| `5fb21d3`, clocks (953207) | 600,292 | right; none stored again |
| `59b0b18` (222738) | 720,666 | right; none stored again |
| `59b0b18`, clocks (318461) | 600,285 | right; none stored again |

### Tests that were changed by their authors

The changes to fault tests, checkers, the testbed and CI since the third round were read.

| change | is the new one as strict? |
| --- | --- |
| `test_gaps.py` says that it is librdkafka, and allows 100 excuses (`72cedb0`) | The old one was wrong: it asked of any client what only librdkafka needs and is promised. The new one still fails without the cure. **But it dropped the limit of five for other clients**, which only `tests/kafka/produce.rs` then kept. We put that back, and now ask for at least five excuses in a row. It passes. |
| The simulator's checkers excuse retired tags (`233ee8a`) | Yes. Each excuse needs a `Retire` call that names the tag, which only `deletion` makes. The other subjects draw the same numbers and get the same verdicts. There is one new demand: a retired tag takes no record. |
| The `deletion` subject itself | New, and sound, but looser than need be. A read of a tag may fail even *before* anyone has asked to retire it, and the last reading leaves such tags out. Skips are still forbidden, and spared tags get no excuse. No planted bug shows that the new demand can fail. |
| Forged letters run 200 seeds, having missed their floor of coverage at 100 | Yes. No promise had failed, and the 200 include the 100. That the floor was not lowered is its author's word: there is one commit. The test of forged entries keeps its seeds, ticks and floor. |
| A leader is frozen again if a restarted peer had not heard from it (`886a48e`) | Yes. The old one waited for an election that the README says will not come. The faults, the assertions and the 60 s are the same, and a takeover is still demanded. The second try needs `status` to name that very reason. |
| A large request may be sent again after an election (`1381f04`) | **No**, as its author said. It would pass if such a request always cost an election, and after one election any retriable error is excused. It no longer sends unnumbered batches. What is stored is checked as before. It makes no faults. |
| `tests/kafka/outputs.rs` demands an offset for every retry (`5fb21d3`) | Stricter. It had allowed finding 8. |
| `tests/kafka/misrouted_clients.rs` | New. Its second test also passes if the node hangs up before it answers. |
| The store's files are pinned at each new format; the library's murmur2; `cores()`; CI's shared builds; an error page is no reading | Yes: no verdict, limit, load or seed moved, and the last is stricter. |

## The fifth round

By a sixth auditor, on release builds, on a machine whose load was mostly 60 to 250 on 32 cores. The promises were listed afresh from the design, the contract
and the documents. What four rounds had left out was mostly of one kind: the runs were small. None wrote enough to have a file trimmed or rewritten on a disk
that was not full, none released many rows at once, and a fault met the few milliseconds of a move only by luck. The last 15 rows but one of the table above are new.
So is `audit/all`, which makes every run of [runs.txt](../audit/runs.txt). That file has each seed's options.

### Looking for trouble

Each run was made once on each build. `f2b0b66` includes the one change that came after the fourth round, to `job upgrade`.

| build | runs | acknowledged | result |
| --- | --- | --- | --- |
| `f2b0b66` | odd shapes: 7 nodes, one rack, no copies, 1,000 partitions (601, 602, 604, 605) | 35,608 to 278,509 | right |
| | 24 shards, 128 partitions, 3 tasks (603) | 149,522 | **finding 11** |
| | ambushes (610, 612); all faults with TLS (611) | 53,227 to 186,912 | right, but for a mistake of the checker's in each of 610 and 611 |
| | ailments and wipes (620 to 622, 630, 631) | 51,348 to 132,889 | right |
| | clashing commands (640 to 643) | 11,743 to 15,529 | right; their refusals led to **findings 12 and 13** |
| | `test_edges.py`, `test_avalanches.py`, `test_jobs.py`; the first two tests of full disks | | **finding 14** |
| `4dfc858` | 508, 610 to 612, 621, 631, 640 to 643, and mixtures (650 to 653) | 11,516 to 169,140 | right |
| | `test_edges.py`, `test_hogs.py`; three more tests of full disks | | **finding 15** |
| `f70d904` | sieges (660, 661) | 124,031 and 134,749 | right |

No acknowledged record was lost, and no output was wrong. In 603 rows were missing because the job stayed stopped.

11. **A job did not resume if an upgrade came at the same moment.** A bare `job start` read the job's parameters, an upgrade changed one, and the start was
    refused for having the old ones. By hand, that was one try in 15. **Fixed** in `485911c`.
12. **A stopped job's stream could be given more partitions, and the job could then never resume.** The refusal for a running job even said to stop it first.
    **Fixed** in `a0b325a`. Deleting a stopped job's stream still ends the job, and `job start` says so.
13. **After a rebalance, a job that was removed may not start with fewer tasks.** Its outputs would have to return to a shard that they left.
    **A limit**, now in kafka.md.
14. **A job could fill the disks so that nothing could free them.** Producers are refused early, but a job's markers took the rest of the room, and the
    catalog needed that room too. So `stream alter --retention`, the cure that `status` names, got no answer, and after a restart `up` was never ready.
    It took only a backlog whose output is larger than its input. `fill_disk` had always filled the disks by a producer. **Fixed** in `db2bf36`.
15. **Deleting a quarter of a full disk's data freed nothing**, if it had been written at the same time as the rest. The disks held 193 MiB before and after, and producers stayed refused.
    Deleting a second quarter freed 90 MiB. **Fixed** in `f70d904`: a full node rewrites a file once an eighth of it is dead.

Seen, and not promised either way: with 100 consumers on each node that asked for 16 MiB and never read it, a node grew to 900 MB.

Mistakes of the checker's own, both in code that was new. kafka-python raises an error from `poll` when a node refuses a connection, and the checker took that for the end.
And it demanded an offset with each acknowledgement, and one record of 611 had none. The older judge allows that, since librdkafka can infer an answer from the next one; we did not trace this case. The next record's offset still shows
that nothing was lost or doubled.

### The whole audit, before the last fixes

`audit/all` on `49928c4`, kept to 24 cores: 9 minutes 19 seconds, and at most 9.6 GB of disk. **68 of 72 were right**, among them every run of the fourth round,
and the tests of findings 14 and 15. The other four had each been right before.

| run | what was wrong |
| --- | --- |
| 652 | **Finding 16.** 655 acknowledged records were lost. |
| 620 | **Finding 17.** A partition's first offset went back. |
| 660, 661 | The checker's proxy. For each new connection during a cut it listed all of the machine's sockets, which took 44 ms even later, and meanwhile it passed nothing. So the cut of one worker stalled every link, and the shards lost their leaders. It now asks for the one socket. Seeds, limits and timing are as they were, and both are right, as are 352, 364 and 505. The other runs with cuts had probably been cut more widely than was meant. |

16. **Acknowledged records were lost, on all three nodes, though only one was harmed.** It got back a manifest from before its disk had been wiped. The files that the
    manifest named existed again, with other contents. Nearly all were found damaged, and repaired. But one part of one table passed its checksums, and read as empty.
    So the node lacked 2.5 s of one shard, and did not know. The disks were then replaced in turn, and each copied the hole. Consumers were served across it without an error.
    For some minutes we wrongly blamed an earlier repair of the same range; the raw log's readings then showed when the hole began. `test_backups.py` shows the like
    with old segments. **Fixed** in `24e5ec4`: each folder salts its checksums. On `1dc9d8b` that test passes, and 620, 621, 631, 650 and 652 were right.
    Only the test is good evidence, since 652 had been right without the fix too.
17. **A leader whose reads kept failing gave too high a first offset**: 771, where the next leader said 754, which the sizes bear out. A consumer would have skipped 17 records.
    Its log shows ranges of that partition being repaired and damaged again. Six runs of `fail_reads` on `1dc9d8b` (670 to 675) did not meet it again. A test of the store did. **Fixed** in `a4aeac5`:
    one repair had closed a gap that was opened after it began.
18. **Repairs leave copies behind.** After 12 s in which some reads failed, a node held 412 MiB for a partition of 24 MiB, and its peers 35. With a quota of 256 MiB it
    stayed full, and `tagline wait` failed. `test_rot.py` shows this. It was written for finding 17, which it does not show. **Fixed** in `7e91497`:
    a repair had also copied the intact slices between the lost ones. The test passes unchanged.

### After the fixes of 16 and 17

`audit/all` on `a4aeac5`, kept to 24 cores of a machine whose load passed 100: 8 minutes 52 seconds. **72 of 75 were right**, 620 and 652 among them. None was made again.

| run | what was wrong |
| --- | --- |
| `test_rot.py` | Finding 18. |
| 503 | After `job start`, the cluster was not seen whole for 90 s. Its five replicas kept handing shards to each other, we think because the machine was overloaded, and it was well in the end. The run stopped before it had learnt that three outputs had grown, so it did not read their new partitions, and called those rows missing. `charges` and `unbilled`, which had not grown, were right. The repeat, below, looks further. |
| 611 | It never began, as its port was taken. Runs now claim their ports. |

### Tests that were changed by their authors

| change | is the new one as strict? |
| --- | --- |
| The large request gets one attempt again (`ef35b22`) | Stricter. It is the test from before `1381f04`, and the system was changed to pass it. |
| The simulator's checks of retired tags (`82553a1`) | Stricter. A read may fail only for a trim or a retirement that had been asked for by then. Every replica must refuse a retired tag, and two planted bugs show that the checks can fail. |
| A third test in `strays.rs`; moves have a number; the throttled proxy and the control tests' worker were rearranged | Yes. No assertion, limit or seed was taken away. |
| A worker that hangs up after a false alarm is replaced at once (`8cc9c9c`) | Yes, for what is promised. The old test pinned a grace that no document had, and the limit fell from 400 ms to 75. `worker_session.rs` keeps its purpose. |
| Workers that are later and later keep their tasks | **Not at first.** It was new, and failed, and all four of its stalls were shortened, though only the first was wrong. We asked for the four back, behind a shorter one. That passes (`8a1c1e9`). |
| The stall of a follower shares its body with a test of far followers | Yes: the same faults and assertions. |
| `simulate log --seed 16756` ran out of time on a commit that was never landed | Nothing was changed. Its author found a slow read that made steady progress. Other commits draw other schedules from that seed. The repeat, below, checks it. |

## The fifth round, repeated after its last fix

By a seventh auditor, on the release build of `3840820`. That has the fix of finding 18, and the new way to tell near followers (`d742db2`).
The machine did nothing else, but 26 runs at once took the load of its 32 cores to 210. `audit/all` took 7 minutes 56 seconds.
**74 of 75 were right. The other was the auditor's mistake.** There is no new finding, and none is open.

| runs | result |
| --- | --- |
| The 65 with a seed, 503, 611, 620 and 652 among them | Right. 6,413,267 records were acknowledged. 2,708 were stored again after their producer's own timeout, which is finding 2. All 30 forgeries were caught, in both 501 and 508. |
| `test_rot.py` and eight more files of tests | Right. |
| `test_commands.py` | **Wrong**: `up` did not end within 60 s of a signal. We had started the audit under `nohup`, so `up` inherited an ignored SIGHUP. By hand, it stays only then, and ends at once otherwise. We made the run once more, unchanged and without `nohup`, and it was right. |
| `simulate log`, seeds 1 to 100,000 | None failed. |
| `simulate job`, `growth` and `deletion`, seeds 1 to 3,000 of each | None failed. |

### Run 503 on `a4aeac5`

**No row was missing.** We started a copy of its disks, read the eight partitions that the run had not known of, and judged its history again with their 14,109 rows.
Only the 90 s without healing remain.

Those look like starvation, and we found nothing that feeds on itself.

- Nothing grew. In each 10 s of the run, 5,462 to 11,750 records were acknowledged. Their median wait went up and down between 0.35 and 2.8 s.
  Outputs came in every 10 s after the job's start, and at the end all replicas were in sync.
- The checker was starved too: it sent half of its 2,000 records a second. And all traffic between the five replicas went through its one Python proxy.
- In the 90 s, the six shards had 33 new leaders. 25 times a leader stepped down in its own term, as one does that hears no majority, and shards often did so at the same instant.
  Only 9 times did a newer term end a lead. So the handovers mostly followed the trouble.

They do add to it. A lead returns to the preferred replica once that has kept up for 1.5 s, however often it has just lost it, so one stall can cost two changes.
This is read from logs. We have no record of who had the processors, so it is not proof. On `3840820` the same seed healed after every fault.
It was later [reproduced and fixed](flapping.md). The main cause was another: `status` gave up on slow nodes.

### Seed 16756

We built the commit that was never landed, and the seed failed again: a reader had not reached the end after 30 s. Its author is right about why.
The reader got about 1,130 small deliveries in that time, one for each round trip, and never waited more than 42 ms. In a scratch copy that allows 36 s, it ends, and every check passes.
So it is no stall. The simulator can draw a window so small, and a network so slow, that its own limit cannot be met. **That is still so**, though none of the 100,000 seeds above met it.
The limit was not changed.

### Tests that were changed

| change | is the new one as strict? |
| --- | --- |
| A third stall of a follower in `slow_clusters.rs` (`d742db2`) | Yes: it only adds. It is needed, since the default network of the simulator no longer counts as near. |
| A test of the room that repairs take, in `store/tests/store/damage.rs` (`7e91497`) | Yes: it only adds. |
| Runs claim their ports (`7e7e9a7`) | Yes. No fault, limit or verdict moved. |
| The proxy asks the kernel for one socket (`1dc9d8b`) | Yes. The same links are held, and we checked that it finds the right socket here. It no longer stalls the other links by accident; `cut_all` and `pause_all` do that on purpose. On a kernel without `sock_diag` for TCP, it would know no caller and cut nothing, and not say so. |
| `neighbours.py` lets kafka-python's `poll` report a refused connection | Yes. Only that error is excused, and the group must still read everything in time. |
| `neighbours.py` allows an acknowledgement of ballast without an offset | **A little looser**, and as strict as the older judge. Any number of them would pass. A wrong offset still fails, the reader checks that record n is at offset n, and kafka-python's producer has no such excuse. |

The last two were made before the file's first commit, so we judged them as they stand.

### On separate machines

The same checker and the same build, on two clusters of three machines, each with its own client machine. Each run had 240 s of traffic, `--changes all` and `--beside all`.
The faults were arranged by one of the authors; the verdicts are the checker's.

| seed | faults | acknowledged | verdict |
| --- | --- | --- | --- |
| 222738 | A machine cut off from its peers; one from everyone; one in one direction. Two paused in turn. 5% loss with a slow disk. Power lost on one, then on all three, then on one that came back with an empty disk. | 722,959 | Every promise was kept. |
| 318461 | One clock an hour ahead for 45 s, another two hours behind for 45 s, and power lost on the third. | 721,093 | Every promise was kept. |

Then all six lost power at once. Read again, both histories had the same verdict. No record was stored twice, and no process panicked.

## The fifth round, repeated after one more fix

On the release build of `889ab8f`, which refuses to open a folder that has no room to vouch for what was recovered. A soak and seeds of the store's model
ran on the same machine. `audit/all` took 6 minutes 35 seconds. **74 of 75 were right. Run 611 was wrong, and its cause is not proven.** It was not made again.
**The runs on separate machines were not repeated after this fix.**

| runs | result |
| --- | --- |
| 64 of the 65 with a seed | Right. 6,038,560 records were acknowledged, and 1,129 stored again (finding 2). All 30 forgeries were caught, in both 501 and 508. |
| 611 | **Wrong**: `trimming`, twice. It kept every other promise, with 153,149 records acknowledged and 293 stored again. |
| The ten files of tests | Right. |
| `simulate log`, seeds 1 to 20,000 | None failed. |

**Run 611.** The reader of ballast was told "offset out of range" on its first poll of `heavy/0`, at 449 and seven seconds later at 491. Each time, the cluster then still gave
that offset as the first. The checker is the likely cause. It assigns one consumer again and again, and takes any error to be about the newest assignment.
Against librdkafka's own mock broker, with no Tagline, we saw this same error outlive its assignment and come first in the next, even from another partition.
But the checker did not note the error's own partition and offset, so a false `OFFSET_OUT_OF_RANGE` is not ruled out. Partitions were being moved at the time.
This stayed open until the sixth round.

**The fix** was read, and we found no mistake that endangers data. No log of run 611 has its refusal. Two small things remain. Too many open files is the same
setback as a full disk, so it could get the same advice, to free a megabyte. And the commit adds no test that pins the case of seed 1999.

## The sixth round

By an eighth auditor, on release builds, on a machine whose load was 40 to 90 on 32 cores. The whole audit was not run.

### Run 611

**The check was wrong.** Whether the cluster was wrong as well in that one run cannot be known, since the errors' own offsets were not kept. Nothing suggests it.

- On a healthy cluster we let librdkafka fetch ahead into a trim, and then assigned it the first offset. In 6 tries of 6 the first poll gave 611's very error,
  and the second gave the record. The error named the *earlier* read's partition and offset.
- We ran the old and the new checker side by side, with no faults or moves. Both had a slower reader, shorter reads and twice the ballast. The old one said `trimming` 8 times,
  in 611's words, and thrice in seven seconds on one partition. The new one met 8 such late errors, each for an offset that had been trimmed.
  A first try, with only the slower reader, met none in either. So they are rare, as they were in the audit.
- We tried to make the cluster do it, with no library in between. `test_bounds.py` asks every node for the bounds, and fetches there, while partitions are trimmed and moved,
  replicas are moved, and nodes fail. Its five right runs on `7cb60b8` and `55add6a` had 807 moves and 201 refusals, and a trim explained each. Its two wrong runs are finding 19.

The reader now judges an error by the partition and offset that it carries. One that is not about the present read must fit an earlier one, and its offset must have been trimmed.
The present read then goes on. A late error is judged later, which gives a trim more time to excuse it. So `bounds.py` now asks every node beside that reader, and asks again at once after a refusal.

### Finding 19

19. **A moved partition could give its end as its first offset.** A search by time could likewise find nothing. A consumer that started then would have skipped all that was kept, with no error.
    `test_bounds.py` saw the first offset go back, from 1,751 to 1,739 with seed 2 and from 1,229 to 1,151 with seed 3. It takes no fault. The old home began a search, a trim took its last record meanwhile,
    and it answered "none" instead of pointing to the new home. A test aimed at that moment was wrong for 6 partitions of 10. It does not explain 611, where the first offset was not too high.
    **Fixed** in `55add6a`. The test passes unchanged, with seeds 1, 2 and 3.

### The checker's weak spots

An answer for ballast may lack its offset only if librdkafka's own log says that it inferred it. The two counts must be equal for each partition.
To allow none would be wrong, since librdkafka does infer answers. A cut now fails the run if the proxies knew no caller, and the run does not begin without `sock_diag`. We tried only the latter, with a stub.

Faults were planted in a scratch copy of the door. Each checker had one run of each, with no other fault.

| planted | the old checker | the new one |
| --- | --- | --- |
| One read of history in 20 is "out of range" | 6 times `trimming`, and other readers broke too | 29 times `trimming` |
| One first offset in 20 is too low by one | **missed** | 52 times `fresh offsets`, 8 times `trimming` |
| One answer in 200 has no offset | **missed** | caught: 7 had none, and none was inferred |
| One stored batch in 5 is answered with a timeout, which is allowed | not run | right, with 26 answers inferred |

### Runs

Each was made once on each build. 700 and 710 to 712 are not in `runs.txt`.

| build | run | result |
| --- | --- | --- |
| `7cb60b8` | 611, with the new checker | right; 76,832 acknowledged |
| | 700: kills and pauses; 710: all cuts, with moves; 711: five nodes, ambushes, wipes and failing reads; 712: two cores, rollbacks and starvation. All had ballast | right; 22,700, 85,009, 84,500 and 71,932 |
| | `test_bounds.py`, seeds 1 to 4 | **finding 19** with 2 and 3 |
| | `test_small_print.py` | all six pass |
| `55add6a` | 611 and 652 | right; 74,662 and 160,841 |
| | `test_bounds.py`, seeds 1 to 3; `test_small_print.py`, `test_room.py`, `test_backups.py` | all pass |

No fault was planted for `test_small_print.py`, so it has not been seen to fail.

### Tests that were changed by their authors

| change | is the new one as strict? |
| --- | --- |
| Two loops of the simulator's `moves.rs` share a body (`5712ff0`); comments were wrapped (`cf47b1d`) | Yes: the same commands in the same order, and only comments. |
| Four tests in `store/tests/store/damage.rs`, and one in `moves.rs` (`57af54a` to `55add6a`) | Yes: they only add. |

## The sixth round, checked and repeated

By a ninth auditor, who had written neither the product nor the checker.

### Tests that were changed since `7cb60b8`

Every change to the checker, the tests, the simulator, the testbed and CI was read. **No limit, timing, workload or seed was loosened.**

| change | is the new one as strict? |
| --- | --- |
| The check that failed run 611 (`7b14a22`) | **Yes, with `bounds.py`, but not alone.** An error about the present read is judged as before. A late one is judged 0.3 s or more after it arose, so a trim in that time excuses it. That cannot be narrowed, since librdkafka does not say when it met the error. The old check flagged such errors whether they were true or false. `bounds.py` asks the same nodes by hand, and asks again at once. It uses version 4 of Fetch, and librdkafka a later one. |
| Answers with no offset are counted (`7b14a22`); a cut must know a caller (`35e09f8`) | Stricter. |
| `NoRoom` says which limit was reached (`662a035`) | Stricter: each test names one of seven. |
| Edits carry only what they change (`662a035`) | Yes. The burst in `size.rs` still logs the whole stream each time. The job's input in `retention.rs` now has the default limit on size as well, which it never nears. |
| Benchmarks are given `--cluster` (`5ca0358`) | Yes: the same loads and faults reach the same clusters. |
| The proxy of `links.rs` outlives its node; a trap takes its bait; a restart binds the node's own address (`99261d5`) | Yes. No older test behind a proxy stops a node. |
| Two loops of `moves.rs` share a body (`5712ff0`) | Yes. |
| `status_does_not_call_every_node_down_when_all_are_only_slow` | New, but weak: it tries until one attempt passes. `test_promptness.py` allows no second try. |

We ran the planted faults again, once with each checker.

| planted | the old checker | the new one |
| --- | --- | --- |
| One read of history in 20 is "out of range" | no verdict: we stopped it to free the machine | 33 times `trimming` |
| One first offset in 20 is too low by one | once `fresh offsets` | 54 times `fresh offsets`, 5 times `trimming` |
| One answer in 200 has no offset | **missed** | caught |

### New promises

The list at the top gained five rows, from the changes to the documents and from writing-a-job.md and monitoring.md. They have twelve tests.
Ten are about what has changed since `7cb60b8`. Nine of those fail on that build and pass on the new one. The tenth is the 2 s of `status`, which held then too:
it now takes 0.4 s with one node of three frozen, and 1.7 s with two. The other two have not been seen to fail for a fault of the product.

Two of the tests failed at first. One took a gauge's `0.0` for something other than `0`. The other believed monitoring.md, that all but the health endpoints need a password.
The console's own files need none, by design, and hold nothing of the cluster. The document now says so, and the test asks for the console's data.

### The whole audit, after the round's last fix

On the release build of `b0c68a8`. Since the check above, only the benchmarks had changed, and no test. Each run was made once.
`audit/all` began on an idle machine, but for one light script, and took 6 minutes 47 seconds. **81 of 81 were right.** There is no new finding, and none is open.

| runs | result |
| --- | --- |
| The 65 with a seed, 503 and 611 among them | Right. 6,131,189 records were acknowledged. 1,612 were stored again after their producer's own timeout, which is finding 2. All 30 forgeries were caught, in both 501 and 508. |
| The 16 files of tests | Right. |

### On separate machines

The same checker and the same build, on two clusters of three machines with two cores, each with its own client machine. Both runs had `--changes all` and `--beside all`.
This time the auditor arranged the faults too.

| seed | faults | acknowledged | verdict |
| --- | --- | --- | --- |
| 222738, 240 s, with lulls | Each machine cut off from its peers; one in one direction; one from everyone. Two paused in turn. 5% loss with a slow disk. Power lost on one, then on all three, then on one that came back with an empty disk. | 725,398 | Every promise was kept. |
| 318461, 200 s, in real time | One clock an hour ahead for 45 s, another two hours behind for 45 s, and power lost on the third. | 602,127 | Every promise was kept. |

Then all six lost power. Read again, both histories had the same verdict. No record was stored twice, and no process panicked.

**One producer of five waited 61 s** on some partitions after all three machines had lost power, though they were back in 7 s. No other's record waited 20 s.
A power cut closes no connection, and that producer had librdkafka's default timeout of 60 s. That fits, and is why [kafka.md](../docs/kafka.md) advises a shorter one.
But we kept no trace of the client, so it is not proven. The checker allows 120 s.

## A review of the fixes for an operator's bad day

Someone who wrote none of those fixes replayed their cases with librdkafka, and read every change to a fault test since `1cbf7d5`.
Four more defects came of it: [producer ids](consumer-groups.md#producer-ids) that a restored or new cluster gave out again, two
[with clocks](wrong-clocks.md#how-it-was-checked), and an `up` that waited for lost disks in silence.

| changed test | verdict |
| --- | --- |
| The audit's and the chaos runs' counts of landed faults; `failover.rs`, `failures.rs`, `nodes.rs`, `up.rs`; the simulator's `final_check.rs` and `queries.rs` | Stricter. |
| `billing.rs` and `versions` | Stricter. Their new options keep the load that the benchmark's old defaults gave. |
| `forged.rs`, `hostile.rs`, the store's model, `edits.rs`, `job_commands.rs`, `test_commands.py` | As strict. They follow new encodings and new refusals. |
| `past.py` | As strict. It had not been run, and passes. |
| The simulator's operator, who accepts clocks after a run | Sound: not in runs with one bad clock, which must need nobody. |
| `check/time.rs` | Looser: any acceptance excused a step back at any time. Now it excuses only records that were acknowledged after it. |
| The producer table's limits | As strict, but for one: a deleted topic's producers no longer make room at once. That is by design, in a table 40 times as large. |
| The audit's check of numbering | It was unchanged, and failed every run once the broker merged batches, which show no producer. Their records now count towards the producer's next numbered batch, and a new forgery hides a copy in one. After a producer's last numbered batch, only a timeout of its own is asked of a copy, and no new epoch. |
| `zombies`, `flip_bytes`, `mangle_files`, and the paused worker in `control/jobs.rs` | They could miss and pass: `zombies` missed twice in six tries. Each now repeats until the log has refused an append, or the node has logged damage, and fails if that never happens. |

### A second review, of the log and the Kafka door

Someone who wrote none of it read value logs, the accumulator, applying by tag, pushback, held pushes, clean stops and quiescence.
No way to lose, double or reorder acknowledged data was found. Two defects of the accumulator were, and each has a test that failed.

- **Overload could last for ever.** A batch stayed queued after its request had timed out, and its retry joined the end. With 100 producers
  and a log that takes a batch a second, 300 were stored in five minutes and none was acknowledged. Such batches are now refused, and all 300 are.
- **A command's merging had no bound but its compressed size.** One merged 40 MB without yielding. Now it stops at 4 MiB.

The power cuts of real processes never reached a value log, since they only appended. A new one publishes to three.
The simulator's jobs now get merged items, which go singly when they are sent back.

| changed test | verdict |
| --- | --- |
| The audit's check of numbering (`46ec38a`) | As strict up to a producer's last numbered batch on a partition. After it, a copy in a merged batch needs a timeout of its own but no new epoch, since nothing there shows one. Order, offsets and loss are checked as before. |
| `zombies`, `flip_bytes`, `mangle_files`, the paused worker (`1803044`) | Stricter. The first strike is the old one, and every round is judged. Any shard's refusal counts, and any damage that the node logs. |
| `check/time.rs` (`1803044`) | Stricter. It only takes excuses away. |
| The controller's `world.rs` (`f1bdc2b`, `e4a766c`) and `size.rs` | As strict. But its workers never said that they were idle, so slow beats were untested. A new test freezes one at every phase of them. |
| The unit tests in `keepalive.rs` (`f1bdc2b`) | As strict for answers, held questions and busy feeds. A quiet feed's limit went from 2.2 s, or 0.32 s without cover, to 10.2 s. That is the [design's stated cost](idle-traffic.md#what-it-costs), and is asserted exactly. |

## The seventh round

By a ninth auditor, who wrote none of the product, on release builds, on a machine whose load was 40 to 200 on 32 cores. To show that a mechanism
was at work, a few names of files, threads and log lines were taken from the code. The rest of it was read only after a failure.

### What is new since `1cbf7d5`

The promises of the older list all stand. The old runs reached few of these, and could not tell when they had.

| promise | how it is checked | evidence that it was in play |
| --- | --- | --- |
| Merged batches keep each producer's records once and in order | 701, 702: 45 producers on two or three partitions, of which 44 never give up | Stored batches with records of several producers; retries that the log recognised |
| Holding bulk back changes no answer | `--bids-apart` in 702, 703, 711; `test_fleet.py` | None. No figure shows that bids were held. |
| P2 for entries in value logs | 703, 704, 708: values are damaged or lost, and only their syncs hang | Their files; a delayed sync; damage in the log |
| A cache may be deleted or damaged | 705, 706, `test_large_state.py` | The nameless file; a task that says it was restored |
| A successor starts from sealed indexes | `test_large_state.py` | It read 2.0 MB for 8.8 MB of state |
| A clean restart beside a dead node goes on, and no old or empty disk can use that stop | 707, 708 | The node says that its stop was witnessed |
| Idle shards and workers are replaced, catch up, and do not mislead | `test_idle.py`, with no client connected | No node wrote anything for 3 s |
| Tasks on a hung thread are replaced | `hang_thread` in 706, 709 | Threads were stopped, and every task kept up meanwhile |
| One wrong clock is outvoted; if all jump, producers are refused and nothing is deleted | 709 | The time in the node's log; `status` |
| Another cluster's disk or process is never taken for ours | `test_identity.py` | The twin had another id, and the same name and addresses |
| Cells | 710: 44 nodes, and the loss of a rack | No node has two data replicas |
| A node with a slow disk hands over, and is still used if it must be | 711 | It calls itself sick, and leads nothing |
| Replicas agree | Every run fails if a replica halts | |
| Leader epochs strand no client | Every run from `76c0fee` on; librdkafka 2.16 and franz-go know them | None |
| All of it under load | `test_fleet.py`: 200,000 events/s from 50 producers, twice for 40 s | Value logs and caches |

**Not checked here:** the mending of a halted replica and `shard skip`, which no client can provoke; sickness from lost packets or unreachable clients;
restoring all nodes from backups; `clock accept`; the read-back of stored types; that a worker stays within its budget; tables that overflow in a job of one's own.

### Runs

| build | runs | result |
| --- | --- | --- |
| `1a2e3c7` | 26 old ones, 701 to 710, `test_identity` | Right |
| the same | `test_large_state`, `test_idle` | **Findings A and B**; then right |
| `e1ab44d` | `test_fleet` | Right |
| `76c0fee` | 24, with 711 | **Findings C, D and E**; 21 right |
| with the fix of C | 711 | Right |
| with both fixes | 24, with 621, 711 and `test_small_print` | Right |

In no run was an acknowledged record lost, or an output wrong.

### Findings

- **A. State that was written in large markers is mostly read at a takeover. Not fixed.** After 400,000 impressions had come at once, in markers of about 330 KB,
  successors read 16 MB before any click came, for 17.5 MB of state. An index or a block comes with its whole marker. That costs only time, and
  architecture.md now says so. The test now builds its state in small markers, as a steady load does.
- **B. Scraping the controller's node keeps shards awake. Not changed.** Each scrape costs each of a job's shards a few entries, to measure lag. So the first `test_idle`,
  which watched metrics, never saw an idle cluster. It now reads only logs and the times of files, and monitoring.md says what a scrape costs.
- **C. A node with a slow disk kept its leads for over 30 s (711). Fixed in `7187d6a`.** Only a minority may be sick, and a peer whose disk had recovered still counted
  as sick for the 32 s of its penalty. Such a node is now only on probation, once its peers are far worse than it is.
- **D. A node crashed at every start (621). Fixed in `96e0226`.** Old manifests had made it give up some batches, whose numbers it then used again. A backup of a segment brought
  the lost ones back, and replay went from them into the other history. guarantees.md excludes such a folder, but with closer indexes it would have
  been a wrong log and no crash. Replay now applies a batch only if the ends of the logs that it begins with are those reached so far. The run's own folder opens again.
- **E. `test_small_print` asked for a marker that had been trimmed.** That is allowed, so the test was wrong. It now starts its job with `history=10m`, and asks the same.

### A third review of changed tests

Someone who wrote none of them read the changes to fault tests that the two reviews above had left. None can hide a wrong answer.
Two ask for less than they did, and both concern only how the cluster keeps working.

| changed test | verdict |
| --- | --- |
| `degraded_nodes.rs`: loss on all links | **Looser than its first draft,** which failed and allowed no handover. Two new terms are now allowed in the first 8 s, and none in the next 15. The [reason](sick-nodes.md) holds, but it is the limit that gave way. It judges no records. |
| The audit's `lose_control` (`c780d7a`) | The fault is as hard. **But 622 no longer checks that charges go on,** since any majority of five takes one of its data shards down too. The new 623 does, without TLS, and is now among the short runs. |
| The rack test; `controller/tests/controller/shards.rs`, `control/nodes.rs`, `kafka/harness.rs` (`c780d7a`) | As strict. They are exact for five control replicas, and still kill a majority. |
| The pipelining producer in `failover.rs` (`cf83235`) | Stricter. It only goes on writing after the last fault. |
| `NoZombies` (`fd6bd34`) | It has one new excuse, which is sound: the holder of the last fence sent those very bytes. A copy still breaks `ExactlyOnce`, and the planted weak fence is still found. |
| `nemesis.rs`, `jobs/trial.rs` | The checks are the same, with five more faults. Each old one is drawn about a sixth less often, and old seeds now make other runs. |
| The simulator's producer (`fd637c5`) | Stricter. Retries must now be recognised across merged and single items. |
| `a_restore_from_a_follower_that_lags…` (`a74d2ad`) | As strict. One of two runs must wait, which neither would with the defect, and both are judged. |
| `forged.rs`, `hostile.rs`, `three_nodes.rs`, `planted_bugs.rs` | As strict. The runs that are packed by hand were decoded by hand, and are well formed. The foreign client now has our name and another id, which is harder. |
| Probation and the rule for a slow disk (`90a2772`) | No test went with them. `stalls.rs` is unchanged. |
| Power cuts (`2748814`), the controller's world (`2b55a5b`), `chaos` | Only additions. The old cases have the load and limits that they had. |
| `test_small_print` (`412a4bf`) | As strict. It keeps what it asks about, and asks the same. |
| The store's `space.rs`, `reading.rs` and model | The limits are the same. `reading.rs` waits 180 s for 60, as a roomy store now settles in 120 s for 15. The model gained value logs, and lost a seek that no longer exists. |

The fix of finding D (`96e0226`) is sound. It cannot refuse a right batch, since an opening saves a cut before it writes, and only frames move a log's end.
It compares only those ends, so two histories that differ in nothing but a vote or copied slices could still be joined. That too takes a folder which guarantees.md excludes.

## The eighth round

`audit/from-source --short` and run 623, once, on `0e99983`, after the last fixes. It was a release build without link-time optimisation, with its folders
in memory, and the machine's load reached 270 on 32 cores. **49 of 50 were right, in 576 s, and all were reached.** The judges caught all 31 forgeries.
No acknowledged record was lost, and no output was wrong. 623 saw charges go on without the control shard four times in four, and 622 never checked that.

Just before, CI had failed two cases of `test_avalanches` on `cef25ad`. One was a [wrong answer](bulk-in-tasks.md#why-it-went), windows in two rows, which `3fd18f2` fixed and which
was right here. The other [lost its thread](hung-tasks.md#a-long-turn-is-not-a-hang) in a long turn. That is fixed too, but the case failed again:

- **F. A host of waiting clicks is released much more slowly than at `1cbf7d5`. Partly fixed, see below.** One impression frees 200,000 clicks, and the test saw no row within its 5 s,
  so it killed nothing and failed. That release was therefore not tested under deaths on this build. The same input without faults was given to both builds, side by side.
  Every outcome was right each time, and no thread was abandoned. Half of the profile is copying memory and clearing fresh huge pages.
  We suspected the blocks of large queues, but the callers are mostly `Markers::commit` and the outbox, which copy the one huge commit several times.
  Why that costs more than it did is not known, and the price of a fresh page may vary on this virtual machine. Only the older build had link-time optimisation.

| machine's load | first row, `1cbf7d5` | first row, `0e99983` | workers' CPU for the whole input |
| --- | --- | --- | --- |
| 260; 270 | 2.4 s; 2.2 s | 5.2 s; 4.5 s | 2.2 s → 3.2 and 3.3 s |
| 4 | 0.4 s | 2.9 s | 1.7 s → 3.9 s |

**Most of F was a race that both builds have.** If the impression and the heartbeat after it fall in one turn, all 200,000 rows join the impression's commit,
and the first row waits for the last. That gave first rows after 1.8 and 3.1 s at `1cbf7d5`, and 3.4 and 4.2 s at `0e99983`, which is behind on the clicks more often.
Since `50aea0e` a large change of state is committed before timers add to it, and the first row came after 1.8 to 2.9 s in five runs beside the unit tests.
A sixth printed nothing, and we had not kept its errors. What is left is a real cost: with a pause before the impression, the first row takes 1.6 s where it took 0.3,
and the last 4.0 s where it took 2.5. That fix came after the eighth round, and only CI's audit suite was run on it.

## The ninth round

By an auditor who wrote none of the product, on release builds, with folders in memory, on a machine whose load was 90 to 150 on 32 cores.
[PROMISES.md](../audit/PROMISES.md) has the result for each promise. No acknowledged record was lost, and no row of billing was wrong.

### New runs

Each has billing under load, with all the judges. To see whether they can find anything, most were also made at `76aff74`.

| run | what it adds | `76aff74` | `f1113c4` | `7725b8a` |
| --- | --- | --- | --- | --- |
| 801 | A replaced node returns; a backup is tried beside the cluster | wrong | right | right |
| 802 | A restore under running workers, and disks from the undone history | wrong | right | right |
| 803 | A shard's nodes start on empty folders | wrong | right | right |
| 804 | Retention is raised, and a topic is made again, beside pauses and cut links | wrong | right, but see F | right |
| 805 | Short-lived producers, searches by time, static members | right | right | **A** |
| 806 | Clocks ahead at a boot or a failover, a monotonic jump, searches by time | wrong | right | right |
| 807 | Users are removed while connected, and keep trying | right | right | right |
| 808 | A worker stays cut off from one node | | **C** | |
| 809 | A disk stays hung, and a worker dies | | **D** | |
| 810, 811 | Most of those at once, with moves | | right | **A** |
| 812 | Reads fail on a disk with a quota | wrong | **B** | |

805 and 807 did not find the bugs of static members, first batches and removed users at `76aff74`, so for those they are weak evidence, and the cases are better.
806 lets a watermark be 30 s ahead, since wrong clocks may carry it along for as long as they last.

Of 35 older runs at `f1113c4`, 34 were right and 652 met B. Of six at `7725b8a`, 631 and 650 met A. Of the 46 cases that the list names, 35 held at `f1113c4`.
The other 11 are in its last column. `test_jobs`, `test_idle`, `test_fleet`, `test_bounds`, `test_avalanches` and `test_large_state` were among those not run. No run has disks of unequal size,
a frozen twin that wakes, or a consumer that reads through a restore.

### Findings

- **A. Consumers were told of a truncation that never was.** It came with the epochs of batches, between the two commits. After kills and restarts, with no restore, librdkafka reported
  "Partition log truncation detected", and our reader, which may not reset its offset, stopped. Its debug log shows why. It asks where the epoch of its last batch ends while a fetch is still waiting.
  That fetch brings a batch of the next second, which has the next epoch. It then compares the answer with its new position. With the rows that those readers missed filled in, every judge was content.
  Run 813 has the faults that showed it most quickly.
- **B. [Repairs after failed reads fill the disk](bugs/repairs-fill-the-disk.md)**, and producers are refused from then on. The rows that the judges missed are those of the stalled job.
- **C. A worker that cannot reach one node keeps its tasks**, and charges stop, as in `worker-cut-off-from-one-node`.
- **D. A takeover beside a hung disk does not end**, as in `takeover-reads-from-a-hung-disk`.
- **E. 353 records were stored twice in seven runs**, each under a new epoch after its producer had timed another out. The judge has excused that since the first round. The list counts it against K1.
- **F. The first draft of 804 was wrong.** Its long-lived producer got "Unknown topic" from `produce`, which librdkafka says by itself if it has asked for metadata while the topic was deleted.
  It now asks again, and must get through within two minutes. That producer also has a few batches refused in each run, as [kafka.md](../docs/kafka/producer-errors.md#producers-that-a-partition-does-not-know) allows.

### Repeated after the fixes

Runs 610, 631, 650, 707, 801 to 807, 810, 811 and 813 were made again at `bb3845e`, with about 1,190,000 acknowledged records. None was lost, no row was wrong, and A did not show.
Twelve were right. In 804 and 810 the long-lived producer of the remade topic got a fatal error, which [has since been fixed](bugs/producer-dies-when-topic-is-made-again.md) for changes of leader.
Those two were then right three times each, and one of these runs stored 87 records again under a new epoch, as in E.

At `c5186b5`, after the last fix, all fourteen were right, with about 1,110,000 acknowledged records. Two of them stored 117 records again under a new epoch, as in E.

## The tenth round

By an auditor who wrote none of the product, on release builds of `e0ea3be`, `ffc7228`, `b0abf89` and `bb67fd6`, with folders in memory, on a machine whose load was 110 to 190 on 32 cores.
[PROMISES.md](../audit/PROMISES.md) has the result for each promise. No acknowledged record was lost or stored twice, and no row of billing was wrong. One consumer skipped records.

Runs 801 to 813, 503, 505 and 652 were right at `e0ea3be`, so the ninth round's findings B to E did not show. So were 33 other old runs and `test_jobs` at `ffc7228`.
Of the cases that the list names, and eight more, 52 were run at `b0abf89`, and all held. The three that build a job of their own were not run.
Of 34 runs at `b0abf89`, three were wrong: 908, 810 and 503, as A, C and E below. Of 19 at `bb67fd6`, `test_mixed_restore` was, as F. Six more tries at A were right there.

### New runs

| run | what it adds | on an older build |
| --- | --- | --- |
| 901, 902, 910 | Quotas of unequal size fill, while nodes die and pause | 902 stored records twice at `76aff74`, but none met a locked cluster |
| 903, 904, 909, 911 | A rack or all power is lost while replicas move | 904 lost a shard at `1a1d56d` |
| 905 | A power cut, after which a node of the control shard stays off | wrong at `3fce4b2` |
| 906, 912 | A frozen node is replaced at its address, and wakes | 906 was wrong at `76aff74` |
| 907, 908, 913 | Two consumers run through a restore, and one of them is paused | 907 was wrong at `76aff74` |

`test_refusals`, `test_mixed_restore`, `test_poison` and `test_forgeries` check ten promises that the ninth round left out, and 909 checks B9 with little state.
O11 was tried by hand with `1a1d56d`, which has format 16. L10 needs a forged entry on a disk, and was not checked. A power cut here is a kill, so it drops nothing that was not synced.

### Findings

- **A. A running librdkafka consumer skips records after a restore, if an outage follows at once. [Fixed since](bugs/consumer-skips-after-restore-and-outage.md).** In run 908 at `b0abf89` it missed 344 acknowledged clicks, with no error.
  The cluster had lost its majority a second after the restore, for four seconds. The consumer was then sent back to where two partitions ended at that moment, 551 and 215, and not to where
  they had been cut, 302 and 120. The same happened at `c808a4d` with no other fault than that outage, in one of six tries at repeating it, and run 913 has that fault.
  The likely cause, which a trace later confirmed, was that `api/fetch/validation.rs` serves a connection unchecked after two seconds, and OffsetForLeaderEpoch gives a served connection the partition's end.
- **B. The first draft of 909 was wrong.** It waited for charges in each of 100 partitions, and one of them has no advertiser. Charges never paused for over 0.6 s. It now has 24 partitions.
- **C. Run 810 was wrong once, and the system was not.** A node on a disk of the undone history kept running and took no part, and `status` said to empty it, as [the guide](../docs/operations/backups.md) allows.
  The audit gave an empty disk only to a node that exited, so the cluster never healed, and that run was not judged. It now also follows that advice.
- **D. The first draft of the test of unannounced keys had too little state** to start from an index, and failed for that with all its answers right. It now has a million keys in one task.
- **E. Run 503 was wrong once, at `b0abf89`, with every answer right.** After a restart, `tagline wait` said for two minutes that a shard was not led by its preferred node. That node lost its lead three times
  while no fault was being made, and was given it back later each time. We suspect the machine's load, which was 180, but have not shown that.
- **F. `test_mixed_restore` expected the task to stop.** Since `c808a4d` the shard that went back stops first, and says why. The test now takes either, and then demands that nothing is charged or acknowledged.

## The eleventh round

By an auditor who wrote none of the product, on a release build of `5ee518e`, with folders in memory, on a machine whose load was 45 to 90 on 32 cores.
Runs 505, 652, 808, 809, 810, 812, 901, 902, 904 to 908 and 913 were each made once, side by side, and all fourteen were right.
Of 1,032,704 acknowledged records, none was lost or stored twice, and no row of billing was wrong. The tenth round's finding A did not show in 907, 908 or 913, but it was rare before, so that is weak evidence.

No other run, no `test_*` module and no case was repeated, so their results in [PROMISES.md](../audit/PROMISES.md) are still those of the tenth round.
These runs have no wrong clocks, no TLS, no job but billing, and no Java, Sarama or franz-go client, so they say nothing of the fixes for those. Nor do they cover any later commit, such as the fix for [pauses that were rounded up](bugs/pauses-are-rounded-up.md).

The results were also compared with the README at that commit. Now 53 promises held, 28 are broken, and 4 were not checked. Seven that had held now count as broken, all by reading and none by a run.

| promise | what breaks it |
| --- | --- |
| B12 | Without `--cluster-id`, nodes can run [another cluster's folders](bugs/foreign-folder.md). |
| B13, K5 | If [both clocks jump](bugs/one-monotonic-clock-jumps.md) on most replicas, producers are forgotten and offsets lapse early. |
| K4 | A successor can skip records after [a commit that a restore has undone](bugs/committed-offsets-lose-their-epoch.md). |
| L4 | While [records that were given up](bugs/job-starts-after-lost-records.md) directly follow a trim, a consumer at an expired offset is moved on without an error. The README at that commit does not list this. |
| L12 | Trims [cannot always cure](bugs/full-disk-keeps-what-follows-its-last-cut.md) a disk with no byte left. |
| O4 | A replica is not rebuilt while its shard [outgrows the copy](bugs/replica-never-catches-up.md). |

### The repeat after the last fixes

An auditor who wrote none of the product made runs 505, 652, 808, 809, 810, 812, 901, 902, 904, 905, 907, 908, 910 and 913 once each, side by side, on a release build of `0a6de32`.
The folders were in memory, and the load was about 35 to 75 on 32 cores. All fourteen were right. Of 1,080,782 acknowledged records, none was lost or stored twice, and no row of billing was wrong.
That leaves out the records that the restores in 810, 907, 908 and 913 undo on purpose.

These runs have the same gaps as those above, and no `test_*` module or case was repeated. None cuts a link in one direction while a disk is full, so they do not show that [the fix for that](bugs/one-way-cut-beside-a-full-follower.md) works.

The known issues that the README has gained since `2af2a1d` were compared with the results, by reading. Each that breaks a promise breaks one that was already broken, so still 53 held, 28 are broken, and 4 were not checked.
A [wiped follower with no room](bugs/wiped-follower-has-no-room-for-its-copy.md) and a [follower that cannot write](bugs/leader-counts-on-a-follower-that-cannot-write.md) count against B10, L12 and O4, and [events after the end of time](bugs/events-after-the-end-of-time.md) against J2.
The README now lists what breaks L4. The [seed that ends on full disks](bugs/room-run-ends-on-full-disks.md) is a fault of its test, and breaks no promise.

## The twelfth round

By an auditor who wrote none of the product, on a release build of `40ae278`, with folders in memory, on a machine whose load was 280 to 820 on 32 cores.
It took up what the eleventh left out: wrong clocks, TLS, other clients, other jobs, L10, and T1 to T3. It found one way to lose an acknowledged record, and one false warning.
Now 51 promises held, 31 are broken, and 3 were not checked. The README's other known issues were not compared with the results again.

| runs | seeds | acknowledged | result |
| --- | --- | --- | --- |
| 709, 806, 811: wrong and leaping clocks | 12709, 12806, 12811 | 351,937 | right |
| 807, 622: TLS | 12807, 12622 | 101,030 | right |
| 611: TLS, all faults and changes | 12611 | 117,311 | every answer right, but **C** |
| 611 again | 12612 | | not judged: **E** |
| 1201, 1202: spoilt entries, skips and flipped memory | 12014, 12024 | 91,904 | right, but they led to **A** |
| `test_other_clients`: Java and franz-go, and Java with TLS | 1201 | 145,820 | right |
| `test_fleet`: 50 franz-go producers | | | right |
| `test_jobs`, `test_poison`: other jobs | | | right |
| `test_edges`, `test_avalanches`, `test_small_print`, `test_bounds`, `test_edits`, `test_forgeries`, and CI's short run three times, all with consumers that do not bootstrap again | | | right |

Runs 1201 and 1202 and `test_other_clients` are new. In 1201, entries reach both followers spoilt as their leader loses its disk, and the audit runs each skip that `status` names. In 1202, a producer's id changes in one node's memory.
That replica was outvoted and copied anew each time, and the producer's retry was then stored once. Earlier drafts of both runs failed because their faults did not land.
Both were right again at `7673f23`, after the fix for A, with 91,125 acknowledged records. There a leader that returns empty calls for `--force`, which 1201 now gives.

`tagline chaos` ran at 5,000 events/s.

| options | seed | seconds | faults | result |
| --- | --- | --- | --- | --- |
| none | 7312001 | 300 | 152 | right |
| `--planned` | 7312002 | 300 | 225 | right |
| `--grow` | 7312003 | 300 | 155 | **D**; the same seed was right in a second run, with 168 faults |
| `--sick` | 7312004 | 300 | 181 | right |
| `--grow --planned` | 7312006 | 300 | 213 | right |
| `--zombies`, `--healing` | 7312007, 7312008 | 44, 30 | 4, 3 | right |
| `--grow` | 7312013 | 90 | 44 | right |

**T1 to T3 could not be measured** on so busy a machine, where each benchmark got about one core. They were run for their answers, which were all right. `bench billing` took 100,000 events/s on 400 tasks, with a p99 of 717 ms.
`bench markers` reached under 10,000 of its 40,000 a second. In `bench recovery` at 50,000 events/s, a rack of 50 tasks with little state was back in 1.9 s. In both runs of billing a `spend` row came over 5 s late.

### Findings

- **A. [`shard skip` without `--force` gave up an acknowledged entry. Fixed since](bugs/skip-gives-up-an-acknowledged-entry.md).** In 1201 and 1202, `status` advised a skip while a restarted node had a good copy, and the command refused a moment later.
  With that node cut off from its peers it did not refuse. The case lost the record in ten runs of ten, and its control held.
- **B. [A restarted node that has heard no peer says that its disk is full](bugs/lone-node-says-its-disk-is-full.md)**, and `status` advises a shorter retention. It showed while A was being pinned down.
- **C. Run 611 waited 90 s in vain for the cluster to heal**, after a node's manifests were ruined. That node was copying all its shards through the audit's proxies while large records kept coming, at a load of 700, and its log shows its copies slowing down and beginning again.
  The cluster was whole by the end of the run. We suspect the load, or the known issue of [a copy that its shard outgrows](bugs/replica-never-catches-up.md), but have shown neither.
- **D. `chaos --grow` could not read `bids` again**, and so did not show that what was acknowledged was kept. One partition answered `OffsetOutOfRange`. The likely cause is in the checker. Inputs are kept for two minutes and then trimmed as often as every second,
  and `run/history.rs` starts at the first offset, and tries only twice. It does not print offsets, so a wrong first offset cannot be ruled out. Any run that lasts over two minutes can meet this.
- **E. A consumer of the second run of 611 met [librdkafka's deadlock](bugs/librdkafka-deadlocks-in-a-check.md)**, as its stacks showed, and the audit hung in `close`. The cluster was well. It had got over the fault of C, though that took about 80 s.

## The thirteenth round

By an auditor who wrote none of the product, on a release build of `4abde0e`, with folders in memory, on a machine whose load was 40 to 55 on 32 cores.
Runs 505, 611, 652, 709, 804, 806 to 810, 812, 901, 902, 904, 905, 907, 908, 910, 913, 1201 and 1202 were each made once, with their usual seeds, and all 21 were right.
They have wrong clocks, TLS, moves, restores, full disks and a topic that is made again. Of 1,545,299 acknowledged records, none was lost or stored twice, and no row of billing was wrong.
That leaves out the records that restores and skips undo on purpose. The twelfth round's findings C and E did not show in 611, but the load was far lower.

`test_refusals` and `test_tools` were right. Nine cases were run once, and held: `lone-node-says-its-disk-is-full`, `skip-gives-up-an-acknowledged-entry`, `expired-offset-before-a-loss-gives-no-error`, `old-offset-in-a-topic-made-again`,
`one-monotonic-clock-jumps`, `a-pause-carries-watermarks-ahead`, `user-is-told-a-stalled-job-is-well`, `forgotten-producer-doubles` and `new-epoch-doubles-a-retry`.
Nothing else was repeated, so no other job than billing ran, and no Java, Sarama or franz-go client. T1 to T3 are still unmeasured.

Two scenes were set by hand on a single node, with the clocks of `tests/cases/idle_producers.py`.

- **Both clocks jumped eight days.** The records and a group's offset were kept, whereas a build from before [the fix](bugs/one-monotonic-clock-jumps.md) lost the offset.
  The scene says nothing about forgotten producers: a retry on a crowded shard was answered as a duplicate with no offset, but so it was with no jump.
- **Both clocks ran three hours ahead, in steps of two seconds.** All 20 records of a stream that keeps them for an hour were gone within 46 real seconds. With right clocks all 20 were there after 34.
  The page of that fix admits this, and we know of no way for nodes to tell it from real time. But P7 makes no exception, and the README does not list it.

All results were compared with the README's known issues and limits. **Now 47 promises held, 35 are broken, and 3 were not checked.** Only B13 and L13 were seen to break, and the others are broken by reading.

| promise | change |
| --- | --- |
| O18, O19 | They hold again, since a lone node no longer says that its disk is full. |
| B13, L13 | Clocks that all run fast delete records early. B13 was broken by a jump of both clocks before, and L13 had held. |
| K5, K8 | A coordinator that has yet to hear that [a topic was made again](bugs/old-offset-in-a-topic-made-again.md) can lose a commit, or give an old offset. K5 was broken by a jump of both clocks before, and K8 had held. |
| B1, B9, L1, L5 | They had held, but older entries touch them: [doubled retries](bugs/other-libraries-double-under-a-new-epoch.md), takeovers that read all timers, [a shard that is rolled back whole](bugs/shard-rolled-back-whole.md) and [a diverged replica](bugs/diverged-replica-serves.md). Nothing has got worse. |
| B10, B15, J2, K4, K11, L2, L4, L10, L12, O4 | They are still broken, by known issues that have changed. |

## The fourteenth round

By an auditor who wrote none of the product, on a release build of `b90fd23`, with folders in memory, on a machine whose load was 35 to 60 on 32 cores.
Of later commits it tried only `d3acc10`, where 803, 804, 907 and 913 were right once each, and `test_mixed_restore` ten times. There **run 908 was not judged**, because one of its consumers met the deadlock of B, as its stacks showed.

Before it, a developer made runs 505, 652, 808 to 810, 812, 901, 902, 904, 905, 907, 908, 910 and 913 on that build. **Run 910 failed**, as A below, and the other thirteen were right.

The auditor made 505, 611, 709, 804, 806, 807, 810, 812, 901, 902, 904, 905, 907, 913 and 1201 once each. **Run 611 hung**, as B below, and the other fourteen were right. After the change for A, 801, 805, 901 and 910 were right.
Of the 1,491,799 records that those eighteen runs had acknowledged, none was lost or stored twice, and no row of billing was wrong. That leaves out the records that restores and skips undo on purpose.
No other job than billing ran, and no Java, Sarama or franz-go client. No case was repeated, and the README's known issues were not compared with the results again.

### Speed

T1 to T3 were measured for the first time, on a virtual machine of 32 cores that ran only the cluster and the built-in client. Every answer was right. **Now 48 promises held, and 37 are broken.**

`tagline bench billing --rate 2000000 --seconds 70` has 400 tasks and an attribution of 60 s. The last three runs of `b90fd23` took turns with those of `76aff74`, on a second machine. The figures for cutoffs met or missed the target in the same runs.

| commit | charges' p50 / p99, ms | latest `spend` row, s | workers' cores |
| --- | --- | --- | --- |
| `b90fd23` | 18.8 / 95, **22.0** / **416**, 16.3 / **182** | 3.1, **9.9**, 2.4 | 5.6 to 5.7 |
| `b90fd23` | 17.0 / 83, 16.2 / 80, **20.4** / 132 | 3.1, 2.4, 3.9 | 5.8 to 6.3 |
| `76aff74` | 18.3 / 52, 14.8 / 86, 15.6 / 77 | 2.4, 2.2, 2.1 | 4.7 to 5.0 |

- **T1 was missed in three runs of six**, and `76aff74` met it in three of three. Workers now take about a fifth more CPU. The runs are too few to show that this causes the misses.
  The host kept the first machine's cores waiting for 4 to 7 s in each run of all three benchmarks, and the second's for 1 to 4 s.
- **T2 held.** In three runs of `tagline bench markers --seconds 10`, in both orders of reading, 40,000 markers a second were delivered with a p99 of 5 to 9 ms. None took over 20 ms.
- **T3 held for recovery, and was missed once for `spend`.** In three runs of `tagline bench recovery --attribution 20s --after 25s`, at 2,000,000 events/s, 50 tasks were back in 479 to 526 ms, and a charge waited at most 1.2 s.

Nothing ran with the default attribution of ten minutes, for want of time. So the state was a tenth of the required size for T1, and a thirtieth for T3.

### Findings

- **A. [Run 910 demanded records of shards whose disks it kept full](bugs/audit-demands-records-of-full-disks.md).** The test was wrong, and its check has been replaced.
- **B. A consumer of run 611 met [librdkafka's deadlock](bugs/librdkafka-deadlocks-in-a-check.md)**, as in the twelfth round. Its stacks showed both threads at their locks, and the audit hung in `close`, so the run was not judged.
  All its faults were over, every replica was in sync, and the job had no lag. To judge those faults, 611 was made once more with `--no-rebootstrap`, and was right, with 113,348 acknowledged records.

## The fifteenth round

By an auditor who wrote none of the product, on a release build of `6a37088`, after the last fixes, with folders in memory, on a machine whose load was 20 to 100 on 32 cores.
Each run was made once. A seed such as 15804 has the options of run 804.

| runs | result |
| --- | --- |
| 611, 809, 812, 902, 905, 908, 910, 1201, 1202 | right |
| 15505, 15652, 15707, 15709, 15801 to 15806, 15808, 15810, 15901, 15904, 15906, 15907, 15913 | right |
| 15807 | **hung**, as B below, and not judged; to judge its faults it was made again with `--no-rebootstrap`, and was right |
| `test_other_clients`, on its usual seed | right, with 134,780 acknowledged records, but see A |
| `test_jobs`, `test_poison`, `test_mixed_restore`, `test_refusals`, `test_tools`, `test_identity`, `test_commands` | right |

Of the 2,092,257 records that the 27 judged numbered runs had acknowledged, none was lost or stored twice, and no row of billing was wrong. That leaves out the records that restores and skips undo on purpose.

Ten cases were run once, and held: `old-offset-in-a-topic-made-again`, `restore-within-a-second`, `java-doubles-behind-an-expired-batch`, `one-writer-fills-the-producer-table`, `unmounted-disks-of-one-shard`, `stale-witness-after-vouch`,
`vouch-during-a-drain-empties-a-shard`, `skip-gives-up-an-acknowledged-entry`, `expired-offset-before-a-loss-gives-no-error` and `restarts-keep-history-for-ever`. Builds of formats 17 and 18 refused each other's folders, and left them unchanged.
No run had Sarama, an old librdkafka or `--force-join`, and speed was not measured again.

Before that, a build from just before the last fixes to vouches, joins and skips had sixteen runs on other fresh seeds. Fourteen were right: 14631, 14650, 14802 to 14805, 14811, 14813, 14906 to 14908, and 14911 to 14913.
**Run 14707 hung**, as B, and **run 14903 failed**, as C. **`test_other_clients` failed** with seed 1401, which led to A. None of those three seeds was tried on `6a37088`.

### Findings

- **A. [franz-go fails its records while most nodes are dead](bugs/franz-go-fails-records-without-a-majority.md).** In the test, a producer gave up when all nodes were killed. By its error, a connection was closed before `ApiVersions` was answered, which the audit's proxies do for a dead node.
  But records also fail with no proxy, by hand. At `6a37088`, 1,460 of the 9,490 records of ten producers failed while two nodes of three were killed five times. None of those was stored, and all that were acknowledged were.
- **B. Consumers of 14707 and 15807 met [librdkafka's deadlock](bugs/librdkafka-deadlocks-in-a-check.md)**, as their stacks showed, and the audit hung after the traffic had ended.
- **C. In 14903, three shards stopped for as long as one rack was dead.** Another rack had been lost just before, so their replicas had been rebuilt two to this one, as [the guide](../docs/operations.md) says they may be.
  The first rack had been back for under ten seconds, and they had not yet spread out again. So each lost its majority. They went on when the rack returned, and every answer was right. The audit does not wait for replicas to spread.

### The promises

All results were compared with the README's known issues and limits. **Now 46 promises held, and 39 are broken.** Runs of this round broke only B10, K9 and O4, which were broken already.

| promise | change |
| --- | --- |
| K8 | It holds again, since a coordinator no longer gives or saves the offsets of a deleted topic. |
| L9, O18 | They had held. A [wiped majority under its leader](bugs/wiped-majority-under-a-leader.md) serves, and `status` names no remedy. Empty nodes that [take themselves for new](bugs/replacement-takes-itself-for-new.md) do not wait, and [a vouch may not restart a shard](bugs/vouch-does-not-restart-a-moved-shard.md). |
| O7 | It had held. Since a fix for lost records, [a forced join may also need a vouch](bugs/force-join-outlasts-its-loss.md). |
| J2 | Its known issues are fixed. It still counts as broken, by reading, because [the fix](bugs/outage-changes-what-timers-do.md) excepts a source that reads `ahead`, and the promise did not. |
| K5 | A commit is no longer lost when its topic is made again, but [clocks that all run fast](bugs/fast-clocks-age-records-early.md) expire offsets early. |
| B1, B9, K1, K4, K11, L2, L4, O8, O16 | They are still broken, but fixes have removed or narrowed some of their known issues. |
| B3, B7, B10, B11, B15, K9, O5, O8 | They are still broken, and have gained known issues. |

## The last checks

These were made by the project's own engineers, once each, on a busy machine. `edf495b` differs from `6a37088` in one condition, which [refuses one more kind of vouch](bugs/vouch-passes-for-a-remembered-leader.md). Only tests and documents have changed since.

| check | commit | result |
| --- | --- | --- |
| Audit runs 505, 802 to 804, 812, 903, 905, 907, 913 and 1201 | `edf495b` | All ten were right. |
| The 104 cases as they were first written | `edf495b` | 103 held. `paused-node-trims-by-old-retention` could not set its scene, since its wait is shorter than the penalty for flapping. The copy in `tests/cases` waits longer. On an earlier build, at a load of 95, `wide-producers-freeze-every-node` could not set its scene either. |
| 205,500 fresh seeds from 90000000, over all eleven subjects | `6a37088` | None failed. An earlier sweep had found [one bug](bugs/vouch-ignored-beside-a-dead-leader.md), which is fixed. The seeds of `room` that [the pages on full disks](bugs/only-complete-log-is-on-a-full-disk.md) name were not among them. |
| `tagline chaos --seconds 1800 --output-retention 2m`, with seed 7145118044152 | `6a37088` | Every answer was right and P1 to P6 were kept, through 1,000 faults. Charges had a p99 of 6.7 s, and the latest window took 7.4 s, so it does not count as held for speed. |
| `cargo test` on two cores, after a build on all | `6a37088` | It passed in 15 minutes. |
| The README's demo in a fresh clone | `6ce0b9a` | Every answer was right. |

The J2 of the fifteenth round has since been shown by a test, and so has the placement behind finding C. The [25-minute run under a quota](bugs/refuses-producers-before-it-reclaims.md) was not repeated.

## The check of the feature round

A model that wrote none of the product made these runs on a release build of `06890400`, once each, with data in memory. Other work kept the 32 cores at a load of 200 to 320 for the first fifteen minutes, and of 50 to 100 afterwards.
Later fixes were not checked. A numbered run's seed is its number with 47 in front. [The list of promises](../audit/PROMISES.md) was written anew, and the earlier one, of 186, is at `06890400`.

### New tests

Nothing judged a user who acts on what it gets. `test_finance` sends pairs again after they were dropped, refunds a click at once, and asks for explanations. `test_transactions` reads while a transaction is open and when its commit returns.
`test_registry` asks one node for what another has just answered. Each was right on seeds 4711 and 4712. As a control, `test_finance` failed with `horizon=10s`, as it must. The other two have no control.

### Runs

| Run | Result |
| --- | --- |
| Marathon 47102, from 0.5.0, and 47103, both with `--refunds-in-full` | Right, with 1,133,914 records, 178,882 charges, 6,194 transactions and 14,011 lookups |
| 501, 504, 505, 620, 650, 660, 701, 703, 704, 705, 707, 709, 712, 801, 802, 804, 805, 807, 901, 903, 907, 1301, 1601, 1602, 1603, 1604, 1605 | All 27 were right, with 5,584,948 acknowledged records. In 501, the judges caught 35 forgeries. |
| 1201 and 1202, with 48 in front | Right, after D |
| `test_fleet`, seed 4712 | Right, at 200,000 events/s |
| 806 | **Wrong:** A |
| 409 | **Wrong:** B |
| `test_idle` | **All six failed,** before any fault: C |
| 1201 | **Not judged:** D |
| Marathon 47101 | **Not judged:** E |
| 611 | **Failed** to heal in time, with every answer right: F |
| `test_other_clients`, seed 4711 | Right with Java and TLS. The other half **failed,** when franz-go gave up at a proxy's closed connection, which is KI-85. |

The other numbered runs, `test_jobs`, `test_poison`, `test_forgeries` and `test_promptness` were not made, for lack of time and cores.
CI passed on the same commit, except for one seed of the simulator that did not recover in time, and a test of formats that objected to renamed fields.

### Findings

- **A. Two short jumps of all clocks closed windows early.** Each was of ten minutes, and lasted about five seconds. Rows of future windows began to come during the second jump, 25 s after the first.
  So the likely cause is that the check of the first jump fell into the second, and found the clocks still ahead. 636 windows were split, and all sums and charges were right. This is KI-105.
  The judge also objected to the `late` of 674 ids. Each of those clicks was sent while the clocks were ahead, so the log's clock made it late. The same seed closed windows early on 0.5.0 too.
- **B. The judge expects `unbilled` rows where their keys hash among that stream's five partitions.** All were in the partition with the number of their own partition among the three of `clicks`, as [the manual](../docs/jobs/parallelism.md) says. The judge was left as it is.
- **C. An idle billing job never lets its shards rest.** Even with no input, the nodes write about three times a second. With 0.5.0 they wrote every three seconds. The announcements of its age are a likely cause. This is KI-104.
  The test waits for three seconds without a write, and the one of its six that was tried on 0.5.0 failed there too. So nothing checked faults on an idle cluster with real processes.
- **D. The cluster did not start behind the forging proxy,** with 0.5.0 either. The proxy took a connection's second greeting for a frame's header, and now passes it on.
- **E. An emptied node had not copied its 240 MB after 120 s,** at a load of 270. It had slowed its copy for the commits' sake, and finished four of its five data shards in turn. [An earlier marathon](marathon.md#runs) ended in the same way.
- **F. A replica stayed behind for over 90 s after a pause.** All traffic, with 870 MB of ballast, went through one starved Python proxy, and node 3 reported round trips of 64 ms. All replicas had caught up by the end. Starvation is the likely cause.

### What was narrowed

The guarantees and the limits promise no less than in 0.5.0, apart from the changelog's breaks. Billing's page promises less than the requirements in these places.

- The floor for refusing impressions goes by when a forgotten impression was charged, and not by when it was logged.
- What version 2 still held at the upgrade may count as forgotten, and not only what it had dropped.
- An adjustment is rejected if it lifts a total above 10^18, or has a note of over 4,096 bytes. An impression is rejected if its carried values have over 64 KiB.
- Only 32 fields can be carried, Protobuf leaves out those that are null, values in rejects are cut at 256 KiB, and an explanation needs a running job.
