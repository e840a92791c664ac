use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use super::*;

fn column(name: &str, kind: Kind) -> Column {
    Column {
        name: name.into(),
        type_name: String::new(),
        kind,
        is_array: false,
        has_default: false,
        is_key: false,
        rules: Rules::Present,
        is_fixed: false,
        rounded_to: None,
    }
}

fn key(name: &str) -> Column {
    Column { is_key: true, ..column(name, Kind::Other) }
}

fn line(columns: &[Column], key: &str, value: Option<&str>) -> Result<String, Misfit> {
    let (key, value) = (Some(key.to_owned().into()), value.map(|it| it.to_owned().into()));
    let row = Row { offset: 7, key, value, ..Row::default() };
    let (mut cells, mut line) = (Vec::new(), Vec::new());
    push_cells(columns, &row, &mut cells)?;
    push_line(&cells, &mut line);
    Ok(String::from_utf8(line).unwrap())
}

#[test]
fn fields_go_to_the_columns_of_their_names() {
    let columns = [
        column("big", Kind::Other),
        column("doc", Kind::Json),
        column("at", Kind::Timestamp),
        column("missing", Kind::Other),
        Column { has_default: true, ..column("serial", Kind::Other) },
        Column { is_array: true, ..column("grid", Kind::Other) },
        column("_offset", Kind::Other),
    ];
    let value = r#"{"at":1500,"x":[{}],"grid":[[1,null],["a",2]],"doc":"a","big":18446744073709551617,"_offset":1}"#;
    assert_eq!(
        line(&columns, "", Some(value)).unwrap(),
        "18446744073709551617\t\"a\"\t1970-01-01T00:00:01.500Z\t\\N\t{{\"1\",NULL},{\"a\",\"2\"}}\t7\n"
    );
}

