//! The zigzag integers, and the byte strings prefixed by them, of which Kafka's records and Avro's are made.

/// Takes an integer off the front of `input`.
#[inline(always)]
pub fn take_i64(input: &mut &[u8]) -> Option<i64> {
    take_zigzag::<10>(input)
}

/// Takes an integer that must be written as a 32-bit one.
#[inline(always)]
pub fn take_i32(input: &mut &[u8]) -> Option<i32> {
    take_zigzag::<5>(input)?.try_into().ok()
}

/// Takes an integer that has no sign, as Protobuf writes it.
#[inline(always)]
pub fn take_u64(input: &mut &[u8]) -> Option<u64> {
    take_bits::<10>(input)
}

#[inline(always)]
fn take_zigzag<const MAX_BYTES: usize>(input: &mut &[u8]) -> Option<i64> {
    take_bits::<MAX_BYTES>(input).map(|bits| (bits >> 1) as i64 ^ -((bits & 1) as i64))
}

#[inline(always)]
fn take_bits<const MAX_BYTES: usize>(input: &mut &[u8]) -> Option<u64> {
    let mut bits = 0;
    for index in 0..MAX_BYTES {
        let byte = *input.split_off_first()?;
        bits |= u64::from(byte & 0x7f) << (7 * index);
        if byte < 0x80 {
            let overflows = index == 9 && byte > 1;
            return (!overflows).then_some(bits);
        }
    }
    None
}

/// Takes a byte string, which is null if its length is -1.
#[inline(always)]
pub fn take_bytes<'a>(input: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match take_i32(input)? {
        -1 => Some(None),
        len => input.split_off(..usize::try_from(len).ok()?).map(Some),
    }
}

fn zigzag(value: i64) -> u64 {
    ((value << 1) ^ (value >> 63)) as u64
}

/// Appends an integer.
#[inline]
pub fn put(out: &mut Vec<u8>, value: i64) {
    let mut bits = zigzag(value);
    while bits >= 0x80 {
        out.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    out.push(bits as u8);
}

/// Appends a byte string, or a null.
#[inline]
pub fn put_bytes(out: &mut Vec<u8>, bytes: Option<&[u8]>) {
    put(out, bytes.map_or(-1, |bytes| bytes.len() as i64));
    out.extend_from_slice(bytes.unwrap_or_default());
}

/// How many bytes [`put`] writes.
#[inline]
pub fn size(value: i64) -> usize {
    (zigzag(value) | 1).ilog2() as usize / 7 + 1
}

/// How many bytes [`put_bytes`] writes.
#[inline]
pub fn bytes_size(bytes: Option<&[u8]>) -> usize {
    bytes.map_or(1, |bytes| size(bytes.len() as i64) + bytes.len())
}
