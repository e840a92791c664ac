//! The processor's instructions for lookups, which safe Rust lacks. See `journal/cost-of-an-event.md`.

#![cfg_attr(
    target_arch = "x86_64",
    expect(unsafe_code, reason = "each saves a tenth of a lookup or more")
)]

#[cfg(target_arch = "x86_64")]
use std::arch::x86_64::{
    _MM_HINT_T0, _mm_cmpeq_epi8, _mm_loadu_si128, _mm_movemask_epi8, _mm_prefetch, _mm_set1_epi8,
};

pub(crate) const CACHE_LINE_BYTES: usize = 64;

/// Starts to bring the first cache line of a value here. Unlike a load, it holds up nothing that follows.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_line(std::ptr::from_ref(value).cast());
}

/// The same for all of its lines, as far as the first few.
#[inline(always)]
pub fn prefetch_whole<T>(value: &T) {
    let (start, bytes) =
        (std::ptr::from_ref(value).cast::<i8>(), size_of::<T>().clamp(1, 4 * CACHE_LINE_BYTES));
    for line in 0..bytes.div_ceil(CACHE_LINE_BYTES) {
        prefetch_line(start.wrapping_add(line * CACHE_LINE_BYTES));
    }
    prefetch_line(start.wrapping_add(bytes - 1));
}

#[inline(always)]
fn prefetch_line(address: *const i8) {
    // SAFETY: every x86-64 processor has SSE, and the instruction changes no memory.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        _mm_prefetch::<_MM_HINT_T0>(address);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// One bit for each of the bytes that equals this one.
#[inline(always)]
pub(crate) fn equal_bytes(bytes: [u8; 16], byte: u8) -> u32 {
    // SAFETY: every x86-64 processor has SSE2, and the load is of the array's sixteen bytes.
    #[cfg(target_arch = "x86_64")]
    let bits = unsafe {
        let equal =
            _mm_cmpeq_epi8(_mm_loadu_si128(bytes.as_ptr().cast()), _mm_set1_epi8(byte as i8));
        _mm_movemask_epi8(equal) as u32
    };
    #[cfg(not(target_arch = "x86_64"))]
    let bits = bytes.iter().rfold(0, |bits, &it| bits << 1 | u32::from(it == byte));
    bits
}

/// Whether two keys are equal, without a call if they have 4 to 32 bytes.
#[inline(always)]
pub(crate) fn equal_keys(one: &[u8], other: &[u8]) -> bool {
    match one.len() {
        len if len != other.len() => false,
        8..=16 => have_equal_ends::<8>(one, other),
        4..8 => have_equal_ends::<4>(one, other),
        17..=32 => have_equal_ends::<16>(one, other),
        _ => one == other,
    }
}

#[inline(always)]
fn have_equal_ends<const N: usize>(one: &[u8], other: &[u8]) -> bool {
    one.first_chunk::<N>() == other.first_chunk() && one.last_chunk::<N>() == other.last_chunk()
}
