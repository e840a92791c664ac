# One user could write under the producer ids that another would be given, whose records were then dropped as retries

**How it showed.** In `borrowed-producer-id-drops-records`, five records were acknowledged and not stored.

**Cause.** Ids can be guessed, and the table knew a producer by its id alone.

**Fix.** A serial has an owner, which is a hash of the user's name and the protocol. The node sets it, on both protocols. The table knows a producer by owner and id.
Ids are not checked against those that were given out, since a user who invents them can now harm only its own producers.

**Tests.** `one_owner_can_neither_use_the_ids_of_another_nor_take_its_room`, and the case.

**Cost.** A serial takes up to ten more bytes in the log. A producer that goes on under another user's login is a new one, so a retry across that change can be stored twice.
On a cluster without users, all Kafka clients are one owner.
