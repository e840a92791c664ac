//! Four releases of [`tally`](super::job) that store different things, and must give the same results.
//!
//! | version | what it changes |
//! | --- | --- |
//! | 2 | adds a field to every stored amount, and adds a table |
//! | 3 | converts amounts by a function |
//! | 4 | adds another field, so that the function's result has grown too, and drops the table, which is final |
//!
//! Amounts are in an expiring map, in a table, in windows and in both shuffles.
//!
//! With the parameter `recount`, any version also counts a copy of the payments from its oldest record. That
//! adds an input, a shuffle, windows and an output.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tagline_stream::{Data, Definition, Expiring, Job, Out, Process, Sink, Source, Table, Window};

use super::job::{
    AUTHOR, COPIES, ENTRIES, Entry, MEMORY_MS, Noted, PAYMENTS, Payment, WINDOW_MS, WINDOWS,
};

/// The name of that parameter, and of the state and the output that it adds.
pub(super) const RECOUNT: &str = "recount";
pub(super) const RELEASES: [Definition; 4] = [
    Definition::new("evolving", |job| tally::<Cents>(job, 1)),
    Definition::new("evolving", |job| tally::<Counted>(job, 2)).version(2),
    Definition::new("evolving", |job| in_micros::<Micros>(job, 3)).version(3),
    Definition::new("evolving", |job| in_micros::<Labelled>(job, 4)).version(4),
];

/// An amount, as one version stores it.
trait Amount: Data + Default {
    fn new(cents: u64, postings: u64) -> Self;
    fn cents(&self) -> u64;
    fn postings(&self) -> u64;

    fn plus(&self, cents: u64) -> Self {
        Self::new(self.cents() + cents, self.postings() + 1)
    }
}

