//! A sink as a job in the catalog. Of N tasks, task `i` copies the partitions `i`, `i + N` and so on.

use std::time::Duration;

use anyhow::{bail, ensure};
use serde::{Deserialize, Serialize};
use tagline_log::{ClusterId, FieldSince, format};
use tagline_metadata::{
    Access, Catalog, CodeVersion, ConnectorSecret, Edit, Job, Limit, Plan, Priority, Rejection,
    Release, StreamUse, TaskPlan,
};

use crate::Address;

/// One transaction may have to move the cursor of each.
const MAX_PARTITIONS_OF_TASK: u32 = 1000;
/// The first format in which a stream records the tables that removed sinks have filled.
const FILLED_TABLES_FORMAT: u32 = 23;

/// What a sink does. It has no password.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SinkSpec {
    /// The stream that it reads.
    pub stream: String,
    /// The database.
    pub postgres: Address,
    /// The table's name, perhaps after its schema's and a dot.
    pub table: String,
    /// The columns by which rows are upserted. With none, they are appended.
    pub key: Vec<String>,
    /// The stream for records that do not fit. With none, such a record stops the sink.
    pub rejects: Option<String>,
    /// For how long records are held once they are in the table, in case the database loses commits.
    pub rewind: Duration,
}

/// What is in a sink's [`Plan::layout`].
#[derive(Serialize, Deserialize)]
pub(crate) struct SinkLayout {
    pub spec: SinkSpec,
    /// Tells the stream from any other of its name, in this cluster or another. A restore keeps it.
    pub stream_id: String,
    /// Whether a removed sink has appended the stream to a table of this name.
    #[serde(with = "FieldSince::<23>")]
    pub has_predecessor: bool,
}

impl SinkLayout {
    pub fn of(job: &Job) -> Option<Self> {
        (job.plan.release.code == code()).then(|| format::decode(&job.plan.layout).ok())?
    }
}

/// What a [`SinkLayout::stream_id`] shares with all streams of its name in clusters of one ancestry, and its space.
pub(crate) fn split_stream_id(id: &str) -> Option<(&str, u32)> {
    let (family, space) = id.rsplit_once('/')?;
    Some((family, space.parse().ok()?))
}

pub(crate) fn code() -> CodeVersion {
    CodeVersion::first("postgres-sink")
}

/// Whether a sink's stream of rejects has had no other writer. Spaces are given out in order and only once,
/// so any job that was started after the stream's creation, and before the sink, would have one between theirs.
pub(crate) fn owns_all_rejects(job: &Job) -> bool {
    let mut streams = job.plan.streams.iter().zip(&job.stream_spaces);
    streams.any(|(used, space)| used.access == Access::Write && space + 1 == job.first_space)
}

impl SinkSpec {
    /// What a job does, if it is a sink.
    pub fn of(job: &Job) -> Option<Self> {
        SinkLayout::of(job).map(|layout| layout.spec)
    }

    /// The job that does it. If a sink of this name exists, it must be the same but for its password.
    pub fn plan(
        &self,
        name: &str,
        tasks: Option<u32>,
        password: Vec<u8>,
        (catalog, cluster): (&Catalog, ClusterId),
    ) -> anyhow::Result<Plan> {
        self.check_others(name, catalog)?;
        let unknown = || Rejection::UnknownStream(self.stream.clone());
        let stream = catalog.stream(&self.stream).ok_or_else(unknown)?;
        let connector = Some(ConnectorSecret::new(password));
        if let Some(job) = catalog.job(name) {
            let is_same = Self::of(job).as_ref() == Some(self)
                && tasks.is_none_or(|tasks| tasks as usize == job.plan.tasks.len());
            ensure!(job.plan.connector.is_some(), "{name} is the name of a job");
            ensure!(
                is_same,
                "sink {name} exists with other options. Remove it first; the new one goes on where it stopped"
            );
            return Ok(Plan { connector, ..job.plan.clone() });
        }
        let allowed = stream.partitions().div_ceil(MAX_PARTITIONS_OF_TASK)..=stream.partitions();
        let (least, most) = (*allowed.start(), *allowed.end());
        let tasks = tasks.unwrap_or(least);
        ensure!(
            allowed.contains(&tasks),
            "a sink of {} takes {least} to {most} tasks",
            self.stream
        );

        let used = |name: &str, access, homes, priority| StreamUse {
            name: name.into(),
            access,
            homes,
            priority,
        };
        let mut streams =
            vec![used(&self.stream, Access::Read, stream.homes.clone(), Priority::Normal)];
        let mut homes =
            Vec::from_iter(stream.tags().take(tasks as usize).map(|it| catalog.home(it)));
        if let Some(rejects) = &self.rejects {
            let mut first_homes = homes.clone();
            // A task writes only on its own shard, so it must be where its partition of rejects is.
            if let Some(existing) = catalog.stream(rejects) {
                first_homes.clone_from(&existing.homes);
                homes = existing.tags().map(|it| catalog.home(it)).collect();
            }
            streams.push(used(rejects, Access::Write, first_homes, Priority::default()));
        }
        let task = |index| TaskPlan {
            name: format!("copy-{index}"),
            home: homes[index as usize % homes.len()],
            weight: 1,
            partitions: (index..most).step_by(tasks as usize).collect(),
            streams: (0..streams.len() as u32).collect(),
            shuffles: Vec::new(),
        };
        let params = [("stream", &self.stream), ("table", &self.table)];
        let params = params.map(|(name, value)| (name.into(), value.clone())).into();
        let stream_id =
            format!("{}@{}/{}", self.stream, catalog.first_cluster(cluster), stream.space);
        let has_predecessor =
            self.key.is_empty() && stream.filled_tables.contains(self.bare_table());
        Ok(Plan {
            name: name.into(),
            release: Release { code: code(), params, ..Release::default() },
            tasks: (0..tasks).map(task).collect(),
            streams,
            spaces: 1,
            layout: format::encode(&SinkLayout { spec: self.clone(), stream_id, has_predecessor }),
            connector,
            ..Plan::default()
        })
    }

    /// The edit that goes before its removal, if a later sink could otherwise append its records a second time.
    pub fn note_of_removal(&self, catalog: &Catalog) -> Option<Edit> {
        let note = Limit::FilledTable(self.bare_table().into());
        (self.key.is_empty() && catalog.format() >= FILLED_TABLES_FORMAT)
            .then(|| Edit::LimitStream(self.stream.clone(), vec![note]))
    }

    /// A table keeps only this when it is restored elsewhere.
    fn bare_table(&self) -> &str {
        self.table.rsplit_once('.').map_or(&self.table, |it| it.1)
    }

    fn check_others(&self, name: &str, catalog: &Catalog) -> anyhow::Result<()> {
        for job in catalog.jobs.values().filter(|job| job.plan.name != name) {
            if let Some(other) = Self::of(job)
                && (&other.stream, &other.postgres, &other.table)
                    == (&self.stream, &self.postgres, &self.table)
            {
                bail!("sink {} already copies {} into that table", job.plan.name, self.stream);
            }
        }
        Ok(())
    }
}
