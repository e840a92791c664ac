//! A shard's part in the [backups](crate::backup) that are under way: the wait around a cut, the
//! snapshot at the cut, and the trims that are put off until their slices have been copied.
//!
//! Every backup lapses unless it is renewed, so one that dies holds nothing for long.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Effect, ShardState};
use crate::transaction::{HomeStep, SlotStep};
use crate::{
    Answer, BackupId, BackupStep, Command, FieldSince, Operation, Refusal, Stamp, Tag, format,
};

/// A further backup takes the place of the one that would lapse first.
const MAX_BACKUPS: usize = 4;
const MAX_PREPARE_MS: u32 = 10_000;
const MAX_LEASE_MS: u32 = 600_000;
/// More stamps than one command can take. A shard passes a cut as soon as it comes this close, so
/// that no command lies on both sides of it.
const COMMAND_STAMPS: u64 = 1 << 24;

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct Backups {
    active: Vec<Backup>,
    /// The trims that wait for a backup. Each is as far as holds allowed when it was asked for.
    deferred_trims: BTreeMap<Tag, Stamp>,
    /// The last expiry that was left out for a backup's sake, until that has copied its slices.
    refused_expiry: Option<(Tag, Stamp)>,
}

#[derive(PartialEq, Serialize, Deserialize)]
pub struct Backup {
    id: BackupId,
    /// Zero until the preparation has been answered.
    prepared: Stamp,
    /// By the shard's uptime.
    lapses_at_ms: u64,
    phase: Phase,
    /// Zero until it is set.
    pub cut: Stamp,
    /// The tags that have slices below the cut which are still to be copied, each with the stamp
    /// above which they are.
    pinned: BTreeMap<Tag, Stamp>,
    /// The encoded state at the cut, and its checksum. It is not replicated, which would double the
    /// size of checkpoints: if every replica that has it restarts, the backup takes a new cut.
    #[serde(skip)]
    pub snapshot: Option<(Bytes, u64)>,
    /// Set from [`BackupStep::Settle`] until the preparation. Only commits wait meanwhile.
    #[serde(with = "FieldSince::<23>")]
    is_settling: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Phase {
    Prepared,
    CutSet,
    CutPassed,
    /// Only now may other commands go on.
    Copying,
}

impl Backup {
    /// Whether it keeps the tag's slices above `after`.
    pub fn pins(&self, tag: Tag, after: Stamp) -> bool {
        self.pinned.get(&tag).is_some_and(|pinned| (*pinned..self.cut).contains(&after))
    }

    fn note_copied(&mut self, tag: Tag, through: Stamp) {
        if through >= self.cut {
            self.pinned.remove(&tag);
        } else if let Some(pinned) = self.pinned.get_mut(&tag) {
            *pinned = through.max(*pinned);
        }
    }

    fn is_due(&self, stamp: Stamp) -> bool {
        self.phase == Phase::CutSet && stamp.plus(COMMAND_STAMPS) >= self.cut
    }
}

impl Backups {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.active.is_empty()
    }

    pub fn get(&self, id: BackupId) -> Option<&Backup> {
        self.active.iter().find(|backup| backup.id == id)
    }

    /// The backup's place. One that is new starts by settling.
    fn begin(&mut self, id: BackupId, lapses_at_ms: u64) -> usize {
        let active = &mut self.active;
        active.iter().position(|backup| backup.id == id).unwrap_or_else(|| {
            if active.len() >= MAX_BACKUPS {
                active.sort_by_key(|backup| backup.lapses_at_ms);
                active.remove(0);
            }
            active.push(Backup {
                id,
                prepared: Stamp::ZERO,
                lapses_at_ms,
                phase: Phase::Prepared,
                cut: Stamp::ZERO,
                pinned: BTreeMap::new(),
                snapshot: None,
                is_settling: true,
            });
            active.len() - 1
        })
    }

    /// Whether the operation renews a backup, while the shard keeps slices only for backups' sake.
    pub fn prolongs_deferral(&self, operation: &Operation) -> bool {
        matches!(operation, Operation::Command(Command::Backup((_, BackupStep::Renew { .. }))))
            && (self.refused_expiry.is_some() || !self.deferred_trims.is_empty())
    }

