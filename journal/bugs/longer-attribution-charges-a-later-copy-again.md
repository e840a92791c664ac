# After a longer `attribution`, a later copy of an impression is charged again

**Found by** a test of the fixes to billing. The case is [`longer-attribution-charges-a-later-copy-again`](../../tests/cases/longer-attribution-charges-a-later-copy-again).

**How it showed.** An attribution of 2 s was raised to 15 s. Beyond the horizon, an impression came again with a `ts` that was 8 s later, and its click was charged twice. Release 0.6.0 does the same.

**Cause.** [The margin](later-copy-of-a-forgotten-impression-is-charged-again.md) by which charges are kept followed the job's first attribution. It could not change, since the floor that refuses was worked out from it.

**Fix.** That floor is now stored among the offers (`state/src/floor.rs`), and moves pass it on. The margin follows the greater of the first and the present attribution.

**Tests.** The case, `nor_is_it_if_the_attribution_has_been_lengthened` and `rescales_keep_the_floor_that_refuses_where_it_is`.

**What is left.** A charge that was dropped while the attribution was shorter had only the margin of that time (KI-147).
