//! Whether an error is a row's own fault, which rejects it, or the table's or the server's, which stops
//! the sink. A code alone does not tell, so the row's values and the table's defaults are tried apart,
//! and a broken constraint is traced to its columns. Where that shows nothing, the sink stops.

use tokio_postgres::Error;
use tokio_postgres::error::{DbError, SqlState};

use super::columns::Cell;
use super::policies::{DELETE, INSERT, Policies, SELECT, UPDATE};
use super::{PostgresTable, shorten};
use crate::sink::{Misfit, Stop};

/// These give the code of a row that is too large, when the server has run out of numbers.
const EXHAUSTED_ROUTINES: [&str; 4] =
    ["GetNewTransactionId", "GetNewMultiXactId", "CommandCounterIncrement", "mdextend"];

/// A server that is set to log parameters gives every error a context, until this has run.
pub const OMIT_PARAMETERS: &str = "
    SELECT set_config(name, '0', true) FROM (VALUES ('log_parameter_max_length_on_error')) s(name)
    WHERE current_setting(name, true) <> '0'";

const LIST_DEFAULTS: &str = "
    SELECT format('(%s)::%s', pg_get_expr(coalesce(d.adbin, t.typdefaultbin), 0), format_type(a.atttypid, a.atttypmod))
    FROM pg_attribute a JOIN pg_type t ON t.oid = a.atttypid
    LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
    WHERE a.attrelid = $1 AND a.attname = ANY($2) AND coalesce(d.adbin, t.typdefaultbin) IS NOT NULL";

/// For each column of a constraint or an index, or for one named column: its name, whether a sequence fills it,
/// whether its table is the target or a partition of that, and whether it refers to the target. An expression, a
/// whole row or a generated column has no name here.
const LIST_CONSTRAINED: &str = "
    SELECT a.attname::text, (a.attidentity <> '' OR pg_get_expr(d.adbin, 0) LIKE '%nextval(%') IS TRUE,
        c.oid = $1 OR $1 IN (SELECT relid FROM pg_partition_ancestors(c.oid)),
        EXISTS (SELECT FROM pg_constraint WHERE conrelid = c.oid AND conname = $4 AND contype = 'f'
            AND (confrelid = $1 OR $1 IN (SELECT relid FROM pg_partition_ancestors(confrelid))))
    FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace CROSS JOIN unnest(coalesce(
        (SELECT coalesce(conkey, '{}') FROM pg_constraint WHERE conrelid = c.oid AND conname = $4 LIMIT 1),
        (SELECT (indkey::int2[])[0:indnkeyatts - 1] FROM pg_index JOIN pg_class i ON i.oid = indexrelid
            WHERE indrelid = c.oid AND i.relname = $4),
        (SELECT array_agg(attnum) FROM pg_attribute WHERE attrelid = c.oid AND attname = $5),
        '{0}')) k(number)
    LEFT JOIN pg_attribute a ON (a.attrelid, a.attnum) = (c.oid, k.number) AND a.attgenerated = ''
    LEFT JOIN pg_attrdef d ON (d.adrelid, d.adnum) = (a.attrelid, a.attnum)
    WHERE n.nspname = $2 AND c.relname = $3";

/// Whether some row could have caused it. If not, the transaction ends at once.
pub fn may_be_about_row(error: &DbError) -> bool {
    let code = error.code().code();
    let is_in = |classes: &[&str]| classes.iter().any(|it| code.starts_with(it));
    // Even a trigger means by these that the row should be tried again.
    !is_in(&["08", "40", "53", "55P03", "57"])
        && (is_refusal(error)
            || !is_in(&["2200H", "25", "26", "42501", "42P05", "55", "58", "XX001", "XX002"])
                && !EXHAUSTED_ROUTINES.contains(&error.routine().unwrap_or_default()))
}

/// A trigger's `RAISE EXCEPTION`, with any code, or a policy of row-level security.
fn is_refusal(error: &DbError) -> bool {
    matches!(error.routine(), Some("exec_stmt_raise" | "ExecWithCheckOptions"))
}

/// Bad data, a broken constraint, a row too large for an index, or a trigger's or a policy's refusal.
pub fn is_about_data(error: &DbError) -> bool {
    let classes = ["22", "23", "38", "44", "54000", "P0"];
    may_be_about_row(error)
        && (is_refusal(error) || classes.iter().any(|it| error.code().code().starts_with(it)))
}

