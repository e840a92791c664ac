# Unused consumer groups never lapsed if their coordinator changed within a week, until no new group fitted

**How it showed.** In `old-groups-never-lapse`, 50,000 groups outlived two months of restarts, and a new consumer was refused.

**Cause.** The time of a group's last use was only in its coordinator's memory, so each takeover started the seven days afresh.

**Fix.** At a takeover and every ten minutes, the coordinator asks for the shard's uptime. It logs, once for each unused group, the uptime since which it has been
unused, and deletes the group a week of uptime later. A commit or a new roster undoes the note.

**Test.** `a_commit_starts_the_week_afresh_and_a_takeover_does_not` in `crates/kafka/src/groups/tests.rs`.

**Cost.** The groups' journal has a new kind of change, and the log a new query. A takeover takes one more commit, and an idle shard is woken every ten minutes
besides its clock readings. Downtime and [pauses](one-monotonic-clock-jumps.md) do not count, and offsets can last ten minutes longer than a week.
