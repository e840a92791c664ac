# Reviews

Each review was made by a model that had not written the code under review. A review names tests as they were then, and the [bug's page](../bugs/README.md) has the present names.

## The promises as a whole

- [All the cases, on the last build](all-cases.md)
- [The promises, after batches, columns, push-back and rescaling](promises-after-the-redesigns.md)
- [The promises, with SQL, sinks and operations under faults](promises-with-sql-and-sinks.md)
- [The last check of the bug round](last-check-of-the-bug-round.md)
- [All the cases, and what users of 0.5.0 have, on a build with format 22](all-cases-for-format-22.md)

## Billing and the stream engine

- [A model's review of the answers, after the engine and the produce path were rewritten for speed](answers-after-the-engine-rewrite.md)
- [Billing by age, checked against its contract](billing-by-age.md)
- [A model's review of changes to a running job, replays and lookups](changes-replays-and-lookups.md)
- [An independent review of the limit on timers behind an event that waits for its state](deferred-timers.md)
- [An independent review of the fixes in the stream engine, billing and the commands](engine.md)
- [An independent review of the later fixes in the stream engine and billing, against what the guide had promised](jobs-against-the-guide.md)
- [An independent review of the fixes for late events, the end of time, a huge attribution and a second gap in the catalog](late-events.md)
- [An independent review of the stream engine and billing under arbitrary schedules, and of the controller's snapshot](schedules.md)
- [An independent review of serial shuffles, the stamps of rows, and the restart for repeating timers](serial-shuffles.md)
- [An independent review of the fixes for lost workers, removed nodes and undone plans](workers.md)
- [Staged indexes and the order of refunds, each beside an older feature](staged-indexes-and-refund-order.md)

## SQL, sinks, schemas and transactions

- [Archives, schemas and transactions, each beside an older feature](archives-schemas-and-transactions.md)
- [Compaction, Kafka's administrative calls, and the Postgres sink](compaction-and-sinks.md)
- [A model's review of SQL](sql.md)
- [A model's review of SQL's faster operators, lookup joins and idle timeouts](sql-order-and-lookups.md)
- [Transactions in four rounds, and SQL's expiry, amid operations](four-rounds-and-expiry-amid-operations.md)

## The Kafka broker

- [Review: checked commits, and batches under a new epoch](checked-commits-and-renumbering.md)
- [Review: committed offsets keep their epoch](committed-epochs.md)
- [An independent review of the fixes for consumers that run through a restore](consumers-after-a-restore.md)
- [Review of five fixes, among them expired offsets and regrouped retries](expired-offsets-and-regrouped-retries.md)
- [An independent review of the checksums for Java's batches](java-epochs.md)
- [An independent review of the fixes for Kafka's producers and consumers](kafka-producers-and-consumers.md)
- [An independent review of the fixes for idempotent producers and old catalogs](producers-and-catalog.md)
- [A review of idempotent producers against deletion, moves and forgetting](producers-and-deletion.md)
- [A review of Java's retries under a new epoch, and of the shares of the producer table](renumbering-and-the-producer-table.md)
- [An independent review of the check for retired topics, and of three other fixes](retired-topics-and-three-fixes.md)
- [A review of rising epochs, and of the wait at a restart](rising-epochs-and-the-next-second.md)

## Replication, moves and retention

- [An independent review of the check for deletions, and of trims that are put off](deletion-checks-and-deferred-trims.md)
- [A review of deletions and retention against moves, jobs and groups](deletions-moves-and-groups.md)
- [An independent review of a successor's first trim, and of the short wait for silent peers](first-trims-and-silent-peers.md)
- [An independent review of the handover in pieces](handover-in-pieces.md)
- [A review of large numbers, forced skips, lost writes, slow links and large stores](large-numbers-and-slow-links.md)
- [A model's review of the log, after columns, helper threads and upgrades](log-after-columns-and-threads.md)
- [The commit path, relays, and the fault tests that changed with them](log-and-relays.md)
- [Review of eight fixes to the log and the Kafka door](log-fixes.md)
- [An independent review of lost records, sick nodes and memory under overload](lost-records-and-sick-nodes.md)
- [An independent review of joint consensus, new shards and the saved catalog](quorums.md)
- [Remaining doubts about the log and Kafka's API](remaining-doubts-about-the-log.md)
- [A review of the fixes for slow copies, the wrap of sequence numbers, and `shard skip`](slow-copies-wraps-and-skips.md)
- [Review: undecodable records, new expected failures, and five limits](undecodable-records.md)

## Lost disks, restores and recoveries

- [Disk identity and recovery](disk-identity-and-recovery.md)
- [Review of `225d9d1`: founders on folders that may have lost anything](doubtful-founders.md)
- [Review of drains and removals against vouching, and of seven small fixes](drains-and-vouches.md)
- [A review of emptied voters, Java's second filter and librdkafka's claimed release](emptied-voters-and-two-small-repairs.md)
- [An independent review of the fixes for histories and restores](histories-and-restores.md)
- [An independent review of the fixes for twin processes and empty disks](identity.md)
- [Review of what an operator is advised to do, other than to vouch](overrides.md)
- [An independent review of the fixes for rewinds, rollbacks and foreign folders](rewinds-and-rollbacks.md)
- [Review of `a61cbcd`: spare nodes on empty folders, and young shards on wiped nodes](spares-on-empty-folders.md)
- [Review of three fixes to vouching](vouches.md)

## Full and hung disks

- [An independent review of two fixes: early trims of a loss, and manifests on a nearly full store](early-trims.md)
- [An independent review of the fixes for full disks, and of some late fixes](full-disks.md)
- [Review of three fixes beside hung or full disks, and of the audit of `simulate room`](hung-and-full-disks.md)
- [Review of the fix for a one-way cut beside a full follower (`d0aa52d`)](one-way-cuts.md)
- [An independent review of the reserve on every node, and of deferred copies](reserves-and-deferred-copies.md)

## Clocks

- [An independent review of a fix: gaps in which a leader did not run age no record](clock-gaps.md)
- [An independent review of the fixes for clocks, security, deployment and resuming a job](clocks-and-security.md)
- [Review of pauses in a shard's clock, and of two changes to tests](pauses-and-acceptances.md)
- [A review of the question after a leap, and of names that are used again](quiet-leaps-and-reused-names.md)

## Security and limits

- [An independent review of the budgets for groups, requests and subscribers, and of the rights for new requests](budgets-and-rights.md)
- [An independent review of the limits on offsets, answers and subscriptions](limits.md)

## Changed tests

- [An independent review of changed tests, and of three small fixes](changed-tests.md)
- [An independent review of the tests that changed with format 19](changed-tests-for-format-19.md)
- [Fault tests that were changed for rescaling, io_uring and this release](changed-tests-for-rescaling.md)
- [Review of a replaced test and four expected failures](last-tests.md)
- [The tests that now excuse librdkafka's deadlock](librdkafka-deadlock-in-tests.md)
- [An independent review of tests that were loosened or changed](loosened-tests.md)
- [The tests and checkers that changed with format 22](changed-tests-for-format-22.md)

## Several areas

- [An independent review of the last six fixes](last-fixes.md)
- [The last fixes, reviewed](last-fixes-for-format-19.md)
- [A review of the last repairs](last-repairs.md)
- [An independent review of late changes to restores, cut-off workers, groups and stalled tasks](late-changes.md)
- [An independent review of what the other reviews changed](second-look.md)
- [Review: what the names of `node` and `store` tell a newcomer](names.md)
- [New write paths, copies and a followed registry, each beside an older feature](write-paths-and-a-followed-registry.md)
- [Tests of the first fixes for format 23](first-fixes-for-format-23.md)
