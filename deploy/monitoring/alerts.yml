# Prometheus's alert rules for Tagline. List this file under its rule_files. See docs/monitoring.md.
groups:
  - name: tagline
    rules:
      - alert: TaglineShardHasNoLeader
        expr: max by (shard) (tagline_replica_leader) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "The shard takes no appends. `tagline status` says what to do."
      - alert: TaglineReplicaHalted
        expr: tagline_replica_halted == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A replica cannot decode an entry, or its state is wrong, and no peer has mended it. `tagline status` says what to do."
      - alert: TaglineReplicasDiffer
        expr: tagline_replica_differing_peers > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Replicas differ in their state, and no majority shows which is right."
      - alert: TaglineNodeDegraded
        expr: tagline_sick == 1
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The node's disk or network is much worse than its peers', so it avoids leading. `tagline status` says which."
      - alert: TaglineDiskFull
        expr: tagline_disk_full == 1
        labels: { severity: page }
        annotations:
          summary: "The node has no room for producers. `tagline status` says whether they are refused."
      - alert: TaglineDiskFilling
        expr: predict_linear(tagline_disk_room_bytes[15m], 3600) < 0 and tagline_disk_room_bytes < tagline_disk_bytes
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "The disk is over half full, and at this rate producers will be refused within an hour."
      - alert: TaglineStateWillNotFit
        expr: tagline_job_fitting_seconds < tagline_job_promised_seconds
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The state that the job holds for its `grace` will fill the disks. `tagline status` names a `grace` that fits."
      - alert: TaglineClocksWrong
        expr: tagline_replica_clock_skewed == 1
        labels: { severity: page }
        annotations:
          summary: "Producers are refused until the clocks are right."
      - alert: TaglineJobStalled
        expr: tagline_job_tasks_stalled > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Input waits and nothing is committed. `tagline status` names the task and its worker."
      - alert: TaglineTasksNotRunning
        expr: tagline_job_tasks_running < tagline_job_tasks
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A task keeps failing, or has no worker. `tagline job show` has its error."
      - alert: TaglineJobStopped
        expr: tagline_job_stopped == 1 and delta(tagline_job_lag_records[15m]) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "A job or a sink is stopped, and its input grows and cannot be trimmed. Resume it or remove it."
      - alert: TaglineWatermarkOld
        expr: time() - tagline_job_watermark_seconds > 300
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Windows are not closing. `tagline job show` names the partition."
      - alert: TaglineInputRejected
        expr: sum by (name, stream) (rate(tagline_task_rejects_total[5m])) > 0.01 * sum by (name, stream) (rate(tagline_task_events_total[5m]))
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "Over about 1% of a stream is rejected. `tagline status` quotes the last error."
      - alert: TaglineJobFallingBehind
        expr: tagline_job_lag_records > 1e6 and deriv(tagline_job_lag_records[5m]) > 0 and tagline_job_stopped == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "The job is falling behind, and its input cannot be trimmed."
      - alert: TaglineReplicasMissing
        expr: tagline_shard_replicas_in_sync < tagline_shard_replicas_wanted
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "One more failure may stop the shard."
      - alert: TaglineEventsLate
        expr: increase(tagline_task_late_events_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Events come later than the job's `grace`, so some may miss their partners."
      - alert: TaglineWatermarkAhead
        expr: tagline_job_watermark_lead_seconds > 60
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A producer's heartbeats are ahead of the log's time."
      - alert: TaglineWatermarkHeldBack
        expr: tagline_job_watermark_delay_seconds > 120
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "One partition holds all windows back. `tagline status` names it."
      - alert: TaglineProducerTableFilling
        expr: tagline_replica_producer_table_percent >= 80
        labels: { severity: ticket }
        annotations:
          summary: "Very many short-lived idempotent producers have written to the shard. At 100, new ones are told to retry, and `tagline_replica_producers_refused_total` rises."
      - alert: TaglineLinkDown
        expr: tagline_relayed_connections > 0
        for: 1m
        labels: { severity: ticket }
        annotations:
          summary: "A link between two machines is down. Work goes on through this node."
      - alert: TaglineClientsEvicted
        expr: increase(tagline_connections_evicted_total[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "Clients leak connections or stall in the middle of requests, or the limit on open files is too low."
      - alert: TaglineReplicaDamaged
        expr: tagline_replica_damaged_ranges > 0
        labels: { severity: ticket }
        annotations:
          summary: "A disk returned bad data, or lacks records that it should have. It is being repaired, but replace it."
      - alert: TaglineReplicaRepaired
        expr: increase(tagline_replica_mends_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A replica had halted, and was mended from its peers. Suspect the machine's memory."
      - alert: TaglineLeadersChanging
        expr: delta(tagline_replica_term[15m]) > 5
        labels: { severity: ticket }
        annotations:
          summary: "Leaders keep changing: a sick disk, network or machine."
      - alert: TaglineOutputsLate
        expr: histogram_quantile(0.99, sum by (name, le) (rate(tagline_task_latency_seconds_bucket[5m]))) > 0.1
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Outputs, and so cutoffs, come late."
      - alert: TaglineGroupFallingBehind
        expr: max by (group, stream) (tagline_group_lag_records) > 1e5 and max by (group, stream) (deriv(tagline_group_lag_records[5m])) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A consumer group is slower than its stream, or has stopped. Retention does not wait for it."
      - alert: TaglineProducesSlow
        expr: histogram_quantile(0.99, sum by (instance, le) (rate(tagline_kafka_request_seconds_bucket{api="Produce"}[5m]))) > 0.5
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "Producers wait long for this node. It is overloaded, or a disk or a link is slow."
