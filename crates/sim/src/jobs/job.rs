//! `tally`: a small job in which any lost, doubled or reordered event shows in the output.
//!
//! ```text
//! payments ─┬─► number, recall ═══► accounts ──► entries          ═══► a shuffle by account
//!           └─► count ════════════► sum ───────► windows
//! ```
//!
//! It has each kind of state: a table on either side of the shuffle, entries that expire, and
//! windows that a watermark closes. With the parameter `bulk`, every other payment is counted from a
//! second stream that has copies of them all, and that feeds nothing but the windows. With `forwarding`,
//! both branches go through their accounts' own partitions, and timers there take the place of the windows.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{
    Definition, Expiring, Job, Keys, Movable, Out, Partitioner, Process, RecordContents, Reject,
    Sink, Source, State, Table, Time, Timers, Window,
};

use super::age::with_deadlines;
use super::archive::with_archive;
use super::grace::{late_payments, paired};
use super::replacement::Edition;
use super::shedding::with_hoard;

pub(super) const TALLY: Definition = Definition::new("tally", |job| tally(job, None));
/// The same, but its counts are kept in their accounts' own partitions, and move when the partitioner changes.
pub(super) const MOVING: Definition = Definition::new("moving", |job| {
    let partitioner = job.param("partitioner", Partitioner::Murmur2);
    tally(job, Some(partitioner));
});
pub(super) const PAYMENTS: &str = "payments";
pub(super) const COPIES: &str = "copies";
pub(super) const ENTRIES: &str = "entries";
pub(super) const WINDOWS: &str = "windows";
pub(super) const REJECTS: &str = "rejects";
pub(super) const WINDOW_MS: Time = 250;
/// How long a payment can be recalled by a later one.
pub(super) const MEMORY_MS: Time = 400;

thread_local! {
    /// The worker whose turn it is. The job signs its output with it.
    pub(super) static AUTHOR: Cell<usize> = const { Cell::new(0) };
    /// Whether the job announces its keys on that worker.
    pub(super) static PREFETCHES: Cell<bool> = const { Cell::new(true) };
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Payment {
    pub partition: u32,
    /// Its place in the partition.
    pub number: u64,
    /// None for the last event of a partition, which only moves time on.
    pub account: Option<u32>,
    pub amount: u64,
    /// Never goes back within a partition.
    pub time: Time,
    /// The number of a payment of the last [`MEMORY_MS`].
    pub recalls: u64,
}

/// The amount of the payment with this number.
pub(super) fn amount_of(partition: u32, number: u64) -> u64 {
    1 + (number * 7919 + u64::from(partition)) % 1000
}

/// What the first stage knew of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Noted {
    pub payment: Payment,
    /// How many payments of the partition it had seen before.
    pub seen: u64,
    /// The amount of the payment that this one recalls.
    pub recalled: Option<u64>,
}

/// A payment, with its account as it was afterwards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub noted: Noted,
    pub count: u64,
    pub total: u64,
    pub author: usize,
}

