//! Stored types are compared in full, also where one of their parts refuses made-up values.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_metadata::Release;
use tagline_stream::{Data, Definition, Job, Params, PlanError, Sink, Source};

/// Like the dates and URLs of other crates, it is stored as text and refuses other text.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "String")]
struct Text<const RULE: u8>(String);

type Any = Text<0>;
type Day = Text<1>;
type Word = Text<2>;
/// Nothing could guess what it takes.
type Secret = Text<3>;

impl<const RULE: u8> TryFrom<String> for Text<RULE> {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let rules = [true, text.len() == "2027-01-01".len(), text.len() != 1, text == "sesame"];
        if rules[RULE as usize] { Ok(Self(text)) } else { Err("it breaks the rule") }
    }
}

impl<const RULE: u8> fmt::Display for Text<RULE> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Totals<T> {
    sum: T,
}

fn release(define: fn(&mut Job)) -> Result<Release, PlanError> {
    Definition::new("totals", define).release(&Params::new())
}

fn keep<S: Data>(job: &mut Job) {
    let accounts = job.read(Source::<u32>::json("in")).key_by(u32::clone);
    accounts.scan("totals", |_: &mut Vec<S>, it, out| out.emit(it)).write(Sink::json("out"));
}

#[track_caller]
fn assert_refused<Old: Data, New: Data>() {
    let verdict = release(keep::<Old>).unwrap().check_successor(&release(keep::<New>).unwrap());
    assert!(verdict.is_err_and(|it| it.contains("was u64 and would be i64")));
}

/// A stored `u64` of 10 reads as an `i64` of 5, and one of 11 as -6.
#[test]
fn totals_by_day_cannot_become_signed() {
    assert_refused::<BTreeMap<String, u64>, BTreeMap<String, i64>>();
    assert_refused::<BTreeMap<Day, u64>, BTreeMap<Day, i64>>();
    assert_refused::<BTreeMap<Secret, Totals<u64>>, BTreeMap<Secret, Totals<i64>>>();
}

#[test]
fn a_total_beside_its_day_cannot_become_signed() {
    #[derive(Serialize, Deserialize)]
    enum Entry<T> {
        Span(Day, Option<Day>, Word, Totals<T>),
    }
    assert_refused::<(u64, Day), (i64, Day)>();
    assert_refused::<(Day, u64), (Day, i64)>();
    assert_refused::<Entry<u64>, Entry<i64>>();
    assert_refused::<(Secret, u64), (Secret, i64)>();
    assert_refused::<([Secret; 2], Vec<(u8, Option<u64>)>), ([Secret; 2], Vec<(u8, Option<i64>)>)>(
    );
}

#[test]
fn a_total_behind_a_type_that_contains_itself_cannot_become_signed() {
    #[derive(Serialize, Deserialize)]
    enum Chain<T> {
        End,
        Link(Box<Chain<T>>, T),
    }
    assert_refused::<Chain<u64>, Chain<i64>>();
}

#[test]
fn a_job_is_refused_if_a_change_in_one_of_its_types_could_not_be_seen() {
    let refusal = release(keep::<(Secret, Totals<u64>)>).unwrap_err().to_string();
    assert!(refusal.contains("value[].1 follows a part that refuses"), "{refusal}");
    release(keep::<(Totals<u64>, Secret)>).unwrap();
}

#[test]
fn a_key_that_refused_too_much_can_be_mended() {
    fn words<const RULE: u8>(job: &mut Job) {
        job.read(Source::json("words").timed_by(|it: &(String, i64)| it.1))
            .key_by(|it| Text::<RULE>(it.0.clone()))
            .tumbling(Duration::from_secs(1))
            .aggregate(
                "counts",
                |it: &mut Totals<u64>, _| it.sum += 1,
                |it, more| it.sum += more.sum,
            )
            .write(Sink::json("counts"));
    }
    let mended = release(words::<0>).unwrap();
    for faulty in [words::<2>, words::<3>] {
        assert_eq!(release(faulty).unwrap().check_successor(&mended), Ok(()));
    }
    let (faulty, mended) = (release(keep::<(Secret, u64)>), release(keep::<(Any, u64)>));
    assert_eq!(faulty.unwrap().check_successor(&mended.unwrap()), Ok(()));
}

#[test]
fn a_transparent_type_may_contain_itself() {
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Tree<T>(BTreeMap<String, (Tree<T>, T)>);
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Depth(Option<Box<Depth>>);
    assert_refused::<Tree<u64>, Tree<i64>>();
    release(keep::<Depth>).unwrap();
}

