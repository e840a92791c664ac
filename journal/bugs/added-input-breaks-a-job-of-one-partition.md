# An added input broke a job of one partition

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `added-input-breaks-a-job-of-one-partition`.

**How it showed.** After the upgrade, the second stage failed for good with "stored data does not fit the job's types".

**Cause.** The new input was created with more partitions than the job read, which changed the form of its shuffle.

**Fix.** A new input is created with no more partitions than the job reads.

**Test.** `a_job_that_reads_one_partition_goes_on_when_an_input_is_added`.
