# A replacement skipped the backlog of an input that it left

**Found by** the tester of the operator's tools.

**How it showed.** A stopped job was moved to another topic, and only 117,794 of 600,000 acknowledged orders were copied. Moving it back read the first topic again, and doubled a row.

**Cause.** Leaving an input and taking one up were both listed as harmless changes.

**Fix.** Leaving an input needs `--allow-drop`. From format 23 on, the catalog records a job's former inputs, and returning to one needs it too.

**Tests.** `stream/tests/jobs/replacing.rs`, and the case of this name.

**Cost.** The flag is needed even if the job has caught up, since producers may still write.
