//! The SQL shell.

use std::env::home_dir;

use rustyline::DefaultEditor;
use rustyline::error::ReadlineError;
use tagline_monitor::{flush_stderr, print_to_stderr};
use tagline_sql::{Session, is_complete};
use tokio::task::spawn_blocking;

use super::Executor;
use crate::output::line;

const HISTORY_FILE: &str = ".tagline_sql_history";

pub(super) async fn run(mut session: Session, executor: &Executor) -> anyhow::Result<()> {
    let (mut editor, history) =
        (DefaultEditor::new()?, home_dir().unwrap_or_default().join(HISTORY_FILE));
    // The shell works without a history.
    _ = editor.load_history(&history);
    line("End each statement with a semicolon. Ctrl-C stops a query, and Ctrl-D leaves.")?;
    loop {
        let text;
        (text, editor) = spawn_blocking(move || (read_statements(&mut editor), editor)).await?;
        let Some(text) = text? else { return Ok(()) };
        editor.add_history_entry(text.trim_end())?;
        _ = editor.append_history(&history);
        let outcome = tokio::select! {
            outcome = async {
                executor.supply_schemas(&mut session, &text).await?;
                executor.execute(session.prepare(&text)?).await
            } => outcome,
            interrupted = tokio::signal::ctrl_c() => Ok(interrupted?),
        };
        if let Err(error) = outcome {
            print_to_stderr(format_args!("error: {error:#}"));
        }
        flush_stderr();
    }
}

/// Lines up to one that ends a statement, or none if the user leaves.
fn read_statements(editor: &mut DefaultEditor) -> rustyline::Result<Option<String>> {
    let mut text = String::new();
    loop {
        match editor.readline(if text.is_empty() { "sql> " } else { "   > " }) {
            Ok(line) => text += &(line + "\n"),
            Err(ReadlineError::Interrupted) => text.clear(),
            Err(ReadlineError::Eof) => return Ok(None),
            Err(error) => return Err(error),
        }
        if ["quit", "exit"].contains(&text.trim().trim_end_matches(';').to_lowercase().as_str()) {
            return Ok(None);
        } else if is_complete(&text) {
            return Ok(Some(text));
        }
    }
}
