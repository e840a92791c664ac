# A loading coordinator killed consumers

**Found by** the independent test of Kafka clients on 2027-01-08. Its case is `loading-coordinator-kills-a-java-consumer`.

**How it showed.** Java's `poll` threw "Unexpected error from SyncGroup". In `restart-kills-aiokafka-consumers`, up to 6 of 40 consumers died at a heartbeat.

**Cause.** Every API gave `COORDINATOR_LOAD_IN_PROGRESS` while the coordinator loaded. Kafka never sends that for these two, so clients do not expect it.

**Fix.** As in Kafka, a heartbeat then gets no error, and SyncGroup gets `REBALANCE_IN_PROGRESS`. Commits are still judged by the loaded coordinator.

**Test.** `a_loading_coordinator_answers_heartbeats_and_syncs_as_kafka_does`.
