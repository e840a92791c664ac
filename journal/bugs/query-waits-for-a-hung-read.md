# A query waited for ever on a former leader whose disk hung on reads

**How it showed.** In `simulate minority`, a leader whose reads hung handed over. A search for an offset, or for a tag's last record, that it had begun was never answered.

**Cause.** The node still answered pings, so its client had no reason to ask another.

**Fix.** While a node has a hung read, it refuses the queries that wait for its disk on shards that it no longer leads. Their clients ask the new leader.

**Test.** `a_query_that_waits_for_a_hung_read_goes_to_the_next_leader` in `sim/tests/simulator/lasting_faults.rs`, and `simulate minority`.

**Cost.** None.
