# After an upgrade from 0.6.0, impressions within the horizon are refused

**Found by** a test of the fixes to billing, before they were released. The case is [`upgrade-refuses-impressions-within-the-horizon`](../../tests/cases/upgrade-refuses-impressions-within-the-horizon).

**How it showed.** A worker of 0.6.0 was replaced. Ten new pairs, 46 to 55 s old under a horizon of 60 s, all ended as `expired`.

**Cause.** The floor that refuses was the stored floor plus [a margin](later-copy-of-a-forgotten-impression-is-charged-again.md), but 0.6.0 had stored its floor without one.

**Fix.** Nothing is added to a stored floor. From format 23 on, the floor that refuses is stored too. Under format 22 there is no margin, as in 0.6.0.

**Tests.** The case, which alone has a floor of the real release, and `format_22_has_no_margin_below_the_floor_and_none_is_added_to_its_floor_later`.

**Cost.** Later copies are guarded against only after `upgrade finish`.
