# Leader epochs order the news of leaders

Batches have since been given [epochs of their own](bugs/consumer-skips-after-restore.md), because a restore does take records back. What follows is from before that.

**A refusal names the leader (KIP-951), and metadata has leader epochs and topic ids.** An epoch is the partition's number of moves and twice its shard's term. Batches and committed offsets carry
none, and no request is refused for its epoch. A leader that is cut off names a peer, under the odd epoch between its own term and the next.

## The problem

When a leader was cut off from its peers in one direction, a charge waited 9.5 s, although the shard had a new leader after 0.3 s. `bench/faults mute --default-clients` gave 9.55 s at the first try.
From the code of both sides: franz-go asks for metadata at most once in five seconds after a failed produce, and the node that was cut off would answer half a second later that nothing had a leader.

## Options

**What an epoch is for.** Kafka also stamps batches with it, so that a consumer can find out that an unclean leader has truncated the log. That is where wrong epochs stall consumers, and we would have
to keep where each epoch ended, across moves. But no replica here serves a record that can be taken back. So batches say "unknown", and then no client validates anything. `OffsetForLeaderEpoch` is
served only because franz-go uses no epochs without it.

**What a node says that cannot know its successor.**

1. *Nothing.* The client asks for metadata, perhaps of the same node.
2. *A peer, in the next term.* If another peer wins that term, franz-go ignores the better hint, because its epoch is no higher.
3. *A peer, between the terms.* Any true leader outbids it. Built. Only a former leader may do this, since only it knows that its term is over.

Such a node also hangs up on a request for metadata once no peer has answered it for 150 ms, so that the client asks another.

**A restore takes terms back,** and librdkafka and Java ignore a lower epoch for as long as they run.

1. *Epochs from the clock.* One wrong clock would strand clients. Not built.
2. *A number that each restore raises.* Nodes cannot tell a restore from a restart.
3. *No epochs in the first answer on each connection,* which makes both libraries forget. Built. franz-go would ignore that answer, but it gives way by itself after five lower ones.
   At its default settings that took a producer 56 s in `tests/kafka-clients`, which is the price of epochs. That test also passed for librdkafka under another name, so without this rule. It had forgotten
   its epochs in some other way, which we did not trace. The rule rests on reading its code, and on Java's as we recall it.

**A batch in doubt** still gets `REQUEST_TIMED_OUT`, which carries no hint. Kafka says `NOT_LEADER` there, but clients take that as proof that nothing was stored.

## A frozen node

Only a client's timeout can end a request to it, we thought. With a timeout of 2 s the longest wait was 5 s, before and after the hints. franz-go sends a broker's requests through one queue, in which each
new connection to a frozen node waits out its own timeout. A request for metadata that draws that broker waits behind them all. That is from its code; our one trace was of a run that escaped it.

| | longest wait in each run |
| --- | --- |
| hints | 5.05 s; 2.01 s with one producer |
| and the client refreshes its metadata every second | 2.01, 3.10, 3.53 s |
| and a node that has lost its lead is listed only if it answers now | 1.25, 1.47, 1.51, 1.63, 2.00 s |

A client gives up on a broker that is no longer listed, so the last row is mostly below the timeout.

## Result

The runs are as in [sick-nodes.md](sick-nodes.md#result). Each figure is the longest wait of any charge, and in brackets of those whose input and output partitions were led elsewhere.

| fault | clients | before | after |
| --- | --- | --- | --- |
| cut off from its peers, outward | default | 9,554 ms (123) | 821 (173); 732 (39) |
| | advised | 810 (227) | 680 (449); 588 (54) |
| inward | advised | not run | 710 (570) |
| both ways | default | 4,323 (116) | 513 (159) |
| | advised | 945 (251) | 456 (155) |
| frozen, with its worker | advised | 4,958 (136) | 711 to 1,997 (65 to 903), in six runs |
| cut off from its clients | advised | 10,527: until it healed (125) | 956; 1,491; 2,926; 2,950 (132 to 212) |

The runs before lacked one piece of the advice, to refresh metadata each second. The last row met the same queue as a frozen node, with one run of 5 s in three. So a node that finds that clients cannot reach it is now
left out of the list for ten seconds. The row is from after that, and two of its runs are only just within the timeout and a second.

## What stays

We hoped that epochs would replace the [cures for stuck clients](stuck-clients.md), and they replace none. Stand-ins are for a client that never asks again. The race that leads librdkafka astray needs no stale
answer, only two quick changes, and kcat's version of it knows no epochs. And what librdkafka does about a gap in its sequence has nothing to do with leaders' epochs.
