# `status` did not warn of a rack that holds most of a shard

**Found by** a review of the operator's promises, in [the case of this name](../../tests/cases/status-hides-a-rack-that-holds-most-of-a-shard).

**How it showed.** The only node of one rack of three died, and was drained. Its replicas were rebuilt in another rack, whose loss would then have lost acknowledged records. `status` warned of nothing.

**Cause.** Only the controller looked at racks, and a drain of a dead node overrules it on purpose.

**Fix.** `status` names such a shard and its rack (`metadata/src/status/racks.rs`). `tagline wait` does not wait for that, since no restart is less safe for it.
A cluster that has one rack, or has two and has never removed a node, is taken to be so by choice.

**Tests.** The case, and the unit test in that file.
