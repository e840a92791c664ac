# Late events were lost in a rollout

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `late-events-are-lost-in-a-rollout`.

**How it showed.** Upgrades and rollbacks of `merging_late_events()` under load lost 443 of 22,864 events.

**Cause.** A merging receiver neither saved nor emitted the late panes of a sender that did not merge.

**Fix.** That change is [refused](rollback-drops-late-events.md).

**Test.** `a_window_cannot_begin_or_cease_to_merge_late_events`.
