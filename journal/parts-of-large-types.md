# Giving `Replica` and `Task` parts

**The problem.** `Replica` had 284 methods in 30 files, and `Task` had 212. The files were small, but any method could touch any field, so nothing but reading showed what a rule depended on.
The goal was at most half of release 0.5.0's counts, which is 128 and 78.

**Options.**

| Option | Verdict |
| --- | --- |
| Pass each part a struct of facts, and have it return decisions | It suits the rules that already work so, such as the poll. For the others it is a rewrite of code whose every line has a bug behind it, and no test could show that nothing had changed. |
| Wrap the whole type in borrowed views, one for each folder | It lowers the count and builds no wall, since each view still reaches everything. |
| **Move each method to the part whose state it changes, and pass the other parts that it uses** | Chosen. A signature now names what a rule reads, and `&mut` what it changes. The compiler checks both. |

A method stayed with the large type if it needs more than about three other parts, or calls one that does. Those are the transitions that join parts, such as a halt, a new incarnation or a turn.

**Result.**

| Type | Before | After | Goal | New parts |
| --- | --- | --- | --- | --- |
| `Replica` | 284 | 125 | 128 | `ReplicatedLog`, `PeerLinks`, `CleanStop`, `HistoryCheck`, `ColdStart`, `FollowerWatch` |
| `Task` | 212 | 137 | 78 | `TaskPlan`, `Lanes` |

`Task` misses its goal. Some 60 of its methods are its interface to the worker, and most of the rest need four to eight parts. Moving `waits_for_clocks` gave a function of eight arguments, and was undone.
Going further takes a smaller interface, and the single checks of reads and of clock jumps that are still to be built.
`ReplicatedLog` is also a weak wall: its fields are open to the replica's other parts, though most get it only for reading.

**How it was checked.** The simulator is deterministic, and prints how often each fault and each logged event occurred. Before and after each of the two changes, a tenth of a round of every subject
gave the same counts, line for line: 286 seeds for `Replica`, and 287 for `Task` together with the renaming of fields.
