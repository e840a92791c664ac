//! One process of a local cluster, which never outlives `up`.

use std::fs::{self, File};
use std::io::{Read, Seek, SeekFrom};
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use tagline_metadata::Rejection;
use tagline_monitor::print_to_stderr;
use tokio::process::Command;

use crate::commands::node::startup::NOT_STARTED;
use crate::parent;

/// The pause before a process that was killed is started again.
const RESTART: Duration = Duration::from_millis(200);
/// The same for one that gave up by itself, and may well do so again.
const RETRY: Duration = Duration::from_secs(1);
/// How often the log of a process is looked at while the cluster starts.
const LOG_POLL: Duration = Duration::from_secs(3);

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

    /// Waits for it to end, which is an error that quotes its last words. Meanwhile, passes on
    /// what a node says about why it has not started.
    pub async fn expect_to_live(&mut self) -> anyhow::Result<()> {
        let mut warned = None;
        let status = loop {
            if let Ok(status) = tokio::time::timeout(LOG_POLL, self.wait()).await {
                break status?;
            }
            // A node that waits for its peers answers no question, so only its log can say why.
            let said = self.read_log()?;
            let reason = said.lines().next_back().and_then(|line| line.split_once(NOT_STARTED));
            if let Some((_, reason)) = reason
                && warned.replace(reason.to_string()).as_deref() != Some(reason)
            {
                print_to_stderr(format_args!("waiting: {} has not started: {reason}", self.name));
            }
        };
        bail!("{} could not start ({status}):\n{}", self.name, self.read_log()?.trim_end())
    }

    /// Whether it is a node that has ended because an operator had removed it.
    pub fn was_removed(&self) -> bool {
        let refusal = format!("{} {}", self.name.replace('-', " "), Rejection::REMOVED);
        self.process.is_some() && self.read_log().is_ok_and(|said| said.contains(&refusal))
    }

    /// What the present process has logged.
    fn read_log(&self) -> std::io::Result<String> {
        let (mut log, mut said) = (File::open(&self.log)?, Vec::new());
        log.seek(SeekFrom::Start(self.log_start))?;
        log.read_to_end(&mut said)?;
        Ok(String::from_utf8_lossy(&said).into_owned())
    }

    /// Reports each time that it ends, and starts it again if asked to.
    pub async fn tend(&mut self, restart: bool) -> anyhow::Result<()> {
        loop {
            let status = self.wait().await?;
            tracing::warn!("{} ended ({status}); its log is {}", self.name, self.log.display());
            if !restart || status.code().is_some() && self.was_removed() {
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
