//! Where a process may listen, and where its options come from.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use crate::harness::{TAGLINE, assert_refused, run};

/// A node that got past the check of its address. It is stopped here so that none ever listens.
const PASSED: &str = "a new node needs --create or --join";
const EXPOSED: &str = "other machines could reach";

fn tagline_in(dir: &tempfile::TempDir) -> Command {
    let mut command = Command::new(TAGLINE);
    command.env_clear().current_dir(dir);
    command
}

#[test]
fn an_authority_keeps_its_key_when_its_certificate_has_been_moved_away() {
    let dir = tempfile::tempdir().unwrap();
    let key_after = |line| {
        run(&mut tagline_in(&dir), line).unwrap();
        std::fs::remove_file(dir.path().join("pki/ca.pem")).unwrap();
        std::fs::read_to_string(dir.path().join("pki/ca.key")).unwrap()
    };
    assert_eq!(key_after("certs --dir pki n1"), key_after("certs --dir pki n2"));
}

#[test]
fn a_process_listens_beyond_its_machine_only_if_it_is_secured_or_told_to() {
    let dir = tempfile::tempdir().unwrap();
    let node =
        |rest| run(&mut tagline_in(&dir), &format!("node --id 1 --dir d --advertise n1:1 {rest}"));
    assert_eq!(run(&mut tagline_in(&dir), "certs --dir pki n1,10.0.0.1").unwrap(), "pki/n1\n");
    for key in ["pki/ca.key", "pki/n1/member.key"] {
        assert_eq!(dir.path().join(key).metadata().unwrap().permissions().mode() & 0o077, 0);
    }

    assert_refused(node("--listen 0.0.0.0:0"), EXPOSED);
    assert_refused(node("--listen 192.0.2.1:0"), EXPOSED);
    assert_refused(node("--listen 127.0.0.1:0"), PASSED);
    assert_refused(node("--listen 0.0.0.0:0 --insecure"), PASSED);
    assert_refused(node("--listen 0.0.0.0:0 --tls pki/n1"), PASSED);
    assert_refused(node("--listen 0.0.0.0:0 --tls pki"), "member.pem");
    assert_refused(run(&mut tagline_in(&dir), "worker --listen 192.0.2.1:0"), EXPOSED);
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let dir = tempfile::tempdir().unwrap();
    let write = |text| std::fs::write(dir.path().join("t.toml"), text).unwrap();
    write("rack = 'a'\n[node]\nid = 1\ndir = 'd'\nlisten = '192.0.2.1:1'\n[worker]\nthreads = 2");
    let node = |variables: &[(&str, &str)], flags| {
        run(tagline_in(&dir).envs(variables.iter().copied()).arg("node"), flags)
    };
    let listen = [("TAGLINE_LISTEN", "192.0.2.1:2")];
    assert_refused(node(&[], "--config t.toml"), "192.0.2.1:1");
    assert_refused(node(&[("TAGLINE_CONFIG", "t.toml")], ""), "192.0.2.1:1");
    assert_refused(node(&listen, "--config t.toml"), "192.0.2.1:2");
    assert_refused(node(&listen, "--config t.toml --listen 192.0.2.1:3"), "192.0.2.1:3");
    assert_refused(node(&[("TAGLINE_INSECURE", "true")], "--config t.toml"), PASSED);

    write("[node]\nid = 1\ndir = 'd'\ncreate = ['2=a:1', '3=b:1']\ninsecure = false");
    assert_refused(node(&[], "--config t.toml"), "--create must list this node");
    write("[node]\ntsl = 'pki/n1'");
    assert_refused(node(&[], "--config t.toml"), "a node has no option \"tsl\"");
    write("tls = 'nowhere'\n[worker]\nthreads = 1");
    assert_refused(
        run(&mut tagline_in(&dir), "worker --config t.toml"),
        "nowhere has no member.pem",
    );
}
