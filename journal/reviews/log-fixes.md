# Review of eight fixes to the log and the Kafka door

No attempt lost an acknowledged record. One fix left a wrong answer, and one left two requests with the fault that it cured in a third. Both are fixed.

| fix | how it was tried | verdict |
| --- | --- | --- |
| `d0aa52d` and `17fafac`: [a one-way cut beside a full follower](../bugs/one-way-cut-beside-a-full-follower.md) | On real processes, as below, and by reading. | They hold. |
| `5a94f3f`: [unsynced writes](../bugs/unsynced-writes-not-counted-against-room.md) and [copied pages](../bugs/pages-of-many-copies-fill-a-follower.md) | By reading, and on the real full disks below. | It holds. A batch adds the same pages when it is closed as it takes off when it is synced, also after a refused write. A dropped page moves no cursor, so it is asked for again. |
| `3aef3dd` and `is_doomed`: [a renumbered batch that the topic refuses](../bugs/renumbered-retry-is-called-refused.md) | By reading, and with a new test of the shard. | **Incomplete.** Stored records that librdkafka had regrouped were still called refused. |
| `e00b0b7`: [retention at a loss](../bugs/retention-stalls-at-a-loss.md) | By reading, and with its model, which now also has a hold that rises during rounds. | It holds. In 3,000 seeds nothing was trimmed early, and all that was due went once the hold was released. |
| `62457c8`: [Sarama's epochs](../bugs/sarama-commits-an-inherited-epoch.md) | By reading only. | It holds. A connection that never names its library keeps no epoch, and a name that was given before a login is carried over. |
| `c084f76`: [a wide fetch](../bugs/wide-fetch-unseats-its-leader.md) | By reading, and with a new deterministic test. | It holds for Fetch, and a wait that is interrupted keeps the lots that were answered. **ListOffsets and OffsetForLeaderEpoch** still sent all lots at once. |
| `65b5b3c`: [a consumer that sleeps](../bugs/consumer-sleeps-through-its-refusal.md) | By reading only. | It holds within its stated bound: a client that sleeps after each of two fetches, and asks for no metadata in between, is served at the third. |

## The one-way cut on real processes

Three nodes had file systems of 400, 400 and 100 MiB, and the two large ones led all three shards. After 160 MiB had been written, relays held up all that one large node sent to the other, and passed the rest.
An idempotent producer wrote throughout. Four seconds after the cut, the large stream was deleted. There were four runs, two in each direction. In one of each pair, the node that could not be heard was then killed and wiped.

In every run the small node deferred its copies, the deletion committed during the cut, and producers were served again. That took about 2 s in three runs and 13 s in the fourth, on a crowded machine.
All 1,060 to 1,408 acknowledged records of each run were read once at the end. The scene was not run on a build without the fix, and it is not in CI, since it rests on timing.

## What the review leaves as it is

A page that is dropped for lack of room does not clear the note that its sender once lacked those slices. For that to matter, every possible holder must have said that it lacks them,
and one must then get them without a restart, which clears the note too. We found no way for that to happen.
