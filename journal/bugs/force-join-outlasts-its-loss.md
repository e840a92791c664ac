# `--force-join` outlasts the loss that it was given for

**Fixed for good** when [clusters and disks came to be declared](../disk-identity.md). The option is gone. Joining a cluster no longer makes a disk count. The rest of this page describes the time before that.

The guide says to start a node with it once. But it can be a key in `tagline.toml`, which `deploy/cluster` keeps, and nothing shows that it is still there.

## While most nodes answer (fixed)

**How it showed.** In the simulator. Two of five nodes still had the flag, and booted before their disks were mounted. The other three all answered, so nothing needed forcing.
Their shard followed its third replica, which lagged, and went on without an acknowledged record. Without the flag it stops until the disks are back.

**Cause.** The flag did two things. It ended the wait for a majority, and it left out the [note of a loss](unmounted-disks-of-one-shard.md). It did the second even if there was no wait to end.

**Fix.** The note is left out only if the node could not have joined without the flag.

**Tests.** `a_force_join_that_is_left_in_the_options_gives_up_nothing_while_most_nodes_answer` in `crates/sim/tests/simulator/overrides.rs`, and `an_empty_node_that_is_not_new_owns_up_to_its_loss_unless_it_is_forced`.

**Cost.** If several empty nodes are forced, the later ones may find a majority, and then leave the note. A shard that is mostly on those stops until `tagline node vouch`, as it did if only the first were forced.

## A forced join may also need a vouch (open)

That cost breaks the promise that `--force-join` goes on with what is left. Four of five nodes lose their disks, and all four are forced, one after the other. Only the first needs the flag, since the second finds most of one shard's replicas.
A shard that had one copy on the fifth node and two on the later ones stays stopped. Nothing more is lost, and a vouch restarts it. The fix is kept, because the old bug lost acknowledged records.

**Tests.** `known_issue_a_shard_stays_stopped_although_every_empty_node_was_forced`, and `a_vouch_goes_on_where_a_forced_join_has_not`.

## While few answer (open)

If most nodes are empty, or are only slower to boot, a flag that was left acts just as one that was meant. The node has the same options, folder and answers in both cases.
The shard's milestone still stops it, if the catalog has one that the laggard lacks.

**Two runs that no node can tell apart.** In one, two disks are lost for good, and the operator starts their nodes with the flag. In the other the flag was left, and the two disks are not mounted yet.
The options, the folders and every message are the same. The guide promises that the shard goes on in the first run, and in the second that loses the record. So no fix is possible while the flag means what the guide says.

**What was tried.** A forced node left the note as well, so that only a vouch gives records up. In the simulator the shard then stops, and the record is kept. But a group of three that had lost two disks stayed stopped although both nodes were forced.
That ends the promise that `--force-join` goes on with what is left, so the change was dropped.

**What was ruled out by reading.** To refuse the key in `tagline.toml` would break the promise that every flag can be a key, and a variable or a unit file can be left just as well.
To refuse the flag on a folder that does not need it would stop `TAGLINE_FORCE_JOIN=true tagline up`, which gives it to the surviving node too. It would also come too late if the next start is the one without the disk.
A flag that names one loss, for example by a time at which it lapses, would end the bug, but it is a different flag.

**Test.** `known_issue_a_force_join_that_is_left_in_the_options_acts_again_while_few_nodes_answer`.
