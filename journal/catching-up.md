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
