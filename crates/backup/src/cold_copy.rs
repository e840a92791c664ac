//! Copies of the data directories of a cluster whose nodes had all stopped, or been killed.
//!
//! Each shard is taken from its newest log, as an election would choose it. That log has every
//! acknowledged record only if the copies include a majority of the shard's voters, so fewer are refused.
//! Slices that are damaged there are read from another replica.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use parking_lot::Mutex;
use tagline_dataflow::task::OffsetReader;
use tagline_log::backup::{RetainedTag, ShardSnapshot};
use tagline_log::shard::ShardState;
use tagline_log::{
    ClusterIdentity, NodeId, Placement, Position, ShardId, Slice, SliceMeta, Stamp, Tag,
};
use tagline_node::CopiedDirectory;
use tagline_store::{Disk, Page};

use crate::{BackupError, RestoreSource};

/// The data directories of one cluster. They are only read.
pub struct ColdCopy {
    location: String,
    cluster: ClusterIdentity,
    directories: Vec<Mutex<CopiedDirectory>>,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
    /// For each shard, the directories that have a prefix of its newest log. That log's own is first.
    holders: BTreeMap<ShardId, Vec<usize>>,
}

impl ColdCopy {
    /// Opens the directories, and checks that they add up to one cluster at one moment.
    pub fn open(location: String, disks: Vec<Arc<dyn Disk>>) -> Result<Self, BackupError> {
        let refuse = |fault: String| BackupError::Incomplete { path: location.clone(), fault };
        let opened = disks.into_iter().filter_map(|disk| CopiedDirectory::open(disk).transpose());
        let mut directories = opened.collect::<Result<Vec<_>, _>>()?;
        directories.sort_by_key(|directory| directory.identity.node);
        let cluster = only_cluster(&directories).map_err(refuse)?;
        let found = directories.iter().flat_map(|directory| directory.replicas.keys().copied());
        let (mut snapshots, mut holders) = (BTreeMap::new(), BTreeMap::new());
        for shard in BTreeSet::from_iter(found.chain([ShardId::CONTROL])) {
            let mut replicas = directories.iter().filter_map(|it| it.replicas.get(&shard));
            let (snapshot, indexes) = match choose_log(shard, &directories) {
                // Only the catalog can tell whether it was still being made.
                Err(_) if shard != ShardId::CONTROL && replicas.all(|it| it.end.index == 0) => {
                    continue;
                }
                chosen => chosen.map_err(refuse)?,
            };
            snapshots.insert(shard, snapshot);
            holders.insert(shard, indexes);
        }
        let directories = directories.into_iter().map(Mutex::new).collect();
        let mut copy = Self { location, cluster, directories, snapshots, holders };
        copy.check_against_catalog()?;
        copy.add_unmade_shards()?;
        copy.check_against_tasks().map(|()| copy)
    }

    /// The nodes that hold a shard, and whose directories are not among the copies. An old copy of a disk looks
    /// like a replica that lags, so these may be the only ones to have some acknowledged records.
    pub fn absent_nodes(&self) -> Result<BTreeSet<NodeId>, BackupError> {
        let catalog = self.catalog()?;
        let present = Vec::from_iter(self.directories.iter().map(|it| it.lock().identity.node));
        let holders = catalog.shards.values().flat_map(Placement::holders);
        Ok(holders.filter(|node| !present.contains(node)).collect())
    }

