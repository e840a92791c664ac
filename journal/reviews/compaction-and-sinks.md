# Compaction, Kafka's administrative calls, and the Postgres sink

A model that wrote none of this code read it, and tried it with librdkafka, the command line and Postgres 15, on a debug build.

## Found and mended

| what happened | now | test |
| --- | --- | --- |
| A partition moved, and its new shard was recovered from a replica that had not heard of that. The move was made again, with a pointer to survivors that the old shard had let go. Nobody could read the partition from its start, and it was never compacted again. | The cleaner drops that pointer, and logs a warning. | `compacted-topic-outlives-a-loss` |
| In that scene the survivors were lost, however old they were, and the plan did not say so. | The old shard keeps its copy and its slices until every voter of the new one has synced theirs (`Query::OnEveryReplica`). If the best log is empty or old, the plan names the partition. | the same |
| A tombstone with the key `"a"`, as a JSON serializer writes it, left the row `a` in the table, and nothing said so. | A key that is a JSON string is unquoted. A number is a time, as in a field. | `a_key_column_comes_from_the_value_or_else_from_the_key` |
| A tombstone whose key was in Kafka Connect's envelope deleted nothing, and the field `userId` did not fill the column `userid`. Neither gave an error. | The envelope is taken off, any other object that lacks the key's field does not fit, and case is ignored where no name is exact. | `connects_envelope_is_taken_off_keys_and_values`, and the two beside it |
| A sink's error quoted the value that did not fit, and a user without any right can see that error. | Values are cut out of Postgres's reason. | `test_a_reason_quotes_no_value_since_any_user_may_see_a_status` |
| With `/ads&password=X`, `?user=ann;password=X` or `ann%3AX@`, the password passed for part of a name, and reached the error and the logs. | Such a URL is refused. | `a_password_after_a_wrong_separator_is_not_taken_for_a_name` |
| After DeleteRecords at 3, a fetch at 1 got that record, a search by time gave 0, and `stream read` printed all. | All three keep to the first offset. | `records_are_deleted_up_to_any_offset_unless_a_job_has_yet_to_read_them` |
| A new job got the deleted records of a batch that DeleteRecords had cut. | A task asks for a partition's first offset when its first slice comes, and starts there. That costs one round trip, once. | `a_new_job_does_not_get_the_deleted_records_of_a_batch_that_stays` |
| `retention.topic.bytes` was taken and reported for a compacted topic, and never enforced. | The two are refused together. Enforcing it would need the survivors' sizes in the budgets that the shards share. | `the_older_call_resets_what_it_does_not_name_and_no_limit_is_taken_that_would_be_ignored`, which also shows AlterConfigs succeed |
| Once the first survivors were given up, `stream read` failed for good. | It passes over them, as over any loss. | `compacted-topic-outlives-a-loss` |
| An administrator who is no member could not give up damaged survivors. | They count as the stream's records. | `only_an_administrator_gives_up_lost_records_and_only_those_of_streams` |
| Bad text for a `tsvector` stopped a sink in spite of `--rejects`, since Postgres calls that a syntax error. | It is a record that does not fit. | the one for values above |
| URLs with `connect_timeout`, `application_name`, `target_session_attrs` or `sslrootcert=system` were refused. | They are taken. | `a_url_as_a_provider_gives_it_is_taken` |

The simulator's seed 2 reported that a pass had overtaken a reader with a hold. Its reader used one holder for every read, and a late repeat of an earlier release ended the new hold.
A real holder is released only once its job is removed, and never returns. Each simulated read now has its own, and the check is as it was.

## Left

- Records that were given up never expire from a compacted stream. By the code, new jobs and sinks therefore stop there for good. That was not run.
- Nothing shows a p99 under 150 ms from click to row. The [only run](../postgres-sink.md) was on a debug build and an overloaded machine.
- A topic is within three times its live size once it has settled, and [not at its peak](../compaction.md#measurements).
- Row-level security stops a sink that appends, and a field for a `GENERATED ALWAYS` identity that is not the key stops one that upserts. Both show Postgres's reason.
- The console's "Older" goes back 50 offsets, so among sparse survivors it can show the same page again.
- `NOT_COORDINATOR` was not reproduced. A node gives it once it has lost its shard's lead, and leaders did change on this machine under load.

## What held

- After a recovery that lost two overwrites of one partition, it had every key's earlier value, and was compacted again.
- With a chunk of survivors damaged, `status` named the stream. After `recover`, consumers got the rest, passes went on, and a backup succeeded.
- Records of 4 MB were compacted in each of the five codecs, and the console gave survivors at their offsets.
- A sink that upserts from a compacted stream ended equal to 40,000 random writes and deletions, while its worker was killed and Postgres crashed, with tombstones kept for 1 ms.
- Users with no right, and with read, write or admin on a prefix, tried to read, describe and alter streams, grant rights and remove a sink. Each got only what was granted,
  and could not tell a hidden stream from none. None saw the password, nor did an administrator. `ALL` on the topic `*` was refused.
