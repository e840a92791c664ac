//! The simulator's tests: a fixed sample of seeds, the planted bugs, and the scripted scenarios.

mod planted;
mod sample;
