# Moved clicks outstay a shortened grace

**Found by** a review of billing and its engine at release 0.6.0. Its case is `moved-clicks-outstay-a-shortened-grace`.

**How it showed.** After a change of the partitioner under `auto`, and then `grace=1s`, only 225 of 500 `no_impression` rows had come after 50 s.

**Cause.** A moved click takes along the birth of the last older impression. A day's grace rounds that up by as much as 84 s, which an upgrade cannot undo once it is the click's own birth.

**Fix.** `AgedTimers::birth_to_move` gives no birth after the present.

**Test.** `moved_clicks_keep_to_a_grace_that_is_then_shortened`.