#[test]
fn a_key_column_comes_from_the_value_or_else_from_the_key() {
    let (one, two) = ([key("a"), column("n", Kind::Other)], [key("a"), key("b")]);
    assert_eq!(line(&one, "k", Some(r#"{"a":"v","n":1}"#)).unwrap(), "v\t1\n");
    assert_eq!(line(&one, "k", Some(r#"{"n":1}"#)).unwrap(), "k\t1\n");
    assert_eq!(line(&one, "k", None).unwrap(), "k\n");
    assert_eq!(line(&one, r#"{"a":5,"n":9}"#, None).unwrap(), "5\n");
    assert_eq!(line(&two, r#"{"b":2,"a":1}"#, None).unwrap(), "1\t2\n");
    assert!(line(&two, "k", None).is_err());
    assert_eq!(line(&one, r#""k\u00e9""#, None).unwrap(), "ké\n");
    let time = [Column { kind: Kind::Timestamp, ..key("at") }];
    assert_eq!(line(&time, "1500", None).unwrap(), "1970-01-01T00:00:01.500Z\n");
}

#[test]
fn a_field_fills_a_column_of_another_case_unless_one_has_its_exact_name() {
    let columns = [column("userid", Kind::Other)];
    for value in [r#"{"userId":1}"#, r#"{"userId":2,"userid":1}"#, r#"{"userid":1,"userId":2}"#] {
        assert_eq!(line(&columns, "", Some(value)).unwrap(), "1\n");
    }
    let both = [column("userid", Kind::Other), column("userId", Kind::Other)];
    assert_eq!(line(&both, "", Some(r#"{"userId":1}"#)).unwrap(), "\\N\t1\n");
    assert_eq!(line(&[key("userid")], r#"{"userId":1}"#, None).unwrap(), "1\n");
}

#[test]
fn connects_envelope_is_taken_off_keys_and_values() {
    let columns = [key("a"), column("n", Kind::Other)];
    let wrap = |payload| format!(r#"{{"schema":{{"type":"struct"}},"payload":{payload}}}"#);
    for key in ["5", r#""5""#, r#"{"a":5}"#] {
        assert_eq!(line(&columns, &wrap(key), None).unwrap(), "5\n");
        assert_eq!(line(&columns, &wrap(key), Some(&wrap(r#"{"n":1}"#))).unwrap(), "5\t1\n");
    }
    let kept = [column("payload", Kind::Json), column("n", Kind::Other)];
    assert_eq!(line(&kept, "", Some(&wrap(r#"{"n":1}"#))).unwrap(), "{\"n\":1}\t\\N\n");
}

#[test]
fn a_registrys_framing_and_a_byte_order_mark_are_taken_off_keys_and_values() {
    let columns = [key("a"), column("n", Kind::Other)];
    for prefix in ["\0\0\0\0\x07", "\u{feff}"] {
        let (key, value) = (format!(r#"{prefix}{{"a":5}}"#), format!(r#"{prefix}{{"n":1}}"#));
        assert_eq!(line(&columns, &key, Some(&value)).unwrap(), "5\t1\n");
    }
    let bytes = [Column { kind: Kind::Bytes, ..key("a") }];
    assert_eq!(line(&bytes, "\0\0\0\0\x071", None).unwrap(), "\\\\x000000000731\n");
    assert_eq!(line(&[key("a")], "\0\0\0\0\x00123", None).unwrap(), "\0\0\0\0\x00123\n");
}

#[test]
fn an_integer_may_be_spelt_in_any_way_but_is_never_rounded() {
    let columns = [column("n", Kind::Integer)];
    for (json, text) in [
        ("250000.0", "250000"),
        ("-2.5E5", "-250000"),
        (r#""7.00""#, "7"),
        ("9007199254740993.0", "9007199254740993"),
        ("250000.00000000001", "250000.00000000001"),
        ("true", "true"),
    ] {
        assert_eq!(line(&columns, "", Some(&format!(r#"{{"n":{json}}}"#))).unwrap().trim(), text);
    }
}

#[test]
fn a_long_name_is_cut_as_postgres_cuts_it_unless_two_become_one() {
    let (long, columns) = ("я".repeat(40), [key(&"я".repeat(31))]);
    assert_eq!(line(&columns, "k", Some(&format!(r#"{{"{long}":1}}"#))).unwrap(), "1\n");
    assert_eq!(line(&columns, &format!(r#"{{"{long}":1}}"#), None).unwrap(), "1\n");
    assert!(line(&columns, "k", Some(&format!(r#"{{"{long}a":1,"{long}b":2}}"#))).is_err());
}

#[test]
fn a_tombstone_whose_key_is_an_object_of_other_fields_does_not_fit() {
    assert!(line(&[key("a")], r#"{"id":5}"#, None).is_err());
    let json = [Column { kind: Kind::Json, ..key("a") }];
    assert_eq!(line(&json, r#"{"id":5}"#, None).unwrap(), "{\"id\":5}\n");
}

#[test]
fn any_value_gives_one_whole_line_or_does_not_fit() {
    let columns = [
        column("a", Kind::Other),
        column("b", Kind::Json),
        Column { is_array: true, ..column("c", Kind::Timestamp) },
    ];
    let parts =
        ["[", "]", ",", "1", "-", "\"", "\\t", "\\\\", "\\.", "\\ud800", "\n", "\t", "null", "{}"];
    let (mut rng, mut fitted) = (SmallRng::seed_from_u64(1), 0);
    for _ in 0..50_000 {
        let field = String::from_iter(
            (0..rng.random_range(1..6)).map(|_| *parts.choose(&mut rng).unwrap()),
        );
        let value = format!("{{\"{}\":{field}}}", columns.choose(&mut rng).unwrap().name);
        if let Ok(line) = line(&columns, "", Some(&value)) {
            assert_eq!(line.matches(['\t', '\n', '\r']).collect::<String>(), "\t\t\n", "{value}");
            fitted += 1;
        }
    }
    assert!(fitted > 1_000);
}
