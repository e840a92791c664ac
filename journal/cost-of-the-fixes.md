# What the fixes since 41a63c04 cost

**Method.** `tagline bench billing --rate 2000000 --seconds 40 --warmup 20 --attribution 20s`, on one machine that ran nothing else. The two builds ran three times each, in turn. The figures are medians.

| Date | Build | p50 | p99 |
| --- | --- | --- | --- |
| 2027-01-09 | 41a63c04 | 13.7 ms | 24.3 ms |
| | The first fixes, shortly before 7c8386d2 | 13.7 ms | 23.7 ms |

Both used the same CPU time. Each bug's page says what its fix costs in other ways.
