//! Chains of rescales, repartitionings and changes of parameters, with quiet spells, old input that is sent again,
//! and crashes after any marker.
//!
//! New events are punctual and every partition gets the same heartbeats, so the model needs only one partition.

use tagline_stream::RescaleSpec;

use super::*;
use crate::placement::{START, heartbeats, partitioned_by, send};

const LIMITS: Limits = Limits { attribution: 20_000, grace: 10_000, skew: 1_000, lateness: 5_000 };
const MODELLED: [(&str, u32); 3] = [("bids", 1), ("impressions", 1), ("clicks", 1)];

struct Chain {
    rng: SmallRng,
    cluster: Scheduler,
    model: Model,
    outputs: Outputs,
    now: i64,
    impressions: Vec<Value>,
    clicks: u32,
}

impl Chain {
    fn send(&mut self, stream: &'static str, event: &Value) {
        let job = self.cluster.job();
        let partition = self.rng.random_range(0..job.partitions(stream));
        job.set_log_time(self.now);
        send(job, stream, partition, event);
        self.model.add(stream, 0, event, self.now);
        self.cluster.run(self.rng.random_range(0..200));
    }

    fn click(&mut self, id: &Value, ts: &Value) {
        self.clicks += 1;
        self.send(
            "clicks",
            &json!({"click_id": self.clicks.to_string(), "impression_id": id, "ts": ts}),
        );
    }

    /// Each impression gets one click, which may come before it. Some other clicks have none.
    fn send_new(&mut self, mut meanwhile: impl FnMut(&mut Self)) {
        let first = self.impressions.len();
        self.impressions.extend((first..first + 40).map(|it| {
            let (id, advertiser) = (it.to_string(), (it % 7).to_string());
            json!({"impression_id": id, "advertiser": advertiser, "cpc": it, "ts": self.now})
        }));
        for half in 0..2 {
            for number in first..first + 40 {
                let shown = self.impressions[number].clone();
                match number % 2 == half {
                    true => self.send("impressions", &shown),
                    false => self.click(&shown["impression_id"], &shown["ts"]),
                }
            }
            self.click(&json!(format!("none-{}", self.clicks)), &json!(self.now));
            if half == 0 {
                meanwhile(self);
            }
        }
    }

    fn send_again(&mut self) {
        for shown in self.impressions.clone() {
            if self.rng.random_ratio(1, 3) {
                self.send("impressions", &shown);
                self.click(&shown["impression_id"], &shown["ts"]);
            }
        }
    }

    fn change(&mut self) {
        let (rng, job) = (&mut self.rng, self.cluster.job());
        let tasks = Some(rng.random_range(2..=9));
        let wider = Some(job.partitions("clicks") + rng.random_range(1..=3));
        let other = partitioned_by(pick(rng, &Partitioner::ALL));
        let spec = match rng.random_range(0..5) {
            0 => RescaleSpec { tasks, ..RescaleSpec::default() },
            1 => RescaleSpec { input_partitions: wider, ..RescaleSpec::default() },
            2 => other,
            3 => RescaleSpec { tasks, input_partitions: wider, ..other },
            _ => {
                // These hold nothing for less long than the model does, and change no match.
                let change =
                    pick(rng, &[("grace", "10s"), ("grace", "15s"), ("attribution", "25s")]);
                println!("after {} clicks: {change:?}", self.clicks);
                self.cluster.roll_out(|job| job.upgrade_with(BILLING, &[change])).unwrap();
                return;
            }
        };
        println!("after {} clicks: {spec:?}", self.clicks);
        job.rescale_with(&spec).unwrap();
    }

    fn catch_up(&mut self) {
        while self.cluster.is_rolling_out() {
            self.cluster.run(100);
        }
        // An id's next rows may go to another partition, so only reading now keeps their order.
        self.outputs.read(self.cluster.drained());
        assert!(!self.cluster.job().is_rescaling());
    }

    /// Lets so much time pass that all is dropped and every window closes.
    fn keep_quiet(&mut self) {
        self.now += 200_000;
        heartbeats(self.cluster.job(), self.now);
        for (stream, _) in MODELLED {
            self.model.add(stream, 0, &json!({"heartbeat": true, "ts": self.now}), self.now);
        }
        pass_age(self.cluster.job(), &mut self.model, 200_000);
        self.outputs.check(self.cluster.drained(), &self.model, &MODELLED);
        assert_eq!(self.outputs.charges.len(), self.impressions.len());
        assert_eq!(self.outputs.outcomes.len(), self.clicks as usize);
    }
}

fn play(seed: u64) {
    let mut rng = SmallRng::seed_from_u64(seed);
    let (partitions, tasks) = (Some(rng.random_range(1..=4)), Some(rng.random_range(2..=6)));
    let spec = JobSpec { partitions, tasks, params: params(LIMITS), ..JobSpec::default() };
    println!("seed {seed}: {spec:?}");
    let budget = Budget::new(pick(&mut rng, &[0, usize::MAX]));
    let memory = Memory::new(budget, Box::<Pages>::default(), Sizes::TINY, seed);
    let job = Rehearsal::with(BILLING, &spec).unwrap().with_memory(memory);
    let cluster = Scheduler::new(job, seed, pick(&mut rng, &[20, 200, 1000]));
    let (model, outputs, impressions) = (Model::new(LIMITS), Outputs::default(), Vec::new());
    let mut chain = Chain { rng, cluster, model, outputs, now: START, impressions, clicks: 0 };
    chain.send_new(|_| {});
    chain.keep_quiet();
    for _ in 0..chain.rng.random_range(2..=4) {
        match chain.rng.random() {
            true => chain.send_new(Chain::change),
            false => chain.change(),
        }
        chain.catch_up();
        chain.send_again();
        chain.catch_up();
        if chain.rng.random() {
            chain.keep_quiet();
        }
    }
    chain.keep_quiet();
}

/// `FIRST_SEED` and `END_SEED` choose other chains.
#[test]
fn any_chain_of_changes_is_billed_by_the_contract() {
    let env = |name, or| std::env::var(name).map_or(or, |it| it.parse().unwrap());
    let seeds = env("FIRST_SEED", 0)..env("END_SEED", 30);
    let failed = Vec::from_iter(seeds.filter(|&it| std::panic::catch_unwind(|| play(it)).is_err()));
    assert!(failed.is_empty(), "these seeds failed: {failed:?}");
}
