//! A cleanly stopped folder is kept of formats 14 and 15 too, and `tagline migrate` must let it bill on.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::TempDir;

use crate::folders::{TAGLINE, Up, bill_for_a_while, go_on_billing, keep, unpack};

const FORMATS: [u32; 2] = [14, 15];

/// What the program printed, and whether it succeeded.
fn tagline(home: &Path, line: &str) -> Result<String, String> {
    let output = Command::new(TAGLINE).current_dir(home).args(line.split(' ')).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    if output.status.success() { Ok(said) } else { Err(said) }
}

fn assert_refused(home: &Path, line: &str, reason: &str) {
    let said = tagline(home, line).unwrap_err();
    assert!(said.contains(reason), "{said}");
}

/// A folder that has the cluster of this format in `old`.
fn home_with(format: u32) -> TempDir {
    let home = tempfile::tempdir().unwrap();
    unpack(format, &home.path().join("old"));
    home
}

#[test]
fn a_migrated_folder_goes_on_billing_where_it_was_and_the_old_one_is_unchanged() {
    for format in FORMATS {
        if let Some(program) = std::env::var_os(format!("RELEASE_{format}")) {
            keep_a_folder(format, Path::new(&program));
        }
        let home = home_with(format);
        let home = home.path();
        tagline(home, "migrate old --to new").unwrap();
        unpack(format, &home.join("kept"));
        let mut diff = Command::new("diff");
        assert!(diff.current_dir(home).args(["-r", "old", "kept"]).status().unwrap().success());

        let up = Up::start(&home.join("new"), Command::new(TAGLINE));
        assert!(up.run("user list").contains("ada"));
        assert!(up.run("log read --tag notes").ends_with("hello\n"));
        go_on_billing(&up);
    }
}

#[test]
fn a_node_refuses_an_old_folder_and_names_the_command() {
    for format in FORMATS {
        let line = "node --id 1 --listen 127.0.0.1:0 --dir old/node-1";
        assert_refused(home_with(format).path(), line, "`tagline migrate OLD... --to NEW`");
    }
}

#[test]
fn a_migration_takes_a_majority_of_intact_folders_and_leaves_nothing_if_it_fails() {
    let home = home_with(15);
    let home = home.path();
    unpack(14, &home.join("other"));
    assert_refused(home, "migrate old other/node-1 --to new", "of different clusters");
    assert_refused(home, "migrate old/node-1 --to new", "intact copies from 2");
    assert_refused(home, "migrate old --to other", "exists already");

    let lock = fs::File::open(home.join("old/node-2")).unwrap();
    lock.lock().unwrap();
    assert_refused(home, "migrate old --to new", "stop its node first");
    lock.unlock().unwrap();

    let table = home.join("old/node-1/0000000001.table");
    fs::write(&table, Vec::from_iter(fs::read(&table).unwrap().iter().map(|it| !it))).unwrap();
    assert_refused(home, "migrate old --to new", "0000000001.table is damaged");
    assert_eq!(fs::read_dir(home).unwrap().count(), 2);

    assert_refused(home, "migrate old/node-2 old/node-3 --to new", "add `--lost 1`");
    assert_refused(home, "migrate old/node-2 old/node-3 --to new --lost 2", "add `--lost 1`");
    assert_refused(home, "migrate old/node-2 --to new --lost 1,3", "intact copies from 2");
    tagline(home, "migrate old/node-2 old/node-3 --to new --lost 1").unwrap();
    assert!(home.join("new/node-1/0.manifest").exists());
    assert_refused(home, "migrate new --to newer", "Only formats 14 and 15");
}

/// Needs a password in `TAGLINE_NEW_PASSWORD`.
fn keep_a_folder(format: u32, program: &Path) {
    let dir = tempfile::tempdir().unwrap();
    let up = Up::start(dir.path(), Command::new(program));
    up.run("user add ada --read charges");
    up.run("log append --tag notes hello");
    bill_for_a_while(&up);
    up.stop_cleanly();
    keep(format, dir.path());
}
