//! A node's `/metrics`: its own disk, replicas and Kafka requests and, from the controller alone, the cluster.

use axum::extract::State;
use tagline_kafka::request_times;
use tagline_log::{NodeStatus, ReplicaStatus, Role, ShardId};
use tagline_metadata::status::{JobStatus, Role as Kind, ShardStatus, Status};
use tagline_metadata::{KeyPlacement, Latencies};
use tagline_monitor::{Distribution, Labels, Metrics};

use crate::principal::Principal;
use crate::{Problem, Shared, consumption};

pub async fn page(visitor: Principal, State(console): State<Shared>) -> Result<Metrics, Problem> {
    let (status, mut page) = (console.own_status().await?, Metrics::of_this_process());
    node(&mut page, &status);
    page.histogram(
        "kafka_request_seconds",
        "From the start of a request until its answer is ready, with any wait that it asked for",
        request_times().map(|(api, it)| {
            (
                vec![("api", api)],
                Distribution::of_times(&Latencies::BOUNDS_MS, &it.counts, it.sum_us),
            )
        }),
    );
    if status.replicas.iter().any(|it| it.shard == ShardId::CONTROL && it.role == Role::Leader) {
        let consumption = consumption::add_metrics(&mut page, &console, &visitor);
        let (status, ()) = tokio::join!(console.host.admin.status(), consumption);
        cluster(&mut page, &status);
    }
    Ok(page)
}

pub async fn timing(_: Principal) -> Metrics {
    Metrics::of_timing()
}

fn node(page: &mut Metrics, status: &NodeStatus) {
    let one = |value: u64| [(Labels::new(), value as f64)];
    page.gauge("disk_bytes", "What the node's files take", one(status.disk_bytes));
    page.gauge("disk_room_bytes", "What is left before it is full", one(status.room_bytes));
    page.gauge("disk_full", "1 while it has no room for producers", one(status.disk_full.into()));
    let is_sick = status.symptom.is_some();
    page.gauge(
        "sick",
        "1 while the node avoids leading, being worse than its peers",
        one(is_sick.into()),
    );
    page.counter("disk_written_bytes", "Bytes written", [(Labels::new(), status.written_bytes)]);

    let each = |of: fn(&ReplicaStatus) -> u64| {
        status.replicas.iter().map(move |it| (vec![("shard", it.shard.to_string())], of(it)))
    };
    let level = |of| each(of).map(|(labels, value)| (labels, value as f64));
    let is_whole = |it: &ReplicaStatus| {
        (matches!(it.role, Role::Leader | Role::Follower) && !it.is_disk_hung).into()
    };
    page.gauge("replica_leader", "1 if it leads", level(|it| (it.role == Role::Leader).into()));
    page.gauge("replica_in_sync", "0 while it is behind, or its disk hangs", level(is_whole));
    page.gauge("replica_term", "Rises with each election", level(|it| it.term));
    page.gauge("replica_applied_index", "The last Raft entry applied", level(|it| it.applied));
    let damaged = level(|it| it.damaged.saturating_sub(it.uncopied) as u64);
    page.gauge("replica_damaged_ranges", "Yet to be repaired", damaged);
    let doubts_clocks = level(|it| it.clock_skew.is_some().into());
    page.gauge("replica_clock_skewed", "1 while wrong clocks stop producers", doubts_clocks);
    let is_halted = level(|it| it.halt.is_some().into());
    page.gauge("replica_halted", "1 at an undecodable entry, or if its state is wrong", is_halted);
    page.counter("replica_mends", "Halts that peers have mended", each(|it| it.mends));
    let agreed = level(|it| it.agreed_index);
    page.gauge("replica_agreed_index", "The last entry at which most digests were its own", agreed);
    let differing = level(|it| it.differs_from.len() as u64);
    page.gauge(
        "replica_differing_peers",
        "With another digest, while none has a majority",
        differing,
    );
    page.counter("replica_records", "Records saved", each(|it| it.counters.records));
    page.counter("replica_slices", "Slices saved", each(|it| it.counters.slices));
    page.counter("replica_bytes", "Bytes in those slices", each(|it| it.counters.bytes));
    page.counter("replica_fences", "Writer instances started", each(|it| it.counters.fences));
    page.counter("replica_repeats", "Retries not stored again", each(|it| it.counters.repeats));
    let table = level(|it| it.producer_table_percent.into());
    page.gauge("replica_producer_table_percent", "At 100, new producers are refused", table);
    let refused = each(|it| it.counters.producers_refused);
    page.counter("replica_producers_refused", "Batches refused by a full table", refused);
    let unsettled = level(|it| it.unsettled_transactions as u64);
    page.gauge("replica_unsettled_transactions", "Those it coordinates, plus its slots", unsettled);
    let zombies = each(|it| it.counters.zombies_refused);
    page.counter("replica_zombies_refused", "Appends of replaced instances", zombies);
}

