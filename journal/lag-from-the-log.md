# Lag and stalls are judged by the log, when somebody asks

Every marker starts with two numbers: the sum of the task's input offsets, and how many more records pacing holds back. `status` compares
them with where the inputs end. A task is *stalled* if other input has waited five seconds without a commit. Nothing polls.

## The problem

A task that failed on the same record again and again showed as running, with a lag of 0. Lag was measured by the task's own thread, a
second or two after it began to run, so a task that failed sooner, hung, or had no worker never measured any.

## Options

They were compared by counting, and none was timed.

| where the committed cursor comes from | verdict |
| --- | --- |
| Replaying the changelog | Exact, and may read gigabytes for each task. |
| The task's holds, which the log already has | Free, but seconds late, sent by the very thread in doubt, and no finer than a batch. A failure within the last batch would not show. |
| The time of the last marker alone | Misses input that the marker left behind. |
| Every cursor in every marker | A ledger has one for each shard, so about 2 KB for each marker on 200 shards. |
| **Their sum in every marker** | Chosen: two to ten bytes. |

A sum cannot say which record is the oldest that waits, and an idle task that has just been sent a record must raise no alarm. So each
input that has grown is searched for its first slice after the marker. That gives when the waiting began, and also whether the marker
left anything behind, in which case it began with the marker.

## Cost

A full look asks every shard about every shuffle, which for 400 ledgers on 200 shards is 80,000 entries. So it is taken only for tasks that
have failed or have saved no marker for two seconds. For a busy and healthy job, `status` adds one round of questions about changelogs, and
shows the tasks' own figures. An idle job gets the full look, when the cluster has nothing else to do. The two steps are separate
functions in `control/src/lag`, so that the controller can use them with a shorter limit.

## What went wrong

A task that retried a failing record committed a marker just before it each time, even when nothing had come before it. Each of those
would have passed for progress, so it no longer does.

## What is left

- A task whose shards do not answer within 0.4 s keeps its own figures, and is not called stalled. A shard without a leader has its own warning.
- A job that asks for five seconds or more between markers is called stalled in between.
- A partition that was partly trimmed before the job started counts in full until the task first reads it, if the task has a marker by then.
