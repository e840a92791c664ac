# A second newcomer hid a full spare

**Found by** a test of the fix for `healing-waits-for-a-full-spare`, on 2027-01-09. Its case is `second-newcomer-hides-a-full-spare`.

**How it showed.** Two of five replicas died, and healing waited for the first of their replacements, which was too small.

**Cause.** Only a shard's last replica counted as a newcomer.

**Fix.** Any replica of a moving shard gives way if a copy has stalled on its node.

**Test.** `a_full_spare_gives_way_although_its_shard_has_got_another_newcomer_since`.
