//! The bytes are those of postcard, in which released formats were written.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;

#[derive(Debug, Serialize, Deserialize)]
struct Unit;

#[derive(Debug, Serialize, Deserialize)]
struct Wrapper(i16);

#[derive(Debug, Serialize, Deserialize)]
struct Pair(u8, i8);

#[derive(Debug, Serialize, Deserialize)]
enum Any {
    Nothing,
    Unsigned(u16, u32, u64, u128),
    Signed { short: Wrapper, usual: i32, long: i64, wide: i128 },
    Last(u64),
    Floats(f32, f64),
    Texts(char, String, std::ffi::CString),
    Lists(Vec<Option<bool>>, BTreeMap<u8, (Unit, ())>, [Pair; 2]),
}

fn any(rng: &mut SmallRng) -> Any {
    let (kind, len) = (rng.random_range(0..7), rng.random_range(0..4));
    let (letter, text) = (rng.random(), ["a", "é"][len % 2].repeat(rng.random_range(0..140)));
    let mut bits = || match rng.random_range(0..3) {
        0 => rng.random::<i128>() >> rng.random_range(0..128),
        _ => (1_i128 << rng.random_range(0..66)) - rng.random_range(0..2),
    };
    match kind {
        0 => Any::Nothing,
        1 => Any::Unsigned(bits() as _, bits() as _, bits() as _, bits() as _),
        2 => Any::Signed {
            short: Wrapper(bits() as _),
            usual: bits() as _,
            long: bits() as _,
            wide: bits(),
        },
        3 => Any::Last(bits() as _),
        4 => Any::Floats(bits() as _, bits() as _),
        5 => Any::Texts(letter, text, c"bytes".into()),
        _ => Any::Lists(
            [None, Some(true), Some(false)].repeat(len),
            (0..len).map(|_| (bits() as _, (Unit, ()))).collect(),
            [(); 2].map(|()| Pair(bits() as _, bits() as _)),
        ),
    }
}

#[test]
fn values_are_written_as_postcard_writes_them_and_read_alike_however_damaged() {
    let mut rng = SmallRng::seed_from_u64(1);
    for _ in 0..100_000 {
        let (value, mut bytes) = (any(&mut rng), Vec::new());
        put(&mut bytes, &value);
        assert_eq!(bytes, postcard::to_stdvec(&value).unwrap(), "{value:?}");
        for _ in 0..rng.random_range(0..3) {
            let at = rng.random_range(0..=bytes.len());
            let gone = at..bytes.len().min(at + [0, 1, 999][rng.random_range(0..3)]);
            let stray = [0, 0x80, 0xff, rng.random()][rng.random_range(0..4)];
            bytes.splice(gone, rng.random_bool(0.7).then_some(stray));
        }
        let mut rest = &bytes[..];
        let ours = take::<Any>(&mut rest).ok().map(|value| (value, rest));
        let theirs = postcard::take_from_bytes::<Any>(&bytes).ok();
        assert_eq!(format!("{ours:?}"), format!("{theirs:?}"), "{bytes:?}");
    }
}

#[test]
fn keys_hash_as_in_the_java_client() {
    assert_eq!(partition_hash(b"21"), -973_932_308_i32 as u32 & 0x7fff_ffff);
    assert_eq!(partition_hash(b"abc"), 479_470_107);
}

#[test]
fn a_key_of_any_type_is_spelled_as_it_is_displayed() {
    fn check(key: impl super::Key) {
        let mut text = vec![1];
        super::spell_key(&mut text, &key);
        assert_eq!(text, key.to_string().into_bytes());
    }
    check(u64::MAX);
    check(i64::MIN);
    check(String::from("añb"));
    check(crate::id::Id::new("añb"));
    check(1.5);
}
