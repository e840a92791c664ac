# An upserted table was left uncompacted, and expired

**Found by** the independent test of SQL on 2027-01-08. The case is `upserted-table-is-left-uncompacted-and-expires`.

**How it showed.** Quiet keys vanished with the stream's retention, if the `INSERT` had been interrupted or another job had created the stream as its input.

**Cause.** The command set the policy after it had waited for the job's tasks, and only if the stream had not existed.

**Fix.** The stream is created compacted, or made so, before the job starts, and also when its statement resumes it. A stream with others' records is refused. Setting the policy inside `StartJob` would have needed format 21, and this order is as safe in any format.

**Test.** `an_upserted_stream_is_compacted_whoever_has_made_it`.
