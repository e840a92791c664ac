# Replicas that come back

## The problem

Raft assumes that a disk remembers. A and B acknowledge a record; B is restored from last night's backup; A is cut off; B and C
elect C, and the record is gone. B cannot tell that its disk is old. The `raft` crate adds a symptom of its own: the leader's next
heartbeat tells B to commit an index that it does not have, and B panics. Worse, B may have *other* entries at those indexes.

## The options

1. **A disk identity, and a wiped node rejoins as a new learner.** The usual answer. It does nothing for an old disk, which has the
   right identity. It also needs the controller for a membership change, which is circular when the wiped replica is of the control shard.
2. **Every start is treated as a return with a bad disk.** The replica polls its peers, and stays out of Raft until the answers cover
   every majority that it may have been in. Then it sits out their highest term and backs no log behind their best one.

The design asked for both. Only the second is built, because an empty disk is just a very old one: one rule, one code path, and
that path runs at every start, so it cannot rot. It also makes `--create` harmless on a wiped founder.

The price is availability. In a group of three a restarted replica needs *both* peers. If one is gone for good, an operator has to
vouch for the disk. `status` says so. A [clean stop](clean-stops.md) has since been made an exception.

## Details that turned out to matter

- **Lives.** A leader's message rests on what the follower acknowledged earlier, and may be in flight across the follower's restart.
  So each start draws a random *life*, messages name the life they are for, and a leader that sees a new one forgets its progress.
  A counter would not do: it goes back with the disk.
- **The best log can vanish.** It may include an end that its owner had not synced, and then lost in a crash. Nobody would ever
  reach it. A replica that is still behind therefore polls again twice a second.
- **Five replicas need more than "three of four".** If the silent peer is the leader, it may still count the earlier life's
  acknowledgement towards an entry that none of the three had when they answered. So a poll without the leader's answer has a
  second round, which moves the peers to a new term first. Likewise the silent peer may be a candidate holding the earlier life's
  vote, so the replica sits out one term more.
- **The founders may all be gone.** An empty disk knows only the first membership, so the poll must also cover the replicas that the
  topology names now, and the newest membership that any peer reports. It need not wait for a newcomer that [provably has no vote](bugs/dead-newcomer-stops-the-old-replicas.md).
- **Damage in the middle of the tail** is the same problem, known to be there. The store reports the newest entry seen beyond the
  damage, and the replica backs no log behind that. If a majority is damaged, the shard stops rather than forgets.

The [simulator](simulator.md) then broke this rule in three ways that lost data, and added to it: a poll that no leader answers must
cover any group that the shard's holders could form; a peer that is itself returning counts only once all have answered; and
vouching ends the wait for silent peers, but does not overrule those that spoke, [even if they fall silent later](bugs/vouch-outlasts-its-poll.md). So a group of five, like one of three, needs an
operator when one replica is gone and a majority has not stayed up.

## A folder that cannot say what it has lost

With both manifests damaged, a node used to refuse to start and ask for its folder to be moved away. The audit met that with three
damaged files, and the *audit* was changed to play the operator. That was the wrong thing to change. It was also bad advice: a folder
that is moved away looks wiped, and two wiped replicas of three follow the third without a word, however far behind it is.

1. **Delete everything and rejoin.** Simple, with the same flaw, and two flipped bits would destroy a cluster of one node.
2. **Rebuild the manifest from the segments and tables.** Checkpoints are only in the manifest, so the shards' state is gone anyway.
3. **Set the files aside, and leave a note that anything may be lost.** This is built (`store/src/quarantine.rs`).

While the note is there, every replica of the node counts its log as having reached beyond every other. That is the existing rule for
damage with no upper bound: it lets go only if most voters are undamaged. The note is for the node and not for a shard, because the node no
longer knows which shards it held. The files go as soon as every replica has heard from an undamaged majority, which is before the copying
needs their room. The note goes when the copies are synced. A store whose manifest is whole, but whose last writes and roll calls are
all damaged, leaves the same note and keeps its files in use.

Two things had to change with it. A replica whose loss is not made up for now polls again, or it would not notice that a damaged peer has
healed or been vouched for. And only damaged *voters* count against it, or a damaged voter and a damaged learner would wait for each other.

A node that [rejoins on an empty folder](bugs/unmounted-disks-of-one-shard.md) now leaves the same note, so two wiped replicas of three no longer follow the third.

The folder no longer says which cluster it is of, so this happens only when `--create` or `--join` has told the node
whom to [ask](cluster-identity.md).

The simulator now damages both manifests as one of its random faults. In 20,000 seeds of `log` from 100,000 (`63a65d6`), folders lost track 4,788 times and no
promise was broken; nor in 2,000 of `job` and 500 of `growth`.
