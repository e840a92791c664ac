# Catching up by tag

## The problem

Data is written once, so the Raft log *is* the store, and trimming punches holes in it: ten seconds after a burst of bids, the
entries that held them are mostly dead and their segments reused. A replica that was away needs what is still alive.

## The options

1. **Replay old entries from disk, and fall back to a snapshot** when they are gone. The usual arrangement. It needs an index from
   Raft index to disk, asynchronous reads under the `raft` crate, and still the whole snapshot path, which would then run so
   rarely that it would be the least tested code in the system. It also copies dead bids.
2. **Keep only the recent entries, in memory; beyond them, send the shard's state and let the follower fetch slices by tag.**

We built the second. The state lists each tag's trim point and last stamp, and the follower's store knows what it has of each, so
the difference is exactly what must be copied. The follower asks other followers first, a page at a time, on a connection of its own and
within their replay allowance. Only when it has everything does Raft see the snapshot, so an acknowledgement still means "on my disk".
If the leader has moved past its tail by then, the next round copies only what is new.

Mending damage is the same request for one tag and one range.

## A trap

The peer may have trimmed more than the snapshot says, and leaves that out. The follower's state then claims slices that it does
not have, until it applies the same trims. Each page therefore carries how far its sender had applied, and the follower serves
nothing until it is that far itself.

## Limits

Rounds shrink only if copying is faster than the shard retains new data. The leader keeps 64 MB of entries for a follower in need,
and sends them four messages at a time: [all at once](planned-moves.md#tracing-the-stalls), they stalled it.

## When commits wait for the copy

If one replica of three has been wiped and a second fails, the copy's end is the shard's next commit. In `commits_do_not_wait_for_the_whole_copy_of_a_wiped_replica` that outlasted the test's patience, and now takes under 2 s.

A leader that has no majority without its copying followers tells them so (`node/src/replica/repair/catch_up/urgent_copy.rs`). One whose copy has run for three seconds then notes the missing slices as damaged, makes that note durable,
and accepts the snapshot. A follower with a full disk already did this, so the rules that keep such a replica from serving, leading or ending a move were there. Only a leader that has every slice itself asks for it.

Doing this for every copy was the other option, and would also end the race with a busy shard. It was not built, because damage is repaired one tag and one page at a time, without a throttle. That cost is now paid only where the shard would otherwise stand still.
It has not been measured on real disks. Noting the damage takes time that grows with the square of the number of tags.
