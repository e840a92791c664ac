# A repeated rollback brought the bad upgrade back

**How it showed.** In `repeated-rollback-brings-the-upgrade-back`, `job rollback` ran out of time and was run again. It exited 0, and the job had the bad parameters again.

**Cause.** A rollback was an upgrade to the previous release, so it made the bad release the previous one.

**Fix.** A rollback is an edit of its own, which forgets the release that it undoes. A second one changes nothing, and waits for the same rollout.

**Test.** `a_repeated_rollback_does_not_bring_the_upgrade_back` in `tagline/tests/control/job_commands.rs`.

**Cost.** The protocol has one more edit. To return to the undone release, upgrade again.
