# A quotient of a sum rejected small amounts

**Found by** a search of other systems' public bug reports. The case is `quotient-of-a-sum-rejects-small-amounts`.

**How it showed.** `SUM(cost) + 0.30 / SUM(cost)` rejected every total from 100 up, which deleted that key's row. Comparisons, `CASE`, `COALESCE`, `GREATEST` and `UNION` did likewise.

**Cause.** Where two decimals had over 38 digits in all, both were cast to the greater scale, which left two digits before the point. [The fix for products](product-of-wide-decimals-rejects-small-amounts.md) had not covered that.

**Fix.** A common type drops places instead. Sums and remainders are computed in 256 bits, and comparisons are exact. [Old jobs](../sql-plans-of-earlier-releases.md) are corrected unless their state depends on the fault.

**Test.** `decimals_whose_digits_are_more_than_38_in_all_lose_places_and_no_row` and `a_job_of_format_21_is_resumed_and_corrected_unless_its_state_depends_on_a_fault`.
