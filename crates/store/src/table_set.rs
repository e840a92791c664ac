//! The tables in use, how much of each is still live, and which are worth rewriting.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::page::{Pages, Place};
use super::shard_meta::Trims;
use super::table::{Section, Table, Weights};
use super::table_compaction::Input;
use super::{FileName, StoreConfig};

/// The most sections that one survey reads, unless one table has more.
const SURVEYED_SECTIONS: usize = 512;
/// This many small tables of about one size are merged.
const MERGED_TABLES: usize = 8;
/// The most tables that one rewrite replaces.
const MAX_INPUTS: usize = 32;
/// A store that is about to refuse producers rewrites a table of which one part in this many is trimmed.
const LAST_RESORT_DIVISOR: u64 = 32;

struct LiveTable {
    table: Arc<Table>,
    shelved_at: Duration,
    /// How old it was then.
    earlier_age: Duration,
    live: Weights,
    /// When a survey last found less of it live than the one before.
    shrunk_at: Option<Duration>,
    surveyed_at: Duration,
    /// The version of the trims by which `live` was found.
    surveyed_version: Option<u64>,
}

impl LiveTable {
    fn age(&self, now: Duration) -> Duration {
        (now - self.shelved_at).saturating_add(self.earlier_age)
    }
}

#[derive(Default)]
pub(super) struct TableSet {
    shelved: BTreeMap<u32, LiveTable>,
    /// The same tables, for queries to share.
    tables: Arc<Vec<Arc<Table>>>,
    version: u64,
}

/// What the choice of a rewrite depends on.
pub(super) struct CompactionInputs<'a> {
    pub now: Duration,
    pub config: &'a StoreConfig,
    pub is_roomy: bool,
    /// Waste is to be freed eagerly. It is set whenever one of the next two is.
    pub is_nearly_full: bool,
    /// Even a little is worth freeing, and there is still room to rewrite in.
    pub is_last_chance: bool,
    pub is_short_of_space: bool,
    pub free_bytes: u64,
    pub suspects: &'a BTreeMap<FileName, Duration>,
    /// Tables that are to be left alone, since they could not be read a moment ago.
    pub waiting: &'a [u32],
    /// What a segment costs to keep.
    pub segment_bytes: &'a dyn Fn(u32) -> u64,
}

impl CompactionInputs<'_> {
    fn settle_time(&self) -> Duration {
        match (self.is_nearly_full, self.is_roomy) {
            (true, _) => self.config.settle_time / 16,
            (false, false) => self.config.settle_time,
            (false, true) => self.config.roomy_settle_time,
        }
    }
}

impl TableSet {
    /// The tables that an opening found, each taken to be as old as its newest slice is beside the
    /// newest of all. If all counted as new, nothing would be freed until they had settled again.
    pub fn found(tables: Vec<Arc<Table>>) -> Self {
        let last = |table: &Table| table.sections.iter().map(|it| it.last.0).max().unwrap_or(0);
        let newest = tables.iter().map(|table| last(table)).max().unwrap_or(0);
        let mut table_set = Self::default();
        table_set.replace(Duration::ZERO, &[], tables);
        for it in table_set.shelved.values_mut() {
            it.earlier_age = Duration::from_nanos(newest - last(&it.table));
        }
        table_set
    }

    pub fn tables(&self) -> Arc<Vec<Arc<Table>>> {
        self.tables.clone()
    }

    /// Rises whenever slices change places, and so before any file is given up.
    pub fn version(&self) -> u64 {
        self.version
    }

    pub fn replace(
        &mut self,
        now: Duration,
        old: &[u32],
        new: impl IntoIterator<Item = Arc<Table>>,
    ) {
        self.shelved.retain(|number, _| !old.contains(number));
        for table in new {
            let (number, live) = (table.number, table.weights);
            let shelved = LiveTable {
                table,
                shelved_at: now,
                earlier_age: Duration::ZERO,
                live,
                shrunk_at: None,
                surveyed_at: now,
                surveyed_version: None,
            };
            self.shelved.insert(number, shelved);
        }
        self.tables = Arc::new(self.shelved.values().map(|it| it.table.clone()).collect());
        self.version += 1;
    }

