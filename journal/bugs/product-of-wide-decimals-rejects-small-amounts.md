# A product of wide decimals rejected small amounts

**Found by** the independent test of SQL on 2027-01-08. The case is `product-of-wide-decimals-rejects-small-amounts`.

**How it showed.** With two `DECIMAL(38, 18)` columns, `SUM(price * quantity)` gave 6 for 1,656.25. Every product above about 170 went to the rejects.

**Cause.** The product had to fit 128 bits before it was rounded to its type.

**Fix.** It is computed in 256 bits if it does not fit 128.

Correcting it in every running job would have been wrong. A job that rejected a row of a keyed table would then subtract that row when it changes, and its sum would be off for good, or its task would panic.
So plans have a second version. One of the first version keeps the former results where rows can be retracted, and gets the corrected ones everywhere else. Its statement still resumes it.

**Test.** `a_product_is_rounded_to_its_type_before_it_must_fit`, `a_product_is_what_multiplying_digit_by_digit_gives` and `an_old_job_computes_what_it_may_retract_as_it_always_has`.
