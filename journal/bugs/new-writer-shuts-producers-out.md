# A new job or sink shut a stream's producers out

**How it showed.** A job is the only writer of its outputs, so `INSERT INTO clicks` turned every producer away without a word. After that was refused, reading found two more ways in:
`sink create --rejects clicks`, and `job start --reprocess` on an output that clients had written since its job was removed.

**Cause.** A sink made no check. A removed job's output was exempt, since it has records anyway and nothing told whose they were.

**Options.**

| Option | Verdict |
| --- | --- |
| Always ask for `--take-over` if such a stream has records | Removing a sink and creating it again is how its options are changed. People would pass the option by habit. |
| Note the time of the removal in the catalog | It compares two shards' clocks, and needs a new format. |
| Note each partition's end at the removal | The ends are known only after the tasks are fenced, so it takes a second edit, which can be lost. |
| **Let the newest batch say who wrote it** | Chosen. Clients can write only after the removal, so one read tells. |

**Fix.** All commands go through `stream/src/cli/outputs.rs`. A job marks its batches in their stored base offset, which no Kafka client sees and no checksum covers. A sink's rejects are known by their fields, so those of earlier releases count too.
A job's batch from an earlier release has no mark, and compaction drops it. The start is then refused, which loses nothing. If the newest batch has expired, nobody has written for as long as the stream keeps records, and the start goes ahead.

**Tests.** `a_job_takes_a_stream_from_its_producers_only_if_it_is_told_to`, `reprocessing_takes_an_output_from_producers_only_if_it_is_told_to` and `test_rejects_take_a_stream_from_its_producers_only_if_they_are_told_to`.
