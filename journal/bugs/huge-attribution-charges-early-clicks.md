# With an attribution of hundreds of millions of years, billing charged clicks that came before their impression

**How it showed.** The [model of the contract](../reviews/schedules.md) disagreed with the job in the seeds whose attribution was close to the greatest time. An operator could give such a value to mean "for ever".

**Cause.** The join keeps only an impression's expiry, and works out its `ts` from that. The sum saturated, so every impression seemed to date from about 1970.

**Fix.** The join takes at most half of the greatest time as its attribution, which is 146 million years. No two events that pass rule 7 are further apart.

**Test.** `no_attribution_is_so_long_that_a_click_before_its_impression_is_charged`, in `crates/billing/tests/model`. There is no outside case.

**Cost.** None.
