# A click waits while older impressions still arrive

**The problem.** A click that has not matched is given up after `grace`. If the log is slow, impressions queue up in front of it while clicks, which are few, get through.
Up to 0.5.0, each node guessed from a producer's requests whether it had such a queue, and stopped the job's age meanwhile. Three rounds of fixes each added a sign
([first](bugs/merged-impressions-wait-past-the-grace.md), [second](bugs/backlog-is-unseen-after-a-quiet-spell.md), [third](bugs/idempotent-impressions-wait-past-the-grace.md)), and
[`stream write`](bugs/piped-impressions-wait-past-the-grace.md) had a rule of its own. A shipper that takes 200 lines from a spool, stamps them afresh and waits for their acknowledgements shows none of those signs:
with a grace of 5 s and slow syncs, 249 of 500 clicks were charged. The guesses could also stop age for a producer that kept up.

**The decision.** A backlog shows in the log itself, as events with old times. So an aged timer's grace starts again at each event whose time is before the timer's, for up to the job's `horizon`.
The guesses were then deleted, and [had to be put back](#why-the-guesses-stay).

## How it works

- `api/arrivals.rs` keeps, for each process, the least event time of each birth within the grace. Only the steps that no later birth outdoes are kept, so the result does not depend on the order of forwarded events.
  A punctual event costs two comparisons. Births are rounded up to about a thousandth of the grace, which limits the steps to 2,048.
- A timer that is old enough is held with its birth (`api/dated_timers.rs`) until the watermark and that least time have both reached it, or its horizon has ended.
- An interval join has no timers. Its cutoff of expiries stops at the least time, and while older events than that cutoff arrive, its cutoff of births stops too (`state/src/block_store/cutoff.rs`).
  The `Expiring` maps of a process with aged timers do the same, and expire only after those have fired. Otherwise a timer that now fires later could find its entry gone.
- A join to a table keeps a version while events from before the next one arrive.
- A rescale merges the parents' steps. When keys get other own partitions, a click takes its restarted birth along. A timer that arrives with a grace that is over gets a new one.

## The rolling upgrade

The steps are in an annex, and 0.5.0 passes over an annex that it does not know. Held timers are in the store of backdated ones, which 0.5.0 reads and fires by its own rule. So nothing waits for format 22.

## Options that lost

| Option | Why not |
| --- | --- |
| Keep the steps in memory until format 22, and assume a backlog after each restore | Each takeover would delay rows by a grace, and a replay would decide otherwise. It was not needed, once we saw that 0.5.0 ignores annexes. |
| New nodes stop age while a job has an old worker | Jobs whose own programs are rebuilt weeks later would fill the disks. |
| Queue a timer again when it comes due too early | Nearly every unmatched click would be written twice, since impressions up to `skew` after it arrive after it. Under a stuck clock, all would be written again in every grace. |
| Give the stores `min(watermark, least time)` as their watermark | They follow the watermark of a grace ago, so every entry would be held for two graces. |
| Count the horizon from when the watermark passed a timer, which needs no births | A backfill that is older than the horizon would get no extension. Interval joins do count so, but their births cover that case. |
| Extend billing's impressions for old clicks | One stale click an hour would keep them all. |
| A watermark for each producer | It needs a guess about which producers have gone. |

## Results

One run each, with the guesses deleted, on a busy machine, with a grace of 5 s and syncs that were 300 ms slower.

| Case | Longest wait of an impression | Charged | Times that a node stopped age |
| --- | --- | --- | --- |
| `busy-partition-waits-past-the-grace` | 24.7 s | 500 of 500 | 0 |
| `backlog-is-unseen-after-a-quiet-spell` | 19.1 s | 900 of 900 | 0 |
| `backlog-ages-on-a-new-connection` | 21 s | 1,100 of 1,100 | 4 |
| `piped-impressions-wait-past-the-grace` | not recorded | 500 of 500 | 0 |
| `merged-impressions-wait-past-the-grace` | 14.2 s | 1,500 of 1,500 | not recorded |
| `idempotent-impressions-wait-past-the-grace` | 24.6 s | 500 of 500 | not recorded |

A prototype inside billing, of 77 lines with the memory of charges, first showed that the guesses could go. With it, a row took 39 s instead of 16 while impressions kept coming 20 s late.

## Why the guesses stay

Without them, age stopped only for a refusal, a request that was unanswered for a second, or one that was left unread. Every case above held, but all have an attribution of 60 s, which hid two losses.
A test with an attribution of 2 s, a grace of 5 s and a producer that fell 34 s behind showed them. Release 0.5.0 charged all 700 clicks in both.

| Backlog | Charged | Cause |
| --- | --- | --- |
| Impressions, in billing's version 2 | 94 of 700 | The clicks waited. But age ran on, punctual impressions were dropped, and the floor came to refuse the backlog. |
| Clicks, in version 3 | 138 of 700 | Their impressions were dropped. |

Holding the floor behind the least recent time of both streams should cure both, and was not built. Stale clicks are routine, and a steady trickle of them would keep every impression for the horizon, which is twenty times the state at the defaults.
The guesses can go once version 2 is gone and an archive holds impressions for a day.

## What it costs, and what remains

- A producer whose clock is stuck delays rows, and keeps an interval join's state, for up to the horizon. At first all held timers were in memory, at 280 bytes each: with one stale impression in each grace, two million unmatched clicks
  took a worker from 122 to 624 MiB. Now a partition holds 4,096 there, and the rest stay in their queues. A timer that is free can then wait behind one that is not. Timers that wait for a silent partition are still in memory.
- Saved steps outlived an upgrade that shortened the grace. Births that a day's grace had rounded up delayed rows by 84 s, and with a grace of zero billing set a timer again for ever. A new instance now fits the steps to its grace.
- A backlog of *clicks* beyond `attribution + grace` is covered only if a node sees it. So is one of impressions that is as long, in version 2. The same goes for an `Expiring` map in a process without aged timers. Such clicks' rows have the cause `expired`.
- A click whose row waits behind another's can be held again by an older impression. If over 256 rows of one id are being written at that moment, it depends on timing which of them are. Each click still has one outcome.
