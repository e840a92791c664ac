//! Rules 3, 4 and 9: an advertiser's running total, its adjustments, and the cutoff that a budget arms.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};
use tagline_stream::schema::OutputFormat;
use tagline_stream::{Either, Out, Process, Reject, RejectedRecord, State, Table, Time};

use crate::adjustments::Adjustment;
use crate::carry::{Carried, Carry, Fields};
use crate::events::{Budget, Id};
use crate::outcomes::{Billable, Change, Match, Redating};
use crate::pending::{Pending, Second};
use crate::version::Version;

#[derive(Serialize, Deserialize)]
pub enum Entry {
    Click(Billable),
    Budget(Budget),
    ClickWithFields(Box<(Billable, Carried)>),
    CancelledBudget {
        advertiser: Id,
    },
    Adjustment(Box<Adjustment>),
    /// A click in a job that has adjustments, and the second by which it and its impression had been logged.
    ///
    /// From format 23 on, one with empty ids, which no click has, is a [`Redating`] from the second in its `ts`. A further
    /// variant would change the job's types, and leave running jobs without redatings until they were upgraded.
    DatedClick(Box<(Billable, Carried)>, Second),
}

impl Entry {
    #[inline]
    pub fn of_change(change: Change) -> Self {
        match change {
            Change::Match(it) => Self::of_click(it),
            Change::Redating(Redating { advertiser, amount, from, to }) => {
                let [click_id, impression_id] = ["", ""].map(Id::new);
                let billable = Billable { click_id, impression_id, advertiser, amount, ts: from };
                Self::DatedClick((billable, Carried::default()).into(), to)
            }
        }
    }

    #[inline]
    fn of_click(Match { billable, carried, second }: Match) -> Self {
        match second {
            Some(second) => Self::DatedClick((billable, carried).into(), second),
            None if carried.is_empty() => Self::Click(billable),
            None => Self::ClickWithFields((billable, carried).into()),
        }
    }

    /// The same, from a record at this position in the log.
    pub fn at(mut self, position: Time) -> Self {
        if let Self::Adjustment(adjustment) = &mut self {
            adjustment.place.position = position;
        }
        self
    }

    #[inline]
    pub fn advertiser(&self) -> &Id {
        match self {
            Self::Click(Billable { advertiser, .. })
            | Self::Budget(Budget { advertiser, .. })
            | Self::CancelledBudget { advertiser } => advertiser,
            Self::ClickWithFields(click) | Self::DatedClick(click, _) => &click.0.advertiser,
            Self::Adjustment(adjustment) => &adjustment.advertiser,
        }
    }
}

/// A row of `charges`.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Row {
    Charge {
        click_id: Id,
        impression_id: Id,
        advertiser: Id,
        amount: u64,
        seq: u64,
        total: u128,
        ts: Time,
        #[serde(skip_serializing_if = "Option::is_none")]
        fields: Option<Box<Fields>>,
    },
    Adjustment {
        adjustment_id: Id,
        advertiser: Id,
        amount: i64,
        seq: u64,
        total: u128,
        ts: Time,
        #[serde(skip_serializing_if = "Option::is_none")]
        click_id: Option<Id>,
        #[serde(skip_serializing_if = "Option::is_none")]
        note: Option<String>,
    },
}

impl Row {
    pub fn advertiser(&self) -> Id {
        let (Self::Charge { advertiser, .. } | Self::Adjustment { advertiser, .. }) = self;
        advertiser.clone()
    }
}

#[derive(Serialize)]
pub struct Cutoff {
    pub advertiser: Id,
    budget: u64,
    seq: u64,
    total: u128,
}

#[derive(Default, Serialize, Deserialize)]
struct Account {
    seq: u64,
    /// Wide enough for `u64::MAX` rows of the highest amount.
    total: u128,
    /// The budget of the cutoff that is armed.
    armed: Option<u64>,
}

/// Avro, Protobuf and Postgres hold a total in 63 bits. This leaves room for eight billion clicks of the highest price.
const MAX_RAISED_TOTAL: u128 = 10_u128.pow(18);

struct Adjustments {
    stream: String,
    /// The amount of each that was applied, for good, by its advertiser and its id.
    amounts: Table<(Id, Id), i64>,
    pending: Pending,
}

pub struct Ledger<V> {
    accounts: Table<Id, Account>,
    adjustments: Option<Adjustments>,
    carry: Carry,
    format: OutputFormat,
    version: PhantomData<V>,
}

type Output = Either<Row, Either<Cutoff, RejectedRecord>>;

impl<V> Ledger<V> {
    /// `adjustments` is the name of their stream, if the job has one.
    pub fn new(
        state: &mut State<Id>,
        adjustments: Option<String>,
        carry: Carry,
        format: OutputFormat,
    ) -> Self {
        state.divide_by_key();
        let accounts = state.table("accounts").on_demand();
        let adjustments = adjustments.map(|stream| {
            let amounts = state.table("adjustments").seldom_read();
            state.divide_by("adjustments", |(advertiser, _): (Id, Id)| advertiser);
            Adjustments { stream, amounts, pending: Pending::new(state) }
        });
        Self { accounts, adjustments, carry, format, version: PhantomData }
    }
}

impl Account {
    #[inline]
    fn charge(&mut self, click: Billable, fields: Option<Box<Fields>>) -> Row {
        let Billable { click_id, impression_id, advertiser, amount, ts } = click;
        let (seq, total) = (self.seq + 1, self.total + u128::from(amount));
        (self.seq, self.total) = (seq, total);
        Row::Charge { click_id, impression_id, advertiser, amount, seq, total, ts, fields }
    }

