//! Billing without a cluster. These tests are one program, so that they run side by side.

mod archive;
mod backlogs;
mod charge_readers;
mod clocks;
mod contract;
mod crashes;
mod formats;
mod hot_ids;
mod inputs;
mod large_state;
mod model;
mod pages;
mod placement;
mod producers;
mod remembering;
mod repartitioning;
mod room;
mod rules;
mod silent_side;
