# Moving partitions and tasks to other shards

The number of shards was fixed when a cluster was created. A tag has its shard in its name, so it seemed that nothing could move. The aim
was to add shards under load, keep offsets and each key's order, and delay no charge by more than 150 ms.

## Three ways, of which one was built

They were compared on paper only.

- **Copy.** Copy a partition's slices to the new shard, and then switch. But a position is `(stamp, shard)`, and is promised for ever. A
  copy would change it, and every cursor and every marker that names it. And a move would take as long as the partition is large.
- **New names.** Give the partition a new tag on the new shard, and list its generations in the catalog. The log changes little. But every
  reader must then know of generations: tasks, standbys, the Kafka door, the console, `job state`. A task has its tags in its state, so it
  would have to stop, be planned again and restore. And with the control shard down, nobody could find the next generation.
- **Forwarding.** The tag and the writer keep their names. The old shard seals them and says where they went, as the anchor of a shared tag
  already names its guests. Sessions follow by themselves. This is what was built (`8f1ef1d`).

With forwarding a task does not know that it has moved. It is the same instance, on the same worker, with the same state in memory. Its
next marker is refused with "moved", and its session sends it on. So the delay is a few commits, whatever the size of the state. At 200,000
events/s, a quarter of 400 tasks went to a new shard in 5 s, and no charge took over 39 ms ([all runs](earlier-benchmarks.md#adding-a-shard)).

## Three steps, not two

Seal and adopt look like enough. But between them a successor's fence could reach the new shard, which would take it for an unknown
writer, and give it instance 1 and no last marker. So the new shard is first told to *expect* the writer, and has everyone wait until it
has adopted. That step also shows that the shard is alive and has room before anything is sealed. Each step can be repeated at any later
time, so the controller keeps no record of how far it came.

## Giving up

A shard refuses a move that is too large, or for which it has no room, and the controller then strikes it from the catalog. But such reasons pass.
A deposed controller could come later with the same move, seal it, and die. Nobody would adopt it, and the partition would wait for ever. This was
suspected from reading, and a scripted scenario showed it at the first try. A second one showed that the new shard went on expecting what had been
refused, and so turned it away when it came later from a third shard.

1. **Never give up.** A move that cannot fit would be listed for good, and no job could start on its streams.
2. **Fence movers by the controller's term.** The successor would have to reach both shards before it could trust a refusal. And one controller's own
   delayed request has the same term.
3. **Make a refusal last.** A move has a number, and the shard that refuses a step remembers it. This is built. Whoever hears a refusal then knows
   that no attempt has sealed anything, or ever will. After a refused seal the new shard is told to *withdraw* what it expects for that number.

A shard keeps the highest 1,000 such numbers, and takes every lower one for given up, unless that step was taken before. One number would be
enough for safety, but one refusal would then end every older move that was under way.

The first draft took a step for a repeat if everything in it was already expected from the same shard. Then a move that was given up could pass
in the wake of a later one. So what is expected notes the number too.

## Order, for readers that run ahead

The design had the first record after a move name the seal, and readers hold that record. That takes state for each writer in each reader,
and chains when a writer moves twice. What was built is one stamp. Each delivery carries the stamp of its shard's last adoption, and a
read that runs ahead is an ordered read until it has passed that.

It is needed. With that stamp left at zero, 17 of 300 seeds of `simulate growth` fail; the one that was looked at had an account's payments
out of order. The price: a read that starts after a move waits once for each of its shards, even if the move was long ago and of something else.

An ordered read of a partition that has moved would wait for the old shard's frontier for ever, which is a round trip for each click. So a
read counts its tags on each shard, and lets go of a shard that has none left.

A read now asks each of its shards for all of its tags, since any may come there. That keeps one stamp a shard a complete cursor. It costs
nothing for a task. A read of 100,000 partitions on more than ten shards of one node is over the limit of a connection, and was not before.

## Trimming

A partition's homes are trimmed one by one, so an old home can still have slices that are followed by a gap. Trimming them in order does
not help: a slow reader can have read the old home, and reach the new one late. So a trim of a later home counts for all earlier ones. A
reader from the oldest slice starts after the gap, or fails if it has begun. Retention had a habit of trimming to just before a tag's first
slice, which dropped nothing. On a new home that would have ended the whole past.

This rule is why nothing can return to a shard that it left. Its homes would no longer be in one order. A rebalance onto new shards never
needs to. Undoing a move does, and cannot be done.

## What the tests found, and missed

- The simulator found nothing. 6,000 seeds of `simulate growth` pass.
- `tagline chaos --grow` failed on each of its first three seeds, and not in the move. A founder with a wiped disk compared its `--shards`
  with the cluster's, found too few, and refused to start. The simulator does not run that code. With that fixed (`b5e23da`) the same seeds
  pass, with 396 moves among 143 faults.
- Leaving out the producers' state from the seal failed none of 300 seeds, and no scenario. The simulator's producers always ask the first
  home, which still answers their retries. A Kafka client goes straight to the new one. There is a scenario for that now.
- A job that is planned again must come out the same, or it cannot resume. More shards gave it another shape. So the catalog notes how many
  jobs there had been at each change, and a job is planned for the cluster as it found it.
