//! What is proved of an operator's rows. A query is refused if one of its operators needs more than that.
//!
//! Each match here names every operator, so that a new one cannot pass for harmless. The answers decide how a job is
//! built, so for a stored plan they must never change.

use super::{Node, Operator, Plan};

/// How an operator's rows relate to the records of their tables. Each kind promises less than the one before.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Provenance {
    /// Each row stems from one record, and comes in the order of that record's partition.
    InOrder,
    /// Each stems from one record, and has waited at most for the log to be read that far.
    Shuffled,
    /// Each stems from one record, and has waited for event time, which may take any time.
    Held,
    /// A row may stem from many records.
    Combined,
}

/// What becomes of the rows that an operator has given, if its state expires. Nothing is retracted then.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Forgetting {
    /// No later row would have replaced one that it has forgotten.
    Harmless,
    /// A later row may stand for a forgotten one. It forgets a row one time to live after it last gave it, so an
    /// operator whose rows expire one by one forgets that row at the same moment.
    WithTheNext,
    /// It may forget a row sooner than that. A join forgets a pair with the older of its two rows.
    Early,
}

const COUNTS_TWICE: &str = "state cannot expire in a query that aggregates a table with a PRIMARY KEY, an aggregate or a \
     top-N, or has one in a subquery of IN. A row that has expired there and comes again would be counted twice. \
     SET 'table.exec.state.ttl' = '0', or write those rows to a table, and aggregate that in a job without expiry";
const KEEPS_DEAD_ROWS: &str = "state cannot expire in a query that joins or ranks the rows of a join or a top-N which itself \
     takes a result that changes. A row that has expired there and comes again would be kept twice. \
     SET 'table.exec.state.ttl' = '0', or look the table up with FOR SYSTEM_TIME AS OF";
const LOST_ARRIVAL: &str = "FOR SYSTEM_TIME AS OF cannot go by PROCTIME() behind a window or an OVER that waits for the \
     WATERMARK, since the version may be gone by then. Look the rows up first";

impl Node {
    pub fn provenance(&self) -> Provenance {
        let own = match &self.operator {
            Operator::Scan(_)
            | Operator::Filter(_)
            | Operator::Project(_)
            | Operator::Union
            | Operator::Unnest(_)
            | Operator::AssignWindows { .. }
            | Operator::AssignCalendar(_) => Provenance::InOrder,
            Operator::Lookup(_) | Operator::Versions(_) => Provenance::Shuffled,
            Operator::Over(over) if over.is_by_arrival => Provenance::Shuffled,
            Operator::TopN(top) if top.waits_for_log => Provenance::Shuffled,
            Operator::Over(_) => Provenance::Held,
            Operator::TopN(top) if top.closes.is_some() => Provenance::Held,
            Operator::TopN(top) if top.order.is_empty() => Provenance::Shuffled,
            Operator::TopN(_)
            | Operator::Aggregate(_)
            | Operator::WindowAggregate(..)
            | Operator::Join(_)
            | Operator::IntervalJoin(..) => Provenance::Combined,
        };
        self.inputs.iter().map(Self::provenance).fold(own, Ord::max)
    }

    /// Whether some of its rows are from an operator that forgets a key's row, and gives a new one if that key comes again.
    pub(super) fn forgets_keys(&self) -> bool {
        self.forgetting() == Ok(Forgetting::WithTheNext)
    }

    /// Fails if one of its operators would keep a row that an earlier one has forgotten.
    fn forgetting(&self) -> Result<Forgetting, &'static str> {
        use Forgetting::{Early, Harmless, WithTheNext};
        let taken = self
            .inputs
            .iter()
            .try_fold(Harmless, |most, it| it.forgetting().map(|it| it.max(most)))?;
        Ok(match &self.operator {
            Operator::Aggregate(_) if taken > Harmless => return Err(COUNTS_TWICE),
            Operator::Join(_) | Operator::TopN(_) if taken == Early => return Err(KEEPS_DEAD_ROWS),
            Operator::Join(_) if taken == WithTheNext => Early,
            // A row that moves up is given later than it was written.
            Operator::TopN(_) if self.inputs[0].is_updating() => Early,
            Operator::Scan(_) | Operator::Aggregate(_) | Operator::TopN(_) => {
                if self.is_updating() { WithTheNext } else { Harmless }
            }
            Operator::Join(_)
            | Operator::Filter(_)
            | Operator::Project(_)
            | Operator::Union
            | Operator::Unnest(_) => taken,
            // These take only rows that are never retracted.
            Operator::AssignWindows { .. }
            | Operator::AssignCalendar(_)
            | Operator::WindowAggregate(..)
            | Operator::IntervalJoin(..)
            | Operator::Over(_)
            | Operator::Lookup(_)
            | Operator::Versions(_) => Harmless,
        })
    }
}

impl Plan {
    /// Fails with the reason if an operator needs more of its input than is proved.
    pub fn check_needs(&self) -> Result<(), &'static str> {
        if self.expires {
            self.root.forgetting()?;
        }
        let lacks_arrival = |node: &&Node| {
            matches!(&node.operator, Operator::Lookup(it) if it.is_by_arrival)
                && node.inputs[0].provenance() > Provenance::Shuffled
        };
        if self.root.all().iter().any(lacks_arrival) {
            return Err(LOST_ARRIVAL);
        }
        self.root.all().into_iter().try_for_each(Node::check_expansion)
    }
}
