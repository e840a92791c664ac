# A rollback forgot archived events

**Found by** the review of jobs in Rust.

**How it showed.** A job went from `state.once` to `state.archived_once`, and was rolled back seven minutes later. All 1,000 old orders were new again. An upgrade that removed the archive did the same.

**Cause.** An archive's directory is an annex, and annexes are no part of a job's shape. A version without the archive passed over it.

**Fix.** An upgrade compares the archives of both versions' code (`dataflow/src/evolution/archiving.rs`). One that adds an archive is final, and one that removes an archive is refused. If the present code is not listed, nothing can be compared, so a task also stops if its changelog has an archive that its version does not read.

**Options that were not taken.** Counting every archive as new when the present code is not listed took the rollback from all such upgrades of billing, which `cargo test --test versions` caught. A fact in the shape would make every running job with an archive seem changed. Letting every store read an archive would not help code that never calls `get_archived`.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.

**Cost.** If a program lists only one version, such a rollback or upgrade stops the job until another upgrade, and is not refused beforehand.
