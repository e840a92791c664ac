//! Refusing windows that would wait for ever for a partition that another job leaves empty.
//!
//! Only a job that announces no watermark can do that, such as one that has a `DISTINCT` and no window.

use std::collections::BTreeSet;

use anyhow::bail;
use tagline_dataflow::plan::PlannedJob;
use tagline_dataflow::task::ANNOUNCEMENT_FORMAT;
use tagline_metadata::Catalog;
use tagline_sql::{PLAN_PARAM, SQL, most_written_partitions};

pub(super) fn check(awaited: &BTreeSet<String>, catalog: &Catalog) -> anyhow::Result<()> {
    for stream in awaited.iter().filter_map(|name| catalog.stream(name)) {
        let written = || {
            let job = catalog.jobs.get(&stream.owner?)?;
            let graph = SQL.build(&job.plan.release.params).ok()?;
            if catalog.format() >= ANNOUNCEMENT_FORMAT && graph.announces(&stream.name) {
                return None;
            }
            let tasks = PlannedJob::new(job.clone()).ok()?.layout.stages.last()?.tasks;
            most_written_partitions(job.plan.release.params.get(PLAN_PARAM)?, &stream.name, tasks)
        };
        let (name, all) = (&stream.name, stream.partitions());
        if let Some(written) = written().filter(|&it| it < all) {
            bail!(
                "windows of {name} would never close, because its job writes only {written} of its {all} partitions. \
                 Give its table an option such as 'scan.watermark.idle-timeout' = '30s'"
            );
        }
    }
    Ok(())
}
