//! Asking a rehearsed job for one key's state, as a node would answer.

use serde::de::DeserializeOwned;
use tagline_log::Stamp;

use super::Rehearsal;
use crate::inspect::{InspectError, TableReplica};

impl Rehearsal {
    /// What the job has committed for a key of a table, as `GET /api/jobs/JOB/state/TABLE/KEY` gives it.
    pub fn look_up<T: DeserializeOwned>(
        &self,
        table: &str,
        key: &str,
    ) -> Result<Option<T>, InspectError> {
        let mut replica = TableReplica::new(&self.wiring.job, table)?;
        for changelog in replica.changelogs().iter().filter_map(|tag| self.log.get(tag)) {
            changelog.slices.iter().try_for_each(|slice| replica.apply(slice))?;
        }
        let key = replica.encode_key(key)?;
        let owner = replica.owner(&key);
        let mut tasks = owner.map_or(0..replica.changelogs().len(), |task| task..task + 1);
        // Closed tasks' children may be waiting for the controller. A node would wait with them.
        let gathers = self.wiring.job.lineage.rescale.iter().any(|it| it.gathers_watermarks);
        let is_awaited = |task| gathers && !replica.has_reached(task, Stamp::ZERO);
        if tasks.any(|task| replica.is_moving_state(task) || is_awaited(task)) {
            return Err(InspectError::Rescaling);
        }
        let found =
            owner.map(|task| replica.get(task, &key)).unwrap_or_else(|| replica.not_found())?;
        Ok(found.map(|it| serde_json::from_str(&it.json).expect("the value is a T")))
    }
}
