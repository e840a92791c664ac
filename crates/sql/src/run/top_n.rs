//! Each key's first rows by some order, which also deduplicates.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::{repeat, repeat_n};

use tagline_stream::{Keyed, Out, Process, SortedLists, Stream, Table, Time, Timers};

use super::conversion::{Conversion, Era, Switch};
use super::expiry::{ExpiryNotices, KeyExpiry, RowExpiry, reached, timer_time};
use super::flow::{Change, ChangeMode, Changes, EXPIRED};
use super::given_rows::GivenRows;
use super::input::{KeyedUpdate, Update};
use super::pending::Pending;
use super::places::Places;
use crate::plan::{Node, SortKey, TopN};
use crate::value::{GroupKey, PackedRow, Value};

pub(super) fn run(
    input: Keyed<GroupKey, KeyedUpdate>,
    (mode, notices): (ChangeMode, ExpiryNotices),
    (top, node): (TopN, &Node),
    switch: Option<Switch>,
    name: &str,
) -> Stream<Changes> {
    let rules = Rules {
        places: Places::of(&top, node),
        top,
        width: node.width,
        mode,
        breaks_ties_by_values: node.breaks_ties_by_values(),
        era: Era::Current,
    };
    if rules.top.limit == 1 && rules.top.closes.is_none() && !mode.takes_retractions {
        return input.process(|state| {
            state.divide_by_key();
            First {
                rules,
                rows: state.table(name).on_demand(),
                expiry: KeyExpiry::new(state, name, mode.ttl),
                conversion: Conversion::new(state, name, switch, mode.gives_upserts),
            }
        });
    }
    input.process(|state| {
        state.divide_by_key();
        let row_ttl = mode.ttl.filter(|_| mode.takes_retractions);
        Ranking {
            rows: state.sorted_lists(name),
            closings: rules.top.closes.map(|_| state.timers(&format!("{name} closings"))),
            expiry: KeyExpiry::new(state, name, mode.ttl.filter(|_| !mode.takes_retractions)),
            row_expiry: RowExpiry::new(state, name, row_ttl),
            given: GivenRows::new(state, name, rules.top.limit, row_ttl),
            notices,
            pending: Pending::new(),
            conversion: Conversion::new(state, name, switch, mode.gives_upserts),
            rules,
        }
    })
}

struct Rules {
    top: TopN,
    /// How many columns its own rows have.
    width: usize,
    mode: ChangeMode,
    breaks_ties_by_values: bool,
    places: Option<Places>,
    /// That of the last event's key. Only upserts are held back beyond their event, and their era is one for all keys.
    era: Era,
}

impl Rules {
    fn compare(&self, one: &PackedRow, other: &PackedRow) -> Ordering {
        let by = |key: &SortKey| key.compare(&one.get(key.column), &other.get(key.column));
        self.top.order.iter().map(by).find(|it| it.is_ne()).unwrap_or(Ordering::Equal)
    }

    /// An order in which only equal rows tie.
    fn compare_all(&self, one: &PackedRow, other: &PackedRow) -> Ordering {
        self.compare(one, other).then_with(|| one.cmp(other))
    }

    fn precedes(&self, old: &PackedRow, new: &PackedRow) -> bool {
        let by_places = || self.places.map_or(Ordering::Equal, |it| it.break_tie(old, new));
        match self.compare(old, new).then_with(by_places) {
            Ordering::Equal if self.breaks_ties_by_values => old <= new,
            Ordering::Equal => !self.top.is_newest_first,
            unequal => unequal.is_lt(),
        }
    }

    fn change(&self, row: &PackedRow, place: usize, weight: i8) -> Change {
        let mut row = row.unpack(self.width + 1);
        row.truncate(self.width - 1);
        row.push(if self.top.has_numbers { Value::Integer(place as i64 + 1) } else { Value::Null });
        Change { row, weight, era: self.era }
    }

    /// Emits the changes that convert a key's first rows.
    fn convert(&self, rows: &[PackedRow], out: &mut Out<'_, Changes>) {
        let convert = |(at, row)| Change::converting(self.change(row, at, 1).row);
        out.emit(rows.iter().enumerate().map(convert).collect());
    }

    /// Emits the changes that turn the `old` first rows into the `new` ones. If state expires, they give all again.
    fn emit(&self, time: Time, old: &[PackedRow], new: &[PackedRow], out: &mut Out<'_, Changes>) {
        self.emit_renewing(time, (old.iter().map(Some), new), |_| self.mode.ttl.is_some(), out);
    }

