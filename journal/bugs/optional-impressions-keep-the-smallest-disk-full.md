# Impressions beyond the grace keep the smallest disk full

Open. A test of two fixes of billing found it. The case is [`optional-impressions-keep-the-smallest-disk-full`](../../tests/cases/optional-impressions-keep-the-smallest-disk-full).

With quotas of 250, 900 and 900 MiB, the small node was full after 30 s and fell out of sync. `tagline wait` failed, and `status` said that producers were refused, which was not so. Nothing was lost.

Billing now [keeps impressions beyond an explicit grace](cut-off-tracker-leaves-clicks-unbilled.md) until a notice of a shortage comes, and [none comes while a majority has room](one-full-disk-makes-billing-forget-its-charges.md).
Both fixes stay, since the bugs that they cure lost clicks and charges. The lead is a milder notice when any voter is nearly full, for which billing gives up only those impressions. It has not been tried.
