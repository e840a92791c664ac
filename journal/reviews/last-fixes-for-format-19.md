# The last fixes, reviewed

This is a review of the 14 commits after `fd98c01d`, up to `230467b1`, by a model that wrote none of them. It was by reading only: nothing was built or run.

It found no way for a fix to lose an acknowledged record, to lose or double a charge, or to keep a folder of format 18 from opening.
No changed checker was found to hide a fault. But CI is weaker in one place.

## Findings, worst first

1. **CI no longer upgrades a billing job that was killed under load.** `df6d1ae3` took `billing-is-upgraded-from-the-last-release` out of `.ci/suites/cases`, so that CI needs no git history.
   `misplaced-events-are-billed` took its place, and upgrades nothing. The removed case once found 1,596 of 6,000 clicks lost. Later commits added two stores to the join,
   and rewrote how a click from version 1 gets its deadline. CI still upgrades the kept folder of format 18, but that is a much smaller scene.
   The case should be run by hand on the final build, with `RELEASED` set. Keeping its folders would bring it back into CI.
2. **Rule 6's 30 s has little slack.** An aged timer can now wait 4 s behind a younger one. The worst row [on record](billing-by-age.md) took 26.6 s of the 31 s allowed. This can only delay a row.
3. **A recovery now trusts a slow clock, if it is one of two.** Offsets then jump only by the survivors' logged time. If all their logs end just after an earlier jump,
   the lost replicas may have given out higher offsets, and a consumer could skip records. That takes more lost records than 4,096 for each millisecond logged since that jump,
   so it is far narrower than the bug that was fixed. `docs/guarantees.md` asks for a right clock at a restore, and should ask for one at a recovery too.
4. **A longer grace can leave a stale note in the search of waiting clicks.** A full node of 64 clicks remembers that they were overdue, although they are held again.
   If a second impression with that id then comes, it can pass over them, charge a later click, and call them duplicates. They had outlived the old grace, and nothing is charged twice.

Two new tests expect a failure, and the README lists both as known issues: a recovery that loses a move, and late rows after a long outage. The first hides acknowledged records from Kafka consumers.

## Tests and checkers

| change | verdict |
| --- | --- |
| Four cases of fast clocks | Stricter. They keep their conditions, and bound the watermark too. |
| `worker-keeps-lost-plan` | Stricter. The grace no longer masks the lost plan, and a warning of late events no longer excuses missing charges. |
| Native calls written by hand, and `secured.py` | Stricter. A call that a node hangs up on no longer passes. Any answer will do, even a refusal. `Inquiry::Owner` is indeed variant 4. |
| The simulator's retention check | As strict. Without a gap the count is the old one, and the check for lost records is the same. It takes the gaps from the shard's own answer. |
| `.ci/suites/chaos` | As strict. Seeds, lengths and checks are the same, any failure fails the suite, and clusters claim their ports across processes. Three runs now share the machine, which changes their timing. |
| The recorded shapes of format 18 | Harmless. Two fields are renamed and two are put in a tuple, which changes no bytes. The kept folder is untouched. |
| The recorded bytes of a backup | They changed under the same layout number. The last release had no such backups, so none is stranded. |
| The new test in `placement.rs` | It was loosened to 5 s after it failed. That is well within rule 6, and the old bug's 104 rows would still fail it. |
| `.ci/suites/cases` | Weaker: finding 1. |

## Fixes to the product

| fix | verdict |
| --- | --- |
| `Placement.has_moved` | Sound. It only keeps an empty replica from voting, so it can stop a shard but not lose its entries. Format 18 reads it as false. |
| A longer grace, in timers | Sound, but for finding 4. A click leaves its queue once, so a timer that fires twice gives no second row. An id with waiting clicks always has a timer or a chore. |
| A longer grace, in the floor | Sound. The floor only pauses, and an impression stays held until the floor has reached it, so one that is sent again is not charged again. |
| The age of forwarded events | Sound. A click is dated by the ticks of the task that read it, and keeps that date when it is deferred. Impressions are dated no earlier than their records. |
| The offset jump | Better than before, with finding 3. |
| Age across a shuffle every 2 s | Sound. The product changed, and the simulator's limit did not. |

The new field and the new stores change format 19 in place, so folders from earlier unreleased builds may not open.

## After this review

Two of 2,000 seeds of `simulate restore` never settled. A disk that a recovery had banned came back, and its node exited and asked to be emptied, as it should.
The simulated operator emptied folders that were refused for other reasons, but not for this one, and now does. No check changed. The test that counts an idle job's ticks follows their new period of three seconds. Nobody has reviewed either change.
