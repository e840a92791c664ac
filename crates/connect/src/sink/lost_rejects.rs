//! Writing rejects again that a restore has taken from the log.
//!
//! A backup can have a record that was rejected only afterwards. The table's cursor is past it, so it
//! would never be looked at again. The database therefore lists the records that were left out.

use super::changelog::{Changelog, Listed};
use super::input::Input;
use super::takeover::{before_gap, locate_all};
use super::{Cluster, Cursors, Misfit, SinkCursor, Stop, Table};

/// Rejects each record that the table has left out, and that the changelog does not account for.
pub async fn replace<C: Cluster>(
    cluster: &C,
    table: &mut impl Table,
    changelog: &mut Changelog<'_, C>,
    committed: &Cursors,
    listed: &Listed,
) -> Result<(), Stop> {
    let noted = changelog.last_cursors();
    let mut lost = table.left_out(&noted).await?;
    lost.retain(|id| !listed.contains_key(id));
    let survey = cluster.survey().await?;
    lost.retain(|&(at, offset, _)| {
        offset < committed[&at].offset && survey[&at].gaps.skip(offset) == offset
    });
    while let Some(&(partition, first, _)) = lost.first() {
        let offset = before_gap(&survey[&partition].gaps, first);
        let cursor = SinkCursor { offset, ..SinkCursor::default() };
        let start = locate_all(cluster, |at| (at == partition).then_some(cursor)).await?;
        let mut passed = start[&partition].resume_offset;
        if passed == offset {
            let batch = Input::open(cluster, start).next().await?;
            let rows = batch.rows.iter().filter(|row| lost.contains(&row.id()));
            let misfit =
                |row| (row, Misfit("it did not fit, for a reason that a restore has lost".into()));
            changelog.reject(&noted, rows.map(misfit)).await?;
            passed = batch.ends[&partition].offset;
        }
        lost.retain(|&(at, offset, _)| at != partition || offset >= passed.max(first + 1));
    }
    Ok(())
}
