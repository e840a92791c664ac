# ROUND of a double lost a cent

**Found by** the independent test of SQL on 2027-01-08. The case is `round-of-a-double-loses-a-cent`.

**How it showed.** `ROUND(amount, 2)` rounded 68 of the 1,000 amounts from 0.005 to 9.995 down. Flink, and a cast to a decimal, round all of them up.

**Cause.** It computed `round(value * 100) / 100`, and the double for 0.285 is just below that number.

**Fix.** It rounds the shortest decimal text of the double. Plans of the first version keep the former results for rows that they may have to retract.

**Test.** `a_double_is_rounded_as_its_decimal_text_is`.
