//! What ties a file's checksums to the folder, and to the opening that made the file.
//!
//! Files are numbered on from the last. So a folder that is restored from a backup uses again the
//! names of the files that the restore undid. Two histories can part only at an opening, and an
//! opening writes only to files of its own. Each draws a salt for those, and the manifest lists the
//! salts, so a file of the other history counts as damaged.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::FileName;
use super::value_log::LogId;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Salts {
    /// Drawn when the folder was formatted.
    pub folder: u32,
    /// Each opening's salt, by the number of its first segment in each log.
    segments: BTreeMap<u32, u32>,
    /// The same by its first table.
    tables: BTreeMap<u32, u32>,
}

impl Salts {
    pub fn new(folder: u32) -> Self {
        Self { folder, segments: BTreeMap::new(), tables: BTreeMap::new() }
    }

    /// The salt of the opening that made this file, or will.
    pub fn of_opening(&self, file: FileName) -> u32 {
        self.entry(file).map_or(0, |(_, salt)| salt)
    }

    /// The salts of `old_files`, and `salt` from each of `first_files` on. Those are the first table
    /// of a new opening, and its first segment in each log.
    pub fn for_opening(
        &self,
        old_files: impl Iterator<Item = FileName>,
        first_files: impl Iterator<Item = FileName>,
        salt: u32,
    ) -> Self {
        let mut salts = Self::new(self.folder);
        for file in old_files {
            salts.of_kind(file).extend(self.entry(file));
        }
        for file in first_files {
            let (first, last) = (file.number(), *Self::numbers(file).end());
            salts.of_kind(file).retain(|number, _| !(first..=last).contains(number));
            salts.of_kind(file).insert(first, salt);
        }
        salts
    }

    fn entry(&self, file: FileName) -> Option<(u32, u32)> {
        let salts = match file {
            FileName::Segment(_) => &self.segments,
            FileName::Table(_) => &self.tables,
            _ => return None,
        };
        let (&first, &salt) = salts.range(..=file.number()).next_back()?;
        Some((first, salt))
    }

    fn of_kind(&mut self, file: FileName) -> &mut BTreeMap<u32, u32> {
        if matches!(file, FileName::Table(_)) { &mut self.tables } else { &mut self.segments }
    }

    /// The numbers of the files that are counted along with this one.
    fn numbers(file: FileName) -> std::ops::RangeInclusive<u32> {
        match file {
            FileName::Segment(number) => LogId::of_segment(number).segments(),
            _ => 0..=u32::MAX,
        }
    }
}
