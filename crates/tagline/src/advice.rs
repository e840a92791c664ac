//! Every command and option that a message advises must exist, in each command that can show that message.

use std::fs;
use std::path::Path;

use clap::{Command, CommandFactory};
use quote::ToTokens;
use syn::buffer::{Cursor, TokenBuffer};

/// Who shows the messages that name an option without its command. Each entry has the start of a path in `crates`, a
/// part of the message, and the commands. The first that fits counts. For a file of one command, that is implied.
const AUDIENCES: &[(&str, &str, &[&str])] = &[
    ("backup/", "--add-to-clock", &["restore"]),
    ("backup/", "", &["backup"]),
    ("connect/", "", &["sink create"]),
    ("controller/", "", &["node"]),
    ("dataflow/src/error.rs", "upgrade the job", &["job upgrade"]),
    ("dataflow/src/error.rs", "", &["job start", "sql"]),
    ("metadata/src/edit/", "--stream-bytes", &["stream create", "stream alter"]),
    ("metadata/src/edit/", "", &["job start", "sql"]),
    ("metadata/src/status/halts.rs", "", &["shard"]),
    ("migrate/", "", &["migrate"]),
    ("security/", "--insecure", &["node"]),
    ("security/", "", &["status"]),
    ("state/", "", &["worker"]),
    ("store/", "", &["node"]),
    ("stream/src/cli/disk_check.rs", "", &["job upgrade"]),
    ("stream/src/cli/outputs.rs", "--output-suffix", &["job start"]),
    ("stream/src/cli/outputs.rs", "--rejects", &["sink create"]),
    ("stream/src/cli/outputs.rs", "--take-over", &["job start", "job upgrade", "sink create"]),
    ("stream/src/cli/outputs.rs", "", &["sql"]),
    ("stream/src/cli/replace.rs", "", &["job upgrade", "sql"]),
    ("stream/src/cli/replay.rs", "", &["job start", "job plan"]),
    ("stream/src/cli/rescale.rs", "", &["job rescale"]),
    ("stream/src/cli/start.rs", "", &["job start", "sql"]),
    ("stream/src/cli/upgrade.rs", "", &["job upgrade"]),
    ("tagline/src/commands/certs.rs", "", &["node"]),
    ("tagline/src/commands/init.rs", "", &["node"]),
    ("tagline/src/commands/restore/", "--create", &["node"]),
    ("tagline/src/commands/restore/", "--cluster-id", &["node"]),
    ("tagline/src/commands/restore/", "--tls DIR", &["node"]),
    ("worker/", "", &["worker"]),
];

fn has_option(command: &Command, option: &str) -> bool {
    command.get_arguments().any(|it| it.get_long() == option.strip_prefix("--"))
}

fn any_has_option(command: &Command, option: &str) -> bool {
    has_option(command, option) || command.get_subcommands().any(|it| any_has_option(it, option))
}

fn options(text: &str) -> impl Iterator<Item = &str> {
    let words = text.split(|it: char| !it.is_ascii_alphanumeric() && it != '-');
    words.filter(|it| it.strip_prefix("--").is_some_and(|it| it.starts_with(char::is_lowercase)))
}

/// The subcommand that a line names. A word that is filled in later ends the search.
fn find<'a>(mut command: &'a Command, line: &str) -> Result<&'a Command, String> {
    for word in line.split(' ').take_while(|it| it.starts_with(char::is_lowercase)) {
        match command.find_subcommand(word) {
            Some(next) => command = next,
            None if command.has_subcommands() && command.get_positionals().next().is_none() => {
                return Err(format!("there is no command `{line}`"));
            }
            None => break,
        }
    }
    Ok(command)
}

