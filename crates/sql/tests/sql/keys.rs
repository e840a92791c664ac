//! The keys of records, as deletions name them and as upserts write them.

use serde_json::json;
use tagline_sql::Session;

use crate::harness::{contents, job};

/// The rows that are left of those with these keys after a deletion, and how many rejects there are.
fn delete(ty: &str, format: &str, keys: &[&str], deleted: &[u8]) -> (Vec<String>, usize) {
    let option =
        if format.is_empty() { "".into() } else { format!("WITH ('key.format' = '{format}')") };
    let mut job = job(&format!(
        "CREATE TABLE t (k {ty} PRIMARY KEY) {option}; CREATE TABLE r (k STRING PRIMARY KEY);
         INSERT INTO r SELECT CAST(k AS STRING) FROM t"
    ));
    for key in keys {
        job.send("t", "", &json!({"k": key}));
    }
    job.send_batch("t", 0, [(Some(deleted), None)]);
    (contents(job.take_records("r")), job.take_records("r-rejects").len())
}

#[test]
fn a_deletions_key_is_read_in_the_format_that_is_declared() {
    let envelope = r#"{"schema":{"type":"string"},"payload":"x"}"#;
    for key in [r#""x""#, r#"{"k":"x"}"#, envelope, "\u{feff}\"x\"", "\0\0\0\0\u{1}\"x\""] {
        for (format, left) in [("json", key), ("raw", "x")] {
            let expected = (vec![json!({"k": left}).to_string()], 0);
            assert_eq!(delete("STRING", format, &["x", key], key.as_bytes()), expected);
        }
    }
}

#[test]
fn a_deletion_whose_key_has_two_readings_is_rejected() {
    let (rows, rejects) = delete("STRING", "", &["x", r#""x""#], br#""x""#);
    assert_eq!((rows.len(), rejects), (2, 1));
    let (rows, rejects) = delete("BIGINT", "", &["123", "3224115"], &3_224_115_i64.to_be_bytes());
    assert_eq!((rows.len(), rejects), (2, 1));
}

#[test]
fn a_key_is_written_in_the_format_that_is_declared() {
    for query in ["SELECT k, 1 FROM t", "SELECT k, COUNT(*) FROM t GROUP BY k"] {
        let mut job = job(&format!(
            "CREATE TABLE t (k STRING); CREATE TABLE r (k STRING PRIMARY KEY, n BIGINT) WITH ('key.format' = 'json');
             SET 'partitions' = '5'; INSERT INTO r {query}"
        ));
        for k in 'a'..='z' {
            let key = json!({"k": k}).to_string();
            job.send("t", "", &json!({"k": k}));
            assert_eq!(job.take_records("r")[0].key.as_deref(), Some(key.as_bytes()));
            assert!(job.look_up::<String>("r", &key).unwrap().is_some());
        }
    }
}

#[test]
fn a_key_format_that_would_not_be_honoured_is_refused() {
    for (columns, format) in [
        ("k STRING", "json"),
        ("k BIGINT PRIMARY KEY", "raw"),
        ("k STRING, l STRING, PRIMARY KEY (k, l)", "raw"),
    ] {
        let sql = format!("CREATE TABLE t ({columns}) WITH ('key.format' = '{format}')");
        assert!(Session::default().prepare(&sql).is_err(), "{sql}");
    }
}

#[test]
fn one_job_reads_any_key_that_another_has_deleted() {
    let copy =
        "CREATE TABLE t (k STRING PRIMARY KEY) OPTION; CREATE TABLE r (k STRING PRIMARY KEY);
        INSERT INTO r SELECT k FROM t";
    let [mut first, mut second] =
        ["WITH ('key.format' = 'raw')", ""].map(|it| job(&copy.replace("OPTION", it)));
    first.send("t", "x", &json!({"k": "x"}));
    for key in [r#""x""#, r#" {"k":"x"}"#, "{}", "\u{feff}x", "\0\0\0\0\0x", ""] {
        first.send("t", key, &json!({"k": key}));
        first.run();
        first.send_batch("t", 0, [(Some(key.as_bytes()), None)]);
    }
    for it in first.take_records("r") {
        let headers = Vec::from_iter(it.headers.iter().map(|it| (it.0.as_str(), it.1.as_deref())));
        let value = (!it.is_deletion).then_some(&it.value[..]);
        second.send_with_headers("t", 0, (it.key.as_deref(), value), &headers);
    }
    assert_eq!(contents(second.take_records("r")), [r#"{"k":"x"}"#]);
}

#[test]
fn a_key_that_cannot_be_json_is_the_plain_key_of_an_old_job() {
    assert_eq!(delete("STRING", "json", &["north"], b"north"), (vec![], 0));
    assert_eq!(delete("STRING", "json", &[], br#"{"k":"#), (vec![], 1));
}
