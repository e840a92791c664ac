# Once one producer with timestamps in the future was forgotten, older producers of its user were refused for good

**How it showed.** It was found by reading [the fix for forgotten retries](forgotten-producer-doubles.md), and has no script.

**Cause.** A shard refuses a producer that it may have forgotten, unless its timestamps are later than all that were forgotten. One wrong timestamp, such as one in
microseconds, raised that bound beyond reach. Every producer that was forgotten from then on had each batch fail until it was restarted.

**Fix.** A producer whose timestamps are later than the logged time is not forgotten. So the bound is in the past, and records with the present time pass it.
Such producers may keep a sixteenth of the table and 100,000 pairs, those furthest ahead first, so that they can neither fill it nor hold up a move.

**Test.** `a_few_producers_with_times_in_the_future_do_not_shut_out_those_that_were_forgotten`.

**Cost.** A sweep that forgets walks the summarised producers twice.

**What remains.** Beyond that share they are forgotten as before (`known_issue_many_producers_with_times_in_the_future_shut_out_those_that_were_forgotten`). Nothing is lost or doubled.
A producer whose small batch was merged with such a batch counts as being ahead too, even if it is another user's.
