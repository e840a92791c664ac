# A marker storm could feed on itself

**Found by** the work on [a node's threads](../log-threads.md#what-is-left). On a machine that was short of CPU, only 23,000 of 60,000 markers a second were saved.

**How it showed.** [`bench/storm`](../../bench/storm) has 400 writers save 40,000 markers a second, each with 48 slices of 24 bytes. All 400 readers stand still for 10 s, and one of three racks is frozen.
On a starved machine, the readers were still 16 s behind when that run ended, and the rate had fallen to 23,000.

**Cause.** A reader that is behind is served from the store, which reads and checks a page of 4 KiB for each slice. So each of them read about a third of the log, and 400 read it over a hundred times.

**Fix.** Up to 32 live readers of shared tags that wait at the same time now share one read (`node/src/replica/read/subscriptions/catching_up.rs`). Whoever gains nothing from it, because another is further behind or the read has failed, has the next one to itself.

| option | verdict |
| --- | --- |
| A cache of checked pages | One reader's page of slices spans over 100 MB of the log, so the cache would have to be several times that. Not built. |
| Sharing among all readers | A reader of bulk input would fill the page, and hold up those who need a few bytes. Not built. |
| Slowing markers while readers lag | One stopped reader would slow every writer. Not built. |

These are three runs of each, in turn, on an idle machine of 32 cores. Every slice was read once, intact and in order, and all twelve runs held 40,000 markers a second and came back by themselves.
The host kept the cores waiting for 152 s in the first run of the old code, and perhaps as long in the first of the new. The writers are the log's own clients, and not tasks.

| | reads of their own | shared reads |
| --- | --- | --- |
| The usual p99, ms | 12, 5, 6 | 9, 5, 7 |
| From the readers' waking until they have caught up, s | 5.1, 4.2, 5.1 | 1.8, 2.1, 2.0 |
| The worst second's p99 when the rack is lost later, ms | 317, 305, 303 | 303, 305, 299 |
| With ordered reads and the rack lost just before they wake (`--ordered --lose-at 12 --seconds 30`), until they have caught up, s | 13.8, 10.8, 10.5 | 3.7, 3.9, 3.5 |
| The fewest markers saved in a second of that run | 39,000, 40,000, 40,000 | 29,000, 31,000, 31,000 |
| The p99 at its end, ms | 23, 9, 10 | 11, 9, 8 |

**With real tasks, the latency did not come all the way back.** In one run of [`bench/storm-of-tasks`](../../bench/storm-of-tasks), billing's 400 tasks committed 58,000 markers a second, with a p99 of 28 ms. Every answer was right.
A worker that was paused for 5 s cost one second with a p99 of 582 ms, and then 30 to 60. A frozen rack cost four seconds, with a longest wait of 1,950 ms. The four workers and two nodes that were left then committed 28,000 markers a second, with a p99 of 60 to 100 ms.
Twenty seconds later, four seconds had 225 to 717 ms, so the script's check failed. We did not trace those.

**Cost.** Catching up three times as fast takes the log's thread from commits for a second or two, as the table shows. Writers made that up within three seconds.

**Test.** `marker_storm.rs` in the simulator.
