//! Several nodes change one registry at once, over a log that loses requests and answers, and goes back in time.

use std::collections::{BTreeMap, BTreeSet};

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tagline_log::offset_floor;
use tagline_metadata::{Account, Grant, Right};
use tagline_schema::Format;

use super::*;
use crate::rules::{self, Offer};

const START_MS: u64 = 1_800_000_000_000;

struct Shard {
    rng: SmallRng,
    fault_rate: f64,
    started: Instant,
    records: Vec<Stored>,
    stamps: u64,
    /// Of the writer. A restore takes it back too, so a node's old instance may be the present one again.
    instance: u64,
    floor: u64,
}

impl Shard {
    fn now_ms(&self) -> u64 {
        START_MS + self.started.elapsed().as_millis() as u64
    }

    fn end(&self) -> End {
        let (stamp, offset) = self.records.last().map_or((Stamp::ZERO, 0), |it| (it.0, it.1 + 1));
        let clock = IdClock::new(self.now_ms(), self.floor);
        End { stamp, offset: offset.max(self.floor), clock }
    }

    fn restore(&mut self) {
        let kept = self.rng.random_range(0..=self.records.len());
        self.records.truncate(kept);
        self.instance = self.instance.saturating_sub(self.rng.random_range(0..3));
        self.floor = offset_floor(self.now_ms());
    }
}

#[derive(Clone)]
struct FaultyLog(Arc<parking_lot::Mutex<Shard>>);

impl FaultyLog {
    fn new(seed: u64, fault_rate: f64) -> Self {
        let (rng, started, records) = (SmallRng::seed_from_u64(seed), Instant::now(), Vec::new());
        let shard = Shard { rng, fault_rate, started, records, stamps: 0, instance: 0, floor: 0 };
        Self(Arc::new(shard.into()))
    }

    async fn travel(&self) -> Result<(), Failure> {
        let (delay_ms, is_lost) = {
            let Shard { rng, fault_rate, .. } = &mut *self.0.lock();
            let longest_ms = if rng.random_bool(*fault_rate) { 3000 } else { 5 };
            (rng.random_range(0..longest_ms), rng.random_bool(*fault_rate))
        };
        sleep(Duration::from_millis(delay_ms)).await;
        if is_lost { Err(Failure::Unknown) } else { Ok(()) }
    }

    /// It runs to its end even if its caller gives up.
    async fn call<T: Send + 'static>(
        &self,
        serve: impl FnOnce(&mut Shard) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let log = self.clone();
        let served =
            tokio::spawn(async move { log.travel().await.map(|()| serve(&mut log.0.lock())) });
        let answer = served.await.unwrap()?;
        self.travel().await.map(|()| answer)
    }
}

impl Log for FaultyLog {
    fn check_format(&self) -> Result<()> {
        Ok(())
    }

    async fn end(&self) -> Result<End, Failure> {
        self.call(|shard| shard.end()).await
    }

    async fn read(&self, after: Stamp, through: Stamp) -> Result<Vec<Stored>, Failure> {
        let is_wanted = move |it: &&Stored| after < it.0 && it.0 <= through;
        self.call(move |shard| shard.records.iter().filter(is_wanted).cloned().collect()).await
    }

    async fn append(&self, after: Stamp, entry: Bytes) -> Result<(), Failure> {
        let fence = |shard: &mut Shard| {
            shard.instance += 1;
            (shard.instance, shard.end().stamp)
        };
        let (instance, last) = self.call(fence).await?;
        let append = move |shard: &mut Shard| {
            // A shard also checks the fence's token, which a restore cannot bring back for a history without it.
            if last != after || shard.instance != instance || shard.end().stamp != last {
                return Err(Refusal::Replaced.into());
            }
            shard.stamps += 1;
            shard.records.push((Stamp(shard.stamps), shard.end().offset, entry));
            Ok(())
        };
        self.call(append).await?
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        work()
    }
}

fn offer(text: String) -> Offer {
    Offer::new(Format::Avro, text)
}

