//! One task of a sink: copying some partitions into a table, exactly once.
//!
//! It does no I/O and reads no clock, other than through a [`Cluster`] and a [`Table`]. Each
//! transaction first moves the partitions' cursors, on condition that they still have the task's
//! fence, and then writes the rows. No outcome is ever guessed: after any error the attempt ends, and
//! the next one sets a new fence and goes on from the cursors that it finds.

mod changelog;
mod input;
mod interface;
mod lost_rejects;
mod old_rejects;
mod replay;
mod takeover;
#[cfg(test)]
mod tests;

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::pin::pin;
use std::time::Duration;

use futures::future::{Either, select, try_join};
use futures::lock::Mutex;
use tagline_metadata::stopped_jobs::SINK_LEASE;
use tagline_metadata::{Incident, Incidents, Phase, TaskReport};

use changelog::Changelog;
pub use input::RowLimit;
use input::{Input, Rows};
pub use interface::*;
pub use old_rejects::has_rejects;
use old_rejects::{OldRejects, RejectedBy};
pub use replay::replay;

/// The least time from one transaction to the next. Each rewrites a row for every partition that it
/// has records of, so more would cost the database much and gain a few milliseconds.
const COMMIT_INTERVAL_MS: u64 = 10;
/// How often a task checks that the database still has what was committed. A transaction shows that only
/// for its own partitions, and behind a pooler a connection can outlive a crash of the database.
const CHECK_PERIOD: Duration = Duration::from_secs(2);
/// How often progress goes to the changelog, and lag is measured.
const UPKEEP_PERIOD: Duration = Duration::from_millis(500);

/// What a sink's user has chosen.
#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Whether rows are upserted, so that the table needs only each key's last record.
    pub has_key: bool,
    /// Whether a row that does not fit goes to a stream. Otherwise it stops the task.
    pub has_rejects: bool,
    /// Whether no other sink has ever written that stream.
    pub owns_all_rejects: bool,
    /// For how long records are held once they are in the table, in case the database loses commits.
    pub rewind: Duration,
}

/// Copies until something goes wrong.
pub async fn attempt(
    cluster: &impl Cluster,
    table: &mut impl Table,
    owner: &Owner,
    policy: Policy,
    limit: &RowLimit,
) -> Result<Infallible, Stop> {
    takeover::check_owners(cluster, table, owner).await?;
    let (mut changelog, listed) = Changelog::open(cluster, owner.claim).await?;
    if changelog.last_cursors().values().any(|it| it.offset > 0) {
        table.check_has_offsets().await?;
    }
    let confirmed_ms = Cell::new(cluster.now_ms());
    let starts = takeover::claim(cluster, table, owner, policy, changelog.fenced_at).await?;
    let committed = starts.iter().map(|(&at, start)| (at, start.cursor)).collect();
    let mut old_rejects = OldRejects::default();
    if policy.has_rejects {
        changelog.histories = table.histories().await?;
        lost_rejects::replace(cluster, table, &mut changelog, &committed, &listed).await?;
        old_rejects =
            OldRejects::read(cluster, policy, &mut changelog, &committed, &listed).await?;
    }
    let committed = RefCell::new(committed);
    let task = Task {
        cluster,
        owner,
        policy,
        limit,
        committed,
        confirmed_ms,
        leased_ms: Cell::new(changelog.leased_ms),
        old_rejects,
        changelog: Mutex::new(changelog),
    };
    task.upkeep().await?;
    // One that keeps failing shows as failed, until it has committed or has nothing to do.
    cluster.report(|it| it.phase = if it.error.is_none() { Phase::Running } else { it.phase });
    let copying = task.copy(table, Input::open(cluster, starts));
    try_join(copying, task.keep_up()).await.map(|(never, _)| never)
}

struct Task<'a, C: Cluster> {
    cluster: &'a C,
    owner: &'a Owner,
    policy: Policy,
    limit: &'a RowLimit,
    committed: RefCell<Cursors>,
    /// When the database last showed that it has all that was committed. Holds go by this time, and
    /// not by the present, since it may have lost commits meanwhile.
    confirmed_ms: Cell<u64>,
    /// The changelog's, as of the last upkeep or renewal, so that no row waits for its lock.
    leased_ms: Cell<u64>,
    old_rejects: OldRejects,
    changelog: Mutex<Changelog<'a, C>>,
}

