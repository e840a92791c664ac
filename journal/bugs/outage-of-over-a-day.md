# After an outage of over a day, producers are refused until an operator accepts the clocks

**How it shows.** All of a shard's nodes are off for two days, and start with right clocks. Producers get an error that they retry, until `tagline clock accept` is run.
`status` names the command. Nothing is lost, and jobs finish what was acknowledged. Most clocks being far off has the same effect, which ends when they are set.

**Why it has no fix on the nodes' own evidence.** In one run the nodes are off for two days. In another they are off for a minute, and they and their producers boot with clocks that are two days ahead.
Disks, clocks and records are the same in both. To take the records in the second run would log them at a wrong time, so that billing's rule 7 passes events that it must reject,
and a job's watermarks can go where real time will not be for two days. A wait loses nothing, so both wait. The bound of a day only chooses which outages need an operator.
[wrong-clocks.md](../wrong-clocks.md#options-for-the-logged-time) has the other options.

**Test.** `known_issue_producers_are_refused_after_an_outage_of_over_a_day` in `crates/sim/tests/simulator/clocks.rs`.
