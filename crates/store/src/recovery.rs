//! Opening a folder: the manifest, then the batches after its cut.
//!
//! The state that results is always one that the node really had. A torn last batch is left out.
//! If an earlier one is damaged, the state is that before the damage, except that ballots are
//! current and every shard that had come further is told how far. If even that is not
//! known, the store has [lost track](super::quarantine).

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use rustix::io::Errno;
use tagline_log::{DiskId, Identity, LogEnd, ShardId};

use super::io_job::IoFailure;
use super::manifest::{Copy, Manifest};
use super::page::{Pages, Place, Unreadable};
use super::shard_meta::{RaftLog, Shards};
use super::value_log::{LogId, VALUE_LOGS};
use super::wal::Boundary;
use super::wal_frame::{self, Head, Label, RaftSummaries, SyncProof};
use super::{Disk, Entry, FileName, OpenError, Recovered, RecoveredShard, StoreConfig, quarantine};

const SCAN_PAGES: u32 = 256;

/// What a folder holds. It has all been synced.
pub(super) struct Opened {
    pub pages: Pages,
    /// Its `extents` and `witness` include the batches that were replayed, and its `last_table`
    /// every table that is on the disk.
    pub manifest: Manifest,
    pub weaker_copy: u32,
    pub shards: Shards,
    /// The start of a segment that never existed.
    pub next: Boundary,
    /// The same for each value log.
    pub next_values: [Boundary; VALUE_LOGS],
    pub files: BTreeMap<FileName, u64>,
    pub free_bytes: u64,
    pub recovered: Recovered,
}

/// An [`OpenError`] that does not know its folder yet.
pub(super) enum Refusal {
    Foreign(Identity),
    OtherFormat(u32),
    Damaged,
    Io(io::Error),
}

impl Refusal {
    pub fn in_folder(self, folder: String) -> OpenError {
        match self {
            Self::Foreign(owner) => OpenError::Foreign { folder, owner },
            Self::OtherFormat(version) => OpenError::OtherFormat { folder, version },
            Self::Damaged => OpenError::Damaged { folder },
            Self::Io(error) => OpenError::Io { folder, error },
        }
    }
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        Self::Io(match error.downcast::<Unreadable>() {
            Ok(unreadable) => io::Error::other(format!(
                "{unreadable}, and may hold acknowledged writes; start the node again once its disk \
                 works, or replace the disk"
            )),
            Err(error) => error,
        })
    }
}

pub(super) fn open(
    disk: Arc<dyn Disk>,
    identity: &Identity,
    config: &StoreConfig,
) -> Result<Opened, OpenError> {
    let folder = disk.location();
    recover(disk, identity, config).map_err(|refusal| refusal.in_folder(folder))
}

