# Sweeping fresh seeds

CI keeps its fresh simulator seeds, and we run that same sample over and over while the code changes. It draws about 2,500 seeds, so a fault in one seed of 20,000 fails one run in nine.

## The problem

CI failed on a commit on which it had just passed, at `growth` seed 191381486698568. The fault was [real](disk-identity.md).
Running only fixed seeds would make CI repeatable, but would have hidden that fault and those below.

## What about 30 rounds found

None was a wrong answer. Each seed holds only for the commit that is named.

| seed | fault | fix |
| --- | --- | --- |
| `job` 255751153582246, at ba774b04 | A node missed its mount, and asked to have the empty folder enrolled. The request arrived 0.85 s later, when the real disk was back, and superseded it. One more lost disk then stopped the shard. | A leader takes only requests that were made against a log of its own term. The same trace now passes. |
| `links` 44934456999952, at ba774b04 | A link was cut one way. Pushes still crossed it, and each one renewed the client's patience with its unanswered ping, so a payment waited 2.6 s. | A closely watched node that goes on pushing may leave a ping unanswered for three times the usual patience, and no longer. |
| `growth` 254195993608195, at d692497e | A shard's time ended 23 hours ahead, and it refused producers. By reading: its leader's clock was that much slow, and with one peer heard and nothing logged yet, the slower clock wins. When the third was heard, the step forward stayed in `ElapsedTime` as a surplus, which a later jump of the monotonic clock turned into elapsed time. | The jump was not needed: a scripted test stalled a new shard with the slow clock and the absent founder alone. Such a shard now breaks the tie by the logged time of its node's other shards. A node that has no other still takes the slower clock. |
| `backup` 253079613669463, at 5cc63da2 | Two of three survivors had clocks that were hours ahead, so a recovery moved offsets that far. A later restore of an earlier backup gave out lower ones. | `recover` refuses while most clocks are ahead of its own machine's. Capping the jump by that clock would have let one slow clock shorten it. |
| `log` 265651779469372, at 7769f7a2 | A new leader whose clock was seven hours fast had heard one peer, whose clock seemed just over 2 s behind the logged time. So the fast clock won, and a record was logged at its time. | The slower clock now wins if it is the nearer to the logged time, and under a minute behind. |
| `growth` 0, on a branch with other timing | A move of a group of five ended, and the node that left deleted its copy. The others then knew only the joint group. Two of them had restarted, and waited for that node's answer for ever. | A poll does not cover the old half of a joint group once the topology shows that move ended. A unit test has that state. |
| `backup` 230474103717903, at 496a8d7e | This one failed CI a second time. A shard was added while two of three clocks were 14 hours ahead. Its logged time then excused those clocks when the other shards were recovered, so the refusal above did not apply. | Only the recovered shards and the control shard count. If their own time is wrong, nothing tells that from an operator's clock that is behind, and right clocks are an assumption. |
| three earlier `links` seeds | Charges waited over 2 s beside a cut link. | A closely watched node is pinged each second. |

## What went wrong

At the lowest priority the sweep got almost no CPU beside the builds: a round took up to eleven minutes, where it takes under one on an idle machine.
The first three faults in the table were therefore found only after the code had been reviewed, and the two fixes have had no review.

## The last sweep

The goal was 200,000 fresh seeds on the final code, and it is missed. The sweep ran at the lowest priority beside the builds, CI, the cases and the audit, and got through about 68,000.
About 21,000 of them were at 9bb745c5, after which no code that the simulator runs has changed, and 13,000 at c60047d0, which lacks one fix to eviction.

One failed: `recovery` 67328319422576, with "RecordId(591) is in 100/0@0, and not in 100/2@0+". It fails at 496a8d7e too, and is not fixed.
A shard with one replica was moving to another node. The operator declared the old node lost, and confirmed a plan that could lose records. The new replica's log ended at the snapshot that it had copied.
Our guess is that the old node trimmed one tag during the copy, and that the entry of that trim was lost with it. The slices would then be missing without a trace. That was not verified.

Separate runs of `rescale` found [an early timer and a rescale that never ends](rescaling.md). The first is fixed.

Beside the sweep, `tagline chaos --seconds 1800 --output-retention 2m` ran at c60047d0, with seed 51746925959647 and 20,000 events/s. Through 1,007 faults, all 587,305 charges were right and all six promises were kept.

A further 22,000 seeds ran at d16fd39d. One failed, and fails at 496a8d7e too: `recovery` 224946139562105, with "waited 30s for the recovered cluster to be whole again".
Its scene is the same as that of the other `recovery` seed, a lossy recovery from a new replica whose log ends at its snapshot. It was not traced.

## A repair that was neither served nor given up

`cluster-recovery` 142, one of CI's fixed seeds, failed at 06890400 with "waited in vain for the recovered cluster to be whole again". The fault was older, and other timing exposed it.

Two newcomers were copying a shard when its whole replicas were lost. Each fetched what it could of one range from a survivor with an old log, and one got further than the other.
A repair kept its progress to itself, and the store's gap stayed whole until the end. So the replica that was further could not serve what it had fetched. It did not say that it lacked that either, which would have been false.
The leader was the other one. It could neither fetch the difference nor prove it lost, so `recover` had nothing to offer, and readers of that range waited for ever.

A stalled repair now narrows the store's gap to what it still lacks, as a backfill does. The rest of a gap stays a doubt if it was one, so a table whose reads only fail for a while is still kept.
Answering "I lack it" for the whole gap would have ended the wait too, but would have given up records that a survivor has. `salvage.rs` has the scene.

## Why a restore cannot make up for a recovery under wrong clocks

Take two runs from one backup. In one, all clocks then run a day ahead, `recover` moves the offsets by them, and the clocks are put right. In the other, nothing happens. Both clusters are lost, and restored at the same moment.
The backup and the clock are the same, so both get the same offsets. Those are too low in the first run, and any margin is too small for clocks that were further ahead. Nor could `recover` have refused, since every clock that it could ask agreed.
