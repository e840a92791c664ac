//! Which changes of a stored type an upgrade carries over, and what it says of those that it cannot.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tagline_stream::{Data, Definition, Job, Out, Packed, Rehearsal, Sink, Source};

/// Keeps the last value that it was sent as JSON text, and answers `null` with what it keeps.
fn register<T: Data>(job: &mut Job) {
    let handle = |kept: &mut Option<T>, text: Option<String>, out: &mut Out<'_, Value>| match text {
        Some(text) => *kept = Some(serde_json::from_str(&text).unwrap()),
        None => out.emit(json!(kept)),
    };
    job.read(Source::json("in")).key_by(|_| 0).scan("kept", handle).write(Sink::json("out"));
}

struct Register(Rehearsal, u32);

impl Register {
    fn holding<T: Data>(value: Value) -> Self {
        let mut register = Self(Rehearsal::new(Definition::new("register", register::<T>)), 1);
        register.set(value);
        register
    }

    fn set(&mut self, value: Value) {
        self.0.send("in", "", &value.to_string());
        self.0.run();
    }

    fn get(&mut self) -> Value {
        self.0.send("in", "", &());
        self.0.take("out").pop().unwrap()
    }

    fn upgrade(&mut self, define: fn(&mut Job)) -> Result<Vec<String>, String> {
        self.1 += 1;
        let definition = Definition::new("register", define).version(self.1);
        self.0.upgrade(definition).map_err(|error| error.to_string())
    }

    fn upgrade_for_good(&mut self, define: fn(&mut Job)) {
        self.upgrade(define).unwrap();
        self.0.finalize().unwrap();
    }

    #[track_caller]
    fn assert_refuses(&mut self, define: fn(&mut Job), phrases: &[&str]) {
        let (before, refusal) = (self.get(), self.upgrade(define).unwrap_err());
        assert!(phrases.iter().all(|phrase| refusal.contains(phrase)), "{refusal}");
        assert_eq!(self.get(), before);
    }
}

macro_rules! stored {
    ($($item:item)*) => { $(#[derive(Serialize, Deserialize)] $item)* };
}

fn seven() -> u32 {
    7
}

fn eight() -> u32 {
    8
}

stored! {
    struct Cents { cents: u32 }
    struct Rated { #[serde(default = "seven")] rate: u32, cents: u32, note: Option<String> }
    struct Rerated { #[serde(default = "eight")] rate: u32, cents: u32, note: Option<String> }
    struct Micros { micros: u64 }
    struct RatedMicros { micros: u64, #[serde(default = "seven")] rate: u32 }
}

fn micros(job: &mut Job) {
    job.convert(
        |old: Cents| Micros { micros: u64::from(old.cents) * 10_000 },
        |new: Micros| Cents { cents: (new.micros / 10_000) as u32 },
    );
    register::<Micros>(job);
}

#[test]
fn an_added_field_has_its_default_in_old_values() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    let changes = job.upgrade(register::<Rated>).unwrap();
    let added = |field| format!("state \"kept\" value?.{field} is added");
    assert_eq!(changes, ["rate", "note"].map(added));
    assert_eq!(job.get(), json!({"rate": 7, "cents": 3, "note": null}));
}

#[test]
fn a_field_may_be_added_inside_lists_maps_options_tuples_and_variants() {
    stored! {
        enum Choice<T> { Neither, One(T), Both { left: f32, right: T } }
        struct Nest<T> { list: Vec<Choice<T>>, map: BTreeMap<char, (i128, Option<T>, bool)>, end: String }
    }
    let nest = |it: &dyn Fn(u32) -> Value| {
        let list = json!(["Neither", {"One": it(1)}, {"Both": {"left": 0.5, "right": it(2)}}]);
        json!({"list": list, "map": {"é": [-300, it(3), true], "z": [0, null, false]}, "end": "."})
    };
    let old = nest(&|cents| json!({"cents": cents}));
    let mut job = Register::holding::<Nest<Cents>>(old.clone());
    job.upgrade(register::<Nest<Rated>>).unwrap();
    assert_eq!(job.get(), nest(&|cents| json!({"rate": 7, "cents": cents, "note": null})));
    job.0.roll_back().unwrap();
    assert_eq!(job.get(), old);
}

#[test]
fn a_rollback_keeps_what_the_new_version_wrote_and_a_second_upgrade_is_like_the_first() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    job.upgrade(register::<Rated>).unwrap();
    job.set(json!({"rate": 1, "cents": 4, "note": "new"}));
    job.0.roll_back().unwrap();
    job.upgrade(register::<Rated>).unwrap();
    assert_eq!(job.get(), json!({"rate": 7, "cents": 4, "note": null}));
}

#[test]
fn a_default_is_the_one_of_the_version_that_added_the_field_whenever_the_value_is_read() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    job.upgrade_for_good(register::<Rated>);
    job.upgrade_for_good(register::<Rerated>);
    assert_eq!(job.get()["rate"], 7);
}

#[test]
fn a_function_converts_old_values_and_its_way_back_serves_a_rollback() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    assert_eq!(job.upgrade(micros).unwrap(), ["state \"kept\" value? is converted by a function"]);
    assert_eq!(job.get(), json!({"micros": 30_000}));
    job.set(json!({"micros": 50_000}));
    job.0.roll_back().unwrap();
    assert_eq!(job.get(), json!({"cents": 5}));
}

#[test]
fn a_function_must_be_kept_but_its_result_may_gain_fields() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    job.upgrade_for_good(micros);
    job.upgrade_for_good(|job| {
        let forward = |old: Cents| RatedMicros { micros: u64::from(old.cents) * 10_000, rate: 0 };
        job.convert(forward, |_| unreachable!("that upgrade is final"));
        register::<RatedMicros>(job);
    });
    assert_eq!(job.get(), json!({"micros": 30_000, "rate": 7}));
    let missing = ["state \"kept\"", "function from {cents} to {micros}; keep it"];
    job.assert_refuses(register::<RatedMicros>, &missing);
}

