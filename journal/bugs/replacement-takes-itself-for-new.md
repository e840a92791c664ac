# A replacement on an unmounted disk takes itself for new, on the word of the machine that it replaced

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). A node no longer judges whether it is new. The test is `two_founders_that_hear_only_of_a_topology_from_before_their_shard_stop_it`. The rest of this page describes the time before that.

**How it shows.** In the simulator. Node 1 dies, and nodes 4 and 5 are added and given replicas. Later all lose power. Node 1 comes back, and is the first to answer. Nodes 4 and 5 boot before their disks are mounted.
Node 1's topology lists neither, so each takes itself for new, joins on that one answer, and leaves no [note of a loss](unmounted-disks-of-one-shard.md). Their shard follows its third replica, which lags, and goes on without an acknowledged record.
It is as if they had been given `--force-join`.

**Cause.** An empty folder cannot tell whether its node is new, and `Startup::join` believes the newest topology among the answers, however few those are.

## A shard that has moved to them (fixed)

**Fix.** A voter that is not a founder, and whose log is empty, [has lost its copy](unmounted-spare-nodes-found-a-shard.md), and a majority of those stops the shard. That rule exempted every process that began on an empty folder,
taking it to have left the note or been forced. It now exempts only one whose first topology listed it. A node that took itself for new is treated as it already was after a restart.

**Tests.** In `crates/sim/tests/simulator/overrides.rs`, `they_stop_it_too_if_only_the_replaced_machine_answers` fails without the fix. `two_replacements_that_boot_unmounted_stop_their_shard` has the same scene with current answers.
It was not shown on real processes, and nobody else has tried to break the fix.

**Cost.** None for a node that is new, since it gets no vote while its log is empty. `--force-join` does not waive the rule on a node that no answer lists, so that takes a vouch.

## A shard that was added on them (open)

A founder may rightly have an empty log, so the rule does not cover a shard that was added on the two nodes. It goes on without the record as before.
The rule also rests on the laggard's knowing that the two are voters. A laggard that has missed the move itself was not tested.

**What limits it.** One answer from a node that knows of the newcomers is enough. A node whose disk is in `/etc/fstab` exits instead. The shard's milestone stops it, if the catalog has one that the laggard lacks.

**What was tried.** A node that is not listed took its folder for lost if the first topology to list it also made it a founder. In the simulator that stops the shard until the disks are back.
But two nodes that are really new see the same, if they miss the topology between their enrolment and the shard's addition. In that run the new shard was stranded, with no disk lost. So the change was dropped.
It would also have been blind if a second stale node had first passed on a topology from between the two.

**Other cures.** A new node could wait for a majority, as an old one does. But the guide promises that it joins through any one running node, and two replaced machines of three would still be a majority of their own topology.
Every new node could leave the note. Then a shard that is added on two new nodes would [wait for a vouch](two-wiped-founders-stop-a-new-shard.md).
A node could read the current catalog before it opens its store, and leave the note if that lists it. It needs the control shard to enrol anyway, so this looks right. It was not tried.

**Test.** `known_issue_two_founders_take_themselves_for_new_if_only_the_replaced_machine_answers`.
