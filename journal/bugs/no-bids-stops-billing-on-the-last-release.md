# `no-bids` stops billing on the workers of 0.6.0

**Found by** a test of the fixes to billing, before they were released. The case is [`no-bids-stops-billing-on-the-last-release`](../../tests/cases/no-bids-stops-billing-on-the-last-release).

**How it showed.** Under format 22, a job was started with `no-bids=true`. Each worker of 0.6.0 then failed with "the job has no parameter no-bids", and nothing was charged.

**Cause.** The parameter had no format gate.

**Fix.** Starts, upgrades and replacements refuse it until `upgrade finish`.

**Tests.** The case, and `there_is_a_way_back_until_the_finish_and_then_the_old_release_is_turned_away`.
