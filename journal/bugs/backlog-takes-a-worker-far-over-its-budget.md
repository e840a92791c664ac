# A backlog killed each worker in turn

**Found by** the test of the system's limits.

**How it showed.** Billing had 200 tasks and next to no state. With a backlog of 1 GB, five workers in turn, each with `--memory 300MiB`, went over 400 MiB and were killed.

**Cause.** Each read had a window of its own, which a whole slice could overdraw, and its task held another while it worked. Nothing summed those.

**Fix.** A worker's reads share a sixteenth of `--memory`, divided among its threads (`log/src/client/read_turns.rs`). That covers input, shuffles, takeovers, fetches and standbys.
While half of it is in use, windows shrink to an even share, and reads with larger slices get their credit in turns. A large delivery for which there is no room is dropped, and read again in its turn. Nothing changes on the wire.

**Options that were not taken.**

- Smaller windows alone bound nothing, since each subscription may always be sent one slice, and a slice can have a megabyte.
- Reserving room for all credit fails too. An idle read needs credit to hear of its next record, and that cannot be taken back.
- A hard limit would let a few stuck tasks, such as those of a shard without a leader, starve all others.

**Tests.** `log/src/client/read_turns/tests.rs` counts bytes: 176 reads of slices of a megabyte hold over 350 MiB without an allowance, and under 28 MiB with one of 16. `successors_whose_reads_must_take_turns_get_through_their_backlogs` runs a job with tiny allowances. The case holds.

**What failed.** For one run of CI, the simulator's random workers had allowances of 2 or 20 kB. No answer was wrong, but four of 90 seeds of `grace` and one of `replace` were still catching up when their 30 s ended.
So small an allowance has room for one turn at a time, and a turn waits 100 ms for slices that may not exist. A real thread has megabytes. The random runs have no allowance again, so they do not cover this code.

**Cost.** When a backlog begins, up to a window of each read is sent twice. A task that is stuck for over a second keeps up to two deliveries outside the allowance. An ordered read holds a delivery from each of its shards, whatever the allowance.
