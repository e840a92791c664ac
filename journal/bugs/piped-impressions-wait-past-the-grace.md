# Clicks aged while their impressions waited in front of `tagline stream write`

**Found by** [a test of the rule for producers' backlogs](backlog-is-unseen-after-a-quiet-spell.md), on 2027-01-09. Its case is `piped-impressions-wait-past-the-grace`.

**How it showed.** With syncs 300 ms slower and a grace of 5 s, 276 of 500 clicks went unbilled.

**Cause.** Only Kafka connections were watched for a backlog, and the command speaks the log's own protocol. It also stamps a line when it reads it, so no node could tell how long the line had been in the pipe.

**Fix.** The command counts how long it has been saving since a read last emptied its input (`tagline/src/commands/stream/backlog.rs`). Beyond a second, it sends `PauseAge` to the nodes twice a second.
A user may not see the jobs, so a user names the stream. The node checks the right to write it, and finds its jobs. Old nodes cannot read the request, so it is sent only in format 21.

**Test.** That case, and `full-pipe-stops-age`, which is shorter and also runs as a user. The tests in `backlog.rs` cover the rule.

**Cost.** Age stands still while a large file is loaded into a job's input, so the job holds all of that file's state at once. During a backlog the command connects to every node.
Whoever may write a job's input can stop its age.

**What remains.** A read of under 32 KiB counts as having emptied the input. So a backlog behind a pipe that is smaller than Linux's usual 64 KiB can be missed, unless commits take over a second.
That is `known_issue_a_small_pipe_that_stays_full_is_a_backlog`.

**Later.** Since 0.5.0 a click also [waits while older impressions arrive](../waiting-on-evidence.md), which covers the backlogs of impressions that this rule misses.
