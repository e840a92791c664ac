//! Many workers in one process, whose tasks do nothing: load for the controller alone.
//!
//! Usage: `crowd HOST:PORT RACK COUNT`. `bench/control.py crowd` runs it.

use futures::future::join_all;
use tagline_control::{Attendant, Duties, Duty, Phase, TaskReport, Worker};
use tokio::sync::{mpsc, watch};

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [cluster, rack, count] = &arguments[..] else { panic!("give HOST:PORT RACK COUNT") };
    let workers = (0..count.parse::<u32>().expect("a count")).map(|number| Worker {
        name: format!("{rack}-{number}"),
        incarnation: rand::random(),
        rack: rack.clone(),
        pid: std::process::id(),
        kinds: vec!["billing".into()],
        ..Worker::default()
    });
    join_all(workers.map(|worker| tokio::spawn(pretend(cluster.clone(), worker)))).await;
}

/// Reports each duty as done the moment it is given.
async fn pretend(cluster: String, worker: Worker) {
    let (publisher, mut duties) = watch::channel(Duties::default());
    let (reports, inbox) = mpsc::channel(64);
    let work = async {
        while duties.changed().await.is_ok() {
            let tasks = duties.borrow_and_update().tasks.clone();
            for (task, duty) in tasks {
                let (phase, instance) = match duty {
                    Duty::Run { claim } => (Phase::Running, claim),
                    Duty::Standby => (Phase::Following, 0),
                };
                let report = TaskReport { phase, instance, ..TaskReport::default() };
                reports.send((task, report)).await.expect("the attendant outlives this");
            }
        }
    };
    tokio::join!(Attendant::attend(&cluster, worker, publisher, inbox), work);
}
