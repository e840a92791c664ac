//! What was acknowledged survives the death of real processes, and the loss of their power.

mod disk;
mod kills;
mod power_cuts;