    /// The tables whose liveness is most out of date. Young ones change fastest.
    pub fn due_for_survey(
        &self,
        now: Duration,
        round: Duration,
        trims_version: u64,
    ) -> Vec<Arc<Table>> {
        let lateness = |it: &LiveTable| {
            let interval = (it.age(now) / 16).clamp(round, round * 16);
            (now - it.surveyed_at).as_micros() * 16 / interval.as_micros().max(1)
        };
        let stale = self.shelved.values().filter(|it| it.surveyed_version != Some(trims_version));
        let mut due: Vec<_> = stale.filter(|it| lateness(it) >= 16).collect();
        due.sort_by_cached_key(|it| Reverse(lateness(it)));
        let mut sections = 0;
        let fits = |it: &&LiveTable| {
            let before = sections;
            sections += it.table.sections.len();
            before < SURVEYED_SECTIONS
        };
        due.into_iter().take_while(fits).map(|it| it.table.clone()).collect()
    }

    pub fn note_survey(&mut self, now: Duration, trims_version: u64, number: u32, live: Weights) {
        if let Some(it) = self.shelved.get_mut(&number) {
            if live.total() < it.live.total() {
                it.shrunk_at = Some(now);
            }
            (it.live, it.surveyed_at, it.surveyed_version) = (live, now, Some(trims_version));
        }
    }

    /// The tables that most need rewriting, if any do.
    pub fn choose(&self, situation: &CompactionInputs) -> Vec<Input> {
        let whole = |it: &LiveTable| Input { table: it.table.clone(), moves_all: true };
        let is_suspect = |it: &&LiveTable| {
            !situation.waiting.contains(&it.table.number)
                && it.table.files().any(|file| situation.suspects.contains_key(&file))
        };
        if let Some(damaged) = self.shelved.values().find(is_suspect) {
            return vec![whole(damaged)];
        }
        let (wasteful, small) = (self.wasteful(situation), || self.small(situation));
        if let Some(group) = group(wasteful, situation).or_else(small) {
            return group.into_iter().map(whole).collect();
        }
        let scattered = self.settled(situation).filter(|it| it.live.scattered > 0).collect();
        let regroup = |it: &LiveTable| Input {
            moves_all: 2 * it.live.scattered >= it.live.in_place,
            ..whole(it)
        };
        let scattered = group(scattered, situation).filter(|_| !situation.is_short_of_space);
        scattered.into_iter().flatten().map(regroup).collect()
    }

    /// The tables that are not likely to die soon. Most slices die young, and where trims have just
    /// begun to reach into a table, they will go on.
    fn settled(&self, situation: &CompactionInputs) -> impl Iterator<Item = &LiveTable> {
        let (now, wait) = (situation.now, situation.settle_time());
        let is_shrinking =
            move |table: &LiveTable| table.shrunk_at.is_some_and(|at| now < at + wait / 8);
        let readable =
            self.shelved.values().filter(|it| !situation.waiting.contains(&it.table.number));
        readable.filter(move |table| table.age(now) >= wait && !is_shrinking(table))
    }

