//! Planned changes, made while other things fail. An operator who gets no answer tries again.

use std::process::Stdio;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use super::faults::FaultInjector;
use super::network::Member;

const PATIENCE: Duration = Duration::from_secs(90);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

impl FaultInjector<'_> {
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

    fn insist(&self, arguments: &[&str]) -> Result<()> {
        let start = Instant::now();
        loop {
            match self.stage.cli().run(arguments) {
                Err(_) if start.elapsed() < PATIENCE => sleep(RETRY_PAUSE),
                outcome => return outcome.map(drop),
            }
        }
    }
}
