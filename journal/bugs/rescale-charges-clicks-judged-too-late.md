# A rescale charged clicks that had been judged too late

**How it showed.** Billing got 100 clicks that were each 15 minutes after their impression, with an `attribution` of 10 minutes. The attribution was raised to 30 minutes, and none was charged, as the contract says.
The job was then rescaled to another partitioner, and all 100 were charged.

**Cause.** After state has moved, billing had each id's waiting clicks meet its impression. That is needed at the upgrade from version 1, which kept the two wherever producers had put them.
At a rescale they have met already, and the second meeting went by the new attribution.

**Fix.** `Movable::on_moved_from` tells a process where its state was. Billing has the two meet only if producers had placed them. This applies to version 2 as well.

**Tests.** `a_rescale_does_not_charge_clicks_that_were_too_late_under_an_earlier_attribution`, in `crates/billing/tests/remembering.rs`.
The test of [another bug](crash-while-state-moves-drops-charges-from-spend.md) had used this fault to get charges out of a move. It now gets them from the upgrade, in `crates/billing/src/moving/tests.rs`.
