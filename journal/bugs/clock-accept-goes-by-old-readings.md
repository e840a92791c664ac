# `clock accept` went by old readings

**Found by** [a review of overrides](../reviews/overrides.md), by reading.

**Cause.** The command compared the last readings that the shards had logged. That of a leader which had committed nothing for five minutes looked like a wrong clock, so no shard was accepted.
Also, accepting clocks that had gone back ended the warning that watermarks may be ahead, perhaps before anybody saw it.

**Fix.** The command first has each shard log a new reading. It leaves out those that cannot, and names one. It prints the warning itself when it sets a shard's time back.

**Test.** The case `clock-accept-warns-of-watermarks`. No test has a leader that commits nothing.

**What cannot be fixed.** The operator looks at the clocks before running the command, and does not say what they showed. So a step between the two is accepted. The command prints the time that it took.
