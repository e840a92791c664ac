# A job stopped again at losses that had been accepted

**Found by** an independent test of fixes on 2027-01-09, as `job-stops-again-after-accepted-losses`, which is its test.

**Cause.** The consent named only a stream, and a task learnt where its survivors end only when it read them. After a restart it did not know that. By reading, the consent also covered all later losses.

**Fix.** The consent names a partition and an offset, which the task's error gives. A later loss is passed only if it is below that offset and still unread.