fn recover(
    disk: Arc<dyn Disk>,
    identity: &Identity,
    config: &StoreConfig,
) -> Result<Opened, Refusal> {
    let (mut manifest, weaker_copy) = load_or_format(&*disk, identity, config)?;
    let (mut files, free_bytes) = (disk.list()?, disk.free_bytes()?);
    let mut pages = Pages {
        disk,
        page_bytes: manifest.page_bytes,
        salts: manifest.salts.clone(),
        is_strict: true,
    };
    let from = manifest.cut.at;
    let mut replay = Replay {
        shards: manifest.restore(config.block_slices),
        extents: &mut manifest.extents,
        next_batch: from.batch,
        unproven: None,
        stranded: None,
        newest_batch: manifest.witness.next_batch,
        witness: &mut manifest.witness,
    };
    let mut last_segment = from.segment;
    for (&file, &len) in files.range(segments_from(from.segment)) {
        // What a killed process left in the cache is about to be relied on.
        pages.disk.sync(file)?;
        last_segment = file.number();
        let first = if last_segment == from.segment { from.page } else { 0 };
        replay.scan(&pages, file, first, (len / u64::from(pages.page_bytes)) as u32)?;
    }
    let mut next_values = manifest.cut.values_at;
    for next in &mut next_values {
        let mut last_segment = next.segment;
        for (&file, _) in files.range(segments_from(next.segment)) {
            pages.disk.sync(file)?;
            last_segment = file.number();
        }
        *next = Boundary::at_start_of(last_segment + 1);
    }
    replay.finish_scan(&pages)?;
    // A pointer may name a segment that is not there. No other may get its number.
    for (next, log) in next_values.iter_mut().zip(LogId::VALUES) {
        let named = replay.extents.range(log.segments()).next_back();
        next.segment = named.map_or(next.segment, |(&last, _)| next.segment.max(last + 1));
    }
    let next = Boundary { batch: replay.next_batch, segment: last_segment + 1, page: 0 };
    let has_lost_track = replay.has_lost_track();
    if has_lost_track {
        quarantine::leave_note(&*pages.disk)?;
        files.insert(FileName::LossNote, 0);
    }
    let mut shards = replay.finish();
    // Such a folder is no longer the disk that its shards know. The first cut saves the new id.
    if has_lost_track || files.contains_key(&FileName::LossNote) && manifest.disk_id.is_inherited()
    {
        manifest.disk_id = DiskId::drawn(config.salt.into());
    }

    let mut recovered = Recovered { topology: shards.topology.clone(), shards: BTreeMap::new() };
    for (&id, shard) in &mut shards.present {
        let trims = manifest.trims.0.get(&shard.tenancy);
        if let Some(trims) = trims.filter(|_| manifest.cut.includes(shard.tenancy)) {
            shard.log.ballot.catch_up_with(trims.ballot);
        }
        recovered.shards.insert(id, read_log(&pages, &mut shard.log)?);
    }
    let on_disk = files.range(FileName::Table(0)..).map(|(file, _)| file.number());
    manifest.last_table = on_disk.fold(manifest.last_table, u32::max);
    let replayed = manifest.extents.keys().map(|&segment| FileName::Segment(segment));
    let old_files = files.keys().copied().chain(manifest.files()).chain(replayed);
    let first_segments = next_values.iter().chain([&next]).map(|it| FileName::Segment(it.segment));
    let first_files =
        first_segments.chain([FileName::Table(manifest.last_table.saturating_add(1))]);
    pages.salts = Arc::new(pages.salts.for_opening(old_files, first_files, config.salt));
    pages.is_strict = false;
    Ok(Opened {
        pages,
        manifest,
        weaker_copy,
        shards,
        next,
        next_values,
        files,
        free_bytes,
        recovered,
    })
}

/// The names of a segment and of all that follow it in its log.
fn segments_from(first: u32) -> RangeInclusive<FileName> {
    FileName::Segment(first)..=FileName::Segment(*LogId::of_segment(first).segments().end())
}

/// The newest valid manifest, and which copy to write first.
pub(super) fn newest_manifest(
    disk: &dyn Disk,
    files: &BTreeMap<FileName, u64>,
) -> Result<Option<(Manifest, u32)>, Refusal> {
    let (mut valid, mut bad_sector) = (Vec::new(), None);
    for copy in 0..2 {
        let Some(&len) = files.get(&FileName::Manifest(copy)) else { continue };
        match Manifest::load(disk, copy, len) {
            Ok(Copy::Valid(manifest)) => valid.push((*manifest, copy ^ 1)),
            Ok(Copy::OtherFormat(version)) => return Err(Refusal::OtherFormat(version)),
            Ok(Copy::Unreadable) => {}
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                bad_sector = Some(error)
            }
            Err(error) => return Err(error.into()),
        }
    }
    match (valid.into_iter().max_by_key(|(it, _)| it.generation), bad_sector) {
        // The whole device may be failing for a while, so the folder is not given up as damaged.
        (None, Some(error)) => Err(error.into()),
        (newest, _) => Ok(newest),
    }
}

pub(super) fn has_data(files: &BTreeMap<FileName, u64>) -> bool {
    files.keys().any(|it| matches!(it, FileName::Segment(_) | FileName::Table(_)))
}

/// As [`newest_manifest`], but a folder without data gets a first one.
pub(super) fn load_or_format(
    disk: &dyn Disk,
    identity: &Identity,
    config: &StoreConfig,
) -> Result<(Manifest, u32), Refusal> {
    let files = disk.list()?;
    let (manifest, weaker) = match newest_manifest(disk, &files)? {
        Some((found, _)) if found.identity != *identity => {
            return Err(Refusal::Foreign(found.identity));
        }
        // An older build must refuse the folder from now on, or it would take new bytes for damage.
        Some((found, mut weaker)) if found.has_older_format => {
            found.save(disk, &mut weaker).map_err(IoFailure::into_error)?;
            (found, weaker)
        }
        Some(found) => found,
        None if !has_data(&files) => {
            let first = Manifest::first(identity.clone(), config);
            first.save(disk, &mut 0).map_err(IoFailure::into_error)?;
            (first, 0)
        }
        None => return Err(Refusal::Damaged),
    };
    for copy in [0, 1].map(FileName::Manifest) {
        disk.write(copy, 0, &[])?;
        disk.sync(copy)?;
    }
    quarantine::mark_owner(disk, &files, identity)?;
    disk.sync_names()?;
    Ok((manifest, weaker))
}

