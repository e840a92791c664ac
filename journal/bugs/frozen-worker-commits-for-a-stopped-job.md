# A frozen worker committed for a stopped job

**Who found it.** The independent test of suspected bugs on 2027-01-08 found it, with the case `frozen-worker-commits-for-a-stopped-job`.

**How it showed.** A worker that was frozen across `job stop` wrote 20 charges when it woke. None was doubled.

**Cause.** A stop only edited the catalog.

**Fix.** `job stop` fences each task's writer, with the stop's version of the catalog as its claim, before it confirms. That needs no new format, as closing the writers by policy would have.

**Test.** `once_a_stop_is_confirmed_the_log_refuses_every_earlier_claim`.

**Cost.** While a shard of one of its tasks has no leader, the job stops, but the command fails after 30 s.
