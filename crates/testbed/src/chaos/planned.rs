//! Planned changes, made while other things fail. An operator who gets no answer tries again.

use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::faults::Scene;
use super::network::Member;
use crate::cluster::Cli;

const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl Scene<'_> {
    /// Asks it to stop, and waits until it has. It is started again like any that has ended.
    pub fn restart(&self, member: Member) -> Result<()> {
        let (process, start) = (self.stage.terminate(member)?, Instant::now());
        while process.is_some_and(|it| !it.has_ended()) {
            ensure!(start.elapsed() < PATIENCE, "{} does not stop", self.stage.name(member));
            sleep(RETRY_PAUSE);
        }
        Ok(())
    }

    /// Drains it for a while, and then thinks better of it, however far that has come.
    pub fn drain(&self, member: Member) -> Result<()> {
        let id = self.stage.node(member).id.to_string();
        let mut command = self.stage.cli().command();
        let mut drain =
            command.args(["drain", &id]).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        sleep(self.lasts);
        drain.kill()?;
        drain.wait()?;
        self.insist(&["drain", &id, "--undo"])
    }

    /// Replaces every task, by a parameter that changes no answer.
    pub fn upgrade(&self) -> Result<()> {
        let history = format!("history={}ms", self.lasts.as_millis());
        (self.announce)(history.clone());
        self.insist(&["job", "upgrade", "billing", "--param", &history, "--wait", "10s"])
    }

    /// Has the job go on with the next release, and after a while either return or stay for good.
    pub fn release(&self, is_final: bool) -> Result<()> {
        let next = self.stage.next_release.as_ref().context("no worker has another release")?;
        (self.announce)(next.executable().display().to_string());
        insist(next, &["upgrade", "billing", "--wait", "10s"])?;
        sleep(self.lasts / 4);
        if is_final {
            return self.insist(&["job", "finalize", "billing", "--wait", "10s"]);
        }
        // A rollback that got no answer may have been made, so the version is named when trying again.
        let rollback = self.stage.cli().run(&["job", "rollback", "billing", "--wait", "10s"]);
        let again = |_| self.insist(&["job", "upgrade", "billing", "--to", "1", "--wait", "10s"]);
        rollback.map(drop).or_else(again)
    }

    fn insist(&self, arguments: &[&str]) -> Result<()> {
        insist(self.stage.cli(), arguments)
    }
}

fn insist(cli: &Cli, arguments: &[&str]) -> Result<()> {
    let start = Instant::now();
    loop {
        match cli.run(arguments) {
            Err(_) if start.elapsed() < PATIENCE => sleep(RETRY_PAUSE),
            outcome => return outcome.map(drop),
        }
    }
}
