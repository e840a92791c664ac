//! Nothing is committed with state or shuffled events that could not be read back.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fmt;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::panic::{AssertUnwindSafe, catch_unwind};

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use tagline_batch::Batch;
use tagline_stream::{
    Data, Definition, Job, JobSpec, Out, Packed, Process, Rehearsal, Sink, Source, Time,
};

/// A value that is made from each number that a job reads. It can be a key too.
#[derive(Clone, Serialize, Deserialize)]
struct Made<T>(T);

impl<T> fmt::Display for Made<T> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("key")
    }
}

trait Stored: Data + Clone + From<u32> {}

impl<T: Data + Clone + From<u32>> Stored for T {}

/// Hands each number to a closure that stores it, and emits it.
struct Keeper<K>(Keep<K>);

type Keep<K> = Box<dyn FnMut(&K, u32)>;

impl<T: Stored> Process for Keeper<Made<T>> {
    type Key = Made<T>;
    type In = u32;
    type Out = u32;

    fn on_event(&mut self, key: &Made<T>, number: u32, out: &mut Out<'_, u32>) {
        self.0(key, number);
        out.emit(number);
    }
}

const PLACES: [&str; 7] =
    ["table key", "table value", "queue", "expiring key", "expiring value", "timer", "shuffle"];

/// Copies numbers from `in` to `out`, and stores a `T` for each in the place that a parameter names.
fn copy<T: Stored>(job: &mut Job) {
    let place = job.param("place", String::new());
    let numbers = job.read(Source::json("in"));
    if place == "shuffle" {
        let (numbers, made) = numbers.branch(|&number: &u32| T::from(number));
        made.key_by(|_| 0).shuffled().map(|_| 0).write(Sink::json("shuffled"));
        return numbers.write(Sink::json("out"));
    }
    let keyed = numbers.key_by(|&number| Made(T::from(number))).already_partitioned();
    let copies = keyed.process(|state| {
        let keep: Keep<Made<T>> = match place.as_str() {
            "table key" => {
                let mut table = state.table("kept");
                Box::new(move |made, number| table.insert(made, number))
            }
            "table value" => {
                let mut table = state.table("kept");
                Box::new(move |made, number| table.insert(&number, made.clone()))
            }
            "queue" => {
                let mut queues = state.queues("kept");
                Box::new(move |made, number| queues.push(&number, made.clone()))
            }
            "expiring key" => {
                let mut map = state.expiring("kept");
                Box::new(move |made, number| map.insert(made, &number, Time::MAX))
            }
            "expiring value" => {
                let mut map = state.expiring("kept");
                Box::new(move |made, number| map.insert(&number, made, Time::MAX))
            }
            _ => {
                let mut timers = state.timers("kept");
                Box::new(move |made, _| timers.set(made, Time::MAX))
            }
        };
        Keeper(keep)
    });
    copies.write(Sink::json("out"));
}

fn start<T: Stored>(place: &str) -> Result<Rehearsal, String> {
    let params = [("place".into(), place.into())].into();
    let spec = JobSpec { partitions: Some(1), params, ..JobSpec::default() };
    Rehearsal::with(Definition::new("copy", copy::<T>), &spec).map_err(|error| error.to_string())
}

/// Gives any type a way to be made from a number, for jobs that never get one.
#[derive(Clone, Serialize, Deserialize)]
struct Unused<T>(T);

impl<T> From<u32> for Unused<T> {
    fn from(_: u32) -> Self {
        unreachable!("the job gets no input")
    }
}

fn assert_refused<T: Data + Clone>(reason: &str) {
    for place in PLACES {
        let refusal = start::<Unused<T>>(place).err().unwrap_or_default();
        assert!(refusal.contains("cannot be stored") && refusal.contains(reason), "{refusal:?}");
    }
}

