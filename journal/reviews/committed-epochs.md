# Review: committed offsets keep their epoch

The question was whether [the fix](../bugs/committed-offsets-lose-their-epoch.md) harms ordinary consumers when nothing has been restored. It did in one way, which is now fixed.

## Found

- Sarama commits the epoch that it inherited, so [its successor read again](../bugs/sarama-commits-an-inherited-epoch.md) all that Sarama had read. franz-go did so.
  Java and librdkafka did not go back in that run, whose nodes had never restarted.
- The failure of the test of wide fetches has nothing to do with epochs. It also shows in a build from before the latest changes to the door's checks.
  The fetch [unseated its own leader](../bugs/wide-fetch-unseats-its-leader.md). That is fixed in the door, and the test is unchanged.

## Tried without finding harm

Nine groups read one topic under steady writes. Each had four members in turn, and each member left in good order. Two shards' leaders were killed, and every partition was moved to a new shard.
In one full run, after the fix for Sarama, no record was read twice or missed, no client reported a truncation, and none hung.

- Java, franz-go, Sarama 1.62 and librdkafka 2.16 each had a group, with automatic commits.
- librdkafka also had groups that used `commit(message)`, `store_offsets`, and a commit of its position after seeks.
- Two groups mixed the libraries.

The group tests of `tests/kafka-clients`, which rebalance between live members, pass. So does its test of consumers that sleep through a restore.

An earlier run read 400 records twice in the group that seeks. The script committed nothing for a partition whose position was unset just after a seek, which fits that count.
It did not recur once the script committed such partitions too.

Not tried: trims, members that crash, Java's explicit `commitSync()` and seeks, and older releases of the clients.

## Risk that remains

An application that takes a committed position, changes only its offset and commits that, sends its successor back as Sarama did. [The guide](../../docs/kafka.md) says which epoch to give.
The door cannot tell such a commit from an undone one.

## Are the changed tests as strict?

Yes. `known_issue_a_committed_offset_loses_its_leader_epoch` asked for epoch 3 to be handed on, which no batch can have. Its replacement asks the same of a real batch's epoch,
still checks the offset, and adds that other epochs are dropped. Its commits now come from a client that names itself as Java, with the same assertions. The new expected failure fails for its stated reason.

The [fix for sleeping consumers](../bugs/consumer-sleeps-through-its-refusal.md) changed four tests, since a long gap between fetches now counts as one second.

| test | change | verdict |
| --- | --- | --- |
| an outage does not count as time | fetches in every second of the 30 | As strict. The old two fetches would no longer have used up the patience. |
| refused for long but not for ever | fetches in every second up to 11 | Stricter. It is admitted at the same second, and now must be refused at 10 too. |
| librdkafka that has forgotten its epoch | fetches in every second up to 600 | Stricter. It includes the old four. |
| the known issue of a leader with the old epoch | one more fetch, at second 1 | As strict. It asserts the same and fails for the same reason. The old schedule is a sleep, which is now refused. |