#[test]
fn what_cannot_be_carried_over_is_refused_with_the_field_and_what_would_work() {
    stored! {
        struct Pair { a: u32, b: Kind }
        enum Kind { One }
        struct Required { a: u32, b: Kind, c: u32 }
        struct Swapped { b: Kind, a: u32 }
        struct Fewer { a: u32 }
        struct Wider { a: u64, b: Kind }
        struct MoreKinds { a: u32, b: Kinds }
        enum Kinds { Two, One }
        struct Aliased { #[serde(alias = "z")] a: u32, b: Kind }
    }
    let mut job = Register::holding::<Pair>(json!({"a": 1, "b": "One"}));
    let mut refuses =
        |define, reason| job.assert_refuses(define, &["\"kept\"", reason, "Job::convert"]);
    refuses(
        register::<Required>,
        "value?.c would be new, and no default was found for it; mark it",
    );
    refuses(register::<Swapped>, "value? was {a, b} and would be {b, a}");
    refuses(register::<Fewer>, "value?.b would be gone; keep its name, say job.drop_field");
    refuses(register::<Wider>, "value?.a was u32 and would be u64");
    refuses(register::<MoreKinds>, "value?.b was one of One and would be one of Two | One");
    refuses(register::<Aliased>, "value?");
}

#[test]
fn a_type_that_contains_itself_changes_only_by_a_function() {
    stored! {
        struct Tree { below: Vec<Tree> }
        struct Marked { below: Vec<Marked>, #[serde(default)] mark: u8 }
    }
    fn size(tree: &Tree) -> u32 {
        1 + tree.below.iter().map(size).sum::<u32>()
    }
    let tree = json!({"below": [{"below": []}, {"below": [{"below": []}]}]});
    let mut job = Register::holding::<(Tree, Cents)>(json!([tree, {"cents": 3}]));
    job.assert_refuses(register::<(Marked, Cents)>, &["value?.0.below[] contains itself"]);
    let upgrade = job.upgrade(|job| {
        job.convert(|tree: Tree| size(&tree), |_| Tree { below: Vec::new() });
        register::<(u32, Rated)>(job);
    });
    assert_eq!(upgrade.unwrap().len(), 3);
    assert_eq!(job.get(), json!([4, {"rate": 7, "cents": 3, "note": null}]));
}

#[test]
fn functions_that_shapes_cannot_tell_apart_are_refused() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    let same_shape = |job: &mut Job| {
        job.convert(|old: Cents| Cents { cents: old.cents * 2 }, |new| new);
        register::<Cents>(job);
    };
    job.assert_refuses(same_shape, &["would never be applied", "a new name"]);
    let twice = |job: &mut Job| {
        job.convert(|_: Cents| Micros { micros: 0 }, |_| Cents { cents: 0 });
        micros(job);
    };
    job.assert_refuses(twice, &["cannot be told apart"]);
}

#[test]
fn one_change_of_what_is_stored_is_on_trial_at_a_time() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    job.upgrade(register::<Rated>).unwrap();
    job.assert_refuses(micros, &["first run `tagline job finalize register`"]);
    // A later version that lacks the fields is no rollback, and a mended one keeps them.
    job.assert_refuses(register::<Cents>, &["finalize"]);
    job.set(json!({"rate": 1, "cents": 4}));
    assert_eq!(job.upgrade(register::<Rerated>), Ok(Vec::new()));
    assert_eq!(job.get()["rate"], 1);
    job.0.upgrade(Definition::new("register", register::<Cents>)).unwrap();
    assert_eq!(job.get(), json!({"cents": 4}));
}

