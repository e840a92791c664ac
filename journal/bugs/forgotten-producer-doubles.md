# The retry of a forgotten producer was stored twice

**How it showed.** In `forgotten-producer-doubles`, a producer was cut off for 16 minutes before it had its answer. The table was 3% full.

**Cause.** The table forgot idle producers although it had room, and then took whatever they sent as new.

**Fix.** It [forgets only when it must](first-batch-acknowledged-and-lost.md). Answering `UNKNOWN_PRODUCER_ID` after that would not be enough, because
Java and franz-go then send the same records under a new epoch. So the table keeps two bounds for each user: the highest id that it has forgotten, and
the latest timestamp in any batch of those. A retry has the timestamps of its original. A batch within both bounds is therefore refused with `MayBeStored`,
under any epoch and at any sequence, and clients get `UNKNOWN_SERVER_ERROR`, which none of them retries. A producer that the table has known without a
break is exempt. The bounds go along with a move. A node gives up its block of ids after a minute, so a new producer's id is above the bound.

**Tests.** `the_retry_of_a_forgotten_producer_is_not_stored_under_any_epoch_nor_on_another_shard` and its neighbours, `simulate producers`, and the scene
`retry` of `three-clients-outlive-their-numbering`.

**Cost.** Such a retry fails although it was stored. A producer that is older than a forgotten one, is not in the table, and sends records with timestamps
within the bound is refused until it is restarted. Timestamps from the future [would raise the bound](future-timestamps-shut-producers-out.md) for the other producers of the same user.