    /// The same if some places' `old` rows have expired. A row that stays is given again only if it `is_renewed`.
    fn emit_renewing<'a>(
        &self,
        time: Time,
        (old, new): (impl Iterator<Item = Option<&'a PackedRow>> + Clone, &'a [PackedRow]),
        is_renewed: impl Fn(&PackedRow) -> bool,
        out: &mut Out<'_, Changes>,
    ) {
        let mut changes = Changes::new();
        if self.top.has_numbers || self.top.limit == 1 {
            let replaced = if self.mode.gives_upserts { new.len() } else { 0 };
            for (at, row) in old.clone().enumerate().skip(replaced) {
                let row = row.filter(|&it| new.get(at) != Some(it) || is_renewed(it));
                changes.extend(row.map(|it| self.change(it, at, -1)));
            }
            for (at, (row, old)) in new.iter().zip(old.chain(repeat(None))).enumerate() {
                if old != Some(row) || is_renewed(row) {
                    changes.push(self.change(row, at, 1));
                }
            }
        } else {
            let mut counts = BTreeMap::<&PackedRow, [usize; 2]>::new();
            old.flatten().for_each(|row| counts.entry(row).or_default()[0] += 1);
            new.iter().for_each(|row| counts.entry(row).or_default()[1] += 1);
            for (row, [before, after]) in counts {
                let staying = if is_renewed(row) { 0 } else { before.min(after) };
                changes.extend((staying..before).map(|_| self.change(row, 0, -1)));
                changes.extend((staying..after).map(|_| self.change(row, 0, 1)));
            }
            changes.sort_by_key(|it| it.weight);
        }
        if !changes.is_empty() {
            out.emit_at(time, changes);
        }
    }
}

/// Keeps one row for each key, of rows that only grow.
struct First {
    rules: Rules,
    rows: Table<GroupKey, PackedRow>,
    expiry: KeyExpiry<GroupKey>,
    conversion: Conversion,
}

impl Process for First {
    type Key = GroupKey;
    type In = KeyedUpdate;
    type Out = Changes;

    fn prefetch(&mut self, key: &GroupKey, _: &Self::In) {
        self.rows.prefetch(key);
    }

    fn on_event(&mut self, key: &GroupKey, (_, update): Self::In, out: &mut Out<'_, Changes>) {
        if self.expiry.expires(key, reached(out)) {
            self.rows.remove(key);
        }
        self.rules.era = self.conversion.era(key, || self.rows.get(key).is_some());
        update.for_each(|Change { row, .. }| {
            let stays = |old| match self.rules.places.and_then(|it| it.compare_offsets(old, &row)) {
                Some(order) if order.is_ne() => order.is_gt(),
                _ => self.rules.precedes(old, &row),
            };
            match self.rows.get(key).as_deref() {
                Some(old) if stays(old) => return,
                old => self.rules.emit(
                    out.time(),
                    old.map_or(&[], std::slice::from_ref),
                    std::slice::from_ref(&row),
                    out,
                ),
            }
            self.rows.insert(key, row);
            self.expiry.touch(key, out.time());
        });
    }

    fn prefetch_timer(&mut self, key: &GroupKey) {
        self.rows.prefetch(key);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Changes>) {
        if self.expiry.expires_at_timer(key, timer_time(out)) {
            self.rows.remove(key);
        }
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Changes>) {
        if let Some(key) = self.conversion.step(|| self.rows.keys()) {
            let row =
                self.rows.get(&key).expect("no key of a job that is converted is ever removed");
            self.rules.convert(std::slice::from_ref(&row), out);
        }
    }
}

struct Ranking {
    rules: Rules,
    /// With retractions it has all rows. Otherwise it has the first, and without a window also the one that was
    /// pushed out last.
    rows: SortedLists<GroupKey, PackedRow>,
    closings: Option<Timers<GroupKey>>,
    /// The first rows of a key expire together. If it has all rows, each expires by itself.
    expiry: KeyExpiry<GroupKey>,
    row_expiry: RowExpiry<GroupKey, PackedRow>,
    given: Option<GivenRows>,
    notices: ExpiryNotices,
    /// The time of each changed key's last event, and the first rows that the key had before.
    pending: Pending<GroupKey, (Time, Vec<PackedRow>)>,
    conversion: Conversion,
}

impl Ranking {
    fn forget(
        &mut self,
        key: &GroupKey,
        has_expired: bool,
        expired_rows: Vec<(PackedRow, usize)>,
        out: &mut Out<'_, Changes>,
    ) {
        while has_expired && self.rows.pop(key).is_some() {}
        let Some(given) = self.given.as_mut().filter(|_| !expired_rows.is_empty()) else { return };
        let before = given.take(key, &mut self.rows);
        if self.notices.are_given() {
            let expired = BTreeSet::from_iter(expired_rows.iter().map(|it| &it.0));
            let places = before.iter().enumerate().filter_map(|(at, it)| Some((at, it.as_ref()?)));
            let gone = places.filter(|it| expired.contains(it.1));
            let changes =
                Changes::from_iter(gone.map(|(at, it)| self.rules.change(it, at, EXPIRED)));
            if !changes.is_empty() {
                out.emit(changes);
            }
        }
        for row in expired_rows.into_iter().flat_map(|(row, count)| repeat_n(row, count)) {
            Change::new(row, -1)
                .apply(&mut self.rows, key, |one, other| self.rules.compare_all(one, other));
        }
        given.keep(key, &mut self.rows, &before);
    }
}

