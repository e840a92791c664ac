//! Billing without a cluster. These tests are one program, so that they run side by side.

mod adjustments;
mod archive;
mod backlogs;
mod carried_fields;
mod charge_readers;
mod clocks;
mod contract;
mod crashes;
mod explanations;
mod formats;
mod hot_ids;
mod inputs;
mod large_state;
mod model;
mod pages;
mod placement;
mod producers;
mod refund_order;
mod reject_values;
mod remembering;
mod repartitioning;
mod room;
mod rules;
mod silent_side;