    /// Takes a shard for empty if the nodes stopped while it was being added. No leader has reported for such a
    /// shard, the catalog has put nothing on it, and none of its nodes has an entry of it.
    fn add_unmade_shards(&mut self) -> Result<(), BackupError> {
        let (catalog, absent) = (self.catalog()?, self.absent_nodes()?);
        for (&shard, place) in &catalog.shards {
            if self.snapshots.contains_key(&shard) {
                continue;
            }
            let changelogs = catalog
                .jobs
                .values()
                .flat_map(|job| job.tasks().map(|(task, _)| job.changelog(task.index)));
            let mut tags = catalog.streams.values().flat_map(|it| it.tags()).chain(changelogs);
            if catalog.milestones.contains_key(&shard)
                || place.holders().any(|node| absent.contains(&node))
                || tags.any(|tag| catalog.has_been_on(tag, shard))
                || catalog.moves().any(|(_, it)| it.to == shard)
            {
                return Err(self.refuse(lacks_majority(shard)));
            }
            let empty = ShardState::new(shard, &place.founders).placed(place);
            self.snapshots.insert(shard, ShardSnapshot(empty));
        }
        Ok(())
    }

    /// Notices copies that were made at different times, as far as the catalog can tell.
    fn check_against_catalog(&self) -> Result<(), BackupError> {
        let catalog = self.catalog()?;
        for (shard, snapshot) in &self.snapshots {
            let directory = self.directories[self.holders[shard][0]].lock();
            let commit_point = catalog.milestones.get(shard);
            let is_older = commit_point.is_some_and(|&it| !directory.replicas[shard].includes(it));
            let is_unlisted = !catalog.shards.contains_key(shard)
                || snapshot.retained().iter().any(|it| it.tag.space() >= catalog.next_space());
            let is_newer =
                catalog.version > 0 && is_unlisted || snapshot.policy_version() > catalog.version;
            if is_older || is_newer {
                let age = if is_older { "older" } else { "newer" };
                return Err(self.refuse(format!(
                    "shard {shard} is {age} than the catalog. Stop every node before copying any"
                )));
            }
        }
        Ok(())
    }

    /// Notices a shard that ends before a record that a task has read from it. One that has lost such a
    /// record in a recovery has gone on beyond it since.
    fn check_against_tasks(&self) -> Result<(), BackupError> {
        let is_missing = |it: &Position| {
            self.snapshots.get(&it.shard).is_some_and(|shard| shard.last_stamp() < it.stamp)
        };
        for job in self.catalog()?.jobs.values() {
            for (task, _) in job.tasks() {
                if let Some(Position { shard, .. }) =
                    self.last_read(job.changelog(task.index))?.into_iter().find(is_missing)
                {
                    return Err(self.refuse(format!(
                        "shard {shard} is older than the state of job {}, which has read records that it \
                         lacks. Stop every node before copying any",
                        job.plan.name
                    )));
                }
            }
        }
        Ok(())
    }

    /// How far the task with this changelog has read its inputs, as far as its markers can be decoded.
    fn last_read(&self, changelog: Tag) -> Result<Vec<Position>, BackupError> {
        let ends = self.snapshots.iter().map(|(&shard, it)| (it.end_offset(changelog), shard));
        let mut reader = OffsetReader::new(changelog);
        for (_, home) in BTreeSet::from_iter(ends.filter(|&(end, _)| end > 0)) {
            let mut replay = |slices: Vec<Slice>| {
                for slice in &slices {
                    if reader.pass(slice).is_err() {
                        reader = OffsetReader::new(changelog);
                    }
                }
                Ok(())
            };
            self.read_tags(home, &|tag| tag == changelog, &|_| {}, &mut replay)?;
        }
        Ok(reader.last_read())
    }

    /// The page after `last` and above `after`, from the first replica that has it without a hole.
    fn next_page(
        &self,
        shard: ShardId,
        retained: &RetainedTag,
        (after, last): (Stamp, Option<SliceMeta>),
    ) -> Option<Page> {
        let is_whole = |page: &Page| {
            let mut last = last;
            page.slices.iter().all(|it| retained.may_follow(last.replace(it.mark), it.mark))
                && page.through > after
                && (page.through < retained.last.stamp || retained.may_end_with(last))
        };
        let read = |&index: &usize| self.directories[index].lock().read(shard, retained.tag, after);
        self.holders[&shard].iter().filter_map(read).find(is_whole)
    }

