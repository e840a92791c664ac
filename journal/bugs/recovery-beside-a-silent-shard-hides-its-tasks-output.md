# A recovery beside a silent shard hid its tasks' output

An independent test of the fixes to recovery found it on 2027-01-09, with the case `recovery-beside-a-silent-shard-hides-its-tasks-output`. A sum counted 2,057 of 3,100 sales, with no error.

**Cause.** [The first fix](recovery-hides-a-moved-tasks-output.md) learns of guests from their own replicas, and none of that shard's answered.

**Fix.** The command refuses a plan in which a shard that may lose records shares a job with such a shard. It asks for one of that shard's nodes, on an empty folder if need be.

**Test.** The case itself, which now follows that advice.
