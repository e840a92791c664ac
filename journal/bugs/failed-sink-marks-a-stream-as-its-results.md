# A failed sink marked a stream as its results

It was found by the independent test of a cluster's life cycle on 2027-01-08, as the case `failed-sink-marks-a-stream-as-its-results`. After "the sink was not
created", no job could write the empty stream that `--rejects` had named. A stream that the command had made for that was left behind.

**Cause.** The command undoes itself by removing the job, and removing a job marks its outputs as holding its results.

**Fix.** A sink neither sets nor clears that mark, since rejects are nothing that another job could double. The command deletes a stream that it has made, if
that is empty.

**Test.** `test_a_sink_that_is_not_created_leaves_its_stream_of_rejects_as_it_was`.
