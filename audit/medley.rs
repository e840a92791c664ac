//! A job that uses every kind of state and shuffle, written from `docs/writing-a-job.md` alone.
//! `test_jobs.py` runs it under faults, and knows what each output must hold. `test_poison.py` does
//! the same for a second job, which certain records break until `MEDLEY_MENDED` is set.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize};
use tagline_stream::{Definition, Job, Out, Process, Sink, Source, Stream, Table, Time, Timers};

#[derive(Clone, Serialize, Deserialize)]
struct Event {
    id: u64,
    key: u64,
    ts: Time,
}

/// Gives a key's last event once it has been followed by a second without one.
struct Silence {
    last_seen: Table<u64, Time>,
    checks: Timers<u64>,
}

impl Process for Silence {
    type Key = u64;
    type In = Event;
    type Out = (u64, Time);

    fn on_event(&mut self, key: &u64, event: Event, _: &mut Out<Self::Out>) {
        let latest = self.last_seen.get(key).map_or(event.ts, |seen| event.ts.max(*seen));
        self.last_seen.insert(key, latest);
        self.checks.set(key, event.ts + 1000);
    }

    fn on_timer(&mut self, key: &u64, out: &mut Out<Self::Out>) {
        let due =
            self.last_seen.get(key).map(|seen| *seen).filter(|seen| seen + 1000 <= out.time() + 1);
        if let Some(seen) = due {
            self.last_seen.remove(key);
            out.emit((*key, seen));
        }
    }
}

fn medley<const VERSION: u32>(job: &mut Job) {
    let key = |event: &Event| event.key;
    let mut read =
        |name| -> Stream<Event> { job.read(Source::json(name).timed_by(|event: &Event| event.ts)) };
    let (left, right) = (read("left"), read("right"));
    let (left, counted) = left.branch(Event::clone);
    let (left, watched) = left.branch(Event::clone);
    let (right, hopping) = right.branch(Event::clone);
    let (right, sessions) = right.branch(Event::clone);

    counted
        .key_by(key)
        .scan("counts", |count: &mut u64, event, out: &mut Out<_>| {
            *count += 1;
            out.emit((event, *count, VERSION));
        })
        .key_by(|(event, ..)| event.key % 7)
        .ahead()
        .scan("recounts", |recount: &mut u64, (event, count, version), out: &mut Out<_>| {
            *recount += 1;
            out.emit((event.id, count, version, *recount));
        })
        .write(Sink::json("counted"));
    watched
        .key_by(key)
        .process(|state| Silence { last_seen: state.table("seen"), checks: state.timers("checks") })
        .write(Sink::json("silent"));
    hopping
        .key_by(key)
        .hopping(Duration::from_secs(3), Duration::from_secs(1))
        .aggregate("hops", |sum: &mut u64, event| *sum += event.id, |sum, more| *sum += more)
        .write(Sink::json("hopping"));
    sessions
        .key_by(key)
        .sessions(Duration::from_millis(500))
        .aggregate("sessions", |sum: &mut u64, event| *sum += event.id, |sum, more| *sum += more)
        .write(Sink::json("sessions"));
    left.key_by(key)
        .interval_join("pairs", right.key_by(key), -200..=300)
        .map(|(left, right)| (left.id, right.id))
        .write(Sink::json("pairs"));
}

fn is_mended() -> bool {
    std::env::var_os("MEDLEY_MENDED").is_some()
}

#[derive(Clone, Serialize, Deserialize)]
struct Dose {
    id: u64,
    key: u64,
    poison: String,
}

/// An id of which one value is read back as another.
#[derive(Clone, Default, Serialize)]
struct LossyId(u64);

impl<'de> Deserialize<'de> for LossyId {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        const MISREAD: u64 = 999_999_937;
        let id = u64::deserialize(from)?;
        Ok(Self(if id == MISREAD && !is_mended() { 0 } else { id }))
    }
}

/// Gives each id with the one before it of the same key. It announces no key.
struct Previous(Table<u64, LossyId>);

impl Process for Previous {
    type Key = u64;
    type In = Dose;
    type Out = (u64, u64, String);

    fn on_event(&mut self, key: &u64, dose: Dose, out: &mut Out<Self::Out>) {
        let before = self.0.get(key).map_or(0, |id| id.0);
        self.0.insert(key, LossyId(dose.id));
        let padding = if dose.poison == "size" && !is_mended() { 5 << 20 } else { 0 };
        out.emit((dose.id, before, " ".repeat(padding)));
        assert!(dose.poison != "panic" || is_mended(), "poisoned");
    }
}

fn brittle(job: &mut Job) {
    job.read(Source::json("doses"))
        .key_by(|dose: &Dose| dose.key)
        .already_partitioned()
        .process(|state| Previous(state.table("previous").on_demand()))
        .write(Sink::json("chains"));
}

fn main() -> std::process::ExitCode {
    let jobs = [
        Definition::new("brittle", brittle),
        Definition::new("medley", medley::<1>),
        Definition::new("medley", medley::<2>).version(2),
    ];
    let known = if std::env::var_os("MEDLEY_NEW").is_some() { 3 } else { 2 };
    tagline_stream::main(&jobs[..known])
}
