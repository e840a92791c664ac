//! Reading again all that a table was given.

use super::input::{Input, changed};
use super::takeover::{is_beyond, locate_all};
use super::{Cluster, Cursors, Row, SinkCursor, Stop};

/// Visits the records below the cursors, partition by partition and in order. It visits none, and says so, if
/// retention has deleted any. Those that compaction has removed are not missed.
pub async fn replay(
    cluster: &impl Cluster,
    cursors: &Cursors,
    mut visit: impl AsyncFnMut(Vec<Row>) -> Result<(), Stop>,
) -> Result<bool, Stop> {
    let survey = cluster.survey().await?;
    if let Some((&partition, _)) = cursors.iter().find(|&(at, &it)| is_beyond(it, &survey[at])) {
        return Err(changed(partition));
    }
    let is_begun = |at| cursors.get(&at).is_some_and(|it| it.offset > 0);
    let starts = locate_all(cluster, |at| is_begun(at).then(SinkCursor::default)).await?;
    if starts.values().any(|it| it.resume_offset > 0) {
        return Ok(false);
    }
    for (partition, start) in starts {
        let mut input = Input::open(cluster, [(partition, start)].into());
        let (mut reached, end) = (0, cursors[&partition].offset);
        while reached < end {
            let mut batch = input.next().await?;
            reached = batch.ends[&partition].offset;
            batch.rows.retain(|it| it.offset < end);
            visit(batch.rows).await?;
        }
    }
    Ok(true)
}
