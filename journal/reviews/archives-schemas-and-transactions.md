# Archives, schemas and transactions, each beside an older feature

A model that wrote none of this code read where new features meet old ones, and then tried its suspicions on real processes, through the command line and librdkafka.
It also compared every test that changed since `7f98adeb` with its successor, and checked three arguments that a known issue cannot be fixed. The builds are those from `177798fb` to `b867ce11`, and drafts of the archives from just before those were merged.

## What it found

| Fault | How it showed | Without the trigger | State |
| --- | --- | --- | --- |
| A repartitioning of billing filled the disk, and did not end. | Under `grace=auto`, a node with a quota of 96 MiB settles at 55 to 60. A new partitioner, or a third partition, then copied the archives and took it to 90. Producers were still refused after 42 minutes of the cluster's time, in both runs. | Three runs without a repartitioning refused nobody, and lost and doubled no charge. | Reported. This review read a fix, which keeps the entries' ages and refuses a move that lacks room, and did not run it. |
| One batch stopped a SQL task. | After the clocks had jumped by five minutes, a batch named 1,100 unknown schemas. The task looked through it from its start after each answer, and forgot all answers at 1,024. It did not advance in 90 s, in both runs. | With 1,000 ids, or no jump, it took 5 to 8 s. | Fixed in `c8980d74`. |
| An Avro record was read as JSON. | The two integers -62 and -63 are the bytes `{}`. SQL gave a row of nulls, and no reject. | -62 and -64 were read rightly. | Fixed in `45f9c493`. |
| The way back to 0.5.0 was closed. | `job upgrade --param schemas=true` was accepted before `upgrade finish`, and 0.5.0 then failed each of the job's tasks, in both runs. | The job ran. | Fixed in `c8980d74`. |
| Bad records delayed charges. | Each unknown id took a round trip, so 3,000 of them in a batch of clicks delayed a charge by 13 to 14 s on a busy machine. | With one id, it came within a second. | Reported. This review ran no fix. |

The scripts of the three that are marked as fixed passed on `b867ce11`. Three lesser things were seen once each.

- Under `grace=auto`, `status` warned that the partners of events which were 72 minutes late "may have been dropped", and advised a longer grace. All had been held, and were charged.
- SQL writes a time in the year 0 as Avro or Protobuf, and a SQL reader then rejects that row.
- A transactional producer is fenced, with a fatal error, if it goes on writing to a topic that was deleted and made again during its transaction. None of that transaction was read.

By reading, the worst loss that remains is a documented one. After a restore, a running producer goes on using the id of a schema that was registered after the backup. Its records are acknowledged, and billing rejects them for good.

## What held

Runs with archives had one node, whose clocks ran 10 to 40 times as fast. So they say nothing about failovers between replicas, or about sizes that matter to speed.

| Feature | Paired with | What was checked |
| --- | --- | --- |
| Billing's archived impressions and charges | Killed and paused workers, a killed node, moves, rescales in a row, repartitionings with and without kills, restores, a stop, and upgrades of `attribution` and `grace` with a rollback | After each, 1,200 late clicks and 1,200 late impressions were charged once, and 1,200 resent pairs were duplicates. |
| 60,000 waiting clicks | Rescales, a repartitioning, kills and a shorter grace | Each had exactly one outcome. |
| `grace=auto` | A disk that holds two and a half hours, with two rescales, a move and a kill | No click of the last hour was lost, none was charged twice, and no producer waited. |
| SQL's archived deduplication and interval join | Kills, regrouping from 1 to 5 tasks and back, more partitions, and a restore | The numbers of rows were exact. |
| Windows over `charges` and over a `DISTINCT` | The upgrade from 0.5.0, stopped writers, outages, a paused worker, rescales, moves, restores, and readers that start late | Every window closed within 15 s, with its exact count. |
| The conversion of 17 SQL jobs of 0.5.0 | The way back, a restore just after `upgrade finish`, and a kill. Five were also rescaled, and one more was rolled back after `upgrade convert`. | The results were those of a new query. |
| An open transaction with clicks and offsets, on three nodes | Retention of 2 s, more partitions, moves, a restart of all nodes, a paused node, a restore, and a lossy recovery | It was read whole and once if its commit succeeded, and otherwise not at all. The last two aborted it, as documented. |
| Billing's `output-format` and `--input` | A replay, upgrades, a rollback, a stop, and names that clash | The rows were right, or the command was refused. |

