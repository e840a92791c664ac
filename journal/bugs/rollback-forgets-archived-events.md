# A rollback forgot archived events

**Found by** the review of jobs in Rust.

**How it showed.** A job went from `state.once` to `state.archived_once`, and was rolled back seven minutes later. All 1,000 old orders were new again. An upgrade that removed the archive did the same.

**Cause.** An archive's directory is an annex, and annexes are no part of a job's shape. A version without the archive passed over it.

**Fix.** An upgrade compares the archives of both versions' code (`dataflow/src/evolution/archiving.rs`). One that adds an archive is final, and one that removes an archive is refused. If the present code is not listed, each archive counts as new. As a last guard, a task stops if its changelog has an archive that its version does not read.

**Options that were not taken.** A fact in the shape would make every running job with an archive seem changed. Letting every store read an archive would not help code that never calls `get_archived`.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.

**Cost.** A program that lists only its newest version cannot roll back a job that has archives.