/// Postgres checks an upsert's defaults even if it then updates a row, and so uses none of them.
pub fn may_be_about_unused_default(error: &DbError) -> bool {
    error.routine() == Some("ExecConstraints") && error.where_().is_none()
}

impl PostgresTable {
    /// The reason to reject a row that has failed by itself, if that is its own fault.
    pub(super) async fn blame(
        &self,
        cells: &[Cell<'_>],
        error: &DbError,
    ) -> Result<Option<Misfit>, Stop> {
        let is_bad_value = self.is_bad_value(cells, error).await?;
        if !is_bad_value && self.writer.can_copy && error.where_().is_some() {
            return self.blame_insertion(cells).await;
        } else if !is_bad_value && !self.is_refused_for_itself(cells, error).await? {
            return Ok(None);
        }
        let context = error.where_().and_then(|it| it.split_once(", column ")?.1.split(':').next());
        // A value that the context quotes may have those words too.
        let context = context.filter(|name| self.writer.columns.iter().any(|it| it.name == *name));
        let column = context.map(|name| format!(", in column {name}")).unwrap_or_default();
        Ok(Some(Misfit(reason(error) + if is_bad_value { &column } else { "" })))
    }

    /// Judges by an `INSERT`, since the context that `COPY` gives an error cannot be told from a function's in every language.
    /// Of a row's several faults, it may meet another first.
    async fn blame_insertion(&self, cells: &[Cell<'_>]) -> Result<Option<Misfit>, Stop> {
        self.session.batch_execute(OMIT_PARAMETERS).await?;
        let Err(error) = self.session.call(async |it| self.writer.insert(it, cells).await).await
        else {
            return Ok(self.session.batch_execute("ROLLBACK TO written").await.map(|()| None)?);
        };
        let error = self.survive(error).await?;
        let is_own = self.is_bad_value(cells, &error).await?
            || self.is_refused_for_itself(cells, &error).await?;
        Ok(is_own.then(|| Misfit(reason(&error))))
    }

    /// Whether one of the row's values fails so when it is only parsed.
    async fn is_bad_value(&self, cells: &[Cell<'_>], error: &DbError) -> Result<bool, Stop> {
        let parsed = self.session.call(async |it| self.writer.parse_values(it, cells).await).await;
        Ok(self.same_error(parsed, error).await?.is_some_and(|it| {
            // With more context, the error is in the SQL of a function that a domain's check calls.
            let is_nested = it.where_().is_some_and(|it| it.contains('\n'));
            !(it.code().code().starts_with("42") && is_nested)
        }))
    }

    /// The reason to reject a tombstone whose row is still there. If no policy has kept it, a trigger or
    /// a rule has, and so the table has dealt with the tombstone as its owner wants.
    pub(super) async fn blame_kept_row(&self, cells: &[Cell<'_>]) -> Result<Option<Misfit>, Stop> {
        let policies = Policies::of(&self.session, self.target.oid).await?;
        policies.require(DELETE)?;
        let condition = policies.condition(DELETE);
        let test = async |it: &_| self.writer.row_meets(it, cells, &condition).await;
        let reason = "a policy of row-level security forbids deleting its row";
        Ok((!self.session.call(test).await?).then(|| Misfit(reason.into())))
    }

    /// Whether a row whose values can all be parsed was refused for what its record says.
    async fn is_refused_for_itself(
        &self,
        cells: &[Cell<'_>],
        error: &DbError,
    ) -> Result<bool, Stop> {
        let columns = &self.writer.columns;
        let absent = columns.iter().zip(cells).filter(|(_, it)| **it == Cell::Absent);
        let absent = Vec::from_iter(absent.map(|(column, _)| column.name.clone()));
        // Even if the record has chosen the missing partition, that may only be late in being made.
        if !is_about_data(error) || error.routine() == Some("ExecFindPartition") {
            return Ok(false);
        } else if error.where_().is_some() && error.routine() != Some("exec_stmt_raise") {
            // It arose in a trigger or another function, and nothing shows what that does with a record.
            return Ok(false);
        } else if error.routine() == Some("ExecWithCheckOptions") {
            let policies = Policies::of(&self.session, self.target.oid).await?;
            policies.require(INSERT)?;
            if columns.iter().any(|it| it.is_key) {
                policies.require(SELECT).and(policies.require(UPDATE))?;
            }
        } else if !is_refusal(error) && !self.has_say_in_constraint(&absent, error).await? {
            return Ok(false);
        }
        Ok(!self.is_from_default(&absent, error).await?)
    }

    /// Whether the record gives a value to the constraint that the error names, if it names one.
    async fn has_say_in_constraint(
        &self,
        absent: &[String],
        error: &DbError,
    ) -> Result<bool, Stop> {
        let names = [error.schema(), error.table(), error.constraint(), error.column()];
        let [schema, table, constraint, column] = names.map(Option::unwrap_or_default);
        if table.is_empty() {
            return Ok(true);
        }
        let values =
            [&self.target.oid as _, &schema as _, &table as _, &constraint as _, &column as _];
        let (mut has_say, is_unique) = (false, *error.code() == SqlState::UNIQUE_VIOLATION);
        for row in self.session.query(LIST_CONSTRAINED, &values).await? {
            let [is_counter, is_target, is_referrer] = [1, 2, 3].map(|at| row.get::<_, bool>(at));
            let is_given = match is_target {
                true => row.get::<_, Option<String>>(0).is_none_or(|it| !absent.contains(&it)),
                // It refers to the row that the record would delete or change. Otherwise a rule has written it.
                false => is_referrer,
            };
            if is_unique && is_counter && !is_given {
                return Ok(false);
            }
            has_say |= is_given;
        }
        Ok(has_say)
    }

    /// Whether the defaults of these columns fail so by themselves.
    async fn is_from_default(&self, absent: &Vec<String>, error: &DbError) -> Result<bool, Stop> {
        let Self { session, target, .. } = self;
        if absent.is_empty() || *error.code() == SqlState::UNIQUE_VIOLATION {
            return Ok(false);
        }
        let defaults = session.query(LIST_DEFAULTS, &[&target.oid, absent]).await?;
        let defaults = Vec::from_iter(defaults.iter().map(|it| it.get::<_, &str>(0))).join(", ");
        let evaluated =
            session.batch_execute(&format!("SELECT {defaults}; ROLLBACK TO written")).await;
        // Their text can name a schema that the user has no right to look in, which a stored default need not.
        if evaluated.as_ref().is_err_and(|it| it.code() == Some(&SqlState::INSUFFICIENT_PRIVILEGE))
        {
            return Ok(session.batch_execute("ROLLBACK TO written").await.map(|()| false)?);
        }
        Ok(self.same_error(evaluated, error).await?.is_some())
    }

    /// Goes back to the savepoint after an error that a row could have caused, and gives that error.
    pub(super) async fn survive(&self, error: Error) -> Result<DbError, Stop> {
        let Some(cause) = error.as_db_error().filter(|it| may_be_about_row(it)) else {
            return Err(error.into());
        };
        self.session.batch_execute("ROLLBACK TO written").await?;
        Ok(cause.clone())
    }

    /// The error of a trial, if that has failed as the row did.
    async fn same_error(
        &self,
        trial: Result<(), Error>,
        error: &DbError,
    ) -> Result<Option<DbError>, Stop> {
        let Err(other) = trial else { return Ok(None) };
        Ok(Some(self.survive(other).await?).filter(|it| it.code() == error.code()))
    }
}

/// A task's error is shown to users who may not read its stream. Postgres puts a value between quotes,
/// which differ by language, or after a colon.
pub fn reason(error: &DbError) -> String {
    const QUOTES: [char; 6] = ['"', '«', '»', '„', '“', '”'];
    let (code, message) = (error.code().code(), error.message());
    let quotes_only_names = ["23", "42", "54", "P0"].iter().any(|it| code.starts_with(it));
    if is_refusal(error) || quotes_only_names && *error.code() != SqlState::SYNTAX_ERROR {
        return shorten(message);
    }
    let unquoted = match message.split_once(QUOTES) {
        Some((before, rest)) => {
            format!("{before}…{}", rest.rsplit_once(QUOTES).unwrap_or_default().1)
        }
        None => message.into(),
    };
    shorten(unquoted.split(':').next().unwrap_or_default())
}
