# A process's answer failed for good after a takeover

**Found by** the review of jobs in Rust.

**How it showed.** After a worker was killed, 62 to 87 of 100 keys got a 500 for as long as no event used them.

**Cause.** An answer that read state which `prefetch_answer` had not announced was abandoned, and nothing fetched that state.

**Fix.** An answer changes nothing, so the task fetches the block or page that was missed, and makes the answer again.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.