#[test]
fn after_finalizing_there_is_no_way_back() {
    let mut job = Register::holding::<Cents>(json!({"cents": 3}));
    job.upgrade_for_good(register::<Rated>);
    assert!(job.0.roll_back().unwrap_err().to_string().contains("is final"));
    let refusal = job.0.upgrade(Definition::new("register", register::<Cents>)).unwrap_err();
    assert!(refusal.to_string().contains("value?.rate would be gone"));
}

/// Text that must start with `FIRST`, as a date or an address must have its form.
#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Parsed<const FIRST: char>(String);

impl<const FIRST: char> TryFrom<String> for Parsed<FIRST> {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.starts_with(FIRST).then_some(Self(text)).ok_or("it does not parse")
    }
}

#[test]
fn a_field_may_be_added_behind_dates_and_other_types_that_parse_their_text() {
    let mut job =
        Register::holding::<(Parsed<'2'>, Parsed<'h'>, Cents)>(json!(["2", "h", {"cents": 3}]));
    job.upgrade(register::<(Parsed<'2'>, Parsed<'h'>, Rated)>).unwrap();
    assert_eq!(job.get()[2]["rate"], 7);
}

#[test]
fn a_field_may_be_added_behind_packed_ids_of_any_length() {
    let ids = ["f", "9f86d081884c7d65", "Advertiser_7", "é"];
    let mut job = Register::holding::<(Vec<Packed>, Cents)>(json!([ids, {"cents": 3}]));
    job.upgrade(register::<(Vec<Packed>, Rated)>).unwrap();
    assert_eq!(job.get(), json!([ids, {"rate": 7, "cents": 3, "note": null}]));
}

#[test]
fn a_field_that_the_job_names_is_dropped_for_good() {
    let mut job = Register::holding::<(Rated, u8)>(json!([{"cents": 3, "note": "old"}, 9]));
    let upgrade = job.upgrade(|job| {
        ["rate", "note"].iter().for_each(|name| job.drop_field(name));
        register::<(Cents, u8)>(job);
    });
    assert_eq!(upgrade.unwrap()[1], "state \"kept\" value?.0.note is dropped");
    assert_eq!(job.get(), json!([{"cents": 3}, 9]));
    assert!(job.0.roll_back().unwrap_err().to_string().contains("is final"));
}

#[test]
fn nothing_is_added_beside_a_struct_whose_alias_would_be_taken_for_a_field() {
    stored! { struct Aliased { #[serde(alias = "z")] a: u32, b: u32 } }
    let mut job = Register::holding::<(Aliased, Cents)>(json!([{"a": 1, "b": 2}, {"cents": 3}]));
    job.assert_refuses(register::<(Aliased, Rated)>, &["value?.0 contains itself, has an alias"]);
}
