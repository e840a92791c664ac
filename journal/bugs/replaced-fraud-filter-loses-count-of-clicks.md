# The example's fraud filter stopped `spend`, and lost count when it was replaced

Fixed in the example. A review that followed the manual as a new user found it. The cases are [`fraud-filter-stops-spend`](../../tests/cases/fraud-filter-stops-spend) and [`replaced-fraud-filter-loses-count-of-clicks`](../../tests/cases/replaced-fraud-filter-loses-count-of-clicks).

The filter had no column for heartbeats, so billing never got one. It was also two jobs that each judged the clicks, and `--replace` cuts each job at offsets of its own. About 260 of 2,350 clicks fell between the two cuts, and were neither passed on nor counted.

One job now writes its verdicts to a stream, heartbeats included, and two jobs that never change read that. It costs one more commit for each click, and a second copy of the clicks. Cutting all jobs of a script at the same offsets would cure every such script, and was not tried.

A test of this fix found that the new streams had the default of four partitions, so a wider `clicks` had silent ones ([`fraud-filter-starves-billings-partitions`](../../tests/cases/fraud-filter-starves-billings-partitions)). The job that writes `clicks` now starts first, and gives them its width.
