//! Converts the folders of a cluster of format 14 or 15 that ran the other examples.
//!
//! ```text
//! cargo run --example migrate -- OLD --to NEW
//! ```

#[expect(dead_code, reason = "only its job is needed")]
mod unpaid_orders;
#[expect(dead_code, reason = "only its job is needed")]
mod visits;

fn main() -> std::process::ExitCode {
    tagline_migrate::main(&[visits::VISITS, unpaid_orders::UNPAID_ORDERS])
}
