//! Logs, on standard error. `TAGLINE_LOG` says which, such as `warn` or `info,tagline_node=debug`.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{IsTerminal, stderr};
use std::panic::PanicHookInfo;

use tracing_subscriber::EnvFilter;

use crate::stderr::{QueuedStderr, flush_stderr, print_to_stderr};

/// How a program writes its logs.
#[derive(Clone, Debug, clap::Args)]
pub struct LogArgs {
    /// How logs are written to standard error: for people, or as an object on each line
    #[arg(long, global = true, env = "TAGLINE_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", value_parser = ["text", "json"], display_order = 100)]
    log_format: String,
}

impl LogArgs {
    /// Starts logging, unless the program has set up its own. Call [`flush_stderr`] at the end.
    pub fn start(&self) {
        let filter = EnvFilter::try_from_env("TAGLINE_LOG").unwrap_or_else(|_| "info".into());
        let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| QueuedStderr);
        let started = match self.log_format.as_str() {
            "json" => logger.json().flatten_event(true).try_init(),
            _ => logger.with_ansi(stderr().is_terminal()).try_init(),
        };
        if started.is_ok() {
            std::panic::set_hook(Box::new(report_panic));
        }
    }
}

/// The usual hook waits for standard error, and a worker must outlive a panic in a job's code.
fn report_panic(panic: &PanicHookInfo) {
    let (thread, backtrace) = (std::thread::current(), Backtrace::capture());
    print_to_stderr(format_args!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>")));
    if backtrace.status() == BacktraceStatus::Captured {
        print_to_stderr(backtrace);
    }
    flush_stderr();
}
