# A backup stalled all producers behind a large commit

**Found by** a test of the operator's tools, with [`backup-stalls-producers-behind-a-large-commit`](../../tests/cases/backup-stalls-producers-behind-a-large-commit). No release had it. Small records on another shard waited 0.4 s and then 0.8 s, against 30 ms.

**Cause.** A cut waits until no commit is under way. It did so in its first round, in which every shard already keeps producers waiting.

**Fix.** A round before that one, `Settle`, holds back only new commits, and ends when the earlier ones are finished.

**Test.** The case, and `while_a_backup_waits_for_a_commit_only_further_commits_wait`.

**Cost.** A cut takes one more commit. Other transactions' commits wait for the large one, for 1.2 s at the first attempt and up to 10 s at later ones.
