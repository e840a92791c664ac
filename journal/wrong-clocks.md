# When all clocks are wrong

**Decision.** Each shard replicates two times. Its *uptime* adds up the time on which its leaders' monotonic clocks and most wall clocks agree, and everything that expires
is aged by it. Its *logged time* follows the wall clocks only while they are plausible. Otherwise it runs on by itself and producers are
refused, until the clocks come back or an operator runs `tagline clock accept`.

## The problem

A leader took the median of its group's clocks, which deals with [one bad clock](verdicts-at-apply-time.md#one-bad-clock). Clocks share
their time servers, so they also go wrong together. A check from outside found both directions:

- All clocks went 8 days ahead for 13 s. Retention deleted every charge, and the logged time, which never went back, stayed in the future.
- All nodes booted a year behind. The logged time stood still, so valid clicks were acknowledged and then rejected by billing's rule 7,
  as over an hour ahead of it.

These are all the uses of wall time that we found:

| use | harm from wrong clocks | now |
| --- | --- | --- |
| retention by age | Records are deleted early. | uptime |
| forgetting idle producers | A retry is stored twice. | uptime |
| rule 7 | If the time is behind, valid events are rejected for good. | refused before they are acknowledged |
| rule 6, and sources without event times | If the time is ahead, a watermark can jump ahead for good, and every later click finds no impression. | the same |
| stamps | They never go back, so they stay ahead. Tasks' latencies then read as zero. | follow the logged time |
| the bound on a user's nudges; certificates | Reads or connections fail until the clocks are right. | unchanged |

Consumer groups' sessions, a job's `history`, elections and liveness already used monotonic time. Holds never expire, and groups' offsets age by uptime.

## Options for the logged time

These were weighed by argument, and only the last was built. From inside, "off for 8 days" and "booted 8 days ahead" look the same. So do
"put right after that" and "stepped 8 days back". No rule gets both of a pair right without refusing one of them.

1. **Follow the clocks both ways.** It needs no operator, but a wrong step back rejects valid clicks.
2. **Follow them forward only.** A time that is too high seemed harmless, which was a wrong guess. Producers are likely to share the bad
   time server, and their events would then pass rule 7 and carry the watermarks 8 days ahead.
3. **Never follow them.** The time would fall behind by every outage, and after an hour in all, valid clicks would be rejected.
4. **Follow within limits, and refuse beyond them.** Chosen. A step may be 30 minutes, which is half of what rule 7 allows. After a time
   without a leader the clocks may be a day ahead, so that an ordinary outage ends without an operator. A small lead of the logged time
   is slewed away at 10%. Following it down at once would make the time go back, and standing still would stall event time.

The verdict is part of the replicated state, so it survives elections and restarts, and a retry of a stored batch is still recognised
while new ones are refused. Markers are not refused, so jobs finish what was acknowledged.

## Options for age

1. **An age in every slice's mark.** Exact, but 8 more bytes in each pushed slice, and another field in the index.
2. **A list of the logged time's jumps.** It needs a search by logged time, which fails once an operator can set that time back.
3. **Samples of (uptime, last stamp) in the shard's state.** Chosen. They are thinned with age, so a week takes under 600 of them and a record
   is kept at most about 3% longer than asked. Retention now compares stamps, and the store no longer searches by logged time.

The price is that downtime does not count, so after 8 days off a stream keeps its records 8 days longer than Kafka would.

## How it was checked

`tests/simulator/clocks.rs` and `tests/control/clocks.rs` play out each case. With age taken from the logged time and every clock believed,
the tests of a step ahead and of 8 days off lose records. Once, by hand, an idempotent librdkafka producer wrote through 13 s at 8 days ahead
and then a restart a year behind: it retried by itself, and all 7,426 clicks were charged once.

At first a shard believed any clock until it had a record. A replay from outside booted a year behind after a single click, and the
shards that had been empty acknowledged 60 valid events that were then rejected. Now only a shard's very first reading is taken on trust.

A plausible step ahead was at first followed at once. When the nodes and the producer all went 25 minutes ahead for two seconds, the
watermarks followed, and the next 100 valid clicks were `no_impression`, with no warning. Refusing producers after any step of over a minute
cured that, but needed an operator for an ordinary correction, and failed the simulator's test of one. So the logged time now catches up
at double speed. A wrong step moves it only by as long as it lasts. After a right one, windows close late until it has caught up.

## What is left

- Three holes that were found later have pages of their own: [clocks that are ahead at an election](bugs/clock-step-during-failover.md), which added a third
  time, [clocks that stood still](bugs/clocks-stand-still.md), and [a monotonic clock that jumps](bugs/one-monotonic-clock-jumps.md).
- Stamps cannot be set back. After a wrong time was believed, they stay ahead until real time reaches them.
