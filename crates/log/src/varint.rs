//! Numbers of variable length, for records and for the index: seven bits a byte, lowest first.

/// Appends `value`, seven bits to a byte, lowest first.
#[inline(always)]
pub fn put(mut value: u64, output: &mut Vec<u8>) {
    while value > 0x7F {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// None if the input ends first, or the number is longer than any `u64`.
#[inline(always)]
pub fn take(input: &mut &[u8]) -> Option<u64> {
    let (mut value, mut shift) = (0, 0);
    while shift < u64::BITS {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7F) << shift;
        if byte < 0x80 {
            return Some(value);
        }
        shift += 7;
    }
    None
}
