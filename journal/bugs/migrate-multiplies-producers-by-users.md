# A migration multiplied producers by users

**Who found it.** The independent test of upgrades on 2027-01-08 found it, with the case `migrate-multiplies-producers-by-users`.

**How it showed.** With 100 users and 4,000 past producers, the migrated table of producers was full. New producers were refused, and each node took 1 GiB.

**Cause.** The old formats did not record whose a producer was, so each user got a copy of all of them.

**Fix.** The copies may add 60,000 producers to a table. Those that wrote last are copied, and the rest are recorded as forgotten, for which a shard already has safe rules. One shared table would have kept all, but `migrate` writes format 18, which has none.

**Test.** `with_many_users_only_the_latest_producers_are_copied_and_the_rest_count_as_forgotten`.
