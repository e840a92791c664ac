# An entry or a record that nobody can decode stops its shard, task, controller or coordinator

**How it shows.** Bad memory on a leader, or a bug, commits bytes that make no sense. If they are a Raft entry, every replica [halts](../halting.md), and `status` names
`tagline shard skip`. If they are a task's marker, or a record of the catalog or of a coordinator's journal, whoever must read it stops and says why.
A task shows as failed in `status`. A controller or coordinator says it only in its node's log, and clients are refused. No process ends. Nodes [no longer keep an old catalog](undecodable-record-leaves-an-old-catalog.md) beside such a record.

**Why a shard cannot go on by itself.** In one run the entry is nonsense. In another it is a command that was acknowledged, and that these replicas cannot read because of a bug
which the next build mends. They see the same in both, and to pass over it in the second loses an acknowledged record. So it takes an operator's word.

**A fix is left to try for the others.** No command skips such a record, so the only way on is a backup, or for a task to start its job again with `--reprocess`.
A command could return a task to its last sound marker, and the catalog or a journal to its last sound snapshot. Neither has been built.
A controller that is still running does [write a snapshot at once](edits-after-an-undecodable-record.md), so the catalog stops only if that controller is replaced first.

**Tests.** `known_issue_an_entry_that_no_replica_can_decode_stops_its_shard` in `crates/server/tests/cluster/wrong_state.rs`.
`known_issue_an_undecodable_marker_stops_its_task` and `known_issue_an_undecodable_record_of_the_catalog_stops_the_next_controller` in `crates/tagline/tests/control/undecodable.rs`.
`known_issue_an_undecodable_record_of_the_journal_stops_the_coordinator` in `crates/tagline/tests/kafka/undecodable.rs`. The last three fail as expected only once the reason has been given.
