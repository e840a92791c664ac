# What had no limit, or no way out

A review of the log listed seven weaknesses. None had lost data. Six are fixed, each with a test, and the last is a known cost.

## Tags were never forgotten

A shard takes 250,000 tags, and kept each for life: trimming leaves a tag's offsets and trim point. So a cluster that creates and deletes
streams or jobs would one day refuse all new ones.

1. **Forget a tag once it is trimmed to its end.** Wrong: its offsets would start again, and a reader that was behind would skip without a word.
2. **A command that forgets named tags.** The same for late readers, and a zombie's append or a late hold brings the tag back.
3. **Retire whole spaces, and remember the ranges.** The catalog never uses a space twice, so its dead spaces are the gaps between the live
   ones. There are at most as many ranges as live streams and jobs, plus one, however long the history. This is built (`Command::Retire`).

A retired tag reads as trimmed and refuses writes. The store keeps the same ranges, in place of a trim point for each tag. We first meant to drop
a tag from the store once no table could hold it, but an outline gives only a range of tags, so one old table would have pinned thousands.

Writers were left out at first. A shard kept about 200 bytes for each task of a removed job, and after 100,000 moved writers it would have refused
every move. A task's name has its job in the upper half, so they are now retired by ranges too (`Command::RetireWriters`). The test of mangled
requests at once made one of these that ended writer 99. The controller's own writer is in that space, so that space cannot be retired.

Tags of the raw log belong to no stream, and are still kept for life. Their names could fill the catalog, and they could fill a shard, both for good.
They are now limited to 100,000, with 2 MiB of names.

State still grows while event time stands still. To drop any would change answers. To stop reading would stop the event that moves time on.

## A slow link never finished a large frame

Pings and heartbeats wait behind whatever is being sent. A client hung up after at most 3.3 s of silence, and peers after 1.5 s, and then they
sent the same frame again. Longer waits would make every real failure slower. Cutting frames into pieces, with pings between them, would change the
protocol and cost a copy. Instead the *receiver* treats bytes that keep coming as a sign of life, and tells the sender. The test passes 1.4 MB through
proxies of 400 KB/s. With the reports switched off, it had not been saved after 25 s.

## A forged entry crashed its replicas

Without TLS anyone can speak as a peer, and can always damage a shard that way. But an entry that failed to decode was committed first and crashed
the replica afterwards, again at every start. Now every replica checks each command as it applies it (`validation.rs`), and passes over what makes no
sense. The test mangles thousands of entries between three nodes, and fails without the check. Passing over an entry let replicas differ in
silence, so a replica now [halts](halting.md) instead.

A second test changes numbers in any letter: votes, acknowledgements, polls and snapshots. It failed at once, when a replica with the highest possible
term campaigned. Terms and indexes now have a limit, and a snapshot's state is checked before it is taken. A longer run then found an append that named
an entry of term zero, which to Raft matches any index that it lacks. A forger can still stop a shard, or make its replicas disagree.

## Retiring under faults

`simulate deletion` is `simulate log` with more tags, which each shard retires in its own time while they are written and read. It is a subject of its
own so that the seeds of `log` stay what they were. One seed in the first 1,500 failed (352): a read skipped a slice. The anchor had forgotten the tag's
guests along with the tag, and the reader's cursor was above the retirement, so nothing looked trimmed. An old home forgets where a tag went in the same
way. Remembering would undo the point of retiring, so a subscription that names a retired tag now fails as trimmed, wherever it starts.

That passed 6,000 seeds, and was only half of it. Two of the next 5,000 failed (200992 and 202928). An anchor lets a guest join a retired tag without
noting it, so a reader that had subscribed *before* the retirement was never told. Retiring now ends those subscriptions too.

## The rest

- **A call over the limits** made the node hang up, and the session sent it again for ever. The session now runs the same check first, and refuses.
- **A read or a move over the limits** did the same. A read now fails if it has over 800,000 tags, or would give a node over a million from one client.
  A move of over 100,000 writers, tags and holds is refused before the seal, since one that did not fit in a message could never be adopted.
- **Idle connections** to a machine that had vanished were kept for ever. TCP keepalive now ends them after 40 s.
- **Holds and guests** are limited to 2,000,000 on a shard, and holds to 20,000 on a tag. Raising a hold is always allowed.

## A full table of producers forgot those that were still retrying

At 200,000 pairs of producer and partition, a shard forgot the idler half, however lately they had written. A retry from one of them was
then stored again. This was found by reading, not in a run. Now only those silent for 15 minutes go, and newcomers wait for room.
A move had the same fault: its handover is one message, so it took along only the 20,000 that wrote last. Now it takes all that are not
idle, and with over 50,000 the seal says "busy", and the move waits. To refuse for good would be unsafe, since a deposed controller's seal
could succeed after its successor had given the move up. A handover in parts would end the wait, and was not built.
Those limits have [since been raised](producer-table.md), and a handover now [comes in pieces](bugs/one-writer-fills-the-producer-table.md#a-crowd-held-up-a-move).

## Text that nobody had limited

Three more were found by reading. In each, text of any length went into a message that has a limit.

- **A decoder's error** may quote its record. One bad record of 700 kB made a reject of 4.9 MB, which is over the limit on an event, so
  the task failed at it for ever. Billing's own errors were always short, but not those of `Source::json`. Errors are now cut to 1 KiB.
- **A worker's beat** carried up to 1 KiB of error for each task. With 1,100 failing tasks it was over 1 MiB and went unread, so the worker
  passed for dead and never heard that it was rid of them. The errors now share 128 KiB.
- **A group's protocol type** could take megabytes in the newer versions of JoinGroup. Its roster might then not fit in a record, which
  ends the coordinator of every group on the shard. Such names are now refused above 1 KiB.

## A job's output could take the catalog's room

Markers and the catalog shared one reserve. The audit had a job work off a backlog whose output was larger than its input, which used that reserve up.
Then the catalog could not be written, so nobody could shorten a retention or remove the job, and the cluster stood still for good. A third threshold
could be overshot by the markers that are in flight. So the catalog, which is small and trims itself, is now no more refused for room than a trim is.

## Outlines grow with the log

This is left as it is. By arithmetic, not measurement: a table covers 64 MiB, and its outline takes about 300 bytes and 56 more for each 256 blocks.
That is 6 MB of memory for each terabyte with few tags, and 40 MB with 10,000 tags in every table. It follows what is *retained*, so a steady job
levels off. The manifest holds the same outlines and is written twice at each cut, so at a terabyte with that many tags it would cost about as much
writing as the data. A node that is meant to keep terabytes needs a manifest that is written in parts. Nothing above 10 GB was measured.
