# A moved task's changelog was trimmed late after a rescale

**Found by** tracing why the log grew during a soak.

**How it showed.** Billing's join tasks were moved to new shards, and the job was then rescaled. Live data reached 1.81 to 1.88 times its steady size in three runs of three.
It stayed within 1.16 with only the move or only the rescale. At the default parameters, the growth would last for 70 minutes.

**Cause.** New tasks leave large state in their parents' changelogs, and trim those as it expires. They sent their holds and trims only to a changelog's last home, which ignores a trim below the changelog's arrival.
So an earlier home freed nothing until the last home had begun to trim.

**Fix.** When a rescale ends, the catalog lists the homes of each old changelog that was moved, and tasks hold and trim it on all of them. That needs format 22.

The first idea was to add only the shard of the first block that is still needed. It fails in two ways. A sealed index does not record that shard. And several tasks share one old changelog,
so one that had gone on to the next home would leave a hold behind that blocked the others.

**Test.** `a_changelog_that_was_moved_before_a_rescale_is_trimmed_on_its_earlier_home` in `crates/sim/tests/simulator/tasks.rs`.
