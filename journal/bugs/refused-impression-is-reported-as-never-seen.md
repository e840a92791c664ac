# A refused impression is reported as never seen

**Found by** a review of billing and its engine at release 0.6.0. Its case is `refused-impression-is-reported-as-never-seen`.

**How it showed.** Under `grace=auto` and a `horizon` of 10 minutes, ten of ten clicks behind refused impressions had the cause `not_seen`, and `job explain` said that nothing had been dropped.

**Cause.** Impressions are refused by the floor of the charges. The cause and the explanation went only by the floor of the impressions, which stays empty for a day.

**Fix.** Both use `Join::dropped_through`, which covers what is dropped and what is refused.

**Test.** `a_click_whose_impression_was_refused_for_an_archived_one_has_expired`.
