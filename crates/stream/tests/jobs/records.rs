//! What a record has besides its value: a key of any bytes, headers, and perhaps no value at all.

use tagline_stream::{Decoded, Job, Message, Sink, Source, Written};

use crate::rehearse;

/// A key, a value and headers.
type Row = (Vec<u8>, Option<Vec<u8>>, Vec<(String, Option<Vec<u8>>)>);

fn decode(message: &Message) -> Result<Decoded<Row>, String> {
    let headers = message.headers.map(|(name, value)| (name.into(), value.map(Vec::from)));
    let row = (message.key.unwrap().into(), message.value.map(Vec::from), headers.collect());
    Ok(Decoded::Event(row, message.logged))
}

fn sink() -> Sink<Row> {
    Sink::new("copies", |row: &Row, out| out.extend(row.1.as_ref().unwrap()))
        .keyed_by_bytes(|row, out| out.extend(&row.0))
        .with_headers(|row| row.2.clone())
        .deleting_if(|row| row.1.is_none())
}

fn copy(job: &mut Job) {
    job.read(Source::new("rows", decode)).write(sink());
}

/// The second sink is a stage further on, so the first one's records are sent there to be written.
fn copy_by_a_later_stage(job: &mut Job) {
    let (rows, others) =
        job.read(Source::new("rows", decode)).map(tagline_stream::Either::<Row, Row>::Left).split();
    rows.write(sink());
    others.key_by(|_| 0_u8).scan("none", |_: &mut u8, row, out| out.emit(row)).write(sink());
}

#[test]
fn keys_of_any_bytes_headers_and_deletions_pass_through_a_job() {
    for define in [copy, copy_by_a_later_stage] {
        let (mut job, key) = (rehearse(define, 1, 1), Some(&[0xff, 0][..]));
        job.send_with_headers(
            "rows",
            0,
            (key, Some(b"")),
            &[("trace", Some(b"\xfe")), ("trace", None)],
        );
        job.send_batch("rows", 0, [(key, None), (key, Some(&b"plain"[..]))]);
        let headers = vec![("trace".into(), Some(vec![0xfe])), ("trace".into(), None)];
        let empty = || Written { key: key.map(Vec::from), ..Written::default() };
        let expected = [
            Written { headers, ..empty() },
            Written { is_deletion: true, ..empty() },
            Written { value: b"plain".into(), ..empty() },
        ];
        assert_eq!(job.take_records("copies"), expected);
    }
}
