//! Protobuf's wire format, which needs no schema: each field is a number, a wire type and a value.

use crate::DecodeError;
use crate::layout::{Result, deeper, take_array};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum WireType {
    Varint,
    Fixed64,
    Delimited,
    Group,
    GroupEnd,
    Fixed32,
}

/// A number's bits, or the bytes of anything else. The default is every type's zero.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Raw<'a> {
    pub bits: u64,
    pub bytes: &'a [u8],
}

/// Takes a field of a message at this depth.
#[inline(always)]
pub(super) fn take_field<'a>(input: &mut &'a [u8], depth: u8) -> Result<(u32, WireType, Raw<'a>)> {
    let (number, wire_type) = take_tag(input)?;
    let raw = match wire_type {
        WireType::Group => {
            let bytes;
            (bytes, *input) = split_group(input, number, depth)?;
            Raw { bits: 0, bytes }
        }
        _ => take_value(input, wire_type)?,
    };
    Ok((number, wire_type, raw))
}

/// Takes any value but a group.
#[inline(always)]
pub(super) fn take_value<'a>(input: &mut &'a [u8], wire_type: WireType) -> Result<Raw<'a>> {
    let bits = match wire_type {
        WireType::Varint => take_varint(input)?,
        WireType::Fixed64 => u64::from_le_bytes(take_array(input)?),
        WireType::Fixed32 => u32::from_le_bytes(take_array(input)?).into(),
        WireType::Delimited => {
            let size = take_varint(input)? as usize;
            let bytes = input.split_off(..size).ok_or(DecodeError::Malformed)?;
            return Ok(Raw { bits: 0, bytes });
        }
        WireType::Group | WireType::GroupEnd => return Err(DecodeError::Malformed),
    };
    Ok(Raw { bits, bytes: &[] })
}

#[inline(always)]
fn take_tag(input: &mut &[u8]) -> Result<(u32, WireType)> {
    let tag = u32::try_from(take_varint(input)?).ok().filter(|&it| it >= 8);
    let tag = tag.ok_or(DecodeError::Malformed)?;
    let wire_type = match tag & 7 {
        0 => WireType::Varint,
        1 => WireType::Fixed64,
        2 => WireType::Delimited,
        3 => WireType::Group,
        4 => WireType::GroupEnd,
        5 => WireType::Fixed32,
        _ => return Err(DecodeError::Malformed),
    };
    Ok((tag >> 3, wire_type))
}

/// The group's fields, and what follows its end.
#[cold]
fn split_group(start: &[u8], number: u32, depth: u8) -> Result<(&[u8], &[u8])> {
    let (mut input, depth) = (start, deeper(depth)?);
    loop {
        let mut after = input;
        if take_tag(&mut after)? == (number, WireType::GroupEnd) {
            return Ok((&start[..start.len() - input.len()], after));
        }
        take_field(&mut input, depth)?;
    }
}

#[inline(always)]
fn take_varint(input: &mut &[u8]) -> Result<u64> {
    if let [first @ ..0x80, rest @ ..] = *input {
        *input = rest;
        return Ok((*first).into());
    }
    tagline_batch::varint::take_u64(input).ok_or(DecodeError::Malformed)
}
