# A window's partial aggregate of over 4 MiB stopped its job for good.

**How it showed.** In `oversized-pane-stops-a-job-for-good.patch`, one key has 120,000 distinct users in a window, or one key is 5 MB long. The task panicked at each attempt to close the window.

**Cause.** The pane is committed as state while it grows, and was shuffled as one event, which may take 4 MiB. New code found the same pane in the state, and none of a job's code
lies between a pane and its shuffle.

**Fix.** A pane of over 1 MiB is shuffled in pieces, which the receiver keeps as state until the last has come (`dataflow/src/operators/pane_chunks.rs`). That covers tumbling, hopping and session windows.
Any other event of over 4 MiB is still a panic, which a new version can mend, because the job's own code makes that event.
The limit leaves out headers. While it counted them, a record within a few bytes of it could be committed to one shuffle, and be refused by a later stage that only passes it on.

**Tests.** `stream/tests/jobs/oversized_panes.rs`. One test has two senders, and a takeover after each step in turn.
A first version named a sender by its partition, which tasks of a later stage can share, and so mixed their pieces. Another test there shows that.

**Cost.** A shuffled pane takes one more byte, and is measured before it is encoded; speed was not measured. Each window has one more store, so the format changed.
A pane is still in memory whole, and is logged whole whenever it changes.
