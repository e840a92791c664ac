//! Records and secrets reach no user by way of a status or a backup.

use crate::harness::{Harness, PASSWORD, assert_refused, eventually, last_words, run};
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

#[test]
fn only_a_member_takes_a_backup_because_it_holds_the_password_hashes() {
    let rig = Harness::start(1, 0);
    let line = format!("backup --to {}", rig.cluster.home().join("backup").display());
    assert_refused(run(&mut rig.as_user("root"), &line), "a member's certificate");
    run(&mut rig.as_member(), &line).unwrap();
}
