//! What a table's policies of row-level security let the sink's user do.

use tokio_postgres::types::Oid;

use super::session::Session;
use crate::sink::Stop;

const LIST_POLICIES: &str = "
    SELECT polcmd::text, polpermissive, pg_get_expr(polqual, polrelid) FROM pg_policy
    WHERE polrelid = $1 AND EXISTS (
        SELECT FROM unnest(polroles) role WHERE CASE role WHEN 0 THEN true ELSE pg_has_role(role, 'USAGE') END)";

/// A command's name, and its letter in the catalog.
#[derive(Clone, Copy)]
pub struct Command(&'static str, &'static str);

pub const SELECT: Command = Command("SELECT", "r");
pub const INSERT: Command = Command("INSERT", "a");
pub const UPDATE: Command = Command("UPDATE", "w");
pub const DELETE: Command = Command("DELETE", "d");

struct Policy {
    letter: String,
    is_permissive: bool,
    /// Its `USING` clause.
    condition: Option<String>,
}

/// Those that apply to the user.
pub struct Policies(Vec<Policy>);

impl Policies {
    pub async fn of(session: &Session, table: Oid) -> Result<Self, Stop> {
        let rows = session.query(LIST_POLICIES, &[&table]).await?;
        let policy = |row: &tokio_postgres::Row| Policy {
            letter: row.get(0),
            is_permissive: row.get(1),
            condition: row.get(2),
        };
        Ok(Self(rows.iter().map(policy).collect()))
    }

    fn about(&self, Command(_, letter): Command) -> impl Iterator<Item = &Policy> {
        self.0.iter().filter(move |it| it.letter == letter || it.letter == "*")
    }

    /// Fails if the command is allowed for no row at all, which is no record's fault.
    pub fn require(&self, command: Command) -> Result<(), Stop> {
        match self.about(command).any(|it| it.is_permissive) {
            true => Ok(()),
            false => Err(Stop::Failed(format!(
                "the table has row-level security, and no policy for {} by this user. Create one",
                command.0
            ))),
        }
    }

    /// The condition that a row must meet for this command to reach it.
    pub fn condition(&self, command: Command) -> String {
        let joined = |is_permissive: bool, empty: &str, operator: &str| {
            let some = self.about(command).filter(|it| it.is_permissive == is_permissive);
            let conditions = some.filter_map(|it| it.condition.as_ref());
            conditions.fold(empty.to_owned(), |all, it| format!("{all} {operator} ({it})"))
        };
        format!("({}) AND {}", joined(true, "false", "OR"), joined(false, "true", "AND"))
    }
}
