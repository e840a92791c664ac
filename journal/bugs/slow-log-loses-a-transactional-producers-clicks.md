# A slow log loses a transactional producer's clicks

**Found by** a review of the Kafka door at release 0.6.0. With a grace of 5 s, 700 of 20,000 acknowledged clicks were charged.

**Cause.** Nothing saw that producer's backlog, since it waits in several kinds of request and on two connections.

**Fix and test.** They are those of [the cut-off tracker](cut-off-tracker-leaves-clicks-unbilled.md): the impressions are now kept, so nothing needs to see the backlog.
A transaction's batch that a node itself leaves unanswered or refuses now stops age, as a plain one does.
