//! One process of a local cluster, which never outlives `up`.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use tokio::process::Command;

use crate::parent;

/// The pause before a process that was killed is started again.
const RESTART: Duration = Duration::from_millis(200);
/// The same for one that gave up by itself, and may well do so again.
const RETRY: Duration = Duration::from_secs(1);

/// A process's name, and its arguments to `tagline`.
pub type CommandLine = (String, Vec<String>);

pub struct Child {
    name: String,
    program: PathBuf,
    arguments: Vec<String>,
    log: PathBuf,
    /// Where in the log the present process began.
    log_start: u64,
    process: Option<tokio::process::Child>,
}

impl Child {
    pub fn new(program: &Path, dir: &Path, (name, arguments): CommandLine) -> Self {
        let log = dir.join(format!("{name}.log"));
        Self { name, program: program.into(), arguments, log, log_start: 0, process: None }
    }

    /// Starts it, and returns its process id.
    pub fn start(&mut self) -> anyhow::Result<u32> {
        fs::write(self.log.with_extension("args"), self.arguments.join("\n") + "\n")?;
        let log = File::options().create(true).append(true).open(&self.log)?;
        self.log_start = log.metadata()?.len();
        let mut command = Command::new(&self.program);
        command.args(&self.arguments);
        // These are meant for the commands that are typed beside `up`, not for its processes.
        command.env_remove("TAGLINE_CONFIG").env_remove("TAGLINE_TLS").env_remove("TAGLINE_USER");
        command.env_remove("TAGLINE_CLUSTER_ID");
        command.env(parent::VARIABLE, std::process::id().to_string());
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let process = command.spawn().with_context(|| format!("starting {}", self.name))?;
        self.process.insert(process).id().context("a new process has an id")
    }

    /// Waits for it to end, which is an error that quotes its last words.
    pub async fn expect_to_live(&mut self) -> anyhow::Result<()> {
        let status = self.wait().await?;
        let (mut log, mut said) = (File::open(&self.log)?, String::new());
        log.seek(SeekFrom::Start(self.log_start))?;
        log.read_to_string(&mut said)?;
        bail!("{} could not start ({status}):\n{}", self.name, said.trim_end())
    }

    /// Reports each time that it ends, and starts it again if asked to.
    pub async fn tend(&mut self, restart: bool) -> anyhow::Result<()> {
        loop {
            let status = self.wait().await?;
            tracing::warn!("{} ended ({status}); its log is {}", self.name, self.log.display());
            if !restart {
                return Ok(());
            }
            tokio::time::sleep(if status.code().is_some() { RETRY } else { RESTART }).await;
            while let Err(error) = self.start() {
                tracing::warn!("{error:#}");
                tokio::time::sleep(RETRY).await;
            }
        }
    }

    /// Ends it as a crash would, which every process must be able to survive anyway.
    pub async fn kill(&mut self) {
        if let Some(process) = &mut self.process {
            // It may have ended already.
            drop(process.kill().await);
        }
    }

    async fn wait(&mut self) -> std::io::Result<ExitStatus> {
        match &mut self.process {
            Some(process) => process.wait().await,
            None => std::future::pending().await,
        }
    }
}
