# State evolves by converting values as they are read, and writing both forms until the upgrade is final

Each stored value says which *form* of its type it has, in no bytes at all until the type first changes. A value is converted when it is read.
While a rollback is possible, a changed value is written in both forms, and a dropped state is kept as bytes. `tagline job finalize` ends that.

## The problem

A release was refused unless its stored types were exactly the old ones ([job-versions.md](job-versions.md)), so one more field in an account meant
throwing the ledger away. Four things made this hard:

- State lies in blocks of the changelog that are [fetched on demand](state-on-demand.md). A takeover reads an index, and must not start reading values.
- The old program was compiled before the new types existed, and it must be able to take over again.
- During a rollout both releases run, and send each other shuffled events. An old task is not even told of the new release.
- State is postcard, which does not describe itself, and a job that never changes should pay nothing.

## The options

None of these was raced. Most fail one of the four outright, and only the chosen ones were built.

**When to convert.**

| | |
| --- | --- |
| At the takeover | It would fetch and rewrite every block, which is the cost that fetching on demand removed. |
| In the background, afterwards | Reads must still cope until it is done, so it is a second mechanism. It would let a job forget old functions, and it is the way to add that. |
| **When a value is read** | Chosen. Values of any age must then stay readable, so the catalog keeps each type's chain of forms. |

**How the old program reads new values.**

| | |
| --- | --- |
| A format that describes itself | Every value of every job grows, and it does nothing for a function. |
| The old program reads the new schema from the catalog, and skips fields | No doubling, but it too does nothing for a function, and an old task that still runs has not seen that schema. |
| Roll back by running the new program's old code | Then the way out depends on the build that is in doubt. |
| Upgrade receivers before senders, and the reverse to go back | It covers shuffles only, and a crash reorders a rollout. |
| **Write both forms** | Chosen. The old program takes the half that it knows, in state and in shuffles alike. The price is that a conversion needs a way back. |

**Where the form is written.** For each block or each slice it would cost no byte for a value. But entries are copied between blocks as bytes, by code that
has no types, and so are the entries of a dropped state. So it goes with the value, in codes that were free: a removal's flag on an entry that is not empty, the
fourth kind of item in a table's delta, and the sign bit of a shuffled event's time. A type that has changed pays one byte for each entry in a block, each
shuffled event and each delta of a table.

**How a function is named.** By state, it would take three calls for one window: its panes, their shuffle and the windows. By version or by a name of its own,
a rename would apply it twice. So it is found by the shapes of its two types, wherever they occur. A function between equal shapes is therefore refused, and
the field must be renamed.

**Defaults** are taken from the type once, at the upgrade, and kept in the catalog. Otherwise a later release that changed a default would give it to just
those values that nobody had read yet.

**What a rollback does with an added field.** The old program could carry it along unread, as protobuf does. But when old code replaces a row, the carried field
would belong to the row before, and inside a list it would not even have a place. So added fields and states are discarded, and the command lists them. Form and
store numbers are never used again, so a second upgrade cannot find the first one's leftovers. A dropped state is kept although it goes stale, because the old
code has never had to cope with an empty one in the middle of its life.

**Finalizing** is one more rollout, so a task never changes how it writes while it runs. It is refused until every task has been assigned under the new release.
Safety does not rest on that: a zombie that meets a form which it does not know stops.

## What it costs

The machine was too busy for timings, so we counted with cachegrind: a million events of the standard mix through billing's two tasks in memory, less the making of
the events. It is a release build without link-time optimisation. "Before" is the parent of `a20eb0c`, and the rest are `a20eb0c` with two small later changes to its hot path.

| | instructions an event | changelog, bytes | shuffles, bytes |
| --- | --- | --- | --- |
| before | 6,472 | 12,535,808 | 867,033 |
| version 1 | 6,517 | 12,535,808 | 867,033 |
| version 2 on trial | 6,589 | 12,931,152 | 867,033 |
| version 2, finalized | 6,552 | 12,705,935 | 867,033 |

So a job that has not changed stores the same number of bytes, and takes 0.7% more instructions. About half of that is in a lookup that this work did not touch, which the
compiler no longer inlined. Version 2 also stores and checks one more field.

[`bench/release`](../bench/release) rolls out billing with one more field in its accounts, rolls it back, rolls it out again and finalizes it. These runs had 1,000,000 events/s,
400 tasks and an attribution of 25 s, and every answer was right. They shared 32 cores with a load average of 50 to 90, so their times say little, and only one stayed within 300 ms in all four steps.

| longest wait of a charge, ms | the run's p50 | while the new workers start | upgrade | rollback | upgrade | finalize | the whole run |
| --- | --- | --- | --- | --- | --- | --- | --- |
| just before `127f4a7` | 82 | 200 | 327 | 329 | 433 | 401 | 438 |
| `0ce33c9` | 186 | 371 | 1,227 | 1,121 | 566 | 2,675 | 2,675 |
| `d551704` | 53 | 101 | 174 | 186 | 212 | 281 | 448 |

Each step took 2.4 to 7.6 s. A fourth run ended at its upgrade, which was wrongly refused, as told below.

## How it is tested

`simulate releases` runs four versions under all of the simulator's faults, and changes releases in the middle of rollouts. Just before `127f4a7`, 1,000 seeds had no failure, with
7,640 upgrades, 5,108 rollbacks and 2,266 finalizings. Nor had 400 more at `0ce33c9`, or three runs of `tagline chaos --releases`, each of 45 s. `tests/simulator/releases.rs` makes twelve rollouts, and at each of their 72 steps kills either worker, freezes the
old one or cuts the log's power. A way back that loses a cent and an upgrade that forgets the earlier forms are planted, and both are caught.

## Wrong guesses

- We took a type that compares equal to be unchanged. But probing cannot see what follows, in a tuple, a type that refuses every made-up value, and a window's shuffle is such a tuple
  if its key is a date. That was harmless while any change to the window's state was refused. Now it would have been misread during the rollout. The probe now tries the usual
  texts, and no type may change while part of another cannot be seen.
- That refusal then stopped billing's own upgrade, and the benchmark was the first to say so. `Packed` is a tuple whose length varies, so no type that had one could have gained
  a field. It is now a leaf of its own.
- A shuffle had watermarks only if something behind it needed them, so adding a first timer changed what its receivers read. Starting to read a tag late needed a second kind of
  cursor. We built that and removed it: receivers now always read the tag, which stays empty if nobody needs it.

## Not done

A function can never be deleted, since nothing proves that its last old value is gone. Keys cannot change, and a state cannot be renamed. A change that lies wholly in a part which
probing cannot see still goes unnoticed, as it did before.
