//! Making outputs that were there first suit a new job.
//!
//! Clients may be reading and writing them all the while. So partitions are only added, or moved by
//! the log with their offsets and their producers' numbers: no record depends on who knew what
//! when. Each step follows from the catalog alone, so a start that was cut short can simply be
//! repeated.

use tagline_metadata::{Access, Catalog, Edit, Movable};

use super::{JobSpec, PlanError, unfit};
use crate::api::Definition;

impl Definition {
    /// The next edits to make before the job can be [planned](Self::plan). Ask again once they are
    /// made and their moves are over, until there are none.
    ///
    /// Nothing is changed if the job fits as things are, nor any stream that a job uses.
    pub fn fitting(&self, spec: &JobSpec, catalog: &Catalog) -> Result<Vec<Edit>, PlanError> {
        if self.plan(spec, catalog).is_ok() {
            return Ok(Vec::new());
        }
        let unused = |name: &str| catalog.stream(name).filter(|it| catalog.users(it).count() == 0);
        let ideal = self.plan_freely(spec, catalog, |name| unused(name).is_some())?;
        let (mut additions, mut moves) = (Vec::new(), Vec::new());
        for wanted in ideal.streams.iter().filter(|it| it.access == Access::Write) {
            let Some(stream) = unused(&wanted.name) else { continue };
            let (name, partitions) = (&stream.name, wanted.homes.len() as u32);
            if partitions < stream.partitions() {
                return unfit(format!(
                    "stream {name} has {} partitions, and the job is to have only {partitions}; \
                     ask for as many, or delete the stream",
                    stream.partitions()
                ));
            } else if partitions > stream.partitions() {
                additions.push(Edit::GrowStream { name: name.clone(), partitions });
            }
            for (partition, (tag, &home)) in (0..).zip(stream.tags().zip(&wanted.homes)) {
                if catalog.home(tag) == home {
                    continue;
                } else if catalog.has_been_on(tag, home) {
                    return unfit(format!(
                        "partition {partition} of {name} cannot return to shard {home}, where the \
                         job needs it; delete the stream, or line it up with `tagline shard move`"
                    ));
                }
                moves
                    .push(Edit::Move(Movable::Partition { stream: name.clone(), partition }, home));
            }
        }
        Ok(if additions.is_empty() { moves } else { additions })
    }
}
