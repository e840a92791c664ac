# `clock accept` took a time that the operator had not been shown

**How it showed.** In the simulator. A cluster is off for eight days, and the nodes of its second shard boot a year ahead. `status` gives only the first shard's figure, "on shard 0 and 1 more", and that figure is right.
The command then accepted each shard's own clocks, so the second went a year ahead. Events that carry such a time move watermarks for good. Of the shards that are catching up, `status` names only the first.

**Cause.** One confirmation was applied to every shard, whatever its clocks showed.

**Fix.** The command accepts nothing if the clocks of two shards that it would change are over five minutes apart, and names them. They cannot both be right.

**Test.** `accepting_one_shards_right_clocks_does_not_accept_anothers_wrong_ones`, in `crates/sim/tests/simulator/overrides.rs`. It calls the command's check, and the simulator's operator then accepts.

**Cost.** A shard whose clocks are right waits until the others' have been set.

**What remains.** Clocks that differ by less are accepted. So are wrong ones if no other shard is in doubt or catching up, but `status` has then shown their figure.
