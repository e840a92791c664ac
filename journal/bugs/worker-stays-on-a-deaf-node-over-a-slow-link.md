# A worker stayed on a node that could not hear it, if their link was slow

**Found by** [a review of the log](../reviews/log-after-columns-and-threads.md#smaller-findings). It is N76.

**How it showed.** With round trips of over 270 ms and a link that is cut in one direction, a client kept its node for as long as that node's messages arrived.

**Cause.** A ping may stay unanswered for three times the client's patience, but its age stopped at 320 ticks, which is less than that.

**Fix.** The age now goes up to three times the longest patience.

**Cost.** A client also hangs up on a slow link that works, if a ping suddenly takes twelve times as long as the one before, or over 9.6 s.

**Test.** `nor_do_they_on_a_link_with_long_round_trips`, in `crates/log/src/client/keepalive.rs`, failed before the fix.
