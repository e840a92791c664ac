//! The `tagline` command line, pointed at one cluster.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};

use super::Status;

/// Runs client commands against a cluster.
#[derive(Clone, Debug)]
pub struct Cli {
    executable: PathBuf,
    address: String,
    tls: Option<PathBuf>,
}

impl Cli {
    /// Uses the `tagline` binary at `executable` and the cluster at `address`.
    pub fn new(executable: impl Into<PathBuf>, address: impl Into<String>) -> Self {
        Self { executable: executable.into(), address: address.into(), tls: None }
    }

    /// The same for a secured cluster, as the member whose certificates are in this folder.
    pub fn as_member(&self, tls: &Path) -> Self {
        Self { tls: Some(tls.into()), ..self.clone() }
    }

    /// The `tagline` binary.
    pub fn executable(&self) -> &Path {
        &self.executable
    }

    /// The cluster's address, for Tagline's clients and Kafka's alike.
    pub fn address(&self) -> &str {
        &self.address
    }

    /// A `tagline` command for this cluster, for callers that need its input or exit code.
    pub fn command(&self) -> Command {
        let mut command = Command::new(&self.executable);
        command.env("TAGLINE_CLUSTER", &self.address).stdin(Stdio::null());
        // The caller's own login is for the caller's own cluster.
        command
            .env_remove("TAGLINE_TLS")
            .env_remove("TAGLINE_USER")
            .env_remove("TAGLINE_CLUSTER_ID");
        command.envs(self.tls.iter().map(|dir| ("TAGLINE_TLS", dir)));
        command
    }

    /// Runs `tagline` with these arguments and returns what it printed, or fails with its message.
    pub fn run(&self, arguments: &[&str]) -> Result<String> {
        let what = || format!("`tagline {}` failed", arguments.join(" "));
        let output = self.command().args(arguments).output().with_context(what)?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "{}: {}", what(), complaint.trim());
        Ok(String::from_utf8(output.stdout)?)
    }

    /// The cluster's status now.
    pub fn status(&self) -> Result<Status> {
        serde_json::from_str(&self.run(&["status", "--json"])?).context("reading the status")
    }

    /// Asks for the status until it satisfies `wanted`, which `what` describes.
    pub fn wait_until(
        &self,
        what: &str,
        patience: Duration,
        mut wanted: impl FnMut(&Status) -> bool,
    ) -> Result<Status> {
        let deadline = Instant::now() + patience;
        loop {
            let last = match self.status() {
                Ok(status) if wanted(&status) => return Ok(status),
                Ok(status) => anyhow!("amiss at the end: [{}]", status.ailments().join("; ")),
                Err(error) => error,
            };
            if Instant::now() > deadline {
                return Err(last.context(format!("waited {patience:?} in vain until {what}")));
            }
            sleep(Duration::from_millis(50));
        }
    }
}