#[test]
fn a_type_may_panic_at_a_value_that_it_did_not_write() {
    #[derive(Serialize, Deserialize)]
    #[serde(from = "String")]
    struct Trusting(String);
    impl From<String> for Trusting {
        fn from(text: String) -> Self {
            assert_eq!(text, "sesame");
            Self(text)
        }
    }
    assert_refused::<(Trusting, u64), (Trusting, i64)>();
}

#[test]
fn a_total_behind_standard_types_and_types_that_contain_each_other_cannot_become_signed() {
    #[derive(Serialize, Deserialize)]
    enum Term {
        Name(Word),
        Block(Vec<Clause>, Box<Term>),
        Sum(Box<Term>, Box<Term>),
    }
    #[derive(Serialize, Deserialize)]
    enum Clause {
        Plain(Term),
        Choice { test: Term, ways: BTreeMap<Day, Clause>, rest: Box<Clause> },
    }
    #[derive(Serialize, Deserialize)]
    #[serde(transparent)]
    struct Trie(BTreeMap<char, (bool, Trie)>);
    #[derive(Serialize, Deserialize)]
    enum Formula {
        Atom(Atom),
        Product(Box<Formula>, Box<Formula>),
    }
    #[derive(Serialize, Deserialize)]
    enum Atom {
        Number(u8),
        Bracket(Box<Formula>),
    }
    assert_refused::<(Formula, Totals<u64>), (Formula, Totals<i64>)>();
    type Standard = (std::time::SystemTime, std::net::SocketAddr, std::num::NonZeroU8, Duration);
    assert_refused::<(Standard, Totals<u64>), (Standard, Totals<i64>)>();
    assert_refused::<(Term, Totals<u64>), (Term, Totals<i64>)>();
    assert_refused::<(Clause, Trie, Totals<u64>), (Clause, Trie, Totals<i64>)>();
}

/// A number for its kind, and then a total, which only one kind has.
struct Kinded<T, const KIND: u32>(u32, Option<T>);

impl<T: Serialize, const KIND: u32> Serialize for Kinded<T, KIND> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.1 {
            Some(total) => (self.0, total).serialize(serializer),
            None => (self.0, ()).serialize(serializer),
        }
    }
}

impl<'de, T: Deserialize<'de>, const KIND: u32> Deserialize<'de> for Kinded<T, KIND> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Parts<T, const KIND: u32>(std::marker::PhantomData<T>);

        impl<'de, T: Deserialize<'de>, const KIND: u32> serde::de::Visitor<'de> for Parts<T, KIND> {
            type Value = Kinded<T, KIND>;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a kind and a total")
            }

            fn visit_seq<A>(self, mut parts: A) -> Result<Self::Value, A::Error>
            where
                A: serde::de::SeqAccess<'de>,
            {
                let missing = || serde::de::Error::custom("a part is missing");
                let kind = parts.next_element()?.ok_or_else(missing)?;
                let total = match kind == KIND {
                    true => parts.next_element()?.map(Some),
                    false => parts.next_element()?.map(|()| None),
                };
                Ok(Kinded(kind, total.ok_or_else(missing)?))
            }
        }
        deserializer.deserialize_tuple(2, Parts(std::marker::PhantomData))
    }
}

#[test]
fn a_part_that_is_read_only_after_a_certain_value_cannot_change_its_type() {
    assert_refused::<Kinded<u64, 200>, Kinded<i64, 200>>();
    assert_refused::<(Day, Kinded<Totals<u64>, 77>), (Day, Kinded<Totals<i64>, 77>)>();
    let old = release(keep::<Kinded<u64, 77>>).unwrap();
    assert!(old.check_successor(&release(keep::<Kinded<u64, 78>>).unwrap()).is_err());
    assert_eq!(old.check_successor(&release(keep::<Kinded<u64, 77>>).unwrap()), Ok(()));
}

#[test]
#[should_panic(expected = "the changed type is accepted")]
fn known_issue_a_part_that_is_read_only_after_a_large_number_can_change_its_type() {
    const MAGIC: u32 = 0x7a61_6c69;
    let (old, new) = (release(keep::<Kinded<u64, MAGIC>>), release(keep::<Kinded<i64, MAGIC>>));
    let verdict = old.unwrap().check_successor(&new.unwrap());
    assert!(verdict.is_err(), "the changed type is accepted");
}
