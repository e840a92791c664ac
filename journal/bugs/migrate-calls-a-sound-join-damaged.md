# A migration called a sound join damaged

**Who found it.** The independent test of upgrades on 2027-01-08 found it, with the case `migrate-calls-a-sound-join-damaged`.

**How it showed.** An unchanged interval join of `(Packed, Time)` events was refused as damaged, which blocked the whole migration.

**Cause.** A join's events have gained a stamp since format 15. The migration found that out by comparing descriptions of types, and took any type that it could not see into for unchanged.

**Fix.** A join names its stores in the graph, with a function that reads one event by the job's own code. Their values always get the stamp.

**Test.** `an_event_of_a_join_gets_its_stamp_though_the_old_release_could_not_describe_its_type`.