impl Entry {
    /// With the parameter `rejecting`, the second stage also rejects some payments, by the totals that they make.
    pub fn reject(&self) -> Option<Reject> {
        let Payment { partition, number: offset, .. } = self.noted.payment;
        let reject = || Reject { stream: PAYMENTS.into(), partition, offset, error: "bad".into() };
        self.total.is_multiple_of(3).then(reject)
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Account {
    pub count: u64,
    pub total: u64,
    ballast: String,
}

/// Keeps accounts as a `scan` does, and also answers for them.
struct Ledger<F>(Table<u32, Account>, F);

impl<F: Fn(&mut Account, Noted, &mut Out<'_, Entry>) + 'static> Process for Ledger<F> {
    type Key = u32;
    type In = Noted;
    type Out = Entry;

    fn on_event(&mut self, account: &u32, noted: Noted, out: &mut Out<'_, Entry>) {
        self.1(&mut self.0.entry(account), noted, out);
    }

    fn prefetch(&mut self, account: &u32, _: &Noted) {
        self.0.prefetch(account);
    }

    fn prefetch_answer(&mut self, account: &u32) {
        self.0.prefetch(account);
    }

    fn answer(&mut self, account: &u32) -> Option<String> {
        serde_json::to_string(&*self.0.get(account)?).ok()
    }
}

struct Clerk {
    seen: Table<u32, u64>,
    amounts: Expiring<u64, u64>,
}

impl Process for Clerk {
    type Key = u32;
    type In = Payment;
    type Out = Noted;

    fn on_event(&mut self, partition: &u32, payment: Payment, out: &mut Out<'_, Noted>) {
        assert!(payment.account != Some(u32::MAX), "the last account takes no payments");
        let seen = self.seen.get(partition).map_or(0, |seen| *seen);
        self.seen.insert(partition, seen + 1);
        self.amounts.insert(&payment.number, &payment.amount, payment.time + MEMORY_MS);
        let recalled = self.amounts.get(&payment.recalls).map(|(amount, _)| amount);
        out.emit(Noted { payment, seen, recalled });
    }

    fn prefetch(&mut self, _: &u32, payment: &Payment) {
        if PREFETCHES.get() {
            self.amounts.prefetch(&payment.number);
            self.amounts.prefetch(&payment.recalls);
        }
    }
}

/// Counts each account's payments in each window. A timer that fires before all have come gives a second row.
struct Counter {
    /// By account, and by the end of the window.
    counts: Table<(u32, Time), u64>,
    ends: Timers<u32>,
}

impl Process for Counter {
    type Key = u32;
    type In = u32;
    type Out = Window<u32, u64>;

    fn on_event(&mut self, _: &u32, account: u32, out: &mut Out<'_, Self::Out>) {
        let end = (out.time() / WINDOW_MS + 1) * WINDOW_MS;
        *self.counts.entry(&(account, end)) += 1;
        self.ends.set(&account, end);
    }

    fn on_timer(&mut self, &key: &u32, out: &mut Out<'_, Self::Out>) {
        let end = out.time() + 1;
        let value = self.counts.remove(&(key, end)).unwrap_or_default();
        out.emit(Window { key, start: end - WINDOW_MS, end, value });
    }
}

impl Counter {
    fn new(state: &mut State<u32>) -> Self {
        Self { counts: state.table("counts"), ends: state.timers("ends") }
    }
}

/// A [`Counter`] that keeps each account's counts together, by the ends of their windows.
struct MovingCounter {
    counts: Table<u32, BTreeMap<Time, u64>>,
    ends: Timers<u32>,
}

impl Process for MovingCounter {
    type Key = u32;
    type In = u32;
    type Out = Window<u32, u64>;

    fn on_event(&mut self, _: &u32, account: u32, out: &mut Out<'_, Self::Out>) {
        let end = (out.time() / WINDOW_MS + 1) * WINDOW_MS;
        self.on_entry((account, [(end, 1)].into()), 0);
    }

    fn on_timer(&mut self, &key: &u32, out: &mut Out<'_, Self::Out>) {
        let end = out.time() + 1;
        if let Some(value) = self.counts.get_mut(&key).and_then(|mut it| it.remove(&end)) {
            out.emit(Window { key, start: end - WINDOW_MS, end, value });
        }
    }
}

impl Movable for MovingCounter {
    type Entry = (u32, BTreeMap<Time, u64>);

    fn keys(&self) -> Keys<u32> {
        self.counts.keys()
    }

    fn take_entry(&mut self, account: &u32) -> Option<Self::Entry> {
        Some((*account, self.counts.remove(account)?))
    }

    fn on_entry(&mut self, (account, counts): Self::Entry, _: Time) {
        for (end, count) in counts {
            *self.counts.entry(&account).entry(end).or_default() += count;
            self.ends.set(&account, end);
        }
    }
}

fn tally(job: &mut Job, partitioner: Option<Partitioner>) {
    let (is_ahead, ballast_bytes) = (job.param("ahead", false), job.param("ballast", 0));
    job.adjustable("ballast");
    job.grace(Duration::ZERO);
    let has_bulk_input = job.param("bulk", false);
    let forwards = job.param("forwarding", false);
    let is_late = job.param("late", false);
    let edition = Edition::of(job);
    let mut read = |stream| {
        let source = Source::json(stream).timed_by(|payment: &Payment| payment.time);
        job.read(source).filter(|payment| payment.account.is_some())
    };
    let (payments, mut counted) = read(PAYMENTS).branch(Payment::clone);
    if has_bulk_input {
        let copies = read(COPIES).filter(|copy| copy.number % 2 == 1);
        counted = counted.filter(|payment| payment.number % 2 == 0).merge(copies);
    }
    let accounts = counted.map(|payment| payment.account.unwrap_or_default());

    let payer = |noted: &Noted| noted.payment.account.unwrap_or_default();
    let payments = if is_late { late_payments(job) } else { payments };
    let payments =
        if job.param("deadlines", false) { with_deadlines(job, payments) } else { payments };
    let payments = if job.param("hoarding", false) { with_hoard(job, payments) } else { payments };
    let payments =
        if job.param("archiving", false) { with_archive(job, payments) } else { payments };
    let noted = if job.param("growing", false) {
        // A job with state that is tied to partitions cannot be given more of them.
        payments.map(|payment| {
            let recalled = Some(amount_of(payment.partition, payment.recalls));
            Noted { payment, seen: payment.number, recalled }
        })
    } else {
        payments.key_by(|payment| payment.partition).already_partitioned().process(|state| Clerk {
            seen: state.table("seen"),
            amounts: state.expiring("amounts").on_demand(),
        })
    };
    let mut noted = if is_late { paired(noted) } else { noted };
    if forwards {
        noted = noted.key_by(payer).partitioned_by(Partitioner::Crc32).shuffled();
    }
    let signed = noted.map(move |mut noted| {
        edition.sign(0, &mut noted.recalled);
        noted
    });
    let by_account = edition.hop(0, signed, payer).key_by(payer);
    let post = move |account: &mut Account, mut noted: Noted, out: &mut Out<'_, Entry>| {
        edition.sign(1, &mut noted.recalled);
        let (count, total) = (account.count + 1, account.total + noted.payment.amount);
        *account = Account { count, total, ballast: "#".repeat(ballast_bytes) };
        out.emit(Entry { noted, count, total, author: AUTHOR.get() });
    };
    let by_account = if is_ahead { by_account.ahead() } else { by_account };
    let account_of = |entry: &Entry| entry.noted.payment.account.unwrap_or_default();
    let mut entries = match job.param("answering", false) {
        true => by_account.process(|state| {
            state.divide_by_key();
            state.answers("statements");
            Ledger(state.table("accounts").on_demand(), post)
        }),
        false => by_account.scan("accounts", post),
    };
    if job.param("rejecting", false) {
        let rejected;
        (entries, rejected) = entries.branch(Entry::reject);
        job.reject(rejected.filter_map(|it| Some((it?, RecordContents::default()))));
        job.rejects().write(Sink::json(REJECTS));
    }
    entries.write(Sink::json(ENTRIES).keyed_by(account_of));

    let has_window = partitioner.is_none() && !forwards;
    let accounts = if has_window { edition.hop(1, accounts, |&it| it) } else { accounts };
    let accounts = accounts.key_by(|&it| it);
    let windows = match partitioner {
        Some(partitioner) => accounts.partitioned_by(partitioner).process_movable(|state| {
            MovingCounter { counts: state.table("counts"), ends: state.timers("ends") }
        }),
        None if forwards => accounts.partitioned_by(Partitioner::Crc32).process(Counter::new),
        None => accounts.tumbling(Duration::from_millis(WINDOW_MS as u64)).count("counts"),
    };
    windows.write(Sink::json(WINDOWS));
}