/// Reads a log's entries, and ends it before the first that is damaged.
fn read_log(pages: &Pages, log: &mut RaftLog) -> io::Result<RecoveredShard> {
    let places: Vec<Place> = log.entries.iter().map(|entry| entry.place()).collect();
    let intact = pages.fetch(&places)?.into_iter().map_while(|data| data);
    let entries: Vec<Entry> = (log.base().index + 1..)
        .zip(log.entries.iter().zip(intact))
        .map(|(index, (entry, data))| Entry { term: entry.term, index, kind: entry.kind, data })
        .collect();
    let end = log.end();
    log.entries.truncate(entries.len());
    log.note_loss(end);
    let (ballot, checkpoint, lost_through) = (log.ballot, log.checkpoint.clone(), log.lost_through);
    Ok(RecoveredShard { ballot, checkpoint, entries, lost_through })
}

/// The valid pages at the start of a batch.
struct Found {
    number: u64,
    file: FileName,
    first_page: u32,
    payload: Vec<u8>,
}

struct Replay<'a> {
    shards: Shards,
    extents: &'a mut BTreeMap<u32, u32>,
    /// The first batch that has not been applied.
    next_batch: u64,
    /// That batch, if it is whole, until it is known that its values were synced too.
    unproven: Option<Found>,
    /// The last whole batch that cannot be applied, until the same is known of it.
    stranded: Option<Found>,
    /// The highest batch of which any label is valid. All before it were synced.
    newest_batch: u64,
    /// The latest one so far from beyond the batches that were applied.
    witness: &'a mut SyncProof,
}

