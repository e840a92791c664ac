# A crowd that is starved

## The problem

With 1,000 workers on a quiet machine, 89 tasks were taken from workers that lived, and the p99 was 212 ms. With no idle core it was 7,710 tasks and 71 s
([before](a-thousand-machines.md)). Overload should be plain lag. We found five things, mostly by reading the code beside the controller's log of a bad run.

**1. The controller doubted itself too late.** It gave a worker up 250 ms after its beat was due. It took itself for deaf 125 ms after the *last heard* worker's next beat
was due. With beats 100 ms apart, that is 225 ms into a stall of its node, and so in time. At 1,000 workers they are 200 ms apart, and it is 325 ms. We had not
seen this until a run with all the other fixes gave up 951 workers in one tick. Now a beat is missed only if another has come when it was 125 ms late.
This may well be the 89, but that run's logs were not kept.

**2. All workers beat in step.** A job's start is news for everyone, so a thousand answers then left in one tick, five times a second, from a thread that also
leads four shards. Now a tick answers at most a quarter more than the mean, and one round spreads them out.

**3. Waiting cost more than working.** A client with an open call woke every 10 ms. That is nothing when calls take 3 ms. When the log is slow it is, by arithmetic, 5.6 cores
for 1,000 workers, taken from the log. A session now says when it next has something to do, and sleeps until then.

**4. Workers hung up on a slow controller,** and dialled again. So a closed connection proved nothing, and the wait after one had been made to grow. Then the dead were
replaced slowly too. Now a worker looks for another controller as soon as it did, but keeps the connection until it has one, or for ten seconds. A closed connection
gets 40 ms again, whatever the load. The simulator then showed a hole: a starved worker is mostly *between* beats, and only a close during a beat was noticed.
Replacing those took 7.7 s. The node now reports both.

**5. Patience came only after the damage.** It rose at a false alarm, which is a takeover already made.

## Patience: the options

1. **Longer deadlines in a large cluster.** Every real failure pays.
2. **Hold back when many are silent at once.** A rack is many at once, and must be replaced within a second.
3. **A limit on takeovers under way.** It slows the stampede, and a rack's recovery just as much.
4. **Learn from the beats that do come.** After a failure the survivors are punctual. Under overload they are late too, and the slightly late ones are heard before
   the very late ones are overdue. So patience is three times the lateness of any two workers, up to 8 s, and halves each ten seconds. Evening out and building
   standbys wait four patiences. Only this one was built (`controller/src/heartbeat_timeout.rs`).

In the simulator, each of 60 workers runs for 10 ms and then stalls, for up to 2 s by the fourth second. After eight seconds a tenth are killed. Seeds 1, 2 and 3
(`starved_workers_keep_their_tasks_and_dead_ones_are_still_replaced_at_once`):

| | tasks taken from the living, of 60 | until the dead workers' tasks are given out |
| --- | --- | --- |
| the controller and attendant of `2be9661` | 46, 38, 39 | 3,690, 3,810, 3,870 ms |
| `8cc9c9c` | 0, 0, 0 | 60, 60, 70 ms |

`bench/control.py` shows what a healthy cluster pays. One run of each, in turn, at a load average of 38. Times in ms until 50 tasks run again:

| | `f2b0b66` | `cf3c706` |
| --- | --- | --- |
| a worker killed; the second and third follow a false alarm | 238, 445, 434 | 177, 184, 170 |
| a worker paused | 448, 435, 413 | 474, 454, 438 |
| with the controller's node, killed | 756, 755 | 740, 746 |
| with the controller's node, paused | 1,506, 1,501 | 1,759, 1,449 |
| the idle job's cores: workers; log | 0.046; 0.088 | 0.030; 0.082 |

The paused worker took 25 ms longer, which is one tick of the controller. Earlier runs of the old code gave [430 to 476](liveness.md).

**What it cannot do.** A few workers that stall for over 250 ms, with no warning and while the rest are punctual, look just like a paused rack, and are replaced.
And for up to a minute after an overload, a worker that freezes is noticed late, by up to 8 s.

## Pings

A reader pinged each quiet leader, because a frozen one cannot say that it has been replaced. Pinging less often would slow every such failover. But its heir can say it:
a new leader now tells everyone who reads from its node. A reader that would hear from any possible heir, as a ledger does, pings every 2 s (`client/keepalive.rs`).
Others ping as before. A beat that the controller keeps is not pinged at all. The price: if only the path from one such reader to a node fails, it notices after 2.2 s, not 0.5.

| messages/s in the simulator, 1,000 and 2,000 workers | `291caf4` | `cf3c706` |
| --- | --- | --- |
| the controller's node | 25,304; 26,570 | 16,534; 17,513 |
| a shuffle's receiver, with one window's end in ten seconds | 274; 467 | 208; 340 |

## The end of a window

We had guessed that this was the p99. It is only the worst second. Each of 880 joins then has a slice and a watermark for each of 120 ledgers. Now the joins go one after another,
over 20 µs for each such pair and 2 s at most. That is 0.3 s for 400 tasks, and nothing for a small job. On the quiet machine, one run each:

| | p99 of the whole run | p99 of the worst second after the start | slowest window |
| --- | --- | --- | --- |
| all at once, as at `6f01ae2` | 20 ms | 136 ms | 0.2 s |
| in turn, `cf3c706` | 51 ms, on a host that held its cores back for 115 s | 76 ms, at the crash | 2.3 s |
| the same, without `--nice` | 21 ms | 122 ms, in second 2; then 65, at the crash | 2.2 s |

The bench does not say in which second a window closed, so we take the one of 136 ms to be it. The evidence is thin. We kept it, because a window has 5 s and a charge 150 ms, and because the burst grows with the square.

## One machine's scheduler

Cores are shared out by the thread, so 16 log threads got no more than 16 of 2,000. `tagline up` now starts workers with `--nice 10` if their task threads outnumber the cores.
Beats keep their priority. On the quiet machine it made no difference. Its share of the gain under starvation was not measured by itself.

## Real processes, starved

`taskset -c 16-31 tagline bench crowd --workers 1000 --seconds 20`, on a machine that other work kept at a load average of 45 to 70 before each began. One run each. They
got unequal shares of it, so this is a story and not a race.

| with | needless takeovers | p50; p99 |
| --- | --- | --- |
| nothing, `f2b0b66` | | **the job did not start**: shards had no leader |
| all but 1, 2 and the windows | 0 | 176 ms; 6.1 s, and back under 100 ms by the end |
| all but 1 and 2 | **2,573**, which showed 1 | 101 ms; 766 ms |
| all, `cf3c706` | | **`up` was not ready in its 60 s.** Starting the processes alone took 45 s, against 6 in the run before. The log held many elections, and 61 workers were given up once |

On the quiet machine under `taskset -c 0-7` (`58067d9`), the job started, but the benchmark stopped when a node answered its request for metrics with a 503. So we have
no starved run of the final code on real processes, and only the simulator shows it.

A cluster with too few cores even to idle still fails. The log's elections have only their [own patience](timeouts.md).
