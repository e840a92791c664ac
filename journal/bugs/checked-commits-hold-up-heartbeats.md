# After a full restart, one shard without a leader put consumers out of their groups

**How it showed.** Five nodes were restarted, and librdkafka consumers read records from before that. Then two nodes were killed, so that two of five shards had no leader. Each consumer committed
asynchronously five times a second. Those whose coordinators were alive lost all their partitions when their session timeout had passed, and had 13 answers to their commits in 40 seconds.

**Cause.** [Checking commits after a restore](committed-offsets-lose-their-epoch.md) caused it. Each commit named a position that could not be checked, and waited three seconds for its leader.
A connection's requests are served in turn, so the commits queued without end, and the heartbeats behind them.

**Fix.** A connection does not ask a shard for three seconds after that has left a check unanswered (`SilentShards` in `api/offset_commit.rs`). Such positions fail at once meanwhile, so the queue empties.
At first each shard had a pause of its own. Two that had lost their leaders at different times could then take turns, each being asked during the other's pause, and the queue never emptied.
Now an unanswered check begins every running pause again, so that they all end together.

**Test.** `a_shard_that_left_a_check_unanswered_is_left_alone_for_as_long_as_that_took` covers the rule alone. The whole scene rests on timing, so it was run by hand, before and after the fix.
`two_silent_shards_do_not_take_turns_at_holding_up_a_connection` covers the second rule. That scene was found by reading, and was not run.

**Cost.** Such a commit can go on failing for three seconds after its partition has a leader again, and three more for each further shard that falls silent just then.
A heartbeat can still wait three seconds for each shard that is silent, if their checks come one after another.
