# Input that is sent again after a restore is late

Open. A test of the operator's tools found it. The case is [`input-that-is-sent-again-after-a-restore-is-late`](../../tests/cases/input-that-is-sent-again-after-a-restore-is-late).

A query had an idle timeout, and the resend began later than that after the restore. All 50 rows were rejected as late.

Idleness goes by age, which runs as soon as the restored nodes do. The manual now says so, which is no fix. The lead is to start a restored cluster with its ages standing still, until an operator says that the input is complete.
