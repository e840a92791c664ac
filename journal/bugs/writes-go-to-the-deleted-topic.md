# Writes were acknowledged into a topic that had been deleted

**How it showed.** A topic was deleted and made again, and both were confirmed. A leader that had not yet heard of it stored new records in the old topic,
and acknowledged them. That took one link down in `writes-go-to-the-deleted-topic`, and no fault at all in `write-just-after-topic-is-made-again`.

**Cause.** A shard learned of a deletion only from its leader's next round of retention, which went by that node's copy of the catalog.

**Fix.** The controller has the topic's shards retire it before it confirms the deletion, or answers any later edit of that name
([the design](../catalog.md#the-shards-refuse-an-old-catalog)). A leader with an old catalog then gets a refusal, and the producer tries again.
A node that cannot reach the controller asks its peers for a newer catalog twice a second, so the new topic can be written while the link is still down.

**Tests.** `simulate retention`, whose checker finds a planted shard that ignores its policy, and
`nothing_is_said_of_a_name_while_a_shard_still_takes_writes_for_its_deleted_stream` in `controller/tests/controller/policies.rs`.

**Cost.** A deletion takes three commits in place of one. While one of the topic's shards has no leader, neither the deletion nor a new topic of that name is confirmed.
