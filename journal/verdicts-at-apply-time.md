# Judging commands when they are applied

## The problem

A shard must refuse zombies, recognise retries, number offsets and stamp records. The design had the leader do that before
replicating. But entries are pipelined, so the leader would judge against a guess of the state: what it will be if everything
in flight commits. That guess must be rebuilt from the uncommitted tail at each election and thrown away at each loss of
leadership. A deposed leader would also give refusals that are wrong, such as "out of order" to a producer that is not.

## The options

1. **Judge at the leader.** A refused append costs no disk. Two copies of all fencing state, and the answers "refused" and
   "saved" have different strengths.
2. **Judge at apply time, on every replica.** The leader adds only its clock to a batch of commands. A refused append is
   replicated like any other, and then not indexed.

Only the second was built. It is not a race that a benchmark could decide: refusals are rare, and every replica has to walk
every slice to index it anyway.

## What it bought

- `shard/` is a pure function of the entries, and there is one copy of the state.
- Every answer, refusals included, is committed. The only things that a leader says by itself are "not the leader", "busy"
  and "disk full", and none of them claims anything about the log.
- The last applied stamp is a frontier on any replica, with no lease or clock.
- Queries ride with a batch and are answered after it, so they are linearizable without a second mechanism.

## What it costs

A query costs an fsync, shared with whatever else is in the batch. A flood of refused appends takes disk bandwidth until the
segment is reused.

## One bad clock

The plan was for a leader whose clock is far from its followers' to hand over. That is too late if the clock is *fast*: logged
time never goes back, so a single entry from an hour ahead would hold for an hour. Instead each message between nodes carries
the sender's clock, and a leader that is more than two seconds from the median of its group uses the median. Nobody needs to
hand over, and the bad time never reaches the log.
