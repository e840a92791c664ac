# State evolves by converting values as they are read

A job's state has a version of its own, apart from the disk format. Each stored value says which form of its type it has, in no bytes at all until the type
first changes, and is converted when it is read. So an upgrade costs no more than moving a task: in a test with 5,000 keys, fewer than 500 values are converted.
An upgrade that only adds or converts writes both forms, and can be rolled back until `tagline job finalize`. One that discards anything is final at once.

## The problem

A release was refused unless its stored types were exactly the old ones ([job-versions.md](job-versions.md)). Billing had to give each waiting click an age, drop four states
and add others, and refusing that would have meant throwing the ledger away. Five things made this hard:

- State lies in blocks of the changelog that are [fetched on demand](state-on-demand.md). A takeover reads an index, and must not start reading values.
- The old program was compiled before the new types existed, and it must be able to take over again.
- During a rollout both releases run, and send each other events.
- State is postcard, which does not describe itself, and a job that never changes should pay nothing.
- Jobs were already running. Their bytes had no room for a version, and a rebuilt program must keep its fingerprint, or it gets no tasks.

## The options

None of these was raced. Most fail one of the five outright, and only the chosen ones were built.

| when to convert | |
| --- | --- |
| At the takeover | It would fetch and rewrite every block, which is the cost that fetching on demand removed. |
| In the background, afterwards | Reads must still cope until it is done, so it is a second mechanism. It would let a job forget old functions. |
| **When a value is read** | Chosen. Values of any age must then stay readable, so the catalog keeps each type's chain of changes. |

| how the old program reads new values | |
| --- | --- |
| A format that describes itself | Every value of every job grows, and it does nothing for a function. |
| It does not: stop all tasks, and allow no rollback | The least code, but a new version is most likely to be wrong just when it changes its state. |
| Upgrade receivers before senders | It covers shuffles only, and a crash reorders a rollout. |
| **Write both forms** | Chosen. The old program takes the half that it knows. The price is that a conversion needs a way back. |

**Where the old types come from.** An unreleased first version stored a tree of each type in the release. That would have changed every fingerprint, and running jobs had no such tree.
They do have the flat facts of the type probe, such as `state "accounts" value.total: u128`. `state/src/schema/facts.rs` builds the tree from those, and calls a part opaque unless it accounts for every fact.
The price is that a type which contains itself is opaque, since the facts count named types where the tree counts steps.

**Where the form is written.** It goes in codes that were free: a removal's flag on a block's entry that is not empty, the fourth kind of item in a table's delta,
a third value of an `Option`'s tag in a shuffled event, and the top bit of a large pane's hash. Events that wait in a sorter keep their bytes, and so their form.

**How stores are numbered.** A commit names stores by position, lane after lane, with the engine's own stores behind the job's. One more state would have renumbered all later lanes.
So a dropped store keeps its place, and added ones count from 2^24. That costs three bytes in each of their deltas.

**Dropped state.** The first version kept it as undecoded bytes until the upgrade was final. That needed a second kind of value in every table, and gave the old code stale state after a
rollback. We removed it. Whoever wants a way back stops using the state in one release, and drops it in the next.

**How a function is named.** By state, it would take three calls for one window: its panes, their shuffle and the windows. So it is found by the shapes of its two types, wherever they occur.

**Defaults** are taken from the type once, at the upgrade, and kept in the catalog. Otherwise a later release that changed a default would give it to just those values that nobody had read yet.

**Whether the disks have room.** Tasks report the size of their state, but no task runs while the workers have only the new version. So the check reads each changelog's first and last retained marker,
which give a rate, and multiplies that by the time for which the new version holds state. A span under a minute counts as a minute, or a burst of 2.5 MB in a second would ask for 13 GB.

## How it is tested

`simulate releases` runs four versions under all of the simulator's faults. Its first 200 seeds had no failure, with 1,143 upgrades on trial, 766 rollbacks and 502 steps that were final.
Three fifths of them came in the middle of another rollout. `stream/tests/jobs/evolving_state.rs` changes releases at random steps under every operator, and compares all rows with an undisturbed run.
`fingerprints.rs` has the fingerprints that the last release gave a job of each operator. The case `billing-is-upgraded-from-the-last-release` kills that release's own binary under load, and goes on from its folders.

## Wrong guesses

- We gave a codec only to the types that had changed. After a rollback none has, and yet the log is full of values in two forms. Six tests failed at once.
- A struct with a `#[serde(alias)]` lists the alias among its fields, so its shape would have skipped one field too many. The probe now notes a struct that takes fewer fields than it lists.
- Forwarded events were at first left out, as inputs do not often change. But billing forwards its state's own types when it moves them, so those could never have gained a field again.

## Not done

A function can never be deleted, since nothing proves that its last old value is gone. Keys cannot change, and a state cannot be renamed. A stage behind a shuffle cannot gain its first timers,
since that changes how its events are encoded and ordered.
