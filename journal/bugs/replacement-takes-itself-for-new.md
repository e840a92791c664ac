# A replacement on an unmounted disk takes itself for new, on the word of the machine that it replaced (open)

**How it shows.** In the simulator. Node 1 dies, and nodes 4 and 5 are added and given replicas. Later all lose power. Node 1 comes back, and is the first to answer. Nodes 4 and 5 boot before their disks are mounted.
Node 1's topology lists neither, so each takes itself for new, joins on that one answer, and leaves no [note of a loss](unmounted-disks-of-one-shard.md). Their shard follows its third replica, which lags, and goes on without an acknowledged record.
It is as if they had been given `--force-join`.

**Cause.** An empty folder cannot tell whether its node is new, and `Startup::join` believes the newest topology among the answers, however few those are.

**What limits it.** One answer from a node that knows of the newcomers is enough. A node whose disk is in `/etc/fstab` exits instead. The shard's milestone stops it, if the catalog has one that the laggard lacks.

**No fix was tried.** A new node could wait for a majority, as an old one does. But the guide promises that it joins through any one running node, and two replaced machines of three would still be a majority of their own topology.
Every new node could leave the note. Then a shard that is added on two new nodes would [wait for a vouch](two-wiped-founders-stop-a-new-shard.md).

**Tests.** In `crates/sim/tests/simulator/overrides.rs`, `known_issue_they_take_themselves_for_new_if_only_the_replaced_machine_answers`. `two_replacements_that_boot_unmounted_stop_their_shard` has the same scene with current answers.
