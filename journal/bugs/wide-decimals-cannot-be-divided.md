# Wide decimals could not be divided

**Found by** reading the code. The case is `wide-decimals-cannot-be-divided`.

**How it showed.** 5×10³⁷ / 7×10³⁷ was rejected as having over 38 digits.

**Cause.** Long division by hand overflowed 128 bits once a remainder was over 3.4×10³⁷.

**Fix.** Products and quotients use `ethnum`'s integers of 256 bits. An old job that retracts such quotients still rejects the same ones.

**Test.** `a_quotient_that_fits_is_found_although_the_shifted_dividend_does_not`.
