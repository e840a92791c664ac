# One user could end a node with Kafka requests that held far more memory than they were counted for

**How it showed.** In the case `requests-hold-more-than-is-counted`, each of eight loads took a node past 2.5 GiB, though the one with ListOffsets did so only in one run of three. Six need only the right to read one stream.

**Cause.** A waiting request was counted at four times its length, and a Produce not at all.

- OffsetFetch copied all of its group's offsets, even if it named one partition. ListGroups and DescribeGroups copied every member. Each kept its copy until the coordinator was confirmed, and then all were encoded before any evicted connection had had its turn to close.
- OffsetCommit and ListOffsets took 30 times their length or more if they named one partition many times, and the commit saved every repeat.
- A Produce kept its whole buffer while it was validated, and an error for each refused batch until its one good batch was stored.
- Changes that wait for a coordinator's journal had no limit, and the short join of a static member has its whole roster saved. 900 of those took a node to 1 GiB.

**Fix.** A request is counted by the fields that were decoded, beside its length. A Produce counts too, except for the batches that the accumulator has, and those are copied if they would keep much else in memory. OffsetFetch copies only what it names, ListGroups copies no members, and large copies are made one at a time. No answer is made while evicted ones are still in memory. A partition that is named twice is committed or described once. A coordinator with 64 MiB of unsaved changes tells large commits, and joins to large groups, to try again.

**Test.** The case, which CI runs, and tests in `crates/kafka/src/groups/size_tests.rs` and `crates/kafka/src/response_budget.rs`.

**Cost.** Large answers about groups wait for each other, and for up to 10 s for each one whose shard hangs. ListGroups and DescribeGroups give `COORDINATOR_LOAD_IN_PROGRESS` after that time. If over 512 MiB of Produce requests are being validated at once, the largest lose their connections, with nothing stored. The effect on speed was not measured.
