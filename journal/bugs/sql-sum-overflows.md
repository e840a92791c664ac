# An overflowing SUM stopped its job

**Found by** [a model's review of SQL](../reviews/sql.md).

**How it showed.** A `SUM` beyond 128 bits or the largest double made its task panic again and again. An `AVG` of integers was rejected if their sum outgrew `BIGINT`.

**Cause.** The accumulator had no room for such a sum, and the average cast its sum before dividing.

**Fix.** A sum that overflows goes on in a wider form. Its row is rejected while it does not fit, and comes back once it does. Rejecting the input row instead would have made the result depend on the order of rows.
The first attempt gave the accumulator two more variants. A trial upgrade from 41a63c04 then showed that no old aggregate would start, since its state's type had changed. So the wider forms are stored in an existing variant.
An average of integers divides the sum in 128 bits.

**Test.** `a_sum_is_rejected_only_while_it_does_not_fit` and `an_average_of_integers_fits_although_their_sum_does_not`.