impl Process for Ranking {
    type Key = GroupKey;
    type In = KeyedUpdate;
    type Out = Changes;

    fn on_event(&mut self, key: &GroupKey, (_, mut update): Self::In, out: &mut Out<'_, Changes>) {
        let now = out.time();
        let (has_expired, expired_rows) =
            (self.expiry.expires(key, reached(out)), self.row_expiry.expire(key, reached(out)));
        self.forget(key, has_expired, expired_rows, out);
        let Self { rules, rows, closings, expiry, row_expiry, given, pending, conversion, .. } =
            self;
        rules.era = conversion.era(key, || !rows.first(key, 1).is_empty());
        let (limit, precedes) =
            (rules.top.limit, |old: &PackedRow, new: &PackedRow| rules.precedes(old, new));
        if let (Some(places), Update::Insert(row)) = (rules.places, &mut update)
            && let Some(mut old) = places.admit((rows, key), row, precedes)
            && closings.is_none()
        {
            old.truncate(limit);
            note_change(pending, key, out.time(), || old);
        }
        match (update, rules.top.closes.zip(closings.as_mut())) {
            (Update::Insert(row), Some(((at, delay_ms), closings))) => {
                rows.insert_among_first(key, limit, row, precedes);
                let Value::Integer(time) = key.0.get(at) else {
                    unreachable!("a row's time is never null")
                };
                closings.set(key, time.saturating_add(delay_ms));
            }
            (Update::Insert(row), None) => {
                if rows.insert_among_first(key, limit + 1, row.clone(), precedes) {
                    expiry.touch(key, now);
                    note_change(pending, key, out.time(), || {
                        let mut first = rows.first(key, limit + 1);
                        // Of rows that are alike, it is the first or the last.
                        let mut places = first.iter().zip(0..limit + 1).filter(|it| *it.0 == row);
                        let place = if rules.top.is_newest_first {
                            places.next()
                        } else {
                            places.next_back()
                        };
                        first.remove(place.expect("it was just inserted").1);
                        first
                    });
                }
            }
            (Update::Changes(mut changes), _) if let Some(given) = given => {
                let old = given.take(key, rows);
                changes.retain(|it| row_expiry.admit(key, || it.row.clone(), it.weight, now));
                let added = changes.iter().filter(|it| it.weight > 0).map(|it| it.row.clone());
                let added = BTreeSet::from_iter(added);
                for change in changes {
                    change.apply(rows, key, |one, other| rules.compare_all(one, other));
                }
                let (old, new) = (old.iter().map(Option::as_ref), rows.first(key, limit));
                rules.emit_renewing(now, (old, &new), |it| added.contains(it), out);
            }
            (Update::Changes(changes), _) => {
                note_change(pending, key, out.time(), || rows.first(key, limit));
                for change in changes {
                    change.apply(rows, key, |one, other| rules.compare_all(one, other));
                }
            }
        }
        conversion.forget_unless(key, || !rows.first(key, 1).is_empty());
        // Only such changes go straight to the sink's shuffle, and the sink must have no timers.
        let may_wait = rules.mode.gives_upserts && limit > 1 && rules.mode.ttl.is_none();
        if !may_wait || pending.is_full() {
            self.on_turn_end(out);
        }
    }

    fn on_turn_end(&mut self, out: &mut Out<'_, Changes>) {
        for (key, (time, old)) in self.pending.drain() {
            self.rules.emit(time, &old, &self.rows.first(&key, self.rules.top.limit), out);
        }
    }

    fn has_background_work(&mut self) -> bool {
        self.conversion.is_under_way()
    }

    fn do_background_work(&mut self, out: &mut Out<'_, Changes>) {
        let Some(key) = self.conversion.step(|| self.rows.keys()) else { return };
        // What is held back goes first, or else a row that it has rejected would not be reported.
        self.on_turn_end(out);
        let rows = self.rows.first(&key, self.rules.top.limit);
        self.conversion.forget_unless(&key, || !rows.is_empty());
        self.rules.convert(&rows, out);
    }

    fn on_timer(&mut self, key: &GroupKey, out: &mut Out<'_, Changes>) {
        if self.closings.is_none() {
            let now = timer_time(out);
            let (has_expired, rows) =
                (self.expiry.expires_at_timer(key, now), self.row_expiry.expire_at_timer(key, now));
            return self.forget(key, has_expired, rows, out);
        }
        let rows = self.rows.first(key, self.rules.top.limit);
        rows.iter().for_each(|_| _ = self.rows.pop(key));
        self.rules.emit(out.time(), &[], &rows, out);
    }
}

fn note_change(
    pending: &mut Pending<GroupKey, (Time, Vec<PackedRow>)>,
    key: &GroupKey,
    time: Time,
    old_rows: impl FnOnce() -> Vec<PackedRow>,
) {
    if let Some((last, _)) = pending.get_mut(key) {
        *last = time;
        return;
    }
    let old = old_rows();
    let bytes = old.iter().map(PackedRow::size_bytes).sum();
    pending.add(key.clone(), (time, old), bytes);
}
