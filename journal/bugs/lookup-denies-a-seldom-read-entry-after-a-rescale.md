# A node's copy denied entries that a rescale had left behind

**Found by** the review of jobs in Rust.

**How it showed.** After a rescale and a stop, 84 to 94 of 100 keys of a `seldom_read` table got a 404, and most others a 503.

**Cause.** Such a table's blocks stay in the old changelogs, and a node's copy reads only the present ones.

**Fix.** A copy knows whether it has all of a table's blocks. If it does not, it still gives the keys that it finds, and refuses the others with a 501. So the wrong answer is gone, but those keys are served only by a running task or by `PROGRAM state`.

**Options that were not taken.** Copying such tables in a rescale would make each new task of billing read its parents' whole changelogs. Having the copy fetch inherited blocks would be the whole cure, and was not built.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.
