//! The next release of `billing`, as a program of its own. Its accounts have one more field.
//!
//! ```sh
//! billing-2 upgrade billing --check    # says what would change
//! billing-2 worker &                   # enough of these to carry the job
//! billing-2 upgrade billing
//! billing-2 state billing --key ADVERTISER
//! tagline job rollback billing         # or else: tagline job finalize billing
//! ```

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> std::process::ExitCode {
    tagline_stream::main(&[tagline_billing::BILLING_2])
}
