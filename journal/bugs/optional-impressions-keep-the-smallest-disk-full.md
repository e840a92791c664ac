# Impressions beyond the grace keep the smallest disk full

**Found by** a test of two fixes of billing. The case is [`optional-impressions-keep-the-smallest-disk-full`](../../tests/cases/optional-impressions-keep-the-smallest-disk-full).

**How it showed.** With quotas of 250, 900 and 900 MiB, the small node was full after 30 s and fell out of sync, and `tagline wait` failed. Nothing was lost.

**Cause.** Billing [keeps impressions beyond an explicit grace](cut-off-tracker-leaves-clicks-unbilled.md) until a notice of a shortage comes, and [none came while a majority had room](one-full-disk-makes-billing-forget-its-charges.md).

**Fix.** From format 23 on, there is a milder notice for when a majority has room and the log has all but filled another voter's disk. Billing gives up only the impressions beyond its promise for that, and keeps its charges and waiting clicks. Other jobs are not called.
A disk of which other programs have taken over a quarter since the node started causes no such notice, since no number of impressions might be enough for it.

**Tests.** The case, and `one_nearly_full_replica_costs_only_the_impressions_beyond_the_grace`.

**Cost.** Each message between nodes has one more byte. The smallest disk now bounds how late a click may be, also while another stream is what fills it.
