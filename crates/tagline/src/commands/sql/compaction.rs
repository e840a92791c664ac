//! The stream of an upserted table is compacted before its job starts, so no interruption can leave its rows to expire.

use anyhow::ensure;
use futures::TryStreamExt;
use tagline_batch::{Batch, Unpacker};
use tagline_log::ReadSpec;
use tagline_metadata::{Admin, Catalog, CleanupPolicy, Edit, Limit};
use tagline_sql::{Insert, SQL};
use tagline_stream::Partitioner;
use tagline_stream::cli::StartArgs;

use crate::commands::stream::read::{last_stamp, read_compacted};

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

/// Fails if the job takes over a table in which others have put a key into another partition than it would. Its rows
/// would never replace those. This reads the whole stream.
pub(super) async fn check_places_of_keys(
    insert: &Insert,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let (name, client) = (&insert.stream, admin.client());
    let is_taken_over = insert.is_upsert && insert.taken_over.contains(name);
    let Some(stream) = catalog
        .stream(name)
        .filter(|it| is_taken_over && it.owner.is_none() && it.partitions() > 1)
    else {
        return Ok(());
    };
    let mut spec = ReadSpec::new(stream.tags());
    spec.through = client.survey(&spec.tags).await?.iter().map(last_stamp).max();
    let (mut reader, mut unpacker) = (read_compacted(client, spec, None), Unpacker::new());
    while let Some(slices) = reader.try_next().await? {
        for slice in slices {
            let batch = Batch::parse(&slice.data)?;
            if insert.has_binary_keys() && batch.is_from_job() {
                continue;
            }
            for record in unpacker.records(batch)? {
                let Some(key) = record?.key else { continue };
                ensure!(
                    !insert.has_binary_keys(),
                    "{name} has records that clients may have written, and a job chooses other partitions for Avro \
                     and Protobuf keys than clients do. Their old rows would stay for good, so insert into another table"
                );
                let (found, own) =
                    (slice.tag.index(), Partitioner::Murmur2.partition(key, stream.partitions()));
                ensure!(
                    found == own,
                    "the key {:?} is in partition {found} of {name}, and the job would write it to partition {own}, as \
                     Java's clients do. Its old row would stay for good, so insert into another table",
                    String::from_utf8_lossy(key)
                );
            }
        }
    }
    Ok(())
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