impl Replay<'_> {
    /// Looks at every page, since the only proof of damage may be far beyond it.
    fn scan(&mut self, pages: &Pages, file: FileName, first: u32, end: u32) -> io::Result<()> {
        let (mut buffer, mut current) = (Vec::new(), None::<Found>);
        for start in (first..end).step_by(SCAN_PAGES as usize) {
            let range = start..end.min(start + SCAN_PAGES);
            for (page, content) in range.clone().zip(pages.read(file, range, &mut buffer)?) {
                let label = content.label.map(Label::from_bits);
                self.newest_batch = self.newest_batch.max(label.map_or(0, |label| label.batch));
                if let Some(proven) =
                    self.unproven.take_if(|batch| batch.number < self.newest_batch)
                {
                    self.apply(pages, &proven);
                }
                if let Some(proven) =
                    self.stranded.take_if(|batch| batch.number < self.newest_batch)
                {
                    self.hear(&proven, true);
                }
                let Some((label, payload)) = label.zip(content.payload) else {
                    current.take().inspect(|found| self.hear(found, false));
                    continue;
                };
                if label.is_first {
                    current = Some(Found {
                        number: label.batch,
                        file,
                        first_page: page,
                        payload: vec![],
                    });
                }
                let Some(found) = &mut current else { continue };
                found.payload.extend_from_slice(payload);
                match current.take_if(|_| label.is_last) {
                    // To apply its first frames, and then the next batch, would leave a hole.
                    Some(found) if !wal_frame::is_decodable(&found.payload) => {
                        self.hear(&found, false)
                    }
                    Some(found) if self.is_next(&found) => self.unproven = Some(found),
                    Some(found) => {
                        self.stranded.replace(found).inspect(|earlier| self.hear(earlier, false));
                    }
                    None => {}
                }
            }
        }
        current.inspect(|found| self.hear(found, false));
        Ok(())
    }

    /// Whether a batch goes on from the state so far. Its number alone does not show that, because
    /// the numbers of lost batches are used again, and a backup can bring the first ones back.
    fn is_next(&mut self, batch: &Found) -> bool {
        if batch.number != self.next_batch {
            return false;
        }
        let ends = |standings: RaftSummaries| {
            let ends = standings.into_iter().map(|(shard, standing)| (shard, standing.end));
            ends.filter(|(_, end)| *end != LogEnd::default())
        };
        let follows = match wal_frame::frames(&batch.payload).next() {
            Some((Head::RollCall(before), _)) => ends(before).eq(ends(self.shards.standings())),
            _ => false,
        };
        if !follows {
            tracing::warn!(file = %batch.file, "this file does not go on from the one before it");
            // It is whole, so it must count as lost, and not as a torn tail.
            self.newest_batch = self.newest_batch.max(batch.number + 1);
        }
        follows
    }

    /// Takes in the last batch, unless one of its values is torn.
    fn finish_scan(&mut self, pages: &Pages) -> io::Result<()> {
        if let Some(last) = self.unproven.take()
            && self.has_its_values(pages, &last)?
        {
            self.apply(pages, &last);
        }
        if let Some(last) = self.stranded.take() {
            self.hear(&last, self.has_its_values(pages, &last)?);
        }
        Ok(())
    }

    /// Whether a batch's values were written, even if they have been damaged since.
    fn has_its_values(&self, pages: &Pages, batch: &Found) -> io::Result<bool> {
        let values =
            Vec::from_iter(wal_frame::frames(&batch.payload).filter_map(|(head, _)| head.value()));
        Ok(batch.number < self.newest_batch || pages.fetch(&values)?.iter().all(Option::is_some))
    }

    fn apply(&mut self, pages: &Pages, batch: &Found) {
        let file = batch.file;
        for (head, data) in wal_frame::frames(&batch.payload) {
            let offset = batch.first_page * pages.payload_bytes() + data.start as u32;
            let place = Place { file, offset, len: data.len() as u32 };
            if let Some(value) = head.value() {
                let end_page = pages.count_for((value.offset + value.len) as usize);
                self.extents.insert(value.file.number(), end_page);
            }
            self.shards.apply(head, &batch.payload[data], place);
        }
        self.extents.insert(file.number(), batch.first_page + pages.count_for(batch.payload.len()));
        self.next_batch += 1;
    }

    /// Learns what it can from a batch that cannot be applied.
    fn hear(&mut self, batch: &Found, is_whole: bool) {
        let mut frames = wal_frame::frames(&batch.payload);
        let Some((Head::RollCall(mut standings), _)) = frames.next() else { return };
        for (head, data) in frames.filter(|_| is_whole) {
            match head {
                Head::Entry { shard, end, .. }
                | Head::Pointer { shard, end, .. }
                | Head::Reset { shard, end } => {
                    standings.entry(shard).or_default().end = end;
                }
                Head::Ballot(shard, ballot) => standings.entry(shard).or_default().ballot = ballot,
                Head::Remove(shard) => drop(standings.remove(&shard)),
                Head::Topology => self.shards.topology = Some(batch.payload[data].to_vec().into()),
                Head::RollCall(_)
                | Head::Import { .. }
                | Head::Indexed { .. }
                | Head::ForgetLoss(_)
                | Head::NoteLoss(_)
                | Head::Value => {}
            }
        }
        let next_batch = batch.number + u64::from(is_whole);
        if next_batch > self.witness.next_batch {
            *self.witness = SyncProof { next_batch, standings };
        }
    }

    /// Whether synced writes are lost, along with the record of them.
    fn has_lost_track(&self) -> bool {
        self.next_batch.max(self.witness.next_batch) < self.newest_batch
    }

    fn finish(mut self) -> Shards {
        if self.newest_batch <= self.next_batch || self.witness.next_batch < self.next_batch {
            *self.witness =
                SyncProof { next_batch: self.next_batch, standings: self.shards.standings() };
            return self.shards;
        }
        let standings = &mut self.witness.standings;
        tracing::warn!(
            batch = self.next_batch,
            "synced writes are damaged; peers must resend them"
        );
        let present: Vec<ShardId> = self.shards.present.keys().copied().collect();
        for id in present.into_iter().filter(|id| !standings.contains_key(id)) {
            self.shards.remove(id);
        }
        for (&id, standing) in standings {
            let log = &mut self.shards.admit(id).log;
            log.ballot = standing.ballot;
            log.note_loss(standing.end);
            // If the lost writes shortened the log, the owner is about to rely on the longer one.
            standing.end = standing.end.max(log.end());
        }
        self.shards
    }
}
