//! A backup that is complete. Nothing is handed out of it that has not been checked.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use bytes::Bytes;
use tagline_log::backup::{RetainedTag, ShardSnapshot};
use tagline_log::{ClusterIdentity, FORMAT, OLDEST_FORMAT, ShardId, Slice, SliceMeta, Stamp, Tag};

use crate::files::join;
use crate::layout::{self, FileInfo, LAYOUT, MANIFEST, Manifest, ManifestFault, ShardFiles};
use crate::{BackupError, Files, RestoreSource};

/// One backup, whose manifest and shards' states have been read.
pub struct Backup {
    folder: Folder,
    pub(crate) manifest: Manifest,
    snapshots: BTreeMap<ShardId, ShardSnapshot>,
}

/// One backup's folder.
#[derive(Clone)]
pub(crate) struct Folder {
    pub files: Arc<dyn Files>,
    pub path: String,
}

impl Folder {
    /// The complete backups among `files`, each with its number, the newest first.
    pub fn list(files: &Arc<dyn Files>) -> Result<Vec<(u32, Self)>, BackupError> {
        let numbered = files.at("", Files::list)?.into_iter().filter_map(|path| {
            Some((layout::folder_number(&path)?, Self { files: files.clone(), path }))
        });
        Ok(BTreeMap::from_iter(numbered).into_iter().rev().collect())
    }

    pub fn location(&self, name: &str) -> String {
        self.files.location(&join(&self.path, name))
    }

    pub fn manifest(&self) -> Result<Manifest, BackupError> {
        let bytes = self.expect(MANIFEST, Files::read)?;
        Manifest::decode(&bytes).map_err(|fault| match fault {
            ManifestFault::Damaged => self.damaged(MANIFEST, "does not match its checksum"),
            ManifestFault::OtherLayout(found) => {
                let path = self.location(MANIFEST);
                BackupError::OtherFormat { path, what: "backup layout", found, own: LAYOUT }
            }
        })
    }

    pub fn check_len(&self, info: &FileInfo) -> Result<(), BackupError> {
        match self.expect(&info.name, Files::len)? {
            len if len == info.len => Ok(()),
            len => Err(self.damaged(&info.name, &format!("has {len} bytes, not {}", info.len))),
        }
    }

    pub fn read(&self, info: &FileInfo) -> Result<Bytes, BackupError> {
        self.check_len(info)?;
        let bytes = self.expect(&info.name, Files::read)?;
        match layout::checksum(&bytes) == info.checksum {
            true => Ok(bytes),
            false => Err(self.damaged(&info.name, "does not match its checksum")),
        }
    }

