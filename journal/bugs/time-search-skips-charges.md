# A search by time on a job's output skipped records

**How it showed.** In `time-search-skips-charges`, a producer's clock was 2 s ahead, and a consumer that started at a time missed most of the charges from that time on.

**Cause.** The log indexed a marker's slices by the time of the append, while their records carry event time.

**Fix.** A slice of an append can declare a time (`log/src/record.rs`), and a task declares the greatest timestamp of each output batch.

**Test.** `a_jobs_output_is_searched_by_the_times_of_its_records_and_not_of_their_commits` in `tagline/tests/kafka/fetch.rs`.

**Cost.** The format of records has changed. An output batch takes about eight bytes more in its marker.
