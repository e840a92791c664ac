# Producers that wrote to very many partitions made every entry slow, and one pause started a loop of elections

**How it showed.** In `wide-producers-freeze-every-node`, 40 producers had each written to 10,000 partitions of a shard.

**Cause.** Only half of them fitted among the active ones. Each batch of a summarised producer unpacked its 10,000 windows, and had another producer's packed.

**Fix.** A summary is kept in chunks of 64 windows, and is read and changed in place. A producer that has more than one chunk is unpacked only if there is room for it.

**Tests.** `wide_producers_that_do_not_all_fit_are_served_without_being_unpacked_in_turn` and `a_summary_that_is_changed_in_place_holds_what_a_map_would`.

**Cost.** While such a producer stays summarised, its retries are told that they are stored but not where, although it has just written.
