# Tests of the first fixes for format 23

Three tests of 0.6.0 found 21 bugs, in the core, the clients and the operator's tools. Four further tests then attacked the fixes on real processes, and found 24 faults, most of which the fixes had caused. Each has a script in `tests/cases`. All were made by models that had written none of the code.

| Fixes | What broke | Now |
| --- | --- | --- |
| Whole copies | An unenrolled, empty disk completed a false proof of loss during an upgrade, and `recover` then destroyed 1,373 of 2,040 records. | The loss is fixed. Records can still be hidden meanwhile. |
| Clocks, examples | Covered refunds were rejected after the clocks went back. The fraud filter starved billing's partitions. | Fixed |
| Transactions | An abort succeeded for a committed transaction. The retry after an abort broke KafkaJS, Sarama and librdkafka, with no fault. | The first is undone, and the others are fixed. |
| Schemas | Stored Protobuf changed its meaning, Debezium's dates split keys, and a schema that was registered during an upgrade lost clicks. | Fixed |
| Replacements | A filter that moved in two steps wrote dropped rows, and the check of a take-over was wrong for Avro keys. | Fixed |
| SQL | Jobs of 0.6.0 with `UNNEST` did not start, a time to live of zero wiped state on an old worker, and windows stood still while workers were mixed. | Fixed |
| Seeks | Consumers skipped deleted records without an error. | Undone |
| Billing | A move was accepted while a task could not be measured. Optional impressions fill the smallest disk. | The first is fixed, and the second is open. |

**The commonest mistake was a new rule without a gate on the format.** Seven of these showed only during or across an upgrade from 0.6.0, which the fixes' own tests had not tried.

The second round of fixes, which answered these finds, has had no test of this kind. Nor have the log's changes to snapshots, to the tail for an absent follower and to the blame for clients' silence.

## Changed tests

The same tests judged, from the diffs, each existing test that a fix had changed. Most are as strict, and several were tightened. These remain weaker, or have not been judged:

| Test | What it lost |
| --- | --- |
| The simulator's transactional clients | Each batch names its transaction, so the refusal after an abort is never reached there. Only unit tests and a generated test on real processes reach it. |
| Billing's `crashes.rs` | With the default horizon, a job no longer has to come to rest under a crash every four steps. |
| Billing's `room.rs` | The number of notices that cost a charge is not pinned. |
| `a_json_object_needs_no_schema_and_a_lookalike_does` | Its JSON has no leading space. |
| The store's tests of space and of bad pages | Six run without parity, as they always did, so their bounds are not checked for today's tables. |
| An abort after a timeout, in `kafka/src/transactions/coordinator.rs` | It now succeeds, and nobody else has judged that. |

## Leads

- By reading, billing can take a forgotten impression for a new one if it is sent again with a slightly later `ts`.
- `job upgrade --param state-ttl=30M` means 30 months, although `SET` refuses that unit.
- The checker of histories repeats a "late" batch after the new refusal, as only a living producer would, and then flags it.
- kafka-python hangs in `send_offsets_to_transaction` after its coordinator dies, also on 0.6.0.
