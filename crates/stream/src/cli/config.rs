//! Options of long-running commands that come from a file or from the environment.
//!
//! Each becomes the flag of the same name unless that was given, so the three sources cannot differ
//! in what they accept. `--kafka-threads` is `TAGLINE_KAFKA_THREADS`, and `kafka-threads` in the
//! file: in the command's table or, to share it between commands, above the tables.

use std::ffi::OsString;

use anyhow::{Context, bail, ensure};
use clap::error::ErrorKind;
use clap::{Arg, Command, Parser};
use toml::{Table, Value};

/// The subcommands that take `--config`.
const CONFIGURED: [&str; 2] = ["node", "worker"];
const CONFIG: &str = "config";

/// Like [`Parser::parse`], but `node` and `worker` also go by a file and by the environment.
pub fn parse_with_config<P: Parser>() -> P {
    let config = Arg::new(CONFIG).long(CONFIG).env("TAGLINE_CONFIG").value_name("FILE").help(
        "A TOML file of these options. Variables such as TAGLINE_RACK override it, and flags both",
    );
    let mut program =
        P::command().mut_subcommands(|it| match CONFIGURED.contains(&it.get_name()) {
            true => it.arg(config.clone()),
            false => it,
        });
    program.build();
    let mut arguments: Vec<_> = std::env::args_os().collect();
    if let Err(error) = complete(&program, &mut arguments, |name| std::env::var(name).ok()) {
        program.error(ErrorKind::InvalidValue, format!("{error:#}")).exit();
    }
    P::from_arg_matches(&program.get_matches_from(arguments)).unwrap_or_else(|error| error.exit())
}

fn complete(
    program: &Command,
    arguments: &mut Vec<OsString>,
    variable: impl Fn(&str) -> Option<String>,
) -> anyhow::Result<()> {
    // Mistakes in the arguments are for the real parse to explain.
    let lenient = program.clone().mut_subcommands(|it| it.ignore_errors(true)).ignore_errors(true);
    let Ok(matches) = lenient.try_get_matches_from(&*arguments) else { return Ok(()) };
    let is_configured = |it: &(&str, &clap::ArgMatches)| CONFIGURED.contains(&it.0);
    let Some((name, given)) = matches.subcommand().filter(is_configured) else { return Ok(()) };
    if given.subcommand().is_some() {
        return Ok(());
    }
    let mut file = match given.get_one::<String>(CONFIG) {
        Some(path) => read(program, name, path).with_context(|| format!("in {path}"))?,
        None => Table::new(),
    };
    for (option, long) in options(program, name) {
        if given.value_source(option.get_id().as_str())
            > Some(clap::parser::ValueSource::DefaultValue)
        {
            continue;
        }
        let set = variable(&format!("TAGLINE_{}", long.to_uppercase().replace('-', "_")));
        let Some(value) = set.or(file.remove(long).map(text)) else { continue };
        match (option.get_action().takes_values(), value.as_str()) {
            (true, _) => arguments.push(format!("--{long}={value}").into()),
            (false, "true" | "1") => arguments.push(format!("--{long}").into()),
            (false, "false" | "0") => {}
            (false, _) => bail!("{long} must be true or false, not {value:?}"),
        }
    }
    Ok(())
}

fn options<'a>(program: &'a Command, name: &str) -> impl Iterator<Item = (&'a Arg, &'a str)> {
    let all = program.find_subcommand(name).into_iter().flat_map(Command::get_arguments);
    all.filter_map(|it| Some((it, it.get_long().filter(|long| ![CONFIG, "help"].contains(long))?)))
}

/// The file's options for one command. A misspelt one is an error, since it might be `tls`.
fn read(program: &Command, name: &str, path: &str) -> anyhow::Result<Table> {
    let mut shared: Table = std::fs::read_to_string(path)?.parse()?;
    let own = shared.remove(name).map(Value::try_into::<Table>).transpose()?;
    shared.retain(|key, _| !CONFIGURED.contains(&key));
    shared.extend(own.unwrap_or_default());
    for key in shared.keys() {
        ensure!(options(program, name).any(|it| it.1 == key), "a {name} has no option {key:?}");
    }
    Ok(shared)
}

fn text(value: Value) -> String {
    match value {
        Value::String(text) => text,
        Value::Array(values) => Vec::from_iter(values.into_iter().map(text)).join(","),
        other => other.to_string(),
    }
}
