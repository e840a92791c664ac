# A second restore fenced a static consumer

**Found by** an independent test of the operator's tools on 2027-01-09. Its case is `static-consumer-is-fenced-by-a-second-restore`.

**How it showed.** An older backup was restored, and then a newer one. A running librdkafka consumer with a `group.instance.id` died with `FENCED_INSTANCE_ID`.

**Cause.** Member ids were ordered by their coordinator's instance, which a restore takes back. So the running member passed for a predecessor of the one in the backup.

**Fix.** The mark of the last jump in offsets, which each id has, is compared first.

**Test.** `an_id_from_after_a_restore_is_later_than_one_of_a_higher_instance_from_before_it`.

**Seen once more.** On an overloaded machine, the case later failed once with the same error, soon after ids had begun to have a mark before the first jump too. That change does not alter their order.
The case then held in two runs with that change and six without, and in two more of each with an outage of 50 s. The cause is not traced.
By reading, a commit with an instance and an empty member id is fenced if the group has that instance.