    #[inline]
    fn cut_off_if_due(&mut self, advertiser: &Id, out: &mut Out<'_, Output>) {
        let Self { seq, total, .. } = *self;
        if let Some(budget) = self.armed.take_if(|budget| total >= u128::from(*budget)) {
            let advertiser = advertiser.clone();
            out.emit(Either::Right(Either::Left(Cutoff { advertiser, budget, seq, total })));
        }
    }

    /// The caller has made sure that the total does not go below zero.
    fn adjust(&mut self, adjustment: Adjustment) -> Row {
        let Adjustment { adjustment_id, advertiser, amount, click_id, note, ts, .. } = adjustment;
        let (seq, total) = (self.seq + 1, self.total.strict_add_signed(amount.into()));
        (self.seq, self.total) = (seq, total);
        let note = note.map(|it| it.to_string());
        Row::Adjustment { adjustment_id, advertiser, amount, seq, total, ts, click_id, note }
    }
}

impl Adjustments {
    /// Notes an adjustment that is to be applied to this total, and gives it back. Any other changes nothing.
    fn admit(
        &mut self,
        adjustment: Adjustment,
        total: u128,
        out: &mut Out<'_, Output>,
    ) -> Option<Adjustment> {
        let (key, amount) = (adjustment.key(), adjustment.amount);
        let error = match self.amounts.get(&key).map(|it| *it) {
            Some(applied) if applied == amount => return None,
            Some(applied) => format!("adjustment_id was used before, with the amount {applied}"),
            None if total.checked_add_signed(amount.into()).is_none() => {
                format!("amount would take the total of {total} below zero")
            }
            None if amount > 0 && total + amount as u128 > MAX_RAISED_TOTAL => {
                format!("amount would take the total of {total} over {MAX_RAISED_TOTAL}")
            }
            None => {
                self.amounts.insert(&key, amount);
                return Some(adjustment);
            }
        };
        let Adjustment { partition, offset, contents, .. } = adjustment;
        let reject = Reject { stream: self.stream.clone(), partition, offset, error };
        out.emit(Either::Right(Either::Right((reject, contents))));
        None
    }
}

impl Adjustment {
    /// Whether this total, and any that a few seconds of charges can add up to, allows its amount.
    fn is_safe_at(&self, total: u128) -> bool {
        let after = total.checked_add_signed(self.amount.into());
        after.is_some_and(|it| self.amount <= 0 || it <= MAX_RAISED_TOTAL / 2)
    }

    fn key(&self) -> (Id, Id) {
        (self.advertiser.clone(), self.adjustment_id.clone())
    }
}

impl<V: Version> Process for Ledger<V> {
    type Key = Id;
    type In = V::LedgerEntry;
    type Out = Output;

    /// One call is one step of the task, so a cutoff is committed with the row that crossed it.
    fn on_event(&mut self, advertiser: &Id, entry: Self::In, out: &mut Out<'_, Output>) {
        let Self { accounts, adjustments, carry, format, .. } = self;
        let fields = |carried: Carried| {
            let fields = || Fields { carry: carry.clone(), carried, format: *format }.into();
            (!carry.is_empty()).then(fields)
        };
        let entry = match entry.into() {
            Entry::Adjustment(adjustment) => {
                let adjustments = adjustments.as_mut().expect("this task has yet to be upgraded");
                return adjustments.pending.add(*adjustment);
            }
            Entry::DatedClick(click, to) if click.0.click_id.is_empty() => {
                let Billable { amount, ts: from, .. } = click.0;
                if let Some(adjustments) = adjustments {
                    adjustments.pending.redate_charge(advertiser, (from, to), amount);
                }
                return;
            }
            Entry::DatedClick(click, second) => {
                if let Some(adjustments) = adjustments {
                    adjustments.pending.note_charge(advertiser, second, click.0.amount);
                }
                Entry::ClickWithFields(click)
            }
            other => other,
        };
        let mut account = accounts.entry(advertiser);
        match entry {
            Entry::Click(click) => {
                out.emit(Either::Left(account.charge(click, fields(Carried::default()))));
            }
            Entry::ClickWithFields(click) => {
                out.emit(Either::Left(account.charge(click.0, fields(click.1))));
            }
            Entry::Budget(Budget { budget, .. }) => account.armed = Some(budget),
            Entry::CancelledBudget { .. } => account.armed = None,
            Entry::Adjustment(_) | Entry::DatedClick(..) => unreachable!("it was handled above"),
        }
        account.cut_off_if_due(advertiser, out);
    }

    fn on_position(&mut self, advertiser: &Id, out: &mut Out<'_, Output>) {
        let adjustments = self.adjustments.as_mut().expect("only these have timers");
        let total = self.accounts.get(advertiser).map_or(0, |it| it.total);
        let due = adjustments.pending.take_due(advertiser, total, Adjustment::is_safe_at);
        if let Some(adjustment) = due.and_then(|(it, counted)| adjustments.admit(it, counted, out))
        {
            let mut account = self.accounts.entry(advertiser);
            out.emit_at(adjustment.ts, Either::Left(account.adjust(adjustment)));
            account.cut_off_if_due(advertiser, out);
        }
    }

    fn prefetch(&mut self, advertiser: &Id, _: &Self::In) {
        self.accounts.prefetch(advertiser);
    }

    fn prefetch_timer(&mut self, advertiser: &Id) {
        self.accounts.prefetch(advertiser);
        if let Some(adjustments) = &mut self.adjustments
            && let Some(id) = adjustments.pending.next_id(advertiser)
        {
            adjustments.amounts.prefetch(&(advertiser.clone(), id));
        }
    }
}
