# A replay of a compacted input lacked its period

**Who found it.** The independent test of suspected bugs on 2027-01-08 found it, with the case `replay-of-a-compacted-input-lacks-its-period`.

**How it showed.** A replay over a compacted `budgets` was accepted, and gave none of the period's 200 cutoffs.

**Cause.** The check counted only trims that had expired records, which compaction does not. `--until` alone was not checked.

**Fix.** `InputSpan::shortfall` judges both, for the command and for the tasks. A stream that is read as a table was exempt at first, so a replay joined its events to later rows or to none. It is now judged like any other.

**Test.** `a_replay_is_refused_once_compaction_has_passed_either_of_its_ends` and `a_replay_is_refused_once_compaction_of_a_table_has_passed_its_start`.
