//! An `INSERT` that takes the place of the job with its name.

use std::time::Duration;

use tagline_metadata::{Admin, Catalog, Job, Rejection};
use tagline_sql::{Insert, PLAN_PARAM, SQL};
use tagline_stream::cli::{ClaimingCommand, ReplaceOptions, ReplaceRequest};
use tagline_stream::{JobSpec, ReplacementSpec};

use crate::output::line;

const WAIT: Duration = Duration::from_secs(600);

/// What becomes of the jobs that the statements name, if those exist.
#[derive(Clone, Copy, clap::Args)]
pub(super) struct Options {
    #[command(flatten)]
    pub replacing: ReplaceOptions,
    /// Let a job read all input that is still kept, although a job that it replaces or one that was removed has
    /// written results of that. It then writes those a second time. Of several statements' jobs, those that have not
    /// changed go on as they are
    #[arg(long)]
    pub reprocess: bool,
    /// Only say what each replacement would keep and drop, and start no job
    #[arg(long, requires = "replace")]
    pub check: bool,
}

/// Whether a job runs just what a statement says.
fn runs(job: &Job, insert: &Insert) -> bool {
    let params = &job.plan.release.params;
    // An earlier release's plan for the same query is replaced by today's.
    insert.has_plan_of(params)
        && params.get(PLAN_PARAM) == insert.spec.params.get(PLAN_PARAM)
        && insert.has_settings_of(params)
}

impl Options {
    /// Those for one of so many statements. A job that has not changed reads its input again only if it is the only one,
    /// and has not just done so. The command may only be repeated because it was interrupted.
    pub fn for_one_of(self, inserts: usize, insert: &Insert, catalog: &Catalog) -> Self {
        let job = insert.spec.name.as_deref().and_then(|it| catalog.job(it));
        let is_left_alone =
            job.is_some_and(|job| (inserts > 1 || job.has_reprocessed()) && runs(job, insert));
        Self { reprocess: self.reprocess && !is_left_alone, ..self }
    }

    /// The replacement that a statement asks for, if its job exists and is to run something else.
    pub fn request(
        self,
        insert: &Insert,
        catalog: &Catalog,
    ) -> anyhow::Result<Option<ReplaceRequest>> {
        let name = insert.spec.name.as_deref().unwrap_or_default();
        let Some(job) = catalog.job(name).filter(|_| self.replacing.replace) else {
            return Ok(None);
        };
        let release = &job.plan.release;
        anyhow::ensure!(
            release.code.kind == SQL.kind() || job.plan.connector.is_some(),
            "the job {name} is a {}, and a query can replace only another query",
            release.code.kind
        );
        if runs(job, insert) && (!self.reprocess || job.replacement().is_some()) {
            return Ok(None);
        }
        insert.plan_for(catalog.format()).map_err(Rejection::NeedsFormat)?;
        let standbys = insert.standbys.unwrap_or(job.plan.standbys);
        let spec = JobSpec { standbys, ..insert.spec.clone() };
        Ok(Some(ReplaceRequest {
            name: name.into(),
            definition: SQL,
            spec: ReplacementSpec { job: spec, reprocesses: self.reprocess },
            allows_drop: self.replacing.allow_drop,
            taken_over: insert.taken_over.clone(),
            compacted: Vec::from_iter(insert.is_upsert.then(|| insert.stream.clone())),
            command: ClaimingCommand::Sql,
            wait: WAIT,
        }))
    }

    /// Replaces the statement's job if it asks for that, or else waits for a replacement that it has asked for before.
    pub async fn replace(self, admin: &Admin, insert: &Insert) -> anyhow::Result<()> {
        let catalog = admin.catalog().await?;
        let job = insert.spec.name.as_deref().and_then(|it| catalog.job(it));
        match (self.request(insert, &catalog)?, job) {
            (Some(request), _) => line(request.replace(admin, &[SQL]).await?)?,
            (None, Some(job)) if self.replacing.replace && job.replacement().is_some() => {
                line(ReplaceRequest::rejoin(admin, job, &catalog, WAIT).await?)?;
            }
            (None, _) => {}
        }
        Ok(())
    }
}