fn cluster(page: &mut Metrics, status: &Status) {
    let processes = status.nodes.iter().map(|it| {
        let role = if it.role == Kind::Log { "log" } else { "worker" };
        let labels = [("id", it.id.to_string()), ("role", role.into()), ("rack", it.rack.clone())];
        (labels.into(), f64::from(it.up))
    });
    page.gauge("process_up", "1 if the controller hears from it", processes);

    let shards = |of: fn(&ShardStatus) -> usize| {
        status.shards.iter().map(move |it| (vec![("shard", it.id.to_string())], of(it) as f64))
    };
    page.gauge("shard_has_leader", "1 if it has", shards(|it| it.leader.is_some().into()));
    page.gauge("shard_replicas_wanted", "Copies it should have", shards(|it| it.wanted.len()));
    page.gauge("shard_replicas_in_sync", "Copies that are whole", shards(|it| it.in_sync.len()));

    let jobs = |of: fn(&JobStatus) -> Option<f64>| {
        let running = status.jobs.iter().filter(|job| job.running);
        running.filter_map(move |job| Some((vec![("name", job.name.clone())], of(job)?)))
    };
    page.gauge("job_tasks", "Tasks of a running job", jobs(|it| Some(it.tasks as f64)));
    let running = jobs(|it| Some(it.tasks_running as f64));
    page.gauge("job_tasks_running", "Those that are processing input", running);
    let all_jobs = |of: fn(&JobStatus) -> f64| {
        status.jobs.iter().map(move |job| (vec![("name", job.name.clone())], of(job)))
    };
    page.gauge("job_lag_records", "Input yet to be processed", all_jobs(|it| it.lag as f64));
    page.gauge("job_stopped", "1 if it is not running", all_jobs(|it| f64::from(!it.running)));
    let stalled = jobs(|it| Some(it.tasks_stalled as f64));
    page.gauge("job_tasks_stalled", "Tasks with input waiting and no commit for 5 s", stalled);
    let unconfirmed = jobs(|it| Some(it.tasks_unconfirmed as f64));
    page.gauge("job_tasks_unconfirmed", "Tasks whose lag the log has not confirmed", unconfirmed);
    let waiting = jobs(|it| Some(it.waiting_ms as f64 / 1e3));
    page.gauge(
        "job_waiting_seconds",
        "The longest that input has waited without a commit",
        waiting,
    );
    // A job that waits for a partition's first event is as far behind as can be.
    let watermark =
        jobs(|it| it.held_by.as_ref().map(|_| it.watermark_ms.unwrap_or(0) as f64 / 1e3));
    page.gauge("job_watermark_seconds", "Event time, or 0 while there is none", watermark);
    let lead = jobs(|it| Some(it.watermark_lead_ms as f64 / 1e3));
    page.gauge("job_watermark_lead_seconds", "How far a watermark is ahead of the log", lead);
    let delay = jobs(|it| Some(it.watermark_delay_ms as f64 / 1e3));
    page.gauge("job_watermark_delay_seconds", "How far one partition holds windows back", delay);
    let forwarded = jobs(|it| {
        Some(it.inputs.iter().map(|it| it.placement).sum::<KeyPlacement>().forwarded_share())
    });
    page.gauge("job_forwarded_ratio", "The share of checked events that were misplaced", forwarded);
    let promised = jobs(|it| Some(it.reach?.promised_ms as f64 / 1e3));
    page.gauge("job_promised_seconds", "For how long state is to be held", promised);
    let held = jobs(|it| Some(it.reach?.held_ms as f64 / 1e3));
    page.gauge("job_held_seconds", "How far back no state has been dropped", held);
    let remembered = jobs(|it| Some(it.reach?.remembered_ms? as f64 / 1e3));
    page.gauge("job_remembered_seconds", "The same for what is kept for the horizon", remembered);
    let fitting = jobs(|it| Some(it.reach?.fitting_ms.map_or(f64::INFINITY, |it| it as f64 / 1e3)));
    page.gauge("job_fitting_seconds", "The longest hold that the disks have room for", fitting);
    let warnings = jobs(|it| Some(it.warnings.len() as f64));
    page.gauge("job_input_warnings", "Warnings in `status` about the job's input", warnings);
}
