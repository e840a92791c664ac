//! Batches that are stored in zstd, which no reader may notice.

use super::*;

/// None if that saves too little.
fn recompress(sent: &[u8], sent_bytes: usize) -> Option<Vec<u8>> {
    let (batch, mut unpacker) = (Batch::parse(sent).unwrap(), Unpacker::new());
    let (_, plain) = unpacker.validate_with(batch, |_| {}).unwrap();
    Recompressor::default().recompress(batch, plain, batch.compression().unwrap(), sent_bytes)
}

fn restore(stored: &[u8]) -> Result<Option<Vec<u8>>, BatchError> {
    Unpacker::new().restore(Batch::parse(stored)?)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 200, rng_seed: RngSeed::Fixed(1), ..<_>::default() })]

    #[test]
    fn jobs_read_the_same_records_and_clients_get_the_same_batch(
        compression in compressions(),
        rows in rows(),
        has_append_time: bool,
    ) {
        let mut sent = build(compression, &rows);
        if has_append_time {
            set_append_time(&mut sent, 77);
        }
        let stored = recompress(&sent, 1 << 20).unwrap();
        prop_assert_eq!(our_rows(&stored), our_rows(&sent));
        prop_assert_eq!(Batch::parse(&stored).unwrap().compression(), Ok(compression));
        prop_assert_eq!(validate(&stored), Err(BatchError::UnknownCompression(6)), "no client may send one");
        prop_assert_eq!(restore(&stored), Ok(Some(sent)));
    }

    #[test]
    fn a_damaged_one_crashes_no_reader(rows in rows(), at: prop::sample::Index, byte: u8) {
        let mut stored = recompress(&build(Compression::Lz4, &rows), 1 << 20).unwrap();
        let at = at.index(stored.len());
        stored[at] = byte;
        if let (Ok(Some(restored)), Ok(batch)) = (restore(&stored), Batch::parse(&stored)) {
            prop_assert_eq!(Batch::parse(&restored).unwrap().count(), batch.count());
        }
    }
}

#[test]
fn hexadecimal_ids_shrink_by_a_third_and_random_bytes_are_left_alone() {
    use rand::{RngExt, SeedableRng};
    let mut rng = rand::rngs::SmallRng::seed_from_u64(1);
    let mut sizes = |value: fn([u64; 4]) -> Vec<u8>| {
        let rows = Vec::from_iter((0..400).map(|_| (0, None, Some(value(rng.random())))));
        let sent = build(Compression::Lz4, &rows);
        (sent.len(), recompress(&sent, sent.len()).map(|it| it.len()))
    };
    let (sent, stored) = sizes(|ids| format!("{ids:016x?}").into_bytes());
    assert!(3 * stored.unwrap() < 2 * sent, "{stored:?} of {sent}");
    assert_eq!(sizes(|ids| ids.map(u64::to_le_bytes).concat()).1, None);
}
