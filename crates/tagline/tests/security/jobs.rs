//! What an administrator may do to jobs, without the rights of a member.

use tagline_log::{Client, Command, Contact, Failure, Membership, Refusal};
use tagline_metadata::Admin;

use crate::harness::{Harness, run};

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_an_administrator_stops_is_fenced_by_the_controller() {
    let rig = Harness::start(1, 1);
    let contact =
        Contact::of_member(&rig.addresses[0], Some(&Membership::load(&rig.member).unwrap()));
    let admin = Admin::new(Client::connect(contact).await.unwrap());
    let start =
        || run(&mut rig.as_user("root"), "job start billing --partitions 1 --tasks 2").unwrap();
    start();
    let before = admin.catalog().await.unwrap();
    run(&mut rig.as_user("root"), "job stop billing").unwrap();
    let job = before.job("billing").unwrap();
    for (task, _) in job.tasks() {
        let fence = Command::Fence { writer: task.writer(), claim: before.version, token: 1 };
        let outcome = admin.client().call(before.home(job.changelog(task.index)), fence).await;
        assert!(
            matches!(outcome, Err(Failure::Refused(it)) if it != Refusal::Forbidden),
            "{outcome:?}"
        );
    }
    start();
}
