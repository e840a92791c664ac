# Faults for real processes

## Partitions without root

Packet filters and network namespaces need privileges that a contributor or a CI runner may not have. So log nodes advertise the
ports of proxies. A proxy knows whom a connection is *to*; the difficulty is whom it is *from*, since everyone uses the same addresses.

1. **Have callers say who they are.** A test hook in the product, and the proxy would have to know its protocol.
2. **Look the socket up in `/proc/net/tcp`,** and then among each process's open files. Built first, and passed its unit test. In the
   first real run the driver took 6 to 9 cores and 11 GB, and the cluster never answered again. The machine was overloaded by other work
   just then, but the design was wrong anyway: one read of the table took 27 ms at 4,700 rows, clients retry every 10 ms during a cut, each
   retry read the table on two new threads, and nothing limited the threads.
3. **Ask the kernel about that one socket** (`sock_diag`), with a limit on connections. The same scenario: 0.8 cores and 300 MB, load
   and oracle included.

A cut holds bytes instead of dropping connections, because that is what TCP does, and because old messages that arrive after the heal
are the dangerous ones.

## Making sure that a fault bites

- A worker that is merely paused might wake, learn that it was replaced, and send nothing, so that the test proves nothing. So its last
  150 ms of output are held in the proxy, and `--zombies` fails unless the log's count of refusals rises. In the first run it rose by 10,
  22, 22 and 8 for the four kinds, and no charge took over 455 ms while a zombie slept for 5 s (on a busy machine).
- A wiped replica that votes too early does no harm while both of its peers are well. So half of the wipes and rollbacks first let one
  peer fall behind, and then kill the other.
- Nobody outside can see when a flipped bit has been repaired, so a second disk cannot safely be harmed afterwards. The schedule sends
  all harm to the corrupt node until it has been wiped.

Two bugs were planted in a copy of the log, to see whether a run would notice:

| planted bug | run | found |
| --- | --- | --- |
| a returning replica trusts its disk | `--seed 2 --seconds 60` | 65 violations: gaps in `seq`, a producer's acknowledged batches gone, a shard that never healed |
| a replaced writer's appends are saved | `--zombies --seed 2` | 18,128 violations: doubled charges, cutoffs and rejects, from the moment the first zombie woke |

## What it has found

Seeds 1 to 10 passed, at 90 s and 41 to 52 faults each. The first long run (`--seed 101 --seconds 1800`) stopped making progress after
18 minutes: a shard with all three replicas up had no leader for good. No answer was wrong. Its leader had begun a handover, and the heir
had been killed just after starting a new term. Back again, both followers sat that term out, as returning replicas must, and ignored
the old leader, who had the only log good enough and kept asking for that same term. The simulator had found the same bug minutes
earlier, and its fix ("Tell a candidate when its term is being sat out") was not yet in the binary. The diagnosis is from the nodes'
logs, since real processes cannot be replayed.

With that fix, the same seed ran its full 30 minutes: 989 faults, 1,916 refusals of zombies, 678,589 charges, and every answer right.
Sixteen more seeds passed at 150 s each. Peak memory was level from the first five minutes to the last (log 718 and 754 MB, workers 422
and 468 MB), though a process that is killed every minute has little chance to leak. Disk was not level: about 1 GiB after three minutes,
and 1.4 to 1.9 GiB in the last five. All outputs are kept in such a run, but whether they explain all of that was not measured.

They do. With `--output-retention 2m` the same seed stayed between 1,089 and 1,185 MiB, as means of five minutes. Simply letting outputs expire would have
excused them from the last reading, which is what shows a rollback. So each is read again when it is half as old as its retention, and the run fails
if any has gone before that.
