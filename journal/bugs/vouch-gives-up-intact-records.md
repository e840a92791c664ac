# A vouch could give up records that replicas still had

**How it showed.** In a test, all three replicas had the same wide range in doubt, as after the loss of an index page, and each had really lost two records of sixty. Only one record was lost everywhere, but a vouch gave up all sixty.

**Cause.** A damaged range is only a bound on what was lost. A replica served nothing from it, and told its peers that it lacked all of it.

**Fix.** Before a replica says that it lacks a range, or counts it as lost, it reads what its store has there. It replaces the range with the parts that are really missing, which dense offsets show, and serves the rest (`node/src/replica/repair/unrepairable.rs`).
That happens only when a peer lacks the range too, or there is no peer, so an ordinary repair is as before.

**Test.** `records_that_some_replica_has_are_not_given_up_although_all_doubt_them` in `server/tests/cluster/lost_records.rs`.

**Cost, and what remains.** Such a range is read once. The stamps at either end of it stay in doubt even if no record had them, so a vouch may give up a range that held nothing.
