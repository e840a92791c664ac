# After the loss of a rack, nothing may multiply

**Decision.** In a cluster of over 12 nodes, two followers of the control shard find the leaders for all Kafka brokers (`kafka/src/cluster_survey.rs`).
A dead node is dialled ever less often, down to once in 2 s, while nothing waits for it (`log/src/client/keepalive.rs`). Tasks with 4 MiB of state or more are taken over by all workers,
and read that state from all replicas. In an earlier build, the first two and [paced answers](full-machines.md) took the longest wait after the loss of a rack from 18 s to 2.4 s.
[earlier-benchmarks.md](earlier-benchmarks.md#machines-of-eight-cores) has the waits that remain.

These mechanisms were first built in `4107e49`, whose journal has their races: `surveys.md` and `faults-at-peak.md`. **The gains below are from there, and were not measured again one by one.**

| problem | cure | gain then |
| --- | --- | --- |
| A Kafka client asks a random node for leaders. Among 220, that one had half a second to connect to all others, and named silent nodes meanwhile. | Surveys. | With the next row and [paced answers](full-machines.md), the longest wait fell from 18 s to 2.4 s. |
| Every session dialled every dead node 20 times a second. | A pause that grows by half each time. | The median machine opened one connection a second. Before, in a smaller cluster, it had opened 173. |
| All of a machine's tasks went to the machine of their next leader. | Large tasks are dealt to all workers in turn, and move back later without a pause. | 3.3 s became 1.2 s, partly through larger machines. |
| One follower served all of a shard's takeovers. | `Source::AnyReplica`. | Not measured. |
| A window's counts were renewed only after 24 times their size, all of which a takeover replayed. | They are renewed after 12 times. | With 8 times, 4.6 MB became 1.7 MB. |

## What differs from the first version

- A node that is told of no leader for a shard looks for that one itself. The first version waited for the second surveyor, which may be cut off in the same way.
- A surveyor then also doubts the rack of a shard whose leader it has not found. The test of a silent rack failed once, before this was added, and its message was lost.
  It passed 33 more times unchanged, so we found this gap by reading, and have not shown that it was the cause.
- Small clusters make their metadata as before, without waiting for any node to answer.
- A standby has two reads of indexes under way, where a takeover has twelve. That replaces a timer that all of a thread's standbys shared.
- The threshold for a large task was 16 MiB. On twelve machines, tasks below it took up to 807 ms to replay, since 33 of them shared one worker and one follower's link.

A worker logs the steps of each takeover, as `took over`.
