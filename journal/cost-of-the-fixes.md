# What the fixes since 41a63c04 cost

**Method.** `tagline bench billing --rate 2000000 --seconds 40 --warmup 20 --attribution 20s`, on one machine that ran nothing else. The two builds ran three times each, in turn. The figures are medians.

| Date | Build | p50 | p99 |
| --- | --- | --- | --- |
| 2027-01-09 | 41a63c04 | 13.7 ms | 24.3 ms |
| | The first fixes, shortly before 7c8386d2 | 13.7 ms | 23.7 ms |
| 2027-01-09, later | 41a63c04 | 14.9 ms | 89.6 ms |
| | c6d0ce7e | 14.6 ms | 105.0 ms |

The later runs were noisy. Their p99 ranged from 23 to 141 ms for the release and from 23 to 155 ms with the fixes, so they show no difference. The fixes took 1.4% more CPU time, which is within the release's range.
In the earlier runs, both used the same CPU time. Each bug's page says what its fix costs in other ways.
