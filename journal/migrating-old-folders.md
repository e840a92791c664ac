# Formats 14 and 15 are written again as format 18, offline

**Decision.** `tagline migrate` reads a stopped cluster's folders with its own code, and writes new ones in the bytes of format 18. It is one crate, on which only the command line depends.
Clusters of both old releases that were stopped in the midst of billing went on with every `seq` and `total`, and charged none of 220,000 impressions again when all were sent a second time.

## The problem

Folders of the first two releases were refused, so their users could reach a later one only by giving up their ledger. Nearly every layer has changed since: the manifest, the index, Raft's entries,
the table of producers, the catalog, groups, markers, the store of impressions, the numbering of a task's stores, and shuffled events.

## The options

They were weighed by reasoning. Only those in bold were built.

| who reads the old folders | verdict |
| --- | --- |
| The node, as it does for format 18 | Every hot path would keep two more encodings, and the rules of two more shards, for good. |
| The old program, started on a copy and asked over its protocol | Users and CI would need that program. Its nodes would also dial the real addresses in their folders. |
| **A reader of its own** | It needs little of the old store, since it never writes, repairs or serves. |

| what it writes | verdict |
| --- | --- |
| Records and state, through a running cluster | Offsets and stamps would change, and groups and tasks have stored those. |
| Today's types, through today's code | Every change to the shard or the engine would have to think of the migration. |
| **The bytes of format 18** | Every later build must read those anyway. |

| a job's state | verdict |
| --- | --- |
| Converted without its code, and then upgraded | A refusal would come only after the cluster had been switched over. |
| **Converted with its code** | Each task is restored from its new changelog before anything is kept. Owners of other jobs build a program of three lines. |

## What was hard

**The end of the log.** The old releases took no checkpoint when they stopped, and their `tagline up` simply killed its nodes. So the last seconds of entries must be judged again exactly as they were:
which batch was a retry, which append came from a replaced writer, and which stamp each got. The crate has a small shard of its own for that. Its result is checked against the tasks, whose cursors
name a slice by both stamp and offset. It does not model a full table of producers, and refuses if it meets one.

**Expiring state.** Its deltas name places in the changelog, so they cannot be copied. The live entries are collected and packed into new blocks, in which keys that share a fingerprint must lie together.
The old watermark becomes the floor, and that keeps an impression which the old release had let go from being charged again.

**Wrapped types.** Since then the engine has wrapped panes and the events of interval joins in other types, and billing's waiting clicks have gained fields. The shapes in the catalog are enough to convert those.
The first version missed the new fields. It also took `(u8, i64)` to `((u8, i64), i64)` by wrapping the `u8`, which has the right shape and the wrong value. A unit test found that, and the outer wrapping now wins.

## What is left

Events on their way to a stage that now sorts its senders have no sender recorded, so such a job must have caught up. A job that would now get other stages cannot be converted.
Interval joins, tables that had overflowed, commits of over 2 MiB and secured clusters have code here but no kept folder.
