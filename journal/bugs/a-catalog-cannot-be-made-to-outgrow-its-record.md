# Setting limits on streams could make the catalog too large for a record, which crashed every controller

**How it showed.** The case `a-catalog-cannot-be-made-to-outgrow-its-record` fills the catalog with streams, and then gives each a long retention.

**Cause.** Only a list of kinds of edit was checked against the catalog's limit, and that kind was not on it.

**Fix.** Every edit is judged by the size that results. One that makes the catalog no larger is always allowed. Those that keep a cluster going, such as draining a node, may use the room that is kept for workers. The controller keeps a running bound on the size, so that a run of such edits does not have it measure the catalog each time.

**Test.** `limits_on_streams_count_towards_the_limit`, in `crates/controller/tests/controller/size.rs`.

**Cost.** With a full catalog, a change of limits that makes a stream's entry longer is refused until something is deleted.
