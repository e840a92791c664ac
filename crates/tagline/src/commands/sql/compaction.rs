//! The stream of an upserted table is compacted before its job starts, so no interruption can leave its rows to expire.

use anyhow::ensure;
use tagline_metadata::{Admin, Catalog, CleanupPolicy, Edit, Limit};
use tagline_sql::{Insert, SQL};
use tagline_stream::cli::StartArgs;

/// The edit that must come before the job's start, if there is any.
pub(super) async fn edit_for(
    insert: &Insert,
    args: &StartArgs,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<Option<Edit>> {
    let (name, limits) =
        (insert.stream.clone(), vec![Limit::CleanupPolicy(CleanupPolicy::Compact)]);
    Ok(match catalog.stream(&name) {
        _ if !insert.is_upsert => None,
        Some(stream) => (!stream.cleanup.compacts()).then_some(Edit::LimitStream(name, limits)),
        None => {
            let mut copy = catalog.clone();
            args.dry_run(admin, &[SQL], &mut copy).await?;
            let partitions = copy.stream(&name).map(|it| it.partitions());
            Some(Edit::CreateStream { name, partitions, limits })
        }
    })
}

/// Fails if that edit would let compaction remove records that others have written, or a job that it `replaces`.
pub(super) async fn check_loses_nothing(
    insert: &Insert,
    admin: &Admin,
    catalog: &Catalog,
    replaces: bool,
) -> anyhow::Result<()> {
    let name = &insert.stream;
    if let Some(stream) = catalog.stream(name)
        && insert.is_upsert
        && (stream.owner.is_none() || replaces)
        && !stream.cleanup.compacts()
    {
        let infos = admin.client().survey(&Vec::from_iter(stream.tags())).await?;
        ensure!(
            infos.iter().all(|it| it.last.is_none()),
            "a table with a PRIMARY KEY needs a compacted stream, and {name} has records that compaction \
             might remove. Insert into another table, or run `tagline stream alter {name} --cleanup compact` \
             and SET 'take-over' = '{name}'"
        );
    }
    Ok(())
}
