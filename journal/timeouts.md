# Timeouts that are short, and still right on a slow cluster

## The problem

A new leader must take appends within 500 ms, so followers campaign after 200 to 300 ms of silence, and a client gives up on a node
after about 320 ms. We believed that this could only cost speed. Then a machine starved by a thousand processes lost its leaders and
did not get them back, and two scripted scenarios (`crates/sim/tests/simulator/slow_clusters.rs`) showed why: with every fsync taking
450 ms, or every round trip 500 ms, *nothing* was ever saved. The random simulator had not found it, because it checks progress only
after the faults have stopped.

There were two loops. A vote needs two fsyncs and a round trip, and each election was overtaken by the next. And the client did double
its patience after each timeout, but reset it at the first pong, which is always quicker than the first commit.

## The options

1. **Longer timeouts**, or a setting. Every failover pays, or an operator must know in advance.
2. **Back off after each failed campaign.** A replica that is cut off fails for as long as the partition lasts, and would be at its
   slowest just when the majority is back.
3. **Back off only when terms are cut short.** With pre-votes, a term starts only if a majority is reachable, so short terms mean
   slowness and not absence. This is what `node/src/replica/leadership/election_timeout.rs` does. The client sets its patience from the round trip of its pings.

A killed process does not wait for any of this: its connections close, and its followers campaign in turn, 30 ms apart.

## One huge request

With four test clusters on two cores, a Kafka request of 16 MB failed 12 times in 80. Its test had been loosened to allow for that. The nodes' logs showed
an election each time that we looked. In one, the leader's thread got 31 ms of CPU in 215 ms while it read the request, and sent nothing meanwhile. The
Kafka door would also hang up on the log in its own process, after about 320 ms, which puts an unnumbered batch in doubt.

1. **Shorter turns.** One record can be 8 MiB, and is copied several times in a turn. Cutting that up would touch every append.
2. **Heartbeats from another thread.** They need a connection of their own, and would keep a hung leader in office.
3. **Warn first.** A frame's length is known before the work. At 3.5 MiB, the node tells those who wait to hear from it, and for two seconds they wait
   four times as long. This is built; the others were only thought about. And a session no longer hangs up on a node in its own process.

The original test then passed 80 times in 80, in turns with the old build on a busy machine. The price: a leader that *freezes* just after such a frame is
replaced after up to 1.2 s. One that dies is replaced as fast as ever. A client in another process may still hang up on a starved node, and retry.
