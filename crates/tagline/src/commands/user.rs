//! `tagline user`: who may use a secured cluster. Passwords are hashed here, before they are sent.

use std::collections::BTreeSet;

use anyhow::ensure;
use serde::Serialize;
use tagline_metadata::{Catalog, Edit, Grant, Right, Secret, UserEdit};
use tagline_security::{hash_password, read_password};

use crate::output;

const NEW_PASSWORD_VARIABLE: &str = "TAGLINE_NEW_PASSWORD";
const PASSWORD_BYTES: std::ops::RangeInclusive<usize> = 8..=256;

pub type Args = super::arguments::OnCluster<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// List the users and their rights
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Add a user, whose password is in TAGLINE_NEW_PASSWORD or else typed in
    Add(Rights),
    /// Replace a user's password with the one in TAGLINE_NEW_PASSWORD, or else one typed in
    Password { name: String },
    /// Give a user more rights
    Grant(Rights),
    /// Take rights back, in the form in which they were given
    Revoke(Rights),
    /// Remove a user
    Remove { name: String },
}

/// A prefix covers every stream whose name starts with it, and `*` covers all.
#[derive(clap::Args)]
pub struct Rights {
    name: String,
    /// Read the streams, and use the consumer groups, whose names start so ('*' for all)
    #[arg(long, value_delimiter = ',', value_parser = parse_prefix, value_name = "PREFIX")]
    read: Vec<String>,
    /// Write the streams whose names start so
    #[arg(long, value_delimiter = ',', value_parser = parse_prefix, value_name = "PREFIX")]
    write: Vec<String>,
    /// Both, and create, alter and delete them. With '*', also manage jobs, users and settings
    #[arg(long, value_delimiter = ',', value_parser = parse_prefix, value_name = "PREFIX")]
    admin: Vec<String>,
}

/// An empty prefix is refused, lest an unset shell variable grant everything.
fn parse_prefix(text: &str) -> anyhow::Result<String> {
    ensure!(!text.is_empty(), "write '*' for every stream");
    Ok(text.strip_suffix('*').unwrap_or(text).into())
}

impl Rights {
    fn edit(self, edit: impl FnOnce(Vec<Grant>) -> UserEdit) -> Edit {
        let all =
            [(Right::Read, self.read), (Right::Write, self.write), (Right::Admin, self.admin)];
        let grants = all.into_iter().flat_map(|(right, prefixes)| {
            prefixes.into_iter().map(move |prefix| Grant { right, prefix })
        });
        Edit::User(self.name, edit(grants.collect()))
    }
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    let edit = match args.action {
        Action::List { json } => {
            return Ok(list(&super::catalog::to_show(&admin, |_| true).await?, json)?);
        }
        Action::Add(rights) => {
            let secret = new_secret()?;
            rights.edit(|grants| UserEdit::Add(secret, grants))
        }
        Action::Password { name } => Edit::User(name, UserEdit::Password(new_secret()?)),
        Action::Grant(rights) => rights.edit(UserEdit::Grant),
        Action::Revoke(rights) => rights.edit(UserEdit::Revoke),
        Action::Remove { name } => Edit::User(name, UserEdit::Remove),
    };
    Ok(admin.edit(edit).await.map(drop)?)
}

fn new_secret() -> anyhow::Result<Secret> {
    let password = read_password(NEW_PASSWORD_VARIABLE, "New password: ")?;
    ensure!(PASSWORD_BYTES.contains(&password.len()), "a password takes {PASSWORD_BYTES:?} bytes");
    ensure!(password == read_password(NEW_PASSWORD_VARIABLE, "Again: ")?, "the two differ");
    Ok(hash_password(&password))
}

#[derive(Serialize)]
struct Summary<'a> {
    name: &'a str,
    grants: &'a BTreeSet<Grant>,
}

fn list(catalog: &Catalog, json: bool) -> std::io::Result<()> {
    let users = catalog.accounts.values().map(|it| Summary { name: &it.name, grants: &it.grants });
    match json {
        true => output::json(&Vec::from_iter(users)),
        false => output::table(
            ["USER", "RIGHTS"],
            users.map(|it| [it.name.into(), output::list(it.grants)]),
        ),
    }
}
