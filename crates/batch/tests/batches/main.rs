//! Batches against an independent implementation, which uses the reference lz4 library.

mod columns;
mod recompression;

use bytes::{Bytes, BytesMut};
use kafka_protocol::records::{self as theirs, RecordBatchDecoder, RecordBatchEncoder};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tagline_batch::*;

type Row = (i64, Option<Vec<u8>>, Option<Vec<u8>>);

fn build(compression: Compression, rows: &[Row]) -> Vec<u8> {
    let mut builder = BatchBuilder::new(compression);
    for (time, key, value) in rows {
        builder.push_with_headers(*time, key.as_deref(), value.as_deref(), &[("via", None)]);
    }
    let mut bytes = Vec::new();
    builder.finish(Some(Producer { id: 7, epoch: 1, sequence: 40 }), &mut bytes);
    bytes
}

/// Gives the greatest timestamp.
fn validate(bytes: &[u8]) -> Result<i64, BatchError> {
    Ok(Unpacker::new().validate(Batch::parse(bytes)?)?.max_timestamp_ms)
}

fn our_rows(bytes: &[u8]) -> Vec<Row> {
    let mut unpacker = Unpacker::new();
    let records = unpacker.records(Batch::parse(bytes).unwrap()).unwrap().map(Result::unwrap);
    records.map(|it| (it.timestamp_ms, it.key.map(Vec::from), it.value.map(Vec::from))).collect()
}

fn their_records(bytes: &[u8]) -> Vec<theirs::Record> {
    RecordBatchDecoder::decode(&mut Bytes::copy_from_slice(bytes)).unwrap().records
}

fn their_rows(bytes: &[u8]) -> Vec<Row> {
    let records = their_records(bytes).into_iter();
    records.map(|it| (it.timestamp, it.key.map(Vec::from), it.value.map(Vec::from))).collect()
}

/// Makes the length and the CRC right again, as a careless or hostile producer would.
fn reseal(mut bytes: Vec<u8>) -> Vec<u8> {
    let (length, crc) = (bytes.len() as u32 - 12, crc_fast::crc32_iscsi(&bytes[21..]));
    bytes[8..12].copy_from_slice(&length.to_be_bytes());
    bytes[17..21].copy_from_slice(&crc.to_be_bytes());
    bytes
}

fn sample() -> Vec<Row> {
    (0..3).map(|n| (n, None, Some(vec![b'x'; 40]))).collect()
}

fn rows() -> impl Strategy<Value = Vec<Row>> {
    let bytes = || prop::option::of(prop::collection::vec(0..4_u8, 0..200));
    prop::collection::vec((0..1_000_000_000_i64, bytes(), bytes()), 1..20)
}

fn compressions() -> impl Strategy<Value = Compression> {
    prop::sample::select(&Compression::ALL[..])
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 1500, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn others_read_what_we_build(compression in compressions(), rows in rows()) {
        let bytes = build(compression, &rows);
        let newest = rows.iter().map(|row| row.0).max().unwrap();
        prop_assert_eq!(validate(&bytes), Ok(newest));
        prop_assert_eq!(&our_rows(&bytes), &rows);
        prop_assert_eq!(&their_rows(&bytes), &rows);
    }

    #[test]
    fn whatever_survives_damage_is_read_alike_by_others(
        compression in compressions(),
        rows in rows(),
        damage in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>()), 1..4),
    ) {
        let mut bytes = build(compression, &rows);
        for (place, byte) in damage {
            *place.get_mut(&mut bytes[HEADER_BYTES..]) = byte;
        }
        let bytes = reseal(bytes);
        if validate(&bytes).is_ok() {
            prop_assert_eq!(our_rows(&bytes), their_rows(&bytes));
        }
    }
}

#[test]
fn we_read_large_batches_that_others_build() {
    let rows: Vec<Row> = (0..3000).map(|n| (n, None, Some(format!("{n:0100}").into()))).collect();
    let records = their_records(&build(Compression::Lz4, &rows));
    use theirs::Compression::{Gzip, Lz4, Snappy, Zstd};
    for compression in [theirs::Compression::None, Gzip, Snappy, Lz4, Zstd] {
        let mut bytes = BytesMut::new();
        let options = theirs::RecordEncodeOptions { version: 2, compression };
        RecordBatchEncoder::encode(&mut bytes, &records, &options).unwrap();
        assert_eq!(validate(&bytes), Ok(2999), "{compression:?}");
        assert_eq!(our_rows(&bytes), rows);
    }
}

