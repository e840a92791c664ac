# A repeat within the tolerance was new

**Found by** the review of jobs in Rust.

**How it showed.** With a tolerance of a minute, 100 forgotten orders were sent again with times one second later. All were `New`.

**Cause.** `check_within` compared only the event's own time with the floor, although a forgotten event may be the tolerance below that.

**Fix.** It answers `TooOld` if the earliest time within the tolerance is at or below the floor. Billing keeps its stated rule, which goes by an impression's own time.

**Tests.** `stream/tests/jobs/left_behind.rs`, and the case of this name.

**Cost.** Events are too old earlier, by the tolerance.
