# An added output reset totals

**Who found it.** The independent test of jobs in Rust on 2027-01-08 found it, with the case `added-output-resets-totals`.

**How it showed.** After an upgrade that only added an output, 25 of 40 users' counts started again.

**Cause.** Each task derived the routing from the whole graph. With an output behind them, keyed and unkeyed events went by partition, and so to other tasks than had their state.

**Fix.** The routing is part of the [recorded wiring](../recorded-wiring.md), and an upgrade keeps it.

**Test.** `keys_stay_with_their_state_when_an_output_is_added_rolled_back_or_dropped`.