    /// Whether an expiry can be made in full. It names the offsets that it removes, so it is never
    /// made in part. Nor is it made later, when the retention may be longer: its sender asks again.
    pub(super) fn admit_expiry(&mut self, tag: Tag, through: Stamp) -> bool {
        let is_free = self.trim_limit(tag).is_none_or(|limit| through <= limit);
        if !is_free {
            self.refused_expiry = Some((tag, through));
        }
        is_free
    }

    /// Whether a cut must be passed before the shard's stamps are raised to `stamp`.
    pub(super) fn is_cut_due(&self, stamp: Stamp) -> bool {
        self.active.iter().any(|backup| backup.is_due(stamp))
    }

    /// Whether a command must wait for a cut to be complete. Only those go on whose place in the
    /// order of cause and effect is given by their stamps. The catalog and the consumer groups are
    /// written by the reserved writers of space 0, whose causes are outside their sessions.
    ///
    /// Until the cut is set, commits that have been decided are also taken to their end. See [`BackupStep::Prepare`].
    pub(super) fn delays<B>(&self, command: &Command<B>, format: u32) -> bool {
        let ends_a_commit = match command {
            Command::Home(step) => matches!(step.1, HomeStep::Finish(_)),
            Command::Slot(step) => {
                !matches!(step.1, SlotStep::Open { .. } | SlotStep::Abort { .. })
            }
            _ => false,
        };
        let waits_from =
            if ends_a_commit && format >= 23 { Phase::CutSet } else { Phase::Prepared };
        let goes_on = match command {
            Command::Append(append) => !append.reserved || append.writer.space() != 0,
            Command::Publish(_) | Command::Stage(_) | Command::Advance(_) | Command::Backup(_) => {
                true
            }
            _ => false,
        };
        let begins_a_commit = matches!(command, Command::Home(step) if matches!(step.1, HomeStep::Decide { commits: true, .. }));
        let delays = |backup: &Backup| match backup.is_settling {
            true => begins_a_commit,
            false => (waits_from..Phase::Copying).contains(&backup.phase),
        };
        !goes_on && self.active.iter().any(delays)
    }

    /// Gives up the cuts that the shard has yet to pass, because a publish is about to lie below them. Its
    /// producer may have read beyond such a cut on another shard.
    pub(super) fn spoil_cuts_ahead(&mut self) {
        self.active.retain(|backup| backup.is_settling || backup.phase >= Phase::CutPassed);
    }

    /// How far a tag may be trimmed now, if there is a limit.
    fn trim_limit(&self, tag: Tag) -> Option<Stamp> {
        self.active.iter().filter_map(|backup| backup.pinned.get(&tag).copied()).min()
    }
}

impl ShardState {
    pub(super) fn step_backup(
        &mut self,
        id: BackupId,
        step: BackupStep,
        effects: &mut Vec<Effect>,
    ) -> Result<Answer, Refusal> {
        let (now_ms, last_stamp) = (self.clock.uptime_ms(), self.last_stamp);
        let backup = self.backups.active.iter_mut().find(|backup| backup.id == id);
        let lapse_after = |ms: u32| now_ms.saturating_add(ms.min(MAX_PREPARE_MS).into());
        let answer = match (step, backup) {
            (BackupStep::Settle(timeout_ms), _) if self.format >= 23 => {
                self.backups.begin(id, lapse_after(timeout_ms));
                if self.transactions.is_committing() {
                    return Err(Refusal::Busy);
                }
                Answer::Done
            }
            (BackupStep::Settle(_), _) => Answer::Done,
            (BackupStep::Prepare { timeout_ms }, _) => {
                Answer::Reached(self.prepare_backup(id, lapse_after(timeout_ms))?)
            }
            (BackupStep::SetCut { prepared, cut }, Some(backup))
                if backup.prepared == prepared && !backup.is_settling =>
            {
                if backup.phase == Phase::Prepared && last_stamp.plus(COMMAND_STAMPS) < cut {
                    (backup.phase, backup.cut) = (Phase::CutSet, cut);
                } else if backup.phase == Phase::Prepared || backup.cut != cut {
                    return Err(Refusal::BackupLapsed);
                }
                Answer::Done
            }
            (BackupStep::Renew { lease_ms, copied }, Some(backup))
                if backup.phase >= Phase::CutPassed =>
            {
                backup.phase = Phase::Copying;
                backup.lapses_at_ms = now_ms.saturating_add(lease_ms.min(MAX_LEASE_MS).into());
                copied.into_iter().for_each(|(tag, through)| backup.note_copied(tag, through));
                Answer::Reached(last_stamp.max(self.ceiling))
            }
            (BackupStep::End, _) => {
                self.backups.active.retain(|backup| backup.id != id);
                Answer::Done
            }
            (BackupStep::SetCut { .. } | BackupStep::Renew { .. }, _) => {
                return Err(Refusal::BackupLapsed);
            }
        };
        self.make_deferred_trims(effects);
        Ok(answer)
    }

