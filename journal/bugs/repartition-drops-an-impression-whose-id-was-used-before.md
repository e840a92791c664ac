# An id that is used again loses one of its impressions

**Found by** a review of billing and its engine at release 0.6.0. Its case is `repartition-drops-an-impression-whose-id-was-used-before`.

**How it showed.** 2,000 ids were used again after 68 minutes, around a change of the partitioner. None of the new ads was charged.

**Cause.** The index has one impression for each id, and the archive may have several. Outcomes depended on which of the two had an impression:

- A move put all into the index, where an old charged one replaced a new one, and then hid later ones for another hour.
- A click did not search the archive if the index had its id with another time.
- A late charge put its impression back into the index, with the same effects as a move.
- A repeat was ignored for as long as the first happened to stay in the index, and a charge or a move made that longer.

**Fix.** `billing/src/join/find.rs` decides by an impression's age, and not by its place. A charge and a move keep that age. An old impression gives up its place in the index to a repeat, and goes to the archive's inbox, as moved and late-charged ones do.
An id that has had 32 impressions go that way within minutes keeps its first until they are in a segment. Before format 23 there is no inbox, so the index keeps the later of two.

**Test.** `billing/tests/model/moves.rs`, and `a_click_finds_an_archived_impression_although_the_index_has_another_with_its_id`.

**Cost.** An old click whose id is in the index with another time now reads pages of the archive.
