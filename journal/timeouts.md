# Timeouts that are short, and still right on a slow cluster

## The problem

A new leader must take appends within 500 ms, so followers campaign after 200 to 300 ms of silence, and a client gives up on a node
after about 320 ms. We believed that this could only cost speed. Then a machine starved by a thousand processes lost its leaders and
did not get them back, and two scripted scenarios (`crates/sim/tests/simulator/sluggish.rs`) showed why: with every fsync taking
450 ms, or every round trip 500 ms, *nothing* was ever saved. The random simulator had not found it, because it checks progress only
after the faults have stopped.

There were two loops. A vote needs two fsyncs and a round trip, and each election was overtaken by the next. And the client did double
its patience after each timeout, but reset it at the first pong, which is always quicker than the first commit.

## The options

1. **Longer timeouts**, or a setting. Every failover pays, or an operator must know in advance.
2. **Back off after each failed campaign.** A replica that is cut off fails for as long as the partition lasts, and would be at its
   slowest just when the majority is back.
3. **Back off only when terms are cut short.** With pre-votes, a term starts only if a majority is reachable, so short terms mean
   slowness and not absence. This is what `replica/patience.rs` does. The client sets its patience from the round trip of its pings.

A killed process does not wait for any of this: its connections close, and its followers campaign in turn, 30 ms apart.
