# An independent review of lost records, sick nodes and memory under overload

## What was attacked

| Attack | Result |
| --- | --- |
| All replicas doubt a wide range, of which each has most | **Broken, and [fixed](../bugs/vouch-gives-up-intact-records.md).** A vouch gave up sixty records for one. |
| The lost record is a partition's first or last, or the first on a later home | **Broken, and [fixed](../bugs/lost-first-record-loops-consumers.md).** Retention trimmed sound records, and consumers were out of range or never came to the end. |
| A job has read nothing of a partition whose first records are given up | **Broken, and [fixed](../bugs/job-starts-after-lost-records.md).** It started after them without a word, as if they had expired. |
| A learner, a joint voter, a leaving node or a silent one has the only copy | By reading, safe. Each must answer, and one that is behind or still copying never says that it lacks what it has. |
| A search by time, or for a tag's last slice, meets a gap | By reading, the first goes on to the next record. The second finds nothing if the last slice was given up, which [misleads nobody](../bugs/job-starts-after-lost-records.md). |
| A flood of searches in the log's own protocol | **Broken, and [fixed](../bugs/native-queries-take-all-memory.md).** A flood of appends in that protocol was not run. |
| A leader is cut off from two of five, and a third is full | [Fixed](../bugs/full-leader-keeps-its-lead.md), also for links that are cut one way. `simulate minority` has that pair of faults again. |
| A follower's disk is slow but does not hang | **Broken, and [fixed](../bugs/reader-stays-on-a-crawling-follower.md).** |
| An unheard follower's `/readyz` | It passed, and now fails. |
| Handovers as disks fill | `simulate room` has fewer than four in a run. Disks of equal size were not tried. |

## Tests that were changed

| Test | Change | Verdict |
| --- | --- | --- |
| `degraded_nodes.rs`, loss on all links | It allows no handover, where it allowed one | Stricter. |
| `node/src/health/tests.rs`, the blame for loss | Peers carry a bound on their loss, and there are two more assertions | As strict. |
| `lagging.rs`, a hung follower's readiness | An expected failure became a test of `is_disk_hung` | As strict, since `/readyz` fails on that field. |
| `hostile.rs` | A hand-made envelope has three more bytes | As strict. |
| `hung_disks.py` | It can hang reads too | As strict. Syncs hang as before. |
| `a_leader_whose_disk_alone_is_full_hands_over_until_it_has_room` | The disk starts nearly full, where 3,000 appends filled it | It now isolates room from slowness, but lost the demand that appends go on while the disk fills. That is restored in a test of its own. |
| `many_connections_together_open_only_so_many_produce_requests` | New | By reading, it fails without the limit, since the last connection would open 1,024 requests and not 2. It does not show that a connection consults the limit; only the case does. |
