# Lists of transactions took all of a node's memory

**Found by** a test of the system's limits.

**How it showed.** With 40,000 long ids, 200 `ListTransactions` at once took a node from 216 MiB past 2.5 GiB.

**Cause.** Each request built its whole list while it waited for pages, and nothing counted that.

**Fix.** It takes the turn that lists of groups take, so one is built at a time. So does `DescribeProducers`, whose answer can be as large.

**Tests.** The case.
