# A copy of a forgotten impression with a later `ts` is charged again

**Found by** reading, in a review of the first fixes for format 23.

**How it showed.** With a horizon of two minutes, a pair was charged. Three minutes later the impression came again with a `ts` that was 1 ms later, and the very same click was charged a second time.

**Cause.** A remembered charge counts for any impression within `attribution + skew` of it. A forgotten one refused only impressions at or below its own `ts`.

**Fix.** The floor that refuses impressions is where it was, but the charges are dropped only up to `attribution + skew` below it (`billing/src/join/novelty.rs`). So a copy is either recognised or refused.
Both floors are stored, from format 23 on. At first only the lower one was, which [lost charges](upgrade-refuses-impressions-within-the-horizon.md) and [missed a longer attribution](longer-attribution-charges-a-later-copy-again.md).

**What was rejected.** To refuse all impressions within that distance above the floor needs no more state. But it loses clicks that rule 6 promises to charge.

**Test.** `a_click_is_not_charged_again_to_a_copy_of_its_forgotten_impression_that_has_a_later_ts`.

**Cost.** Charges take disk space for `attribution + skew` longer, which is a thousandth more by default. A partition's last charges stay until a later one has passed the horizon.
A floor that `when-full=shorten` raised refuses old impressions for `attribution + skew` further than before.

**What is left.** Such a copy can still be charged if its first charge was made by version 2, which remembered none, or was dropped under format 22 or a shorter attribution. It also can if `when-full=shorten` has dropped the charge and no later impression.
To refuse it then would be to refuse all new impressions for ten minutes.
