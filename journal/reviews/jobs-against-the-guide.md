# An independent review of the later fixes in the stream engine and billing, against what the guide had promised

## What was attacked

| Part | How | Found |
| --- | --- | --- |
| A shuffle before a window or a join | Tests with a quiet partition | A `scan` that also fed a window wrote nothing, and a join behind one made no pairs. [Fixed](../bugs/outage-changes-what-timers-do.md). One such job's late events depend on timing again, in sessions. |
| The refusal of some `timers_on` jobs | The test that had passed before it | It refused billing's own join behind a shuffle. Undone, which opens two known issues again. |
| An event that is late only in its own partition | Read | It gets a further row, where it used to join the first if another partition was slow. That is kept: every sum is the same, and the old rule let an outage change the rows. |
| A late event in sessions of several partitions | Read | Its row waits until every partition's watermark has moved on. That is kept, since another partition at the same watermark could still send one that comes first. |
| Large panes of sessions | A takeover at every step | Nothing. |
| One task for a middle stage | Read | It costs speed only. No number of tasks that was accepted is refused. |
| Billing | Its tests of hot ids and pacing; read | Nothing. None of its shuffles is sorted or carries stamps, and its panes keep their pace. |
| The wait after a leap, stalled tasks, new outputs, the probe of types | Read | Nothing new. A task that is stuck while it restores its state was not replaced unless its thread hung. [Fixed](../bugs/task-stuck-in-restoring.md). |
| A hot key in `interval_join` | Read | All pairs of one event are [still one commit](../bugs/one-step-makes-a-huge-commit.md). |

## Tests that changed

| Test | Change | Verdict |
| --- | --- | --- |
| `timers_of_one_side_beside_expiry_by_both` | It had become a demand for a refusal. | Weaker. Restored. |
| Two known issues of `timers_on` | The same. | Restored as expected failures. |
| Known issues of late events, order, large panes and rejects | They are plain tests now. | Stricter. |
| The known issues of clocks that were ahead, and of a conditional part | They show what is left of each, and plain tests cover the rest. | As strict. |
| `large_panes_of_several_senders_arrive_whole_and_once_wherever_a_takeover_comes` | This review moved its body into a function that sessions use too. | The same input and assertions. |
