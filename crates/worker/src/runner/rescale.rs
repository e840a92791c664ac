//! What a runner passes between its task and the controller while their job is rescaled.

use tagline_metadata::{HandoverStep, Phase};

use super::{Runner, State};
use crate::hold_transfer::HoldTransfer;
use crate::task_session::TaskSession;

impl Runner {
    /// While this lasts, the task needs a turn whenever its job changes.
    #[inline]
    pub fn is_rescaling(&self) -> bool {
        self.job.lineage.rescale.is_some()
    }

    /// Tells the task how far the rescale has come.
    pub(super) fn follow_rescale(&mut self) {
        if let Some(task) = &mut self.task {
            self.is_changing_over = task.follow_rescale(&self.job);
        }
    }

    /// Starts to place the task's own holds, as soon as it has taken over.
    pub(super) fn transfer_holds(&mut self, link: &mut TaskSession<'_>) {
        if let (State::Running(..), Some(task), None) =
            (&self.state, &self.task, &self.hold_transfer)
            && let Some(rescale) = &self.job.lineage.rescale
            && !self.job.is_outgoing()
            && !task.is_inheriting()
        {
            self.hold_transfer = Some(HoldTransfer::start(link, task, &self.job, rescale.from.id));
        }
    }

    /// A task that has yet to take over shows as restoring, and then as following.
    pub(super) fn report_handover(&mut self) {
        let running = self.task.as_ref().filter(|_| matches!(self.state, State::Running(..)));
        // A failure undoes no takeover, and the upgrade that would cure it waits until all are reported.
        let has_failed = self.report.error.is_some();
        let committed = self.report.handover.take().filter(|it| it.step >= HandoverStep::Draining);
        self.report.handover = match running {
            Some(task) => task.handover_report(),
            None => committed.filter(|_| has_failed),
        };
        let needs_old_holds =
            self.is_rescaling() && !self.hold_transfer.as_ref().is_some_and(HoldTransfer::is_done);
        if let Some(report) = self.report.handover.as_mut().filter(|_| needs_old_holds) {
            report.step = report.step.min(HandoverStep::Draining);
        }
        if running.is_some() {
            self.report.phase = match self.report.handover.as_ref().map(|it| it.step) {
                Some(HandoverStep::Copying) => Phase::Restoring,
                Some(HandoverStep::Ready) => Phase::Following,
                _ => Phase::Running,
            };
        }
        if running.is_some_and(|task| task.is_closed()) {
            self.report.lag = 0;
        }
    }
}
