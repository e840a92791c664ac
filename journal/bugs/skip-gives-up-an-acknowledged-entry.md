# `shard skip` without `--force` can give up an entry that was acknowledged

**This is open.** It breaks L10 of [the promises](../../audit/PROMISES.md), and what [the guide](../../docs/operations.md#an-entry-that-nobody-can-decode) says of the command.

**How it showed.** In [the twelfth round](../audit.md#the-twelfth-round) of the audit, `status` advised a skip while a restarted leader had a good copy of the entry. There the command came a moment later, and refused.
The case holds that moment open. An entry reaches both followers spoilt, as after a flipped bit in the leader's send buffer, and is acknowledged. The leader crashes before it has mended them, and returns cut off from its peers.
The operator reaches all three nodes. `status` says that the entry's "appends were never acknowledged", and names `tagline shard skip`. That succeeds without `--force`, and the record is gone.

**Cause.** `commands/skip.rs` and `status/halts.rs` take a replica that answers with `applied` below the entry for one that has never applied it. But a restart goes back to a checkpoint,
and a replica applies the later entries again only once a peer tells it that they have committed. The halted replicas wait for such a peer for a second, which does not help if they cannot reach it.

**A fix to try.** Only a replica that has itself halted at the entry, or whose log ends before it, has shown that it cannot decode it. Any other should count as silent, both in the command and in the advice.
A replica's status does not yet say where its log ends.

**Test.** The case `skip-gives-up-an-acknowledged-entry` was broken in every run. It is marked `sometimes`, because a leader that has saved a checkpoint in time is past the entry when it returns.
