//! What a job takes over from the one that it replaces.
//!
//! The program that asks for the replacement works this out once, and the catalog keeps it until the old tasks are
//! deleted. Both generations go by it, so whatever the new tasks do not take, the old ones finish or drop.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_log::format::{self, FieldSince};
use tagline_metadata::Job;
use tagline_state::encoding::DecodeError;

use crate::graph::Graph;
use crate::graph::keeping::TableJoin;

/// A store's stage, and its place among that stage's stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StoreId {
    pub stage: usize,
    pub index: usize,
}

/// A store of the old job whose entries go to one of the new.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct KeptStore {
    pub old: StoreId,
    pub new: StoreId,
    pub old_name: String,
    pub new_name: String,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Carryover {
    pub stores: Vec<KeptStore>,
    /// The old shuffles whose waiting events go over, each with the new one that gets them.
    pub shuffles: BTreeMap<usize, usize>,
    /// The inputs that are read on from the old job's positions.
    pub positions: BTreeSet<String>,
    /// Those of them whose watermarks go on too.
    pub watermarks: BTreeSet<String>,
    /// The outputs whose readers get announcements from the old job, and none from the new.
    pub unannounced: Vec<String>,
    /// For each new task, the indexes of the old ones that must close before it starts.
    pub parents: Vec<Vec<u32>>,
    /// Set if the old job must finish events that wait for tables, to how far beyond its last event it reads those.
    #[serde(with = "FieldSince::<23>")]
    pub table_wait: Option<Duration>,
}

impl Carryover {
    /// None unless the job is being replaced, or is replacing another.
    pub fn of(job: &Job) -> Result<Option<Self>, DecodeError> {
        job.replacement()
            .map(|it| format::decode(&it.carryover).map_err(|_| DecodeError))
            .transpose()
    }

    /// The `old` job's joins to tables whose waiting events do not go over, so that it must finish them.
    pub fn finished_joins<'a>(&self, old: &'a Graph) -> impl Iterator<Item = &'a TableJoin> {
        old.table_joins.iter().filter(|join| {
            let queue = TableJoin::queue_of(&join.name);
            self.stores.iter().all(|it| it.old_name != queue)
        })
    }

    pub fn heir_of(&self, old: StoreId) -> Option<StoreId> {
        self.stores.iter().find(|it| it.old == old).map(|it| it.new)
    }
}
