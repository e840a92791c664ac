# A move of state lost an impression whose fingerprint collided

**Who found it.** `any_chain_of_changes_is_billed_by_the_contract` found it at seed 2, on 2027-01-09.

**How it showed.** A punctual click was `no_impression` after a change of partitioner. The test's fingerprints have 7 bits and real ones have 32, so this was very rare on a cluster.

**Cause.** A move resets the floor, which brings back expired entries whose blocks are still there. A key that had taken such an entry's fingerprint meanwhile had not marked it as colliding. Removing the old entry then led the fingerprint to a block without the new key.

**Fix.** In a store with a floor, an entry that is old enough to have come back is always written as if it collided.

**Test.** `an_entry_that_a_reset_floor_brings_back_takes_no_colliding_key_with_it_when_it_goes`.
