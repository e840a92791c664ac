//! Finding out whether a result has one row for each primary key of its table.
//!
//! It then needs no retraction before a row's replacement, and often no shuffle of its own. The answer decides a
//! job's stages, so for a stored plan it must never change.

use tagline_batch::KeyFormat;

use super::{Node, Operator, Origin, Plan, Provenance};
use crate::expr::Expr;
use crate::value::Type;
use crate::value::json::Field;

/// The table's primary key, as columns of the rows of the last operator with state.
pub(crate) struct UpsertKey {
    pub columns: Vec<(usize, Field)>,
    /// The same as parts of that operator's own key, if the two are alike.
    pub parts: Option<Vec<(usize, Field)>>,
}

impl Plan {
    /// Whether it upserts rows that are each made of one record. Of a key's rows, the last in the log then counts.
    pub fn upserts_records(&self) -> bool {
        let has_records = match self.is_of_fourth_version {
            true => self.root.provenance() < Provenance::Combined && self.upsert_key().is_none(),
            false => self.has_only_plain_operators(),
        };
        has_records && !self.sink.primary_key.is_empty() && !self.root.is_updating()
    }

    /// The same for rows that can be retracted, if several of them may have one key.
    pub fn rekeys_table(&self) -> bool {
        let has_records = match self.is_of_fourth_version {
            true => self.root.provenance() == Provenance::InOrder,
            false => self.has_only_plain_operators(),
        };
        let is_copy = self.root.is_unique_by(&self.sink.primary_key);
        has_records && !self.sink.primary_key.is_empty() && self.root.is_updating() && !is_copy
    }

    /// Up to the third version, only such plans followed the order of the log.
    fn has_only_plain_operators(&self) -> bool {
        self.root.all().iter().all(|node| {
            matches!(
                node.operator,
                Operator::Scan(_) | Operator::Filter(_) | Operator::Project(_) | Operator::Union
            )
        })
    }

    /// Has it run as a plan of the fourth version, if that makes any difference. Otherwise older workers can run it too.
    pub fn choose_version(&mut self) {
        let choices = |it: &Self| {
            (it.upserts_records(), it.rekeys_table(), it.upsert_key().map(|it| it.parts.is_some()))
        };
        let before = choices(self);
        self.is_of_fourth_version = true;
        self.is_of_fourth_version =
            choices(self) != before || self.root.all().into_iter().any(Node::copies_unchecked_rows);
    }

    /// Whether it keeps the rows that lookups find in other tasks than their keys', as an earlier version could.
    pub fn misplaces_upserts(&self) -> bool {
        let is_unshuffled = |it: &Self| it.upsert_key().is_some_and(|key| key.parts.is_some());
        is_unshuffled(self) && !is_unshuffled(&Self { is_of_fourth_version: true, ..self.clone() })
    }

    /// Whether it [rekeys a table](Self::rekeys_table), and does so in the order of the log.
    pub fn orders_rekeyed_rows(&self) -> bool {
        self.rekeys_in_order || self.is_of_fourth_version && self.rekeys_table()
    }

    pub fn upsert_key(&self) -> Option<UpsertKey> {
        let (mut node, mut columns) = (&self.root, self.sink.primary_key.clone());
        while let Operator::Filter(_) | Operator::Project(_) = &node.operator {
            if let Operator::Project(exprs) = &node.operator {
                for column in &mut columns {
                    let Expr::Column(at) = exprs[*column] else { return None };
                    *column = at;
                }
            }
            node = &node.inputs[0];
        }
        let (parts, count) = node.unique_key_parts(&columns)?;
        let fields = || self.sink.primary_key.iter().map(|&at| self.sink.columns[at].0.clone());
        let is_whole_key =
            count > 0 && parts.len() == count && (0..count).all(|it| parts.contains(&it));
        let parts = Vec::from_iter(parts.into_iter().zip(fields()));
        // The first rows in the log are shuffled by their keys' values, and not by the texts of their records' keys.
        let is_elsewhere = self.is_of_fourth_version
            && matches!(&node.operator, Operator::TopN(top) if top.waits_for_log)
            && !UpsertKey::is_spelled_like_its_values(&parts);
        let is_in_place =
            count == node.keys && self.sink.key_format != Some(KeyFormat::Json) && !is_elsewhere;
        is_whole_key.then(|| UpsertKey {
            columns: columns.into_iter().zip(fields()).collect(),
            parts: is_in_place.then_some(parts),
        })
    }
}

impl UpsertKey {
    /// Whether a record's key with these parts goes to the same task as their values do.
    pub fn is_spelled_like_its_values(parts: &[(usize, Field)]) -> bool {
        matches!(parts, [(_, Field { ty: Type::Integer(_) | Type::Text, .. })])
    }
}

impl Node {
    /// Gives each row of a plan that [upserts records](Plan::upserts_records) three last columns: its record's
    /// offset, its partition, and the time at which it was logged. `scans` counts the scans so far.
    pub fn append_arrival(&mut self, scans: &mut i64) {
        match &mut self.operator {
            Operator::Scan(table) => {
                let field = Field { name: String::new(), ty: Type::BIGINT, is_required: false };
                *scans += 1;
                let partition = Origin::Partition { base: *scans << 32 };
                let origins = [Origin::Offset(()), partition, Origin::Logged];
                table.columns.extend(origins.map(|it| (field.clone(), it)));
            }
            Operator::Project(exprs) => {
                exprs.extend([0, 1, 2].map(|it| Expr::Column(self.inputs[0].width + it)))
            }
            Operator::Filter(_) | Operator::Union => {}
            // The rows of any other operator that such a plan can have start with those of its first input.
            _ => {
                let end = self.inputs[0].width - self.keys;
                self.inputs[0].append_arrival(scans);
                return self.pass_on(3, 0, end);
            }
        }
        self.width += 3;
        self.inputs.iter_mut().for_each(|it| it.append_arrival(scans));
    }

    /// Whether its rows are those of one table, and these columns have all of that table's primary key.
    fn is_unique_by(&self, columns: &[usize]) -> bool {
        match &self.operator {
            Operator::Scan(table) => table.primary_key.iter().all(|it| columns.contains(it)),
            Operator::Filter(_) => self.inputs[0].is_unique_by(columns),
            Operator::Project(exprs) => {
                let copied =
                    columns.iter().map(|&at| &exprs[at]).filter(|it| matches!(it, Expr::Column(_)));
                self.inputs[0].is_unique_by(&Vec::from_iter(copied.flat_map(Expr::columns)))
            }
            _ => false,
        }
    }

    /// Which part each of these columns is of the key that no two of its rows share, and how many parts that has.
    fn unique_key_parts(&self, columns: &[usize]) -> Option<(Vec<usize>, usize)> {
        match (&self.operator, &self.inputs.first()?.operator) {
            (Operator::Aggregate(_), _) => Some((columns.into(), self.keys)),
            (Operator::TopN(top), Operator::Project(exprs)) if top.closes.is_none() => {
                let (row, keys) = exprs.split_at(exprs.len() - self.keys);
                // The column after the row's own is its number.
                let part = |&at: &usize| match row.get(at) {
                    Some(expr) => keys.iter().position(|it| it == expr),
                    None => Some(self.keys),
                };
                let count = self.keys + usize::from(top.limit > 1);
                Some((columns.iter().map(part).collect::<Option<_>>()?, count))
            }
            _ => None,
        }
    }
}
