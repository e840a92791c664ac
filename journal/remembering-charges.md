# Billing remembers its charges

**Decision.** Billing keeps each charged impression's id and `ts` for a horizon, a day by default. An old impression is looked up there and held like any other.
Only a forgotten *charge* raises the floor that refuses impressions. The store is `State::once`, which any job can use.

## The problem

Version 2 dropped an impression after `attribution + grace`. To avoid charging old input again, it then refused every impression at or below the latest one that it had dropped.
A stalled producer's impression looks just like a resent one, so it was refused too. Three scripts on real processes showed the cost, each with 5 s of attribution and 5 s of grace unless it says otherwise.

| Script | Version 2 | Version 3 |
| --- | --- | --- |
| One of two producers stalls for 40 s, and then sends 100 new pairs and 100 that were charged | 0 of 100 new ones charged | 100, and the others are `duplicate` |
| All clocks are 25 minutes ahead for 35 s, and are then corrected | 0 of 100 later pairs charged | 100 |
| librdkafka's partitioner, and a rack that is [cut off](bugs/cut-off-rack-loses-no-charge.md) | 4,228 of 41,850 clicks unbilled | not run again, but its rehearsal now loses none |

Earlier pages said that no fix was possible, because the record of all dropped ids has no bound. That overlooked two things. Only charged ids matter, which are one impression in 14.
And the record can be bounded by the same kind of floor, a day back instead of an hour.

## What others do

Photon retries unjoined clicks, and guards its output with a registry of ids. Uber deduplicates in keyed state. Flink's interval join drops late events, or sets them aside. These are from memory.

## Options that lost

| Option | Why not |
| --- | --- |
| A provisional `unbilled` row that a charge supersedes | Every consumer relies on one outcome for each click. |
| Only a longer default `grace` | It leaves jobs with a short one unprotected. A day of impressions takes an estimated 145 GB of memory and 2.4 TB of disk at 2,000,000 events/s. |
| Search the stream `impressions` | It keeps about a minute by default, has no index, and an id may be in any partition. |
| Reject events that are older than the horizon | That breaks backfills. Now an old event is refused only after a charge as late has been forgotten. |
| A watermark or a floor for each producer | It needs a guess about which producers have gone. |
| Exempt a partition's latest impression from the floor | It was built, and charged 199 resent impressions twice. |
| Look every impression up among the charges | Only one that is within `attribution + skew` of a dropped one can repeat it, so punctual ones need no lookup. |
| Look up only when a click is to be charged | That lookup is free, since the charge is then written. But the floor may pass an impression while it is held, and its click would be lost within the promised time. |
| Catch an id that comes again with a new `ts`, for the whole horizon | A week would take an estimated 42 GB of filters. |

## The details that mattered

- **Two floors must agree to refuse.** An impression is refused only if it is at or below both the latest dropped impression and the latest forgotten charge. So version 3 never refuses what version 2 would hold,
  and `horizon` may be shorter than `attribution + grace`.
- **The upgrade is one floor.** Version 2 remembered no charges, so version 3 starts its floor of charges at the latest `ts` that a partition holds or has dropped. That reads no entry.
  At first one impression that was dated 50 minutes ahead lifted this floor as far, and later stalls went unbilled. Now the blocks that have such entries are read once, and their charges are remembered.
  What counts as ahead was first judged by the new version's first event, which fails in an idle partition. It now goes by the caps that version 2 stored.
  Walking the state to find its charged impressions would have been exact, but reads 2.4 billion entries.
- **A resend restarts the hold.** Otherwise a pair that is sent again could arrive just around the end of its first copy's hold, and be missed a second time.
- **Impressions of one id now come in any order of time.** The queue of waiting clicks had assumed that they only rise. A node of its search tree now keeps the whole gap in which none of its clicks can match, and not only that gap's end.
  A first attempt passed over overdue clicks for good. An old test caught that, since a longer `grace` may hold them again.
- **A repartitioning gives every partition the greatest floors.** They are a day old, so little is lost by that. Version 2 kept a floor for each former partition, and that code stays only for what it left behind.
- **The cap on a charge is the time of the charge,** and not the time at which its impression was logged. Keeping that would add a byte to every impression. It matters only to an impression that is later than the horizon.
- **A second store on demand slowed takeovers.** Charges grow slowly, so their index was sealed only every 2 MiB of changelog, and a successor replayed that much.
  The audit's test moved 5.1 MB for 9.2 MB of state, against 2.1 MB before. Such a store now seals as often as the largest, and a duplicate click fetches no charge. Eight runs then moved 2.3 to 3.2 MB.
- **SQL uses the same store** to deduplicate by a key and its time. After a shuffle a rescale must merge floors, so a new task takes its parents' greatest, and all their offers.
  Only the first row by `PROCTIME()` does so. `ORDER BY ts` is a result that changes, and its table keeps every key anyway.

## What it costs

Instructions were counted with valgrind on `event_cost billing 100`, which has 60 s of attribution and 10 s of grace. Version 2 takes 3,800 for an event. The digest of the output did not change.
The aim was a rise of at most 5%. **Short runs meet it, and long ones do not.**

| Seconds | Further instructions for an event | Bytes of markers for an event, before and after |
| --- | --- | --- |
| 60 | 81 (2.1%) | 20.6 and 21.2 |
| 600, at first | about 340 (9%) | 22.2 and 23.7 |
| 600, with one lookup for each entry that is written again | about 210 (5.5%) | the same |
| 1,500, likewise | about 340 (9%) | 22.4 and 24.9 |

The growth comes from writing old charges again, as the next paragraph explains. At first that looked each key up three times and searched its block.
By calculation, a day at the default parameters rewrites each charge about six times, and each rewrite also reads a page of the cold index from the cache. That was not measured.

The figures for a day at 2,000,000 events/s are calculated. There are 3.5 billion charges, which take 10 GB of memory and 55 GB as live state, beside 49 GB of impressions.
They share the impressions' changelog, which is trimmed only from its start. So old charges are written again whenever it has grown to four times the live state, and it takes up to 420 GB on each replica where it took 120 GB.
A week in this store is therefore too dear. A model of immutable segments by event time took 14 bytes for a charged id and no index in memory, and is the way to a longer default. That has since been built: see [archives](archives.md). The default is now a week.

## How it is tested

`crates/billing/tests/model/rounds.rs` sends stalled, resent and wrongly dated events with three partitioners. It crashes tasks after any marker, rescales and repartitions the job, upgrades it from version 2, and tells it that disks are short of room.
It compares each round's rows with a model that knows only sets. `remembering.rs` has the exact limits, and the older model of the contract now demands that no impression is refused within the horizon.
Eight faults were planted one by one, such as a floor or a charge that a move leaves behind, and a test caught each. A ninth, in the search of waiting clicks, was missed and got a test of its own.
