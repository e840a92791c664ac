//! The shapes of stored types, and how values of one shape become values of another.

pub mod change;
pub mod codec;
mod conditional_parts;
pub mod conversion;
pub mod facts;
mod json;
pub mod probe;
mod sample_values;
pub mod shape;
pub mod stored_type;
pub mod unreached_parts;
pub mod untyped;