#[test]
fn the_header_and_record_headers_come_back() {
    let mut bytes = build(Compression::None, &sample());
    set_base_offset(&mut bytes, 99);
    let batch = Batch::parse(&bytes).unwrap();
    assert_eq!((batch.base_offset(), batch.count()), (99, 3));
    assert_eq!(batch.producer(), Some(Producer { id: 7, epoch: 1, sequence: 40 }));
    let mut unpacker = Unpacker::new();
    assert!(unpacker.validate(batch).is_ok());
    let record = unpacker.records(batch).unwrap().next().unwrap().unwrap();
    assert_eq!(record.headers().collect::<Vec<_>>(), [("via", None)]);
}

#[test]
fn a_flipped_bit_fails_the_checksum() {
    let mut bytes = build(Compression::None, &sample());
    bytes[80] ^= 1;
    assert_eq!(validate(&bytes), Err(BatchError::Checksum));
}

#[test]
fn a_count_that_lies_is_refused() {
    for count in [0, 2, 4, i32::MAX, -1] {
        let mut bytes = build(Compression::Lz4, &sample());
        bytes[23..27].copy_from_slice(&(count - 1).to_be_bytes());
        bytes[57..61].copy_from_slice(&count.to_be_bytes());
        assert!(matches!(validate(&reseal(bytes)), Err(BatchError::Malformed(_))), "{count}");
    }
}

#[test]
fn a_payload_that_is_cut_short_or_runs_on_is_refused() {
    for compression in Compression::ALL {
        let bytes = build(compression, &sample());
        for len in HEADER_BYTES..bytes.len() {
            assert!(validate(&reseal(bytes[..len].to_vec())).is_err(), "{compression} at {len}");
        }
        assert!(validate(&reseal([&bytes[..], &[0]].concat())).is_err(), "{compression}");
    }
}

#[test]
fn a_decompression_bomb_is_refused() {
    let rows = [(0, None, Some(vec![0; MAX_UNPACKED_BYTES]))];
    for compression in Compression::ALL {
        assert_eq!(validate(&build(compression, &rows)), Err(BatchError::TooLarge));
    }
}

#[test]
fn an_lz4_block_that_only_lenient_decoders_take_is_refused() {
    let mut builder = BatchBuilder::new(Compression::Lz4);
    builder.push(0, None, Some(b"aaaaaaaaa"));
    let mut bytes = Vec::new();
    builder.finish(None, &mut bytes);
    bytes.truncate(HEADER_BYTES + 7);
    // Seven literals, a match of eight, and one last literal where the format wants five.
    let block = [0x74, 30, 0, 0, 0, 1, 18, b'a', 1, 0, 0x10, 0];
    bytes.extend([&[12, 0, 0, 0][..], &block, &[0; 4]].concat());
    let bytes = reseal(bytes);
    let mut plain = [0; 16];
    assert_eq!(lz4_flex::block::decompress_into(&block, &mut plain).ok(), Some(16));
    assert_eq!(plain, *b"\x1e\0\0\0\x01\x12aaaaaaaaa\0");
    assert_eq!(validate(&bytes), Err(BatchError::Undecodable(Compression::Lz4)));
}

#[test]
fn a_fetch_answer_splits_into_its_whole_batches() {
    let one = build(Compression::None, &sample());
    assert_eq!(batches(&[&one[..], &one, &one[..70]].concat()).count(), 2);
    assert_eq!(Batch::parse(&one.repeat(2)).unwrap_err(), BatchError::TrailingBytes);
}

#[test]
fn a_zstd_window_that_the_java_client_cannot_read_is_refused() {
    let plain = build(Compression::None, &sample());
    let records = &plain[HEADER_BYTES..];
    let with_window = |log: u8| {
        let size = records.len() as u32;
        let mut bytes = build(Compression::Zstd, &sample())[..HEADER_BYTES + 4].to_vec();
        // The frame states its size, and has one block that is not compressed.
        bytes.extend([&[0x80, (log - 10) << 3][..], &size.to_le_bytes()].concat());
        bytes.extend([&(size << 3 | 1).to_le_bytes()[..3], records].concat());
        validate(&reseal(bytes))
    };
    assert_eq!(with_window(27), Ok(2));
    assert_eq!(with_window(28), Err(BatchError::Undecodable(Compression::Zstd)));
}

#[test]
fn a_gzip_name_or_comment_that_go_cannot_read_is_refused() {
    let with_text = |flag: u8, len: usize| {
        let mut bytes = build(Compression::Gzip, &sample());
        bytes[HEADER_BYTES + 3] = flag;
        let at = HEADER_BYTES + 10;
        bytes.splice(at..at, vec![b'n'; len].into_iter().chain([0]));
        validate(&reseal(bytes))
    };
    for flag in [8, 16] {
        assert_eq!(with_text(flag, 511), Ok(2));
        assert_eq!(with_text(flag, 512), Err(BatchError::Undecodable(Compression::Gzip)));
    }
}
