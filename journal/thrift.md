# Entries go at once to one follower only

## The problem

On small networked machines, billing's own work is a tenth of the CPU. At 20,000 events/s for each 2-core machine, a worker used 0.12
cores, the log node 0.43, the virtual network's process 0.27, and the machine 1.3 in all. The rest is the kernel moving packets.

Counting where they come from: a shard made about 800 proposals a second, and each is four packets sent and four received, taken over its
three machines. That is more than producers, the shuffle and consumers together. Half of them are for a follower that no commit waits for.

## Options

- **Fewer proposals.** It had [lost](beside-the-leader.md) already: every click then waits for a turn, three times.
- **More in flight**, 16 proposals and 4 markers instead of 8 and 2. In eleven pairs of phases it was ahead in six. No change.
- **Let a task read its input before that has committed**, since its marker follows in the same Raft log, and cannot commit without it.
  That would save a whole round trip. But a new leader may drop what the task has seen, so every lost leader would mean a restore for each
  of its tasks, and readers would no longer see only committed records. Not built.
- **Hold back the spare follower's entries** until the next tick, 10 ms at most. Built, in `node/src/replica/write/deferred_sends.rs`.

The rule has no state: entries wait if enough other voters are *ahead* of this one. On a quiet shard all are level, so both followers race
as before. On a busy one the slower falls behind and stays there, and each tick is a new race for the last entry. So a machine that is
short of CPU stops being anyone's first follower, without anybody measuring it.

## The race

One cluster, with the rule switched on and off every 5 s in the same run (`011589c` and this change). p50 in ms, off → on:

| machines, events/s | | TCP segments a second |
| --- | --- | --- |
| 10, 200,000 | 18.6 → 17.2, 18.4 → 15.2, 16.8 → 13.7, 13.8 → 14.1 | 16,300 → 13,900 |
| 19, 380,000 | 16.5 → 15.2, 16.3 → 15.9, 16.3 → 14.7 | 20,400 → 16,800 |
| 19, 2,000,000 | 37.6 → 37.1, 43.5 → 40.2 | 32,600 → 29,200 |
| 56, 1,120,000 | 16.6 → 15.6, 15.4 → 14.6 | 20,600 → 17,300 |
| 56, 2,000,000 | 17.0 → 16.8, 17.5 → 16.6, 19.1 → 18.2, 20.4 → 17.5 | 25,400 → 21,600 |

It won 14 pairs of 15, by about a millisecond, with a sixth fewer segments and a tenth of a core saved on each machine. p99 did not move
either way. The segments include the tunnel's own. We had expected fsyncs to fall by a third; they fell by a tenth, since a leader's own
do not change, and the three shards on a machine shared theirs already.

## What it costs

When the first follower stalls, commits wait for the next tick. The simulator's test of that failed at first, with a wait of 42 ms. Held
entries leave together, the simulated network reordered them, Raft began to probe, and each probe was held for another tick. A follower
that is being probed is now never held back.

## Where followers are near

**It cost the marker storm its target.** We had raced it only on separate machines, and found this late. On one machine the storm's p50 went from
3.3 to 4.9 ms with this change alone, for 7% less CPU ([the runs](earlier-benchmarks.md#the-marker-storm)). There a packet is cheap, and a commit's
time is mostly an fsync's, so the faster of two followers is worth more than the packets.

So a leader holds nothing back while its followers are near. At first (`8ebbf56`) that meant for 2 s after any commit that took under 1.5 ms. We reasoned that with
round trips of 2 ms none is that quick. **That was wrong**: 2 ms is the usual trip, and not the quickest. The count of packets gave it away. Since `d742db2` the sign is a heartbeat
that is answered within 0.4 ms, which has no disk in it. On 13 machines at 585,000 events/s, three rounds of 14 s in turn:

| | p50 | TCP segments a second, in and out |
| --- | --- | --- |
| always holding back, `cf3c706` | 23.0, 24.6, 21.0 | 43,000, 42,000, 44,000 |
| near by a commit's time, `80218a8` | 23.0, 25.2, 24.8 | 51,000, 51,000, 50,000 |
| near by a heartbeat's | 21.0, 23.2, 22.7 | 46,000, 43,000, 45,000 |

On one machine, p50 in ms with → without holding back, in runs of 4 to 10 s:

| | p50 | log's cores |
| --- | --- | --- |
| the storm at `f2b0b66` | 3.62 → 2.58, 4.19 → 4.32, 4.64 → 2.75 | 3.1 → 3.3 |
| the storm, during work on [the hot path](hot-path.md) | 4.03 → 3.87, 4.61 → 3.98, 3.52 → 3.49, 4.25 → 3.68 | 0.1 to 0.2 more |
| billing at 2,000,000 events/s, once; the first run was being profiled | 15.5 → 11.8 | 4.17 → 4.41 |
