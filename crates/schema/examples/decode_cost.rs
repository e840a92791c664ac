//! Nanoseconds to read a bid's four fields, alone and among 60 others. Each figure is the least of 300 rounds.

use std::hint::black_box;
use std::time::Instant;

use prost_reflect::prost::encoding::{int64, string};
use serde_json::json;
use tagline_batch::varint;
use tagline_schema::{Column, Decoder, Format, MessagePath, Scratch, Source};

const WANTED: [&str; 4] = ["bid_id", "price", "advertiser", "ts"];

/// Its fields are a string and a number in turn.
fn schema(format: Format, others: u32) -> String {
    let names = WANTED.map(String::from).into_iter().chain((0..others).map(|it| format!("f{it}")));
    if format == Format::Avro {
        let types = ["string", "long"].into_iter().cycle();
        let fields = names.zip(types).map(|(name, ty)| json!({"name": name, "type": ty}));
        return json!({"type": "record", "name": "Bid", "fields": Vec::from_iter(fields)})
            .to_string();
    }
    let fields = names.zip(["string", "int64"].into_iter().cycle()).zip(1..);
    let fields = String::from_iter(fields.map(|((name, ty), at)| format!("{ty} {name} = {at};")));
    format!(r#"syntax = "proto3"; message Bid {{ {fields} }}"#)
}

fn record(format: Format, others: u32, nth: i64) -> Vec<u8> {
    let mut bytes = Vec::new();
    for at in (1..others + 5).step_by(2) {
        let text = format!("text-{}", nth * 7919 * i64::from(at));
        let number = if at == 3 { 1_800_000_000_000 + nth } else { nth * 37 + 1 };
        if format == Format::Avro {
            varint::put_bytes(&mut bytes, Some(text.as_bytes()));
            varint::put(&mut bytes, number);
        } else {
            string::encode(at, &text, &mut bytes);
            int64::encode(at + 1, &number, &mut bytes);
        }
    }
    bytes
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for (format, others) in
        [Format::Avro, Format::Protobuf].into_iter().flat_map(|it| [(it, 0), (it, 60)])
    {
        let text = &schema(format, others);
        let decoder = Decoder::compile(&Source { format, text, references: &[] })?;
        let projection = decoder.project(&MessagePath::default(), &WANTED.map(Column::at))?;
        let records = Vec::from_iter((0..1000).map(|nth| record(format, others, nth)));
        let (scratch, mut least) = (Scratch::default(), u128::MAX);
        for _ in 0..300 {
            let start = Instant::now();
            for record in &records {
                let mut fields = [None; 4];
                projection.read(record, &scratch, &mut fields)?;
                black_box(&fields);
            }
            least = least.min(start.elapsed().as_nanos() / 1000);
        }
        println!("{format}, {} bytes: {least} ns", records[500].len());
    }
    Ok(())
}