    fn prepare_backup(&mut self, id: BackupId, lapses_at_ms: u64) -> Result<Stamp, Refusal> {
        let place = self.backups.begin(id, lapses_at_ms);
        let backup = &mut self.backups.active[place];
        if std::mem::take(&mut backup.is_settling) {
            backup.lapses_at_ms = lapses_at_ms;
        }
        if backup.prepared == Stamp::ZERO {
            if self.format >= 23 && self.transactions.is_committing() {
                return Err(Refusal::Busy);
            }
            self.backups.active[place].prepared = self.next_stamp();
        }
        Ok(self.backups.active[place].prepared)
    }

    /// Forgets the backups that have not been renewed in time.
    pub(super) fn lapse_backups(&mut self, effects: &mut Vec<Effect>) {
        let (now_ms, before) = (self.clock.uptime_ms(), self.backups.active.len());
        self.backups.active.retain(|backup| now_ms < backup.lapses_at_ms);
        if self.backups.active.len() < before {
            tracing::warn!(shard = %self.shard, "a backup has fallen silent, and is given up");
            self.make_deferred_trims(effects);
        }
    }

    /// Passes every cut that the shard would come too close to if its stamps were raised to `stamp`.
    /// All appends so far must have been added to their tags.
    #[cold]
    pub(super) fn pass_cuts(&mut self, stamp: Stamp) {
        let mut backups = std::mem::take(&mut self.backups);
        // Passing one cut raises the stamps, which can make another due.
        while let Some(backup) =
            backups.active.iter_mut().find(|backup| backup.is_due(stamp.max(self.last_stamp)))
        {
            let snapshot = format::encode(self);
            let checksum = crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, &snapshot);
            let retained = self.tags.extents().filter(|&(_, trimmed, last)| trimmed < last);
            backup.pinned = retained.map(|(tag, trimmed, _)| (tag, trimmed)).collect();
            (backup.phase, backup.snapshot) = (Phase::CutPassed, Some((snapshot.into(), checksum)));
            self.last_stamp = self.last_stamp.max(backup.cut);
        }
        self.backups = backups;
    }

    /// Trims a tag as far as holds allow: now, or as soon as no backup needs the slices.
    pub(super) fn trim(&mut self, tag: Tag, wanted: Stamp, effects: &mut Vec<Effect>) {
        let Some(allowed) = self.tags.trim_point(tag, wanted) else { return };
        let limit = self.backups.trim_limit(tag).unwrap_or(Stamp::MAX);
        if allowed > limit {
            let deferred = self.backups.deferred_trims.entry(tag).or_default();
            *deferred = allowed.max(*deferred);
        }
        let trimmed = self.tags.trim(tag, allowed.min(limit));
        effects.extend(trimmed.map(|through| Effect::Trimmed(tag, through)));
    }

    fn make_deferred_trims(&mut self, effects: &mut Vec<Effect>) {
        if let Some((tag, through)) = self.backups.refused_expiry.take() {
            self.backups.admit_expiry(tag, through);
        }
        for (tag, through) in std::mem::take(&mut self.backups.deferred_trims) {
            self.trim(tag, through, effects);
        }
    }
}
