//! One type as three successive formats might declare it.

use super::*;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Topic18 {
    name: String,
    kinds: Vec<Kind18>,
    partitions: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Kind18 {
    Input,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
struct Topic20 {
    name: String,
    #[serde(with = "FieldSince::<19>")]
    is_compacted: bool,
    kinds: Vec<Kind20>,
    partitions: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
enum Kind20 {
    Input,
    #[serde(with = "VariantSince::<20>")]
    Sink(String),
}

fn topic() -> Topic20 {
    Topic20 { name: "clicks".into(), kinds: vec![Kind20::Input], partitions: 200, ..<_>::default() }
}

#[test]
fn a_value_with_nothing_new_in_it_has_the_bytes_that_an_older_build_gives_it() {
    let old = Topic18 { name: "clicks".into(), kinds: vec![Kind18::Input], partitions: 200 };
    let bytes = postcard::to_stdvec(&old).unwrap();
    assert_eq!(encode(&topic()), bytes);
    assert_eq!(decode(&bytes), Ok(topic()));
}

#[test]
fn a_value_is_written_in_the_oldest_format_that_can_express_it() {
    let compacted = Topic20 { is_compacted: true, ..topic() };
    let sunk =
        |is_compacted| Topic20 { is_compacted, kinds: vec![Kind20::Sink("x".into())], ..topic() };
    for (value, format) in [(topic(), 18), (compacted, 19), (sunk(false), 20), (sunk(true), 20)] {
        let mut bytes = vec![7];
        append(&value, &mut bytes);
        assert_eq!(bytes.len(), 1 + encoded_len(&value));
        bytes.push(9);
        assert_eq!(
            take_from::<Topic18>(18, format - 1, &bytes[1..]),
            Err(DecodeError::TooNew(format))
        );
        assert_eq!(take_from(18, format, &bytes[1..]), Ok((value, &[9][..])));
    }
}

#[test]
fn a_later_variant_in_bytes_of_an_earlier_format_is_malformed() {
    let bytes = encode(&Kind20::Sink("x".into()));
    assert_eq!(take_from::<Kind20>(18, 20, &bytes[PREFIX_BYTES..]), Err(DecodeError::Malformed));
}

#[test]
fn bytes_that_look_like_a_prefix_are_not_taken_for_one() {
    assert_eq!(decode(&encode(&[0x81_u8, 0, 5])), Ok([0x81_u8, 0, 5]));
}

#[test]
fn bare_postcard_fails_on_what_is_new_instead_of_dropping_it() {
    assert!(postcard::to_stdvec(&Topic20 { is_compacted: true, ..topic() }).is_err());
}
