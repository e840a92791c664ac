# A replay lacked the start of its period

**Who found it.** The independent test of billing on 2027-01-08 found it, with the case `replay-silently-lacks-the-start-of-its-period`.

**How it showed.** A replay from just after the oldest record was accepted, and lacked its first 0.7 s.

**Cause.** `job start` looked at the trims only before it started the job, and retention goes on until the shards know of the job. A task took the oldest slice for its start.

**Fix.** A task whose read meets a trim compares it with the period (`Task::check_period`), and stops with an error. The command also looks again once the start is confirmed, and removes the job if records have gone.

**Test.** `crates/tagline/tests/control/replays.rs`.
