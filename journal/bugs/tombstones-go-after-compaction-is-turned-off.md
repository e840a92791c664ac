# Tombstones expired after compaction was turned off

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `tombstones-go-after-compaction-is-turned-off`.

**How it showed.** All 50 tombstones went after `cleanup.policy` had been changed to `delete`.

**Cause.** The cleaner's plan made tombstones due without asking whether the stream was still compacted.

**Fix.** It asks.

**Test.** `tombstones_stay_once_compaction_is_turned_off`.