    fn refuse(&self, fault: String) -> BackupError {
        BackupError::Incomplete { path: self.location.clone(), fault }
    }
}

/// The directories must be in order of node.
fn only_cluster(directories: &[CopiedDirectory]) -> Result<ClusterIdentity, String> {
    for pair in directories.windows(2) {
        let (first, second) = (&pair[0].identity, &pair[1].identity);
        if first.cluster != second.cluster {
            return Err(format!(
                "they are of two clusters, {} and {}",
                first.cluster, second.cluster
            ));
        } else if first.node == second.node {
            return Err(format!("two of them are of node {}", first.node));
        }
    }
    let first = directories.first().ok_or("none of them says which cluster it is of")?;
    Ok(first.identity.cluster.clone())
}

/// Gives the shard's state, and its [holders](ColdCopy::holders).
fn choose_log(
    shard: ShardId,
    directories: &[CopiedDirectory],
) -> Result<(ShardSnapshot, Vec<usize>), String> {
    let found =
        directories.iter().enumerate().filter_map(|(at, it)| Some((at, it.replicas.get(&shard)?)));
    let mut found = Vec::from_iter(found);
    found.sort_by_key(|(_, replica)| std::cmp::Reverse(replica.end));
    let replicas = Vec::from_iter(found.iter().map(|&(_, replica)| replica));
    let newest = replicas.first().filter(|newest| newest.is_confirmed_by(&replicas));
    let newest = newest.ok_or_else(|| lacks_majority(shard))?;
    if replicas.iter().any(|replica| replica.conflicts_with(newest)) {
        return Err(format!("they are of different histories of shard {shard}"));
    }
    let snapshot = ShardSnapshot::decode(&newest.snapshot.encode(), shard);
    let holders = found.iter().filter(|(_, replica)| newest.extends(replica)).map(|&(at, _)| at);
    Ok((
        snapshot.ok_or_else(|| format!("the state of shard {shard} is unsound"))?,
        holders.collect(),
    ))
}

fn lacks_majority(shard: ShardId) -> String {
    format!(
        "most replicas of shard {shard} are missing or damaged, so acknowledged records could be \
         lost. Give the folder of every node"
    )
}

impl RestoreSource for ColdCopy {
    fn location(&self) -> String {
        self.location.clone()
    }

    fn cluster(&self) -> &ClusterIdentity {
        &self.cluster
    }

    fn snapshots(&self) -> &BTreeMap<ShardId, ShardSnapshot> {
        &self.snapshots
    }

    fn highest_stamp(&self) -> Stamp {
        self.snapshots.values().map(ShardSnapshot::highest_stamp).max().unwrap_or_default()
    }

    fn bytes_of(&self, shard: ShardId) -> u64 {
        let bytes = |retained: &RetainedTag| {
            let page = self.next_page(shard, retained, (retained.trimmed, None))?;
            Some(retained.total_bytes.saturating_sub(page.slices.first()?.mark.bytes_before))
        };
        self.snapshots[&shard].retained().iter().filter_map(bytes).sum()
    }

    fn read_tags(
        &self,
        shard: ShardId,
        is_wanted: &dyn Fn(Tag) -> bool,
        progress: &dyn Fn(u64),
        take: &mut dyn FnMut(Vec<Slice>) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        for retained in self.snapshots[&shard].retained().iter().filter(|it| is_wanted(it.tag)) {
            let (tag, mut after, mut last) = (retained.tag, retained.trimmed, None);
            while after < retained.last.stamp {
                let damaged = || {
                    self.refuse(format!("tag {tag} is damaged in every replica of shard {shard}"))
                };
                let Page { slices, through } =
                    self.next_page(shard, retained, (after, last)).ok_or_else(damaged)?;
                (after, last) = (through, slices.last().map(|slice| slice.mark).or(last));
                progress(slices.iter().map(|slice| slice.data.len() as u64).sum());
                take(slices)?;
            }
        }
        Ok(())
    }
}