    /// Tables that are mostly dead, or that keep mostly dead segments. On a nearly full disk, an
    /// eighth will do: waste must not get producers refused, and whoever has just deleted something
    /// to make room must get it. There, those that free most for what they cost come first.
    fn wasteful(&self, situation: &CompactionInputs) -> Vec<&LiveTable> {
        let mut live_in = BTreeMap::<u32, u64>::new();
        for LiveTable { table, live, .. } in self.shelved.values() {
            for (&segment, &weight) in &table.segments {
                *live_in.entry(segment).or_default() +=
                    weight * live.in_place / table.weights.in_place;
            }
        }
        let bytes_of = |it: &LiveTable| {
            let segments = || it.table.segments.keys();
            let kept: u64 = segments().map(|&segment| (situation.segment_bytes)(segment)).sum();
            let needed: u64 = segments().map(|segment| live_in[segment]).sum();
            (kept, needed, it.table.weights.moved.saturating_sub(it.live.moved))
        };
        let is_wasteful = |it: &&LiveTable| {
            let (kept, needed, own_waste) = bytes_of(it);
            if situation.is_nearly_full {
                return 8 * needed < 7 * kept || 7 * own_waste > it.live.total();
            }
            // Slices that were moved once are likely to die before a second move would pay.
            let is_old = it.age(situation.now) >= 40 * situation.config.settle_time;
            2 * needed < kept || own_waste > if is_old { 1 } else { 3 } * it.live.total()
        };
        let mut tables = Vec::from_iter(self.settled(situation).filter(is_wasteful));
        if tables.is_empty() && situation.is_last_chance {
            // Only trims count here. The overhead of pages is as large, and a rewrite does not free it.
            let is_trimmed = |it: &&LiveTable| {
                let written = it.table.weights.total();
                LAST_RESORT_DIVISOR * written.saturating_sub(it.live.total()) > written
            };
            tables.extend(self.settled(situation).filter(is_trimmed));
        } else if situation.is_nearly_full {
            // Coarse shares keep neighbours together, which hold the same segments.
            tables.sort_by_cached_key(|it| {
                let (kept, needed, own_waste) = bytes_of(it);
                8 * (needed + it.live.moved) / (kept + it.live.moved + own_waste).max(1)
            });
        }
        tables
    }

    /// Enough small tables of one order of size, so that each slice is merged only a few times.
    fn small(&self, situation: &CompactionInputs) -> Option<Vec<&LiveTable>> {
        let mut by_size = BTreeMap::<u32, Vec<&LiveTable>>::new();
        let small_bytes = situation.config.table_bytes / MERGED_TABLES as u64;
        for it in self.settled(situation).filter(|it| it.live.total() < small_bytes) {
            let order = (small_bytes / it.live.total().max(1)).ilog(MERGED_TABLES as u64).min(2);
            by_size.entry(order).or_default().push(it);
        }
        let mut tables = by_size.into_values().find(|tables| tables.len() >= MERGED_TABLES)?;
        tables.truncate(MAX_INPUTS);
        Some(tables)
    }
}

/// The first of `tables` that make a full table; or all of them, once they have waited for more.
fn group<'a>(
    mut tables: Vec<&'a LiveTable>,
    situation: &CompactionInputs,
) -> Option<Vec<&'a LiveTable>> {
    let mut weight = 0;
    let fills = |it: &&LiveTable| {
        weight += it.live.total();
        weight >= situation.config.table_bytes
    };
    if situation.is_short_of_space {
        keep_those_that_fit(&mut tables, situation.free_bytes);
    }
    tables.truncate(MAX_INPUTS);
    if let Some(last) = tables.iter().position(fills) {
        tables.truncate(last + 1);
        return Some(tables);
    }
    let has_waited = tables.first()?.age(situation.now)
        >= situation.settle_time() + situation.config.settle_time / 3;
    (has_waited || situation.is_short_of_space).then_some(tables)
}

/// A rewrite that outgrows the disk is abandoned, and would be chosen again for ever. A smaller one makes room
/// for the next. If none is sure to fit, the smallest has the best chance.
fn keep_those_that_fit(tables: &mut Vec<&LiveTable>, free_bytes: u64) {
    let smallest = tables.iter().copied().min_by_key(|it| it.live.total());
    // The rest is for the index, and the pages' overhead.
    let mut left = free_bytes / 4 * 3;
    tables.retain(|it| left.checked_sub(it.live.total()).map(|rest| left = rest).is_some());
    if tables.is_empty() {
        tables.extend(smallest);
    }
}

/// What is live in a table, or `None` if that cannot be read.
pub(super) fn survey(pages: &Pages, table: &Table, trims: &Trims) -> io::Result<Option<Weights>> {
    let sections: Vec<_> =
        table.sections.iter().filter(|it| trims.0.contains_key(&it.tenancy)).collect();
    let places: Vec<Place> = sections.iter().map(|section| table.place_of(section)).collect();
    let mut live = Weights::default();
    for (section, bytes) in sections.into_iter().zip(pages.fetch(&places)?) {
        let Some(blocks) = bytes.as_deref().and_then(Section::decode) else { return Ok(None) };
        for block in blocks {
            live.add(block.layout, block.weight_above(trims.of(section.tenancy, block.tag)));
        }
    }
    Ok(Some(live))
}