Sinks, a followed registry, topic ids, the leaders and limits of groups, and rights over schemas and transactions were only read. Elections, eviction and hedged reads were not looked at.
Nothing new was paired with compaction, and no transaction met a full disk.

## The changed tests

No fault test was loosened. Each expected failure that is gone has a successor which asserts the right result, or whose remaining case is still expected to fail. These changes needed a closer look.

| Test | Verdict |
| --- | --- |
| `by_default_a_node_of_a_large_cluster_has_one_replica...` no longer tries 101 and 220 founders. | Such clusters now have a shard for each node, so the old claim is false on purpose. But **nothing replaces its checks of racks**: the new test asks only that every node leads, and no size from 257 to 772 is tried. |
| `test_a_transactional_producer_is_refused_for_good` is deleted. | That is right for format 22. **No test covers the refusal before `upgrade finish`,** on which the way back depends. One run showed that refusal, and 0.5.0 then ran the cluster again. |
| Billing's `contract.rs`, `producers.rs` and one test in `clocks.rs` set `grace=1h`. | They assert what they did. But they no longer run the default, which only `archive.rs` and six seeds of the model do. |
| The model of billing accepts any cause under `auto`, for a click outside its attribution. | That is what the contract now says. Its 18 earlier seeds keep the exact cause. |
| The expected failure for a job without event time logged its backlog at once. Its successor logs it second by second. | It is as strict. `a_job_that_starts_on_a_compacted_output_has_whole_windows` has the backlog that comes at once. |
| A `Rehearsal` may refuse a lookup in one more case. | That is only during a rescale that gathers watermarks, when a node would wait too. |
| The simulator's recording client ignores `Event::Told`, where it panicked. | That guarded the test's own code, and a test now makes such an inquiry. |
| The snapshots of the released formats 18, 20 and 21 have `RetryEvidence`. | Each lists the same fields in the same order, with the same gates, and a nested struct adds no bytes. |
| Two tests of old SQL plans now begin in format 21. | They keep their assertions, and one adds the converted result. |
| Sarama's expected failure is split in three. | It is stricter: one new test shows that a new record is not acknowledged unstored. |
| A killed MirrorMaker may double nothing, where it could double three seconds. | It is stricter. |

The tests of the saved catalog and of trimmed announcements have moved. The rest follow renamed types, or messages and limits that the changelog lists.

## The arguments that no fix exists

**[SQL jobs that cannot be converted](../sql-plans-of-earlier-releases.md#what-cannot-be-converted): sound where input is gone, and only there.** Two inputs leave the same state and output, and have different right results, so no function of those can convert both.
Where retention has kept all input, a replay does cure the job. The page turns that down for its cost, and the manual has users do it by hand. Its third class, the faults in types and operators, is work that was not done, as the page admits.

**[A removed user at a node that is cut off](../bugs/removed-user-keeps-access-at-a-cut-off-node.md): sound for logins.** Such a node cannot tell a removal from an outage of the control shard, during which logins are promised.
The review looked for a stale node that does reach the records. One of seven was stopped or paused during a confirmed removal, and came back with the control shard down or up. In eight runs of six seconds, it refused each of the user's requests to the console from the first.
By reading, "it serves no record" is a little too strong. The console reads as a member, by the node's own copy of the rights. So after a cut heals, the node may reach a data shard before a peer has given it the catalog, and it asks its peers every half second. That was not run.

**[A damaged index](../bugs/damaged-index-loses-intact-records.md): a fix exists, and was declined.** The page's own parity patch lost none of 60 slices. So the argument is about cost, and it holds with three replicas,
where the fault needs damage that the guarantees assume away. With one replica, a single bad page is enough, and the assumption then covers every disk fault. The patch's cost, 6.5% of writes against a bound of 5%, comes from small tables.
Parity only for tables above some size, or only on shards with one replica, was not tried. The issue should count as open.
