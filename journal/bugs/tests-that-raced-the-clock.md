# Some tests could fail on a slow machine although the system was right

The first four were found by reading, and the others failed under load. None of the changes touches what a test demands of the system.

| test | the race | the change |
| --- | --- | --- |
| `kafka/misrouted_clients.rs`, two tests | The leader was frozen before the other follower. Between the two signals, the node under test could really be elected. | The leader is frozen last. |
| `billing.rs`, the runs over three processes | Each process had to be ready within 10 s, and refuses to start otherwise. | On that refusal alone, the run is set up again on a new cluster, with more notice. Any verdict is final. |
| `test_bounds.py` | It wants more than ten moves among its faults, and how many fit depends on the machine. | If there were too few, the faults go on for another round, and all of it is judged. |
| `test_small_print.py`, the moved task | A worker that is falsely suspected restarts its tasks, and that could happen in each of four moves. | A move counts only if the controller gave nobody up during it. There are still four. |
| `control/halts.rs` | It killed three nodes 45 ms apart, and needs two of their logs to end alike. The last two could hold an election whose entry reached one disk. | All three are paused before any is killed, and a log that lacks an entry in flight is given it. |
| `kafka/fetch.rs`, the fetch of 120,000 partitions | It failed twice at a load of over 100, without saying how, and not in 30 runs after that. The likely cause is that the node lost its lead. | It asks again on `NOT_LEADER_OR_FOLLOWER`, as a client does, and prints any other wrong answer. |
| `control/inspection.rs`, state at a position | It failed once at such a load, and its message was not kept. It took charges on two shards to have positions in the order of time, which is not promised and is not so after an election. | It finds each charge by its click, and orders them by their positions. |
| `control/stalls.rs` | `status` gives the log 400 ms, and otherwise shows the tasks' own word and calls it unconfirmed. The tests took such a view for a verdict. | A view that is unconfirmed is asked for again. The first that is confirmed is final. |
| `kafka/renumbering.rs` | After any election, a gap is excused five times on each connection. The tests opened a new connection for each try, and so were excused for ever. | They keep a connection for six tries, as a client would. |
| `kafka/idle.rs` | It asked the first node who leads, although after an election that can be the frozen one. It also gave the new leader a single try, just after its election. | It freezes the node that leads at that moment, and asks a peer. It sends a numbered batch until that is stored, still at offset 1 and while the old leader is frozen. |

`control/halts.rs` then failed once in another way: two nodes found their folders in use, just after the test had closed them. A lock stays while any copy of its
descriptor is open, and a program that another test is starting has such copies for a moment. That cause is inferred, and was not observed. `FileDisk` now unlocks
its folder when it is dropped, which the test in `store/src/disk/file.rs` shows.

Three more races were found by reading, and none was seen to fail. `control/halts.rs` looked for a line in the nodes' log as soon as `status` showed the halt, although a thread of
its own writes that log. It now waits for the line. It also needed two logs to end in the newest term, which an election just before the pause can prevent. Every node is now
given the newest log and its term. In `control/stalls.rs`, a view that had no jobs because the catalog came too late passed for a confirmed one. Such a view says so, and is asked for again.

`kafka/failover.rs` waited in vain once, for a minute after it had killed every node. The test waits until the killed processes have ended, which `Process` judged by their ids alone.
The machine's ids came round every 11 s, and those processes were about as old, so the likely cause is that a new thread had one of the ids. That too is inferred.
`Process` now remembers when its process started, and neither waits for nor signals a later one. A cluster also prints its nodes' logs when a test fails.
