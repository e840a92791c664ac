//! The folder of a backup that is being taken.
//!
//! It begins with a second name for each file of the last backup, so that only what is newer has to
//! be copied. It gets its final name only once all of it is durable. Earlier backups are only read.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use crc_fast::Digest;
use tagline_log::backup::RetainedTag;
use tagline_log::{ClusterIdentity, ShardId, Slice, SliceMeta, Stamp, Tag};

use super::BackupOptions;
use crate::files::join;
use crate::layout::{
    self, FileInfo, MANIFEST, Manifest, PARTIAL_SUFFIX, ShardFiles, SliceFile, TagRange,
};
use crate::reading::Folder;
use crate::{BackupError, Files};

pub(super) struct Draft {
    pub folder: Folder,
    number: u32,
    files_made: u32,
    /// The files that are closed, and still of use.
    shards: BTreeMap<ShardId, Vec<SliceFile>>,
}

/// A file that slices are being added to.
pub(super) struct OpenFile {
    name: String,
    pub len: u64,
    digest: Digest,
    ranges: BTreeMap<Tag, TagRange>,
}

impl Draft {
    /// `progress` is told how much of the last backup has been checked, and of how much.
    pub fn begin(
        files: Arc<dyn Files>,
        cluster: &ClusterIdentity,
        options: &BackupOptions,
        progress: &dyn Fn(u64, u64),
    ) -> Result<Self, BackupError> {
        let earlier = Folder::list(&files)?;
        let base = earlier.iter().find_map(|(_, folder)| {
            let warn = |error: &_| tracing::warn!(%error, "passing over an earlier backup");
            Some((folder, folder.manifest().inspect_err(warn).ok()?))
        });
        if let Some((folder, manifest)) = base.as_ref().filter(|it| it.1.cluster != *cluster) {
            let (path, cluster) = (files.location(&folder.path), manifest.cluster.clone());
            return Err(BackupError::OtherCluster { path, cluster });
        }
        for name in files.at("", Files::list)? {
            if name.strip_suffix(PARTIAL_SUFFIX).and_then(layout::folder_number).is_some() {
                files.at(&name, Files::remove)?;
            }
        }
        let number = earlier.first().map_or(1, |(newest, _)| newest.saturating_add(1));
        let path = layout::folder_name(number) + PARTIAL_SUFFIX;
        files.at(&path, Files::create_folder)?;
        let (folder, shards) = (Folder { files, path }, BTreeMap::new());
        let mut draft = Self { folder, number, files_made: 0, shards };
        if let Some((folder, manifest)) = base.filter(|_| !options.is_full) {
            draft.inherit(folder, manifest, options.checks_earlier_files, progress)?;
        }
        Ok(draft)
    }

    /// A tag with a damaged file is copied again from there on, so damage is not handed down.
    fn inherit(
        &mut self,
        base: &Folder,
        manifest: Manifest,
        checks_contents: bool,
        progress: &dyn Fn(u64, u64),
    ) -> Result<(), BackupError> {
        let (total_bytes, mut bytes) = (manifest.files().map(|info| info.len).sum(), 0);
        for ShardFiles { shard, slices, .. } in manifest.shards {
            let mut broken = BTreeSet::new();
            for mut file in slices {
                let info = &file.info;
                let check =
                    if checks_contents { base.read(info).map(drop) } else { base.check_len(info) };
                bytes += info.len;
                progress(bytes, total_bytes);
                if let Err(error) = check {
                    tracing::warn!(%error, "copying afresh what an earlier backup has lost");
                    broken.extend(file.ranges.iter().map(|range| range.tag));
                }
                file.ranges.retain(|range| !broken.contains(&range.tag));
                if !file.ranges.is_empty() {
                    let from = join(&base.path, &file.info.name);
                    self.change(&file.info.name, |files, to| files.link(&from, to))?;
                    self.shards.entry(shard).or_default().push(file);
                }
            }
        }
        Ok(())
    }