#[test]
fn a_job_whose_types_need_a_format_that_describes_itself_is_refused_before_it_starts() {
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(untagged)]
    enum Untagged {
        Number(u32),
        Text(String),
    }
    #[derive(Clone, Serialize, Deserialize)]
    #[serde(tag = "kind")]
    enum Tagged {
        One { number: u32 },
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct Flattened {
        #[serde(flatten)]
        rest: BTreeMap<String, u32>,
    }
    assert_refused::<Value>("describes itself");
    assert_refused::<Result<u8, Vec<Option<Value>>>>("::Err[]? can be read only");
    assert_refused::<Untagged>("describes itself");
    assert_refused::<Tagged>("describes itself");
    assert_refused::<Flattened>("describes itself");
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

#[test]
fn a_job_whose_types_leave_out_fields_is_refused_before_it_starts() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Sparse<T: Default + PartialEq> {
        #[serde(default, skip_serializing_if = "is_default")]
        note: T,
        count: u32,
    }
    #[derive(Clone, Serialize, Deserialize)]
    struct OneWay {
        #[serde(skip_deserializing)]
        count: u32,
    }
    assert_refused::<Sparse<Option<u8>>>("leaves out its field note");
    assert_refused::<Sparse<Vec<u8>>>("leaves out its field note");
    assert_refused::<Option<Sparse<String>>>("leaves out its field note");
    assert_refused::<Result<u8, Vec<Sparse<u64>>>>("leaves out its field note");
    assert_refused::<Option<Sparse<Option<u8>>>>("leaves out its field note");
    assert_refused::<Vec<Vec<Sparse<Vec<u8>>>>>("leaves out its field note");
    assert_refused::<OneWay>("reads less than it writes");
}

/// The number for which each of the types below goes wrong.
const UNLUCKY: u32 = 13;

/// Without its first field it has the very bytes of another value.
#[derive(Clone, Serialize, Deserialize)]
struct Ambiguous {
    #[serde(skip_serializing_if = "is_unlucky")]
    number: u32,
    list: Vec<u8>,
}

fn is_unlucky(number: &u32) -> bool {
    *number == UNLUCKY
}

impl From<u32> for Ambiguous {
    fn from(number: u32) -> Self {
        Self { number, list: vec![1, 5] }
    }
}

/// Reads the unlucky number as zero, or else refuses it.
#[derive(Clone, Serialize)]
struct Lopsided<const REFUSES: bool>(u32);

impl<const REFUSES: bool> From<u32> for Lopsided<REFUSES> {
    fn from(number: u32) -> Self {
        Self(number)
    }
}

impl<'de, const REFUSES: bool> Deserialize<'de> for Lopsided<REFUSES> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match u32::deserialize(deserializer)? {
            UNLUCKY if REFUSES => Err(serde::de::Error::custom("unlucky")),
            UNLUCKY => Ok(Self(0)),
            number => Ok(Self(number)),
        }
    }
}

fn assert_stops_before_committing<T: Stored>(reason: &str) {
    for place in PLACES {
        let mut job = start::<T>(place).unwrap();
        job.send("in", "", &7);
        assert_eq!(job.take::<u32>("out"), [7]);
        job.send("in", "", &UNLUCKY);
        let batches =
            |job: &Rehearsal| job.stored().filter(|it| Batch::parse(&it.data).is_ok()).count();
        let before = batches(&job);
        let panic = catch_unwind(AssertUnwindSafe(|| job.run())).expect_err(place);
        let message = panic.downcast_ref::<String>().unwrap();
        assert!(message.contains(reason), "{place}: {message}");
        assert_eq!(batches(&job), before, "{place}: output was committed");
        // What was committed can still be restored.
        job.crash();
    }
}

#[test]
fn a_value_that_would_not_come_back_stops_its_task_before_anything_is_committed_with_it() {
    assert_stops_before_committing::<Ambiguous>("leaves out its field number");
    assert_stops_before_committing::<Lopsided<true>>("what it writes cannot be read");
    assert_stops_before_committing::<Lopsided<false>>("reads back as another value");
}

#[test]
fn sound_types_are_stored_whatever_the_order_of_their_entries() {
    #[derive(Clone, Serialize, Deserialize)]
    struct Sound {
        map: HashMap<u32, HashSet<String>>,
        others: (f64, Option<NonZeroU32>, IpAddr, Option<Packed>, Vec<Sound>),
        #[serde(skip)]
        _cache: u32,
        #[serde(default)]
        added: i128,
    }
    impl From<u32> for Sound {
        fn from(number: u32) -> Self {
            let set = |size| HashSet::from_iter((0..size).map(|it: u32| it.to_string()));
            let map = HashMap::from_iter((0..number).map(|size| (size, set(size))));
            let address = IpAddr::from([127, 0, 0, 1]);
            let others =
                (f64::NAN, NonZeroU32::new(number), address, Packed::new("id"), Vec::new());
            Self { map, others, _cache: number, added: -1 }
        }
    }
    for place in PLACES {
        let mut job = start::<Sound>(place).unwrap();
        for number in [0, 20] {
            job.send("in", "", &number);
            assert_eq!(job.take::<u32>("out"), [number]);
            job.crash();
        }
    }
}
