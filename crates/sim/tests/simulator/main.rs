//! The simulator's tests: a fixed sample of seeds, the planted bugs, and the scripted scenarios.

mod awaited_input;
mod clean_stops;
mod clocks;
mod crowd;
mod histories;
mod holes;
mod lagging;
mod moves;
mod overload;
mod packets;
mod planted;
mod quiescence;
mod random_restores;
mod restores;
mod retention;
mod returning;
mod ruined;
mod sample;
mod sick;
mod sluggish;
mod stage;
mod stalls;
mod state;
mod tasks;
mod twins;
mod unmounted;