    /// Drops what a shard no longer retains, and gives the last slice that is left of each tag.
    ///
    /// If the cluster's folders were rolled back, the files may begin after the shard's trim point or
    /// end beyond its last slice. Those of that tag are then of no use.
    pub fn keep_only(
        &mut self,
        shard: ShardId,
        retained: &[RetainedTag],
    ) -> BTreeMap<Tag, SliceMeta> {
        let find = |tag| retained.binary_search_by_key(&tag, |it| it.tag).map(|at| &retained[at]);
        let files = self.shards.entry(shard).or_default();
        let mut extents = BTreeMap::<Tag, (Stamp, SliceMeta)>::new();
        for file in files.iter_mut() {
            file.ranges.retain(|it| find(it.tag).is_ok_and(|tag| it.last.stamp > tag.trimmed));
            for &TagRange { tag, after, last } in &file.ranges {
                extents.entry(tag).or_insert((after, last)).1 = last;
            }
        }
        extents.retain(|&tag, &mut (after, last)| {
            find(tag).is_ok_and(|tag| {
                after <= tag.trimmed && (last.stamp < tag.last.stamp || last == tag.last)
            })
        });
        files.retain_mut(|file| {
            file.ranges.retain(|range| extents.contains_key(&range.tag));
            !file.ranges.is_empty()
        });
        extents.into_iter().map(|(tag, (_, last))| (tag, last)).collect()
    }

    /// Drops all that it has of a shard.
    pub fn forget(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
    }

    /// Drops all that it has of every shard.
    pub fn forget_all(&mut self) {
        self.shards.clear();
    }

    pub fn open_file(&mut self) -> Result<OpenFile, BackupError> {
        self.files_made += 1;
        let name = format!("{:06}-{:06}.slices", self.number, self.files_made);
        self.change(&name, Files::create)?;
        Ok(OpenFile { name, len: 0, digest: layout::new_digest(), ranges: BTreeMap::new() })
    }

    /// Adds slices to a file. `after` gives the stamp above which a tag's slices in them begin.
    pub fn append(
        &self,
        file: &mut OpenFile,
        slices: &[Slice],
        after: impl Fn(Tag) -> Stamp,
    ) -> Result<(), BackupError> {
        let page = layout::encode_page(slices);
        self.change(&file.name, |files, path| files.append(path, &page))?;
        file.digest.update(&page);
        file.len += page.len() as u64;
        for &Slice { tag, mark: last, .. } in slices {
            let first = || TagRange { tag, after: after(tag), last };
            file.ranges.entry(tag).or_insert_with(first).last = last;
        }
        Ok(())
    }

    pub fn close(&mut self, shard: ShardId, OpenFile { name, len, digest, ranges }: OpenFile) {
        let info = FileInfo { name, len, checksum: digest.finalize() };
        let ranges = ranges.into_values().collect();
        self.shards.entry(shard).or_default().push(SliceFile { info, ranges });
    }

    /// What the manifest would say of a shard with this state.
    pub fn describe(&self, shard: ShardId, state: &[u8]) -> ShardFiles {
        let (name, len) = (format!("shard-{shard}.state"), state.len() as u64);
        let state = FileInfo { name, len, checksum: layout::checksum(state) };
        ShardFiles { shard, state, slices: self.shards.get(&shard).cloned().unwrap_or_default() }
    }

    /// Writes the states and the manifest, and gives the folder its final name, which it returns.
    pub fn commit(
        &self,
        manifest: &Manifest,
        states: &BTreeMap<ShardId, Bytes>,
    ) -> Result<String, BackupError> {
        let Folder { files, path } = &self.folder;
        let listed = BTreeSet::from_iter(manifest.files().map(|info| &info.name));
        for name in files.at(path, Files::list)?.iter().filter(|name| !listed.contains(name)) {
            self.change(name, Files::remove)?;
        }
        for ShardFiles { shard, state, .. } in &manifest.shards {
            self.write(&state.name, &states[shard])?;
        }
        self.write(MANIFEST, &manifest.encode())?;
        files.at(path, Files::sync_folder)?;
        let name = layout::folder_name(self.number);
        files.at(&name, |files, name| files.rename(path, name))?;
        files.at("", Files::sync_folder).map(|()| name)
    }

    /// Removes the folder if it can. If not, the next backup will.
    pub fn discard(&self) {
        _ = self.folder.files.remove(&self.folder.path);
    }

    fn write(&self, name: &str, data: &[u8]) -> Result<(), BackupError> {
        self.change(name, |files, path| files.create(path).and_then(|()| files.append(path, data)))
    }

    fn change(
        &self,
        name: &str,
        operation: impl FnOnce(&(dyn Files + 'static), &str) -> std::io::Result<()>,
    ) -> Result<(), BackupError> {
        self.folder.files.at(&join(&self.folder.path, name), operation)
    }
}