/// What is wrong with a message in the file with this path.
fn check(root: &Command, path: &str, message: &str) -> Result<(), String> {
    let (mut named, mut loose) = (Vec::new(), Vec::new());
    for (number, part) in message.split('`').enumerate() {
        let line = part.strip_prefix("tagline ").unwrap_or(part);
        let is_known = line.split_once(' ').is_some_and(|it| root.find_subcommand(it.0).is_some());
        let has_program = line != part;
        let is_whole_line = has_program && is_known && line.contains(['-', '{']);
        if !(if number % 2 == 1 { has_program || is_known } else { is_whole_line }) {
            loose.extend(options(part));
            continue;
        }
        let command = find(root, line)?;
        if let Some(option) = options(line).find(|it| !any_has_option(command, it)) {
            return Err(format!("`{line}` has no {option}"));
        }
        named.push(command);
    }
    let own = path.strip_prefix("tagline/src/commands/").and_then(|it| it.split(['/', '.']).next());
    let own = own.filter(|it| root.find_subcommand(it).is_some());
    let listed = AUDIENCES.iter().find(|it| path.starts_with(it.0) && message.contains(it.1));
    let audience = listed.map_or(vec![own.unwrap_or_default()], |it| it.2.to_vec());
    for option in loose.into_iter().filter(|it| !named.iter().any(|named| has_option(named, it))) {
        for line in &audience {
            if !any_has_option(find(root, line)?, option) {
                return Err(format!("`tagline {line}` has no {option}"));
            }
        }
    }
    Ok(())
}

/// Adds the texts of more than one word, but not those of comments.
fn add_messages(mut cursor: Cursor<'_>, found: &mut Vec<String>) {
    if cursor.ident().is_some_and(|it| it.0 == "doc") {
        return;
    }
    while let Some((_, next)) = cursor.token_tree() {
        if let Some((inside, ..)) = cursor.any_group() {
            add_messages(inside, found);
        } else if let Some(syn::Lit::Str(text)) = cursor.literal().map(|it| syn::Lit::new(it.0)) {
            found.extend(Some(text.value()).filter(|it| it.contains(' ')));
        }
        cursor = next;
    }
}

/// Each message of the product that is under a path, with its file.
fn messages(crates: &Path, path: &str) -> Vec<(String, String)> {
    let (full, mut found) = (crates.join(path), Vec::new());
    if ["sim", "testbed", "tests", "tests.rs", "benches", "advice.rs"]
        .iter()
        .any(|it| path.ends_with(it))
    {
        return Vec::new();
    } else if full.is_dir() {
        let names =
            fs::read_dir(full).unwrap().map(|it| Path::new(path).join(it.unwrap().file_name()));
        return names.flat_map(|it| messages(crates, it.to_str().unwrap())).collect();
    } else if path.ends_with(".rs") && path.contains("/src/") {
        let text = fs::read_to_string(full).unwrap();
        let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap();
        let tokens = syn::parse_str::<syn::Macro>(&format!("file! {{\n{code}\n}}")).unwrap().tokens;
        add_messages(TokenBuffer::new2(tokens.into_token_stream()).begin(), &mut found);
    }
    found.into_iter().map(|it| (path.into(), it)).collect()
}

fn root() -> Command {
    let mut root = crate::Cli::command();
    root.build();
    root
}

#[test]
fn every_advised_command_and_option_exists() {
    let (root, all) = (root(), messages(Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/..")), ""));
    assert!(
        all.iter().filter(|it| it.1.contains("`tagline ")).count() > 50,
        "the search has missed most"
    );
    let faults = all.iter().filter_map(|(path, message)| {
        Some(format!("{path}: {}, in {message:?}", check(&root, path, message).err()?))
    });
    let faults = Vec::from_iter(faults).join("\n");
    assert!(faults.is_empty(), "{faults}");
}

#[test]
fn wrong_advice_is_noticed() {
    let root = root();
    let is_right = |message| check(&root, "metadata/src/edit/mod.rs", message).is_ok();
    assert!(
        is_right("pass --reprocess") && is_right("run `tagline job rescale {name}` with --cancel")
    );
    for wrong in [
        "run `tagline job resume {name}`",
        "see `job show --tasks`",
        "run `tagline nothing`",
        "pass --take-over",
    ] {
        assert!(!is_right(wrong), "{wrong}");
    }
}