#[derive(Default, Serialize, Deserialize)]
struct Cents {
    cents: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Counted {
    #[serde(default)]
    postings: u64,
    cents: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Micros {
    micros: u64,
    postings: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Labelled {
    micros: u64,
    label: Option<String>,
    postings: u64,
}

macro_rules! amounts {
    ($($name:ty: $new:expr, $read:expr;)*) => {$(
        impl Amount for $name {
            fn new(cents: u64, postings: u64) -> Self {
                $new(cents, postings)
            }

            fn cents(&self) -> u64 {
                $read(self).0
            }

            fn postings(&self) -> u64 {
                $read(self).1
            }
        }
    )*};
}

amounts! {
    Cents: |cents, _| Self { cents }, |it: &Self| (it.cents, 0);
    Counted: |cents, postings| Self { cents, postings }, |it: &Self| (it.cents, it.postings);
    Micros: |cents, postings| Self { micros: cents * 10_000, postings },
        |it: &Self| (it.micros / 10_000, it.postings);
    Labelled: |cents, postings| Self { micros: cents * 10_000, label: Some("EUR".into()), postings },
        |it: &Self| (it.micros / 10_000, it.postings);
}

#[derive(Serialize, Deserialize)]
struct Shuffled<A> {
    payment: Payment,
    recalled: Option<A>,
    seen: u64,
}

#[derive(Default, Serialize, Deserialize)]
struct Account<A> {
    count: u64,
    total: A,
    ballast: String,
}

struct Clerk<A> {
    buckets: Option<Table<u64, u64>>,
    seen: Table<u32, u64>,
    amounts: Expiring<u64, A>,
}

impl<A: Amount> Process for Clerk<A> {
    type Key = u32;
    type In = Payment;
    type Out = Shuffled<A>;

    fn on_event(&mut self, partition: &u32, payment: Payment, out: &mut Out<'_, Self::Out>) {
        let seen = count(&mut self.seen, partition);
        self.buckets.iter_mut().for_each(|table| _ = count(table, &(payment.number % 24)));
        self.amounts.insert(&payment.number, &A::new(payment.amount, 1), payment.time + MEMORY_MS);
        let recalled = self.amounts.get(&payment.recalls).map(|(amount, _)| amount);
        out.emit(Shuffled { payment, recalled, seen });
    }

    fn prefetch(&mut self, _: &u32, payment: &Payment) {
        self.amounts.prefetch(&payment.number);
        self.amounts.prefetch(&payment.recalls);
    }
}

/// Adds one to a key's count, and gives what it was.
fn count<K: Data>(table: &mut Table<K, u64>, key: &K) -> u64 {
    let mut count = table.entry(key);
    *count += 1;
    *count - 1
}

struct Ledger<A> {
    ballast_bytes: usize,
    accounts: Table<u32, Account<A>>,
}

impl<A: Amount> Process for Ledger<A> {
    type Key = u32;
    type In = Shuffled<A>;
    type Out = Entry;

    fn on_event(&mut self, key: &u32, event: Self::In, out: &mut Out<'_, Entry>) {
        let (Shuffled { payment, recalled, seen }, mut account) = (event, self.accounts.entry(key));
        let (count, total) = (account.count + 1, account.total.plus(payment.amount));
        *account = Account { count, total, ballast: "#".repeat(self.ballast_bytes) };
        let noted = Noted { payment, seen, recalled: recalled.map(|amount| amount.cents()) };
        out.emit(Entry { noted, count, total: account.total.cents(), author: AUTHOR.get() });
    }

    fn prefetch(&mut self, key: &u32, _: &Self::In) {
        self.accounts.prefetch(key);
    }
}

fn in_micros<A: Amount>(job: &mut Job, version: u32) {
    job.convert(
        |old: Counted| A::new(old.cents, old.postings),
        |new: A| Counted::new(new.cents(), new.postings()),
    );
    job.drop_state("buckets");
    tally::<A>(job, version);
}

fn tally<A: Amount>(job: &mut Job, version: u32) {
    let (is_ahead, ballast_bytes) = (job.param("ahead", false), job.param("ballast", 0));
    let source = Source::json(PAYMENTS).timed_by(|payment: &Payment| payment.time);
    let payments = job.read(source).filter(|payment| payment.account.is_some());
    let (payments, accounts) = payments.branch(|payment| payment.account.unwrap_or_default());

    // The added state is declared first, so those that stay must keep their places all the same.
    let clerks = payments.key_by(|payment| payment.partition).already_partitioned();
    let noted = clerks.process(|state| Clerk::<A> {
        buckets: matches!(version, 2 | 3).then(|| state.table("buckets")),
        seen: state.table("seen"),
        amounts: state.expiring("amounts").on_demand(),
    });
    let by_account = noted.key_by(|event| event.payment.account.unwrap_or_default());
    let by_account = if is_ahead { by_account.ahead() } else { by_account };
    let entries = by_account
        .process(|state| Ledger { ballast_bytes, accounts: state.table("accounts").on_demand() });
    let account_of = |entry: &Entry| entry.noted.payment.account.unwrap_or_default();
    entries.write(Sink::json(ENTRIES).keyed_by(account_of));

    let windows = accounts.key_by(|&it| it).tumbling(Duration::from_millis(WINDOW_MS as u64));
    let merge = |sum: &mut A, more: &A| *sum = sum.plus(more.cents());
    let windows = windows.aggregate("counts", |sum: &mut A, _| *sum = sum.plus(1), merge);
    windows
        .map(|Window { key, start, end, value }| Window { key, start, end, value: value.cents() })
        .write(Sink::json(WINDOWS));

    job.adjustable(RECOUNT);
    if job.param(RECOUNT, false) {
        let copies = job.read(Source::json(COPIES).timed_by(|payment: &Payment| payment.time));
        let accounts = copies.flat_map(|payment| payment.account).key_by(|&it| it);
        let windows = accounts.tumbling(Duration::from_millis(WINDOW_MS as u64));
        windows.count(RECOUNT).write(Sink::json(RECOUNT));
    }
}