impl<C: Cluster> Task<'_, C> {
    fn committed(&self) -> Cursors {
        self.committed.borrow().clone()
    }

    async fn copy(&self, table: &mut impl Table, mut input: Input<'_>) -> Result<Infallible, Stop> {
        loop {
            let unchecked_ms = self.cluster.now_ms().abs_diff(self.confirmed_ms.get());
            if Duration::from_millis(unchecked_ms) >= CHECK_PERIOD {
                self.confirm(table).await?;
            }
            let idle = self.cluster.sleep(CHECK_PERIOD);
            let mut batch = match select(pin!(input.next()), pin!(idle)).await {
                Either::Left((batch, _)) => batch?,
                Either::Right(_) => {
                    self.confirm(table).await?;
                    continue;
                }
            };
            let began_ms = self.cluster.now_ms();
            while let Some(part) = self.limit.split(&mut batch) {
                self.copy_rows(table, part).await?;
            }
            self.copy_rows(table, batch).await?;
            let left_ms =
                COMMIT_INTERVAL_MS.saturating_sub(self.cluster.now_ms().saturating_sub(began_ms));
            if left_ms > 0 {
                self.cluster.sleep(Duration::from_millis(left_ms)).await;
            }
        }
    }

    async fn copy_rows(&self, table: &mut impl Table, mut batch: Rows) -> Result<(), Stop> {
        self.renew_lease().await?;
        let count = batch.rows.len();
        let left_out = batch
            .rows
            .extract_if(.., |row| self.old_rejects.find(row) == Some(RejectedBy::ThisFilling));
        let left_out = left_out.map(|row| row.id()).collect();
        let outcome = self.deliver(table, batch, left_out).await;
        self.limit.learn(count, outcome.is_ok());
        outcome
    }

    /// Fails if the sink has been stopped. A busy task's upkeep renews the lease before it ends.
    async fn renew_lease(&self) -> Result<(), Stop> {
        let age_ms = self.cluster.now_ms().abs_diff(self.leased_ms.get());
        if Duration::from_millis(age_ms) >= SINK_LEASE {
            let mut changelog = self.changelog.lock().await;
            changelog.append(&self.committed(), Rejected::new(), None).await?;
            self.leased_ms.set(changelog.leased_ms);
        }
        Ok(())
    }

    async fn confirm(&self, table: &mut impl Table) -> Result<(), Stop> {
        let asked_ms = self.cluster.now_ms();
        self.check_unchanged(&table.load().await?).map(|()| self.confirmed_ms.set(asked_ms))
    }

    fn check_unchanged(&self, progress: &Progress) -> Result<(), Stop> {
        let own = progress.iter().filter(|(_, (owner, _))| owner == self.owner);
        match own.map(|(&partition, &(_, cursor))| (partition, cursor)).eq(self.committed()) {
            true => Ok(()),
            false => Err(Stop::Replaced { higher_claim: None }),
        }
    }

    /// Commits the rows. If one stops the task, it commits those before that one.
    async fn deliver(
        &self,
        table: &mut impl Table,
        batch: Rows,
        mut left_out: Rejected,
    ) -> Result<(), Stop> {
        let Rows { mut rows, mut ends, oldest_ms } = batch;
        let (mut outcome, mut rejects) = (Ok(()), Incidents::default());
        let mut repeated = Vec::from_iter(left_out.iter().copied());
        loop {
            table.begin(self.owner, &self.committed(), &ends).await?;
            let misfits = self.write(table, &rows).await?;
            let Some(&(first, Misfit(ref reason))) = misfits.first() else { break };
            if self.policy.has_rejects {
                let Row { partition, offset, .. } = rows[misfits[misfits.len() - 1].0];
                let detail = "its stream of rejects has the reason".into();
                let last = Some(Incident { ago_ms: 0, partition, offset, detail });
                rejects = Incidents { count: misfits.len() as u64, last };
                left_out.extend(misfits.iter().map(|&(at, _)| rows[at].id()));
                let misfits = misfits.into_iter().map(|(at, misfit)| (&rows[at], misfit));
                let (new, old): (Vec<_>, Vec<_>) =
                    misfits.partition(|(row, _)| self.old_rejects.find(row).is_none());
                repeated.extend(old.iter().map(|(row, _)| row.id()));
                self.changelog.lock().await.reject(&self.committed(), new.into_iter()).await?;
                break;
            }
            let Row { partition, offset, .. } = rows[first];
            outcome = Err(Stop::Failed(format!(
                "the record at offset {offset} of partition {partition} does not fit: {reason}. Alter \
                 the table, or remove the sink and create it again with --rejects"
            )));
            table.roll_back().await?;
            rows.truncate(first);
            ends = input::cursors_after(&rows);
        }
        if !repeated.is_empty() {
            self.changelog.lock().await.list_again(&self.committed(), &repeated).await?;
        }
        table.commit(&left_out).await?;
        self.committed.borrow_mut().extend(ends);
        let latency = Duration::from_millis(self.cluster.now_ms().saturating_sub(oldest_ms));
        outcome.map(|()| {
            self.cluster.report(|report| {
                report.markers += 1;
                report.records += rows.len() as u64;
                report.latencies.record(latency);
                self.report_health(report);
                if let Some(input) = report.inputs.first_mut() {
                    input.events += rows.len() as u64 - rejects.count;
                    input.rejects.count += rejects.count;
                    input.rejects.last = rejects.last.or(input.rejects.last.take());
                }
            });
        })
    }

    /// Writes the rows that fit, and finds the others by halving. It ends at the first of them, unless
    /// they have a stream to go to.
    async fn write(
        &self,
        table: &mut impl Table,
        rows: &[Row],
    ) -> Result<Vec<(usize, Misfit)>, Stop> {
        let mut misfits = Vec::new();
        let mut parts = Vec::from_iter((!rows.is_empty()).then_some(0..rows.len()));
        while let Some(part) = parts.pop().filter(|_| self.policy.has_rejects || misfits.is_empty())
        {
            match table.write(&rows[part.clone()]).await? {
                Ok(()) => {}
                Err(misfit) if part.len() == 1 => misfits.push((part.start, misfit)),
                Err(_) => {
                    let middle = part.start.midpoint(part.end);
                    parts.extend([middle..part.end, part.start..middle]);
                }
            }
        }
        Ok(misfits)
    }

    /// This goes on beside the copying, so that no row waits for the log's answers.
    async fn keep_up(&self) -> Result<Infallible, Stop> {
        loop {
            self.cluster.sleep(UPKEEP_PERIOD).await;
            self.upkeep().await?;
        }
    }

    async fn upkeep(&self) -> Result<(), Stop> {
        let committed = self.committed();
        let survey = self.cluster.survey().await?;
        let (mut consumed, mut lag) = (0, 0);
        for (partition, info) in &survey {
            let cursor = committed[partition];
            if takeover::is_beyond(cursor, info) {
                return Err(input::changed(*partition));
            }
            consumed += info.gaps.count(0..cursor.offset);
            lag += info.gaps.count(cursor.offset..info.end);
        }
        let rewind_ms = self.policy.rewind.as_millis().try_into().unwrap_or(u64::MAX);
        let settled_ms = self.confirmed_ms.get().saturating_sub(rewind_ms);
        let mut changelog = self.changelog.lock().await;
        changelog.check_holds(&survey);
        changelog.note(&committed, consumed, settled_ms).await?;
        self.leased_ms.set(changelog.leased_ms);
        self.cluster.report(|report| {
            report.lag = lag;
            if lag == 0 {
                self.report_health(report);
            }
        });
        Ok(())
    }

    fn report_health(&self, report: &mut TaskReport) {
        (report.phase, report.error, report.higher_claim) = (Phase::Running, None, None);
        let before_ms = std::mem::replace(&mut report.counted_at_ms, self.cluster.now_ms());
        for last in report.inputs.iter_mut().filter_map(|it| it.rejects.last.as_mut()) {
            last.ago_ms += report.counted_at_ms.saturating_sub(before_ms);
        }
    }
}
