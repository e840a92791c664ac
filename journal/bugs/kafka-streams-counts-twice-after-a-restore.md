# Kafka Streams counted twice after a restore

**Found by** the independent test of operations at release 0.6.0. Its case is `kafka-streams-counts-twice-after-a-restore`.

**How it showed.** Streams 4.4 with `exactly_once_v2` was stopped for a restore, and started again on its state directory. It counted 31 for 21 records. With an empty directory it counted 21.

**Cause.** A clean stop leaves a checkpoint of the changelog's offset. After the restore that lies in the gap, so Streams kept a store with the lost updates, while its input offsets had gone back.

**What was done.** The guide to restores now has the step that was missing: empty such programs' state. Tagline does not detect that it was left out.
Streams reads its changelog only if the end offset lies beyond its checkpoint, so refusing a fetch inside the gap would not reach it (this is from its design, and was not tried). That refusal would also send running consumers to the end.

**Test.** The case, whose control takes that step.
