//! Telling whether a record's key names another row than it did before format 22.
//!
//! Most tables' keys are the same by all [`Rules`]. So a table is [converted](super::conversion) only when
//! a record comes whose key is not.

use tokio_postgres::Error;

use super::columns::{Cell, Column, Kind, Rules, push_cells};
use super::quote;
use super::session::{Parameter, Session};
use crate::sink::Row;

/// The texts of a key's columns by the old rules, and then by the present ones.
pub type Move = Vec<String>;

/// A table's columns as they were read by earlier rules.
pub struct OldKeys(Vec<Column>);

pub fn by_rules(columns: &[Column], rules: Rules) -> Vec<Column> {
    let column = |it: &Column| match it.is_key || rules == Rules::Format20 {
        true => Column { rules, ..it.clone() },
        false => it.clone(),
    };
    columns.iter().map(column).collect()
}

/// The texts of those of a row's cells that are in its key.
pub fn key_of<'a>(columns: &'a [Column], cells: &'a [Cell<'_>]) -> impl Iterator<Item = &'a str> {
    columns.iter().zip(cells).filter(|it| it.0.is_key).filter_map(|it| it.1.text())
}

impl OldKeys {
    /// None if no record could have another key by these columns' rules.
    pub fn new(columns: Vec<Column>) -> Option<Self> {
        let may_differ = |it: &Column| {
            it.rules == Rules::Format20
                || matches!(it.kind, Kind::Timestamp | Kind::Date | Kind::Time | Kind::Bytes)
        };
        columns.iter().any(|it| it.is_key && may_differ(it)).then_some(Self(columns))
    }

    fn key(&self) -> impl Iterator<Item = &Column> {
        self.0.iter().filter(|it| it.is_key)
    }

    pub fn columns(&self) -> &[Column] {
        &self.0
    }

    /// One for each row whose key had another text. `cells` are those of the present rules.
    pub fn moves(&self, rows: &[Row], cells: &[Cell<'_>]) -> Vec<Move> {
        let rows = rows.iter().zip(cells.chunks(self.0.len()));
        rows.filter_map(|(row, cells)| self.read(row, cells, false)).collect()
    }

    /// Both texts of a row's key, if the old rules can read it, and if they differ or that is not asked.
    pub fn read(&self, row: &Row, cells: &[Cell<'_>], may_be_same: bool) -> Option<Move> {
        let mut old_cells = Vec::new();
        push_cells(&self.0, row, &mut old_cells).ok()?;
        let (old, new) = (|| key_of(&self.0, &old_cells), || key_of(&self.0, cells));
        (may_be_same || old().ne(new())).then(|| old().chain(new()).map(String::from).collect())
    }

    /// Only Postgres knows whether two texts are one value.
    pub async fn has_any_effect(&self, session: &Session, moves: &[Move]) -> Result<bool, Error> {
        Ok(!moves.is_empty() && self.run(session, moves, "SELECT FROM moves LIMIT 1").await? > 0)
    }

    /// Gives rows their new keys, and keeps their other columns. Of rows that get one key, one is kept.
    /// An `UPDATE` would fail wherever a new key is still another row's, so all are deleted first.
    pub async fn move_rows(
        &self,
        session: &Session,
        table: &str,
        moves: &[Move],
    ) -> Result<(), Error> {
        let list = |items: &mut dyn Iterator<Item = String>| Vec::from_iter(items).join(", ");
        let key = list(&mut self.key().map(|it| quote(&it.name)));
        let others = || self.0.iter().filter(|it| !it.is_key).map(|it| quote(&it.name));
        let names = list(&mut self.key().map(|it| quote(&it.name)).chain(others()));
        let new_key = (0..self.key().count()).map(|at| format!("moves.new{at}"));
        let values = list(&mut new_key.chain(others().map(|it| format!("t.{it}"))));
        let is_old =
            self.key().zip(0..).map(|(it, at)| format!("t.{} = moves.old{at}", quote(&it.name)));
        let is_old = Vec::from_iter(is_old).join(" AND ");
        let sql = format!(
            ", moved AS (DELETE FROM {table} t USING moves WHERE {is_old} RETURNING {values})
             INSERT INTO {table} ({names}) OVERRIDING SYSTEM VALUE
             SELECT * FROM moved WHERE (SELECT count(*) FROM moved) > 0 ON CONFLICT ({key}) DO NOTHING"
        );
        self.run(session, moves, &sql).await.map(drop)
    }

    /// Runs the rest of a statement that begins with the query `moves`, whose columns are `old0`, `new0` and so on.
    async fn run(&self, session: &Session, moves: &[Move], rest: &str) -> Result<u64, Error> {
        let (old, new, readings) = (self.names("old"), self.names("new"), self.readings());
        let sql = format!(
            "WITH moves AS (SELECT * FROM ({readings}) m WHERE ({old}) IS DISTINCT FROM ({new})) {rest}"
        );
        session.execute(&sql, &parameters(&self.texts(moves))).await
    }

    /// Such as `old0, old1`.
    pub fn names(&self, side: &str) -> String {
        Vec::from_iter((0..self.key().count()).map(|at| format!("{side}{at}"))).join(", ")
    }

    /// A query of the moves whose [texts](Self::texts) are its parameters, each with its `place` from 1.
    pub fn readings(&self) -> String {
        let types = self.key().chain(self.key()).map(|it| &it.type_name);
        let casts = types.zip(1..).map(|(name, number)| format!("unnest(${number})::{name}"));
        format!(
            "SELECT * FROM (SELECT {}, generate_subscripts($1, 1)) m({}, {}, place)",
            Vec::from_iter(casts).join(", "),
            self.names("old"),
            self.names("new")
        )
    }

    pub fn texts(&self, moves: &[Move]) -> Vec<Vec<String>> {
        let texts = |at: usize| Vec::from_iter(moves.iter().map(|it| it[at].clone()));
        (0..2 * self.key().count()).map(texts).collect()
    }
}

pub fn parameters(texts: &[Vec<String>]) -> Vec<&dyn Parameter> {
    texts.iter().map(|it| it as &dyn Parameter).collect()
}
