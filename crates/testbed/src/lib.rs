//! Tagline as seen from outside: through its command line, the Kafka protocol and `/proc`.
//!
//! Nothing here shares logic with the product, so what it confirms is confirmed independently.

pub mod cluster;
