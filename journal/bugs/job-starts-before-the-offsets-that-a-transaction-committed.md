# A job started before the offsets that a transaction had committed

**Found by** a test of the operator's tools.

**How it showed.** A SQL job with `group-offsets` copied 1 to 7 of 20 orders that the exactly-once program before it had copied too, in 12 of 12 handovers.

**Cause.** The statement read the group's log, in which a transaction's offsets stay pending for up to a second after its commit.

**Fix.** The survey of groups names the pending transactions. The statement waits until those that it first saw have been settled, and is refused if one is still open after ten seconds.

**Tests.** The case, and `a_survey_names_the_transactions_whose_offsets_it_lacks`.