    /// Does something with a file that should be there.
    fn expect<T>(
        &self,
        name: &str,
        operation: impl FnOnce(&(dyn Files + 'static), &str) -> std::io::Result<T>,
    ) -> Result<T, BackupError> {
        self.files.at(&join(&self.path, name), operation).map_err(|error| match error {
            BackupError::Io { error, .. } if error.kind() == ErrorKind::NotFound => {
                self.damaged(name, "is missing")
            }
            other => other,
        })
    }

    fn damaged(&self, name: &str, fault: &str) -> BackupError {
        BackupError::Damaged { path: self.location(name), fault: fault.into() }
    }
}

impl Backup {
    /// Opens the backup that `files` is, or else the newest complete one among them. If that one
    /// is damaged it is refused, and never passed over for an older one.
    pub fn open(files: Arc<dyn Files>) -> Result<Self, BackupError> {
        let folder = match Folder::list(&files)?.into_iter().next() {
            Some((_, newest)) => newest,
            None if files.len(MANIFEST).is_ok() => Folder { files, path: String::new() },
            None => return Err(BackupError::NoBackup(files.location(""))),
        };
        let manifest = folder.manifest()?;
        let own = manifest.log_format.clamp(OLDEST_FORMAT, FORMAT);
        if manifest.log_format != own {
            let (path, found) = (folder.location(MANIFEST), manifest.log_format);
            return Err(BackupError::OtherFormat { path, what: "format", found, own });
        }
        manifest.files().try_for_each(|info| folder.check_len(info))?;
        let mut backup = Self::new(folder, manifest, BTreeMap::new());
        backup.snapshots = backup.read_snapshots()?;
        Ok(backup)
    }

    pub(crate) fn new(
        folder: Folder,
        manifest: Manifest,
        snapshots: BTreeMap<ShardId, ShardSnapshot>,
    ) -> Self {
        Self { folder, manifest, snapshots }
    }

    /// The same backup, once its folder has been renamed.
    pub(crate) fn moved_to(self, path: String) -> Self {
        Self { folder: Folder { path, ..self.folder }, ..self }
    }

    fn read_snapshots(&self) -> Result<BTreeMap<ShardId, ShardSnapshot>, BackupError> {
        let read = |&ShardFiles { shard, ref state, .. }| {
            let snapshot = ShardSnapshot::decode(&self.folder.read(state)?, shard);
            Ok((shard, snapshot.ok_or_else(|| self.folder.damaged(&state.name, "is no state"))?))
        };
        self.manifest.shards.iter().map(read).collect()
    }

    /// Whether its cluster had its clients log in.
    pub fn is_secured(&self) -> bool {
        self.manifest.is_secured
    }

    /// It has every record at or below this stamp that was not trimmed, and no other.
    pub fn cut(&self) -> Stamp {
        self.manifest.cut
    }

    /// The size of its files, those that it shares with other backups too.
    pub fn bytes(&self) -> u64 {
        self.manifest.files().map(|info| info.len).sum()
    }

    /// Reads every file, and checks that each shard has just the slices that its state says it has.
    /// `progress` is told the size of each file that has been read.
    pub fn verify(&self, progress: &dyn Fn(u64)) -> Result<(), BackupError> {
        for &shard in self.snapshots.keys() {
            self.read_tags(shard, &|_| true, progress, &mut |_| Ok(()))?;
        }
        self.catalog().map(drop)
    }
}

impl RestoreSource for Backup {
    fn location(&self) -> String {
        self.folder.files.location(&self.folder.path)
    }

    fn cluster(&self) -> &ClusterIdentity {
        &self.manifest.cluster
    }

    fn snapshots(&self) -> &BTreeMap<ShardId, ShardSnapshot> {
        &self.snapshots
    }

    fn highest_stamp(&self) -> Stamp {
        self.manifest.highest_frontier
    }

    fn bytes_of(&self, shard: ShardId) -> u64 {
        let files = self.manifest.shards.iter().filter(|files| files.shard == shard);
        files.map(|it| it.state.len + it.slices.iter().map(|file| file.info.len).sum::<u64>()).sum()
    }

    fn read_tags(
        &self,
        shard: ShardId,
        is_wanted: &dyn Fn(Tag) -> bool,
        progress: &dyn Fn(u64),
        take: &mut dyn FnMut(Vec<Slice>) -> Result<(), BackupError>,
    ) -> Result<(), BackupError> {
        let Some(files) = self.manifest.shards.iter().find(|files| files.shard == shard) else {
            return Err(self.folder.damaged(MANIFEST, &format!("lacks shard {shard}")));
        };
        let retained = self.snapshots[&shard].retained().into_iter().filter(|it| is_wanted(it.tag));
        let mut tags: BTreeMap<Tag, (RetainedTag, Option<SliceMeta>)> =
            retained.map(|retained| (retained.tag, (retained, None))).collect();
        progress(files.state.len);
        for file in &files.slices {
            if !file.ranges.iter().any(|range| is_wanted(range.tag)) {
                continue;
            }
            let damaged = |fault: &str| self.folder.damaged(&file.info.name, fault);
            let is_listed = |tag| file.ranges.binary_search_by_key(&tag, |it| it.tag).is_ok();
            let mut bytes = self.folder.read(&file.info)?;
            while !bytes.is_empty() {
                let page = layout::decode_page(&mut bytes, shard);
                let mut slices = page.ok_or_else(|| damaged("cannot be decoded"))?;
                slices.retain(|slice| {
                    let retained = tags.get(&slice.tag).filter(|_| is_listed(slice.tag));
                    retained.is_some_and(|(retained, _)| slice.mark.stamp > retained.trimmed)
                });
                for &Slice { tag, mark, .. } in &slices {
                    let (retained, previous) = tags.get_mut(&tag).expect("the others were dropped");
                    if !retained.may_follow(previous.replace(mark), mark) {
                        return Err(damaged(&format!("has a gap in tag {tag}")));
                    }
                }
                take(slices)?;
            }
            progress(file.info.len);
        }
        match tags.values().find(|(retained, last)| !retained.may_end_with(*last)) {
            Some((RetainedTag { tag, .. }, _)) => {
                Err(self.folder.damaged(MANIFEST, &format!("lacks the end of tag {tag}")))
            }
            None => Ok(()),
        }
    }
}
