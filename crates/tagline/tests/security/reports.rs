//! Records and secrets reach no user by way of a status or a backup.

use clap::Parser;
use tagline_log::{Client, Contact, Membership, NodeId};
use tagline_metadata::Admin;
use tagline_metadata::protocol::Request;
use tagline_stream::cli::{StartArgs, WorkerArgs};
use tagline_stream::{Definition, Job, Sink, Source};
use tagline_testbed::cluster::free_ports;

use crate::harness::{Harness, PASSWORD, TAGLINE, assert_refused, eventually, last_words, run};
use crate::http::request;

const MARKER: &str = "4111-1111";

#[test]
fn a_rejected_record_is_quoted_only_to_those_who_may_read_it_and_is_escaped() {
    let rig = Harness::start(1, 1);
    let query = "CREATE TABLE cards (card BIGINT); CREATE TABLE copies (card BIGINT); \
                 INSERT INTO copies SELECT card FROM cards";
    run(rig.as_member().args(["sql", "-e", query]), "").unwrap();
    run(&mut rig.as_member(), "user add auditor --read cards").unwrap();
    run(&mut rig.as_member(), "user add till --write cards").unwrap();
    let write = format!(r#"stream write cards {{"card":"{MARKER}\u001b[8m"}}"#);
    run(&mut rig.as_member(), &write).unwrap();
    let shown_to = |user| {
        let command = |line| run(&mut rig.as_user(user), line).unwrap();
        let overview = request("/api/overview", Some((user, PASSWORD)));
        let overview = last_words(rig.tls(&rig.addresses[0], None), &overview);
        [command("status"), command("status --json"), command("job show copies --json"), overview]
    };
    for user in ["root", "auditor"] {
        eventually("the record is quoted", || shown_to(user).iter().all(|it| it.contains(MARKER)));
    }
    for text in ["rob", "till"].into_iter().flat_map(shown_to) {
        assert!(text.contains("has rejected 1 of") && !text.contains(MARKER), "{text}");
    }
    assert!(shown_to("root").iter().all(|it| !it.contains('\u{1b}')));
}

#[derive(Parser)]
struct Line<A: clap::Args> {
    #[command(flatten)]
    args: A,
}

/// It panics with a record's text.
fn fragile(job: &mut Job) {
    let notes = job.read(Source::<String>::json("notes")).key_by(String::clone);
    let checked = notes.scan("seen", |_: &mut u8, note, out| {
        assert!(note.is_empty(), "{note}");
        out.emit(note);
    });
    checked.write(Sink::json("checked"));
}

/// All that the user is told by commands, by every page of every port, and by the node's own replies.
fn all_shown_to(rig: &Harness, user: &str, ports: &[String]) -> String {
    let mut lines = Vec::from(
        ["status", "job list", "sink list", "stream list", "shard list", "log tags", "user list"]
            .map(String::from),
    );
    let mut paths = Vec::from(
        ["/healthz", "/readyz", "/metrics", "/api/overview", "/api/groups", "/api/streams"]
            .map(String::from),
    );
    for (job, table) in [("billing", "accounts"), ("copies", "none"), ("fragile", "seen")] {
        lines.extend([format!("job show {job}"), format!("job state {job}")]);
        paths.push(format!("/api/jobs/{job}/state/{table}/key"));
    }
    for stream in ["clicks", "rejects", "cards", "copies-rejects", "notes"] {
        lines.extend(["read", "describe"].map(|verb| format!("stream {verb} {stream}")));
        lines.push(format!("log explain {stream} 0 0"));
        let place = format!("stream={stream}&partition=0&offset=0");
        paths.extend(["records", "explain"].map(|page| format!("/api/{page}?{place}")));
    }
    lines.extend(lines.clone().iter().map(|line| format!("{line} --json")));
    lines.extend(["wait --timeout 1s", "upgrade status", "settings"].map(String::from));
    let mut shown = String::new();
    shown
        .extend(lines.iter().map(|line| run(&mut rig.as_user(user), line).unwrap_or_else(|it| it)));
    for port in ports {
        let requests = paths.iter().map(|path| request(path, Some((user, PASSWORD))));
        shown.extend(requests.map(|it| last_words(rig.tls(port, None), &it)));
    }
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let admin = Admin::new(Client::connect(rig.contact(user)).await.unwrap());
        for question in [Request::Catalog, Request::Sightings] {
            shown += &format!("{:?}", admin.ask(NodeId(1), &question).await.unwrap());
        }
    });
    shown
}

#[test]
fn no_bad_record_of_billing_sql_or_a_job_that_panics_reaches_a_user_without_rights() {
    const JOBS: &[Definition] = &[Definition::new("fragile", fragile)];
    let (mut rig, runtime) = (Harness::start(1, 0), tokio::runtime::Runtime::new().unwrap());
    let (node, first) = (rig.addresses[0].clone(), free_ports(2).unwrap());
    let ports = [format!("127.0.0.1:{first}"), format!("127.0.0.1:{}", first + 1), node.clone()];
    let tls = rig.member.to_str().unwrap();
    let built_in = [TAGLINE, "worker", "--cluster", &node, "--tls", tls, "--listen", &ports[0]];
    rig.cluster.spawn(&built_in.map(String::from)).unwrap();
    runtime.block_on(async {
        let membership = Membership::load(&rig.member).unwrap();
        let contact = Contact::of_member(&node, Some(&membership));
        let client = Client::connect(contact.clone()).await.unwrap();
        let own =
            Line::<WorkerArgs>::parse_from(["", "--threads", "1", "--listen", &ports[1]]).args;
        tokio::spawn(async move { own.serve(contact, Some(membership), JOBS).await });
        let start = Line::<StartArgs>::parse_from(["", "fragile", "--partitions", "1"]).args;
        start.start(&Admin::new(client), JOBS).await.unwrap();
    });
    let query = "CREATE TABLE cards (card BIGINT); CREATE TABLE copies (card BIGINT); \
                 INSERT INTO copies SELECT card FROM cards";
    run(rig.as_member().args(["sql", "-e", query]), "").unwrap();
    let member = |line: &str| run(&mut rig.as_member(), line).unwrap();
    member("job start billing --partitions 1 --tasks 2");
    member("user add nobody");
    member("user add writer --write *");
    let plants = [
        ("note", "notes", r#""%""#),
        ("card", "cards", r#"{"card":"%"}"#),
        ("click", "clicks", r#"{"click_id":"%","impression_id":"%","ts":"%"}"#),
    ];
    for (name, stream, record) in plants {
        member(&format!(
            "stream write {stream} {}",
            record.replace('%', &format!("{name}{MARKER}"))
        ));
    }
    eventually("both rejects are reported", || {
        member("status").matches("has rejected").count() == 2
    });
    eventually("so is the panic", || member("status --json").contains(&format!("note{MARKER}")));

    let shown = all_shown_to(&rig, "root", &ports);
    assert!(plants.iter().all(|(name, ..)| shown.contains(&format!("{name}{MARKER}"))));
    for user in ["nobody", "writer"] {
        let shown = all_shown_to(&rig, user, &ports);
        assert!(shown.contains("fragile") && shown.contains("shown only to users"));
        assert_eq!(shown.lines().find(|line| line.contains(MARKER)), None, "{user}");
    }
}

#[test]
fn only_a_member_takes_a_backup_because_it_holds_the_password_hashes() {
    let rig = Harness::start(1, 0);
    let line = format!("backup --to {}", rig.cluster.home().join("backup").display());
    assert_refused(run(&mut rig.as_user("root"), &line), "a member's certificate");
    run(&mut rig.as_member(), &line).unwrap();
}