/// Any two of these are compatible, unless their fields have the same name and differ in type.
fn record(field: u32, kind: &str) -> String {
    let field = format!(r#"{{"name":"f{field}","type":["null","{kind}"],"default":null}}"#);
    format!(r#"{{"type":"record","name":"Bid","fields":[{field}]}}"#)
}

async fn register(
    store: &Store<FaultyLog>,
    caller: &Caller,
    subject: &str,
    text: &str,
) -> Result<(u32, u32)> {
    let (author, subject, offer) = (caller.clone(), subject.to_owned(), offer(text.into()));
    store
        .change(caller, move |it, clock| rules::register(it, clock, &author, &subject, &offer))
        .await
}

/// A subject, a schema, and the version and id that it was given.
type Acknowledged = (String, String, (u32, u32));

/// Registers schemas, restarting now and then from an old copy.
async fn run_node(log: FaultyLog, seed: u64) -> (Vec<Acknowledged>, Contents) {
    let (mut rng, mut acknowledged) = (SmallRng::seed_from_u64(seed), Vec::new());
    let (mut store, mut saved) =
        (Store::new(log.clone(), Contents::default()), Contents::default());
    for _ in 0..15 {
        let subject = format!("topic-{}-value", rng.random_range(0..3));
        let text = record(rng.random_range(0..6), if rng.random() { "long" } else { "string" });
        match register(&store, &Caller(None), &subject, &text).await {
            Ok(given) => acknowledged.push((subject, text, given)),
            Err(RegistryError::Unavailable(_) | RegistryError::Incompatible(..)) => {}
            Err(other) => panic!("{other}"),
        }
        match rng.random_range(0..8) {
            0 => store = Store::new(log.clone(), saved.clone()),
            1 => saved = store.copy(),
            _ => {}
        }
    }
    (acknowledged, store.copy())
}

/// Gives what was acknowledged, and the contents on which all nodes agree in the end.
async fn run(seed: u64, restores: u32) -> (Vec<Acknowledged>, Contents) {
    let log = FaultyLog::new(seed, 0.03);
    let nodes =
        Vec::from_iter((0..4).map(|node| tokio::spawn(run_node(log.clone(), seed * 4 + node))));
    for _ in 0..restores {
        let pause_ms = log.0.lock().rng.random_range(0..5000);
        sleep(Duration::from_millis(pause_ms)).await;
        log.0.lock().restore();
    }
    let (acknowledged, copies): (Vec<_>, Vec<_>) =
        futures::future::try_join_all(nodes).await.unwrap().into_iter().unzip();
    log.0.lock().fault_rate = 0.0;
    sleep(Duration::from_secs(10)).await;
    let truth = Store::new(log.clone(), Contents::default()).confirmed().await.unwrap();
    for copy in copies {
        assert_eq!(Store::new(log.clone(), copy).confirmed().await.unwrap(), truth, "seed {seed}");
    }
    (acknowledged.concat(), truth)
}

#[tokio::test(start_paused = true)]
async fn racing_nodes_lose_no_version_and_admit_no_incompatible_one() {
    let mut total = 0;
    for seed in 0..100 {
        let (acknowledged, contents) = run(seed, 0).await;
        total += acknowledged.len();
        for (subject, text, (version, id)) in acknowledged {
            assert_eq!(
                contents.version(&subject, Some(version), false),
                Ok((version, id)),
                "seed {seed}"
            );
            assert_eq!(contents.schemas[&id].text, text, "seed {seed}");
        }
        let texts = BTreeSet::from_iter(contents.schemas.values().map(|it| &it.text));
        assert_eq!(texts.len(), contents.schemas.len(), "seed {seed}");
        for subject in contents.subjects.keys() {
            for pair in contents.versions(subject, false).windows(2) {
                let new = contents.parse_stored(pair[1].1).unwrap();
                let found =
                    rules::objections_of(&contents, contents.level(subject), &pair[..1], &new);
                assert_eq!((found, pair[0].0 + 1), (Ok(Vec::new()), pair[1].0), "seed {seed}");
            }
        }
    }
    assert!(total > 100 * 45, "{total}");
}

#[tokio::test(start_paused = true)]
async fn no_id_stands_for_two_schemas_across_restores() {
    let mut lost = 0;
    for seed in 0..200 {
        let (acknowledged, contents) = run(seed, 4).await;
        let mut texts =
            BTreeMap::from_iter(contents.schemas.iter().map(|(&id, it)| (id, it.text.clone())));
        for (_, text, (_, id)) in acknowledged {
            lost += usize::from(!contents.schemas.contains_key(&id));
            assert_eq!(*texts.entry(id).or_insert(text.clone()), text, "seed {seed}");
        }
    }
    assert!(lost > 1000, "{lost}");
}

#[tokio::test(start_paused = true)]
async fn a_user_at_the_limit_is_refused_and_others_are_not() {
    let store = Store::new(FaultyLog::new(0, 0.0), Contents::default());
    let user = |name: &str| {
        let grants = [Grant { right: Right::Write, prefix: String::new() }].into();
        Caller(Some(Account { name: name.into(), secret: None, grants }))
    };
    let large = |n: u32| {
        format!(r#"{{"type":"fixed","name":"F","size":{n},"doc":"{}"}}"#, "x".repeat(1_000_000))
    };
    for n in 1..=33 {
        register(&store, &user("ann"), &format!("s{n}"), &large(n)).await.unwrap();
    }
    let refusal = register(&store, &user("ann"), "last", &large(99)).await.unwrap_err();
    assert_eq!(refusal.to_string(), "your schemas are at the limit of 32 MiB");
    register(&store, &user("ann"), "s1", &large(1)).await.unwrap();
    register(&store, &user("bob"), "last", &large(99)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deletion_whose_answer_is_lost_is_not_refused_for_its_own_effect() {
    for seed in 0..200 {
        let log = FaultyLog::new(seed, 0.0);
        let store = Store::new(log.clone(), Contents::default());
        register(&store, &Caller(None), "s", &record(1, "long")).await.unwrap();
        log.0.lock().fault_rate = 0.1;
        let outcome =
            store.change(&Caller(None), |it, _| rules::delete_subject(it, "s", false)).await;
        assert!(
            matches!(outcome, Ok(_) | Err(RegistryError::Unavailable(_))),
            "seed {seed}: {outcome:?}"
        );
    }
}
