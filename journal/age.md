# One age clock for each job, ticked by the controller

A click is settled, and an impression let go, only when the watermark has passed it *and* it is old enough by a clock in the log. With the watermark alone,
548 of 2,429 acknowledged clicks went unbilled after a clean stop of 30 s, because the first producer to come back moved the watermark for the other seven.
With age, none did.

## The problem

A watermark is the time of a partition's fastest producer. Each of these had right keys and default settings, and the old contract allowed nearly all of them.

| producers | before | now |
| --- | --- | --- |
| Eight come back one by one after an outage | 548 of 2,429 unbilled | all charged |
| Shippers flush every 10 s | 66 of 500 unbilled | all charged |
| Two servers' files are loaded in turn | 219 of 480 unbilled | all charged |
| One heartbeat is an hour fast | 100 of 100 unbilled | all charged |
| An upload is retried after 15 minutes | 40 charges for 20 clicks | 20 |
| A tracker stamps whole seconds | 30 of 100 unbilled | all charged, by `skew` |

Age has to come from the log, so that a backlog is judged as it would have been live. It has to go on in a quiet partition. It also has to stop while *any* shard of the inputs
takes no producers, since the partner may be there.

## The options

Only the last was built. The counts are for 400 tasks on 32 shards, and are estimates.

| option | why not, or why |
| --- | --- |
| The logged time of records | It follows the wall clocks, counts outages, and stops in a quiet partition. |
| The shard's samples of uptime (`shard/record_age.rs`) | They are thinned out, are not in the order of the records, and know nothing of other shards. |
| Each leader ticks, and each task reads all shards' ticks in order | Every click would wait for the frontier of 32 shards, and tasks would get 12,800 slices a second. |
| The same, with other shards' ticks read ahead | No click waits, but the slices remain, and a replay sees other ages. |
| A task of the job ticks | A stopped job gets no ticks, so its whole backlog would become state. |
| **The controller asks every shard, and writes the least to all** | 32 commands and 400 slices a second. A task reads no shard that it did not read before. |

The price is that age stands still while the control shard has no leader. That only delays rows and keeps state for longer.

## What the design needed

- **A tick has two readings.** A reading is out of date when it is logged, so a record that was dated by the tick before it would seem older than it is. The ticker caps each step, and so can promise a
  bound for the records that follow. State is dated by that bound.
- **The tick tag has no anchor.** An anchored tag would tie a task to its first shard after a move, and every click would wait for two shards. A read already asks each of its shards for all of its tags, so it only
  had to stop counting this one as a reason to read a shard.
- **Ticks are not in a task's cursor,** or 400 idle tasks would write 400 markers a second. They write one each in five minutes. A task that forwards events also reports its age, in a marker.
- **Age crosses a shuffle as the least of the senders',** and then waits for the events in the sorter. A receiver that read ticks itself would let state go while a sender was behind.
- **Refusing a producer for its clock stops age only if no input is taken at all.** Otherwise one wrong producer could stop it for good.

## Costs

An idle billing job of 400 tasks on three shards, in cores, with one run of 24 s each on a busy machine. The second row includes forwarding, whose share was not measured apart.

| | log | workers |
| --- | --- | --- |
| before | 0.053 | 0.016 |
| with age and forwarding | 0.127 | 0.057 |

That was with forwarding tasks reporting their age every five seconds. Those markers and their trims kept the shards from going quiescent, which `audit/test_idle.py` showed.
Reports now come once in a sixtieth of the grace. The cores were not measured again.

With a grace of 20 s and no further input, a `no_impression` row came after 30 s, and after 43 s once billing forwarded events. The contract allows 51 s.

A disk that fills with state younger than the grace stays full, since age stops with the producers. A shorter `grace` frees it (`tests/cases/shorter-grace-frees-a-full-disk`).
Input that was logged before the job started has no ticks, so all of it is held at once.

## Wrong guesses

- A tick every second seemed free, but a shard stops its heartbeats only after 1.5 s without an entry. An idle job therefore gets one in four seconds.
- Each task was first to sum the steps for itself. Sums drift apart when a round reaches only some shards, and could not be compared across a shuffle.
- The bound allows for one tick that a move hides, by reaching the new shard before the partition and the old one after it. But a task that has read no tick has no bound, and dates its records at zero.
  With a job's very first tick hidden, a timer fired 38 ms early, in one of 1,600 runs (`simulate rescale --seed 34840256905362`, before its first rescale). While the clock shows zero, a move now has
  that tick logged again, and the time before it does not count. Starting each task with a bound would also do, but would hold every job's first input 4.5 s longer.

## What was removed, and what was not

Pacing left the leading side of a join in the log, to bound state by event time. State now stays for an hour and lives on disk, so pacing went: its second feed, notices, early timers, the `paced` figures,
and billing's Bloom filters for repeats. A silent partition now costs state instead of unread input. A backlog that format 18 left is read again (`dataflow/src/task/alignment_backlog.rs`).

`Source::steady` and the 30 s wait after a clock jump stay. They protect windows and plain timers, which do not wait for age. Billing also needs `steady`: without it, a jump of all
clocks could lift the floor below which impressions are refused into the future.

## Age across a shuffle came late

`simulate age --seed 153199652765739` waited over 30 s for timers behind a shuffle. Nothing was stuck. The job had counted as idle, so its last records were dated up to 13.5 s ahead,
and the shuffle added its grain of 4 s twice: once to each birth, and once to the age that it announced. The grain is now 2 s, which doubles those slices for jobs that keep aged state
after a shuffle. Billing has none.

That was not enough: seed 345156616570, one in 600, missed the limit too. The idle period counts four times in that wait, so it went from four seconds to three. That also gives rule 6 of billing more slack.
