//! `tagline init`: creates the cluster of founders that wait on empty folders.

use std::time::Duration;

use anyhow::{bail, ensure};
use futures::future::join_all;
use tagline_controller::init::{InitStep, founders, next_step};
use tagline_controller::startup::Answers;
use tagline_log::{ClusterId, ClusterIdentity, ConnectError, Contact, InitRequest, NodeInfo};
use tagline_security::ClusterArg;
use tokio::time::{Instant, sleep};

use crate::output::line;

const RETRY_PAUSE: Duration = Duration::from_millis(10);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    cluster: ClusterArg,
    /// How long to wait for founders that do not answer
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = tagline_stream::parse_duration)]
    timeout: Duration,
}

pub struct Outcome {
    cluster: ClusterIdentity,
    /// False if the cluster existed already.
    is_new: bool,
}

pub async fn run(Args { cluster, timeout }: Args) -> anyhow::Result<()> {
    // There are no users yet, so only a member can be let in.
    cluster.membership()?;
    let Outcome { cluster, is_new } = create_cluster(&cluster.contact()?, timeout).await?;
    Ok(match is_new {
        true => line(format_args!("created cluster {cluster}")),
        false => line(format_args!("cluster {cluster} exists already; nothing was changed")),
    }?)
}

/// Returns once every node that answers is of one cluster, which it creates if there is none.
pub async fn create_cluster(contact: &Contact, timeout: Duration) -> anyhow::Result<Outcome> {
    let (began, mut addresses) = (Instant::now(), contact.known_addresses());
    // Each attempt has its own id, since an earlier one may have reached a disk that is now absent.
    let mut offered_id = None;
    // Each answer has the whole topology, so those that have joined are not asked again.
    let mut joined = Answers::new();
    loop {
        let ask = async |address: &String| {
            (address.clone(), NodeInfo::ask(address.clone(), contact.credentials.clone()).await)
        };
        let others = addresses.iter().filter(|&address| !joined.contains_key(address));
        let (mut answers, failure) = sort_out(join_all(others.map(ask)).await);
        answers.append(&mut joined);
        let named = founders(&answers);
        if !named.is_subset(&addresses) {
            addresses.extend(named);
            continue;
        }
        let obstacle = match next_step(&answers, ClusterId(rand::random())) {
            InitStep::Refuse(reason) => bail!("no cluster was created: {reason}"),
            InitStep::Exists(cluster, None) => {
                let is_expected = contact.cluster_id().is_none_or(|id| id == cluster.id);
                ensure!(is_expected, "the nodes are of cluster {cluster}, not of --cluster-id's");
                return Ok(Outcome { is_new: offered_id == Some(cluster.id), cluster });
            }
            InitStep::Exists(cluster, Some(others)) => format!(
                "cluster {cluster} exists, but {others}. Start those nodes on their own disks; a \
                 node with a new disk joins by itself once most others answer"
            ),
            InitStep::Wait(reason) => match failure {
                Some(error) => format!("{reason} ({error})"),
                None => reason,
            },
            InitStep::Send(to, request) => {
                ensure!(
                    contact.cluster_id().is_none(),
                    "no cluster was created: --cluster-id names one that exists, but the founders' \
                     folders are empty. Are their disks mounted?"
                );
                if let InitRequest::Create { id, .. } = request {
                    offered_id = Some(id);
                }
                let sent = to.iter().map(|address| request.send(address, &contact.credentials));
                match join_all(sent).await.into_iter().find_map(Result::err) {
                    Some(error) => format!("{error}. It is safe to run this command again"),
                    None => continue,
                }
            }
        };
        joined = members_of(offered_id, answers);
        ensure!(began.elapsed() < timeout, obstacle);
        sleep((began.elapsed() / 10).clamp(RETRY_PAUSE, LONGEST_PAUSE)).await;
    }
}

/// The answers of the nodes that are of the cluster with this id.
fn members_of(id: Option<ClusterId>, mut answers: Answers) -> Answers {
    answers.retain(|_, it| it.folder.owner().is_some_and(|owner| Some(owner.cluster.id) == id));
    answers
}

/// The answers, and the reason why some node gave none, if there is one.
fn sort_out(
    outcomes: Vec<(String, Result<NodeInfo, ConnectError>)>,
) -> (Answers, Option<ConnectError>) {
    let (mut answers, mut failure) = (Answers::new(), None);
    for (address, outcome) in outcomes {
        match outcome {
            Ok(answer) => drop(answers.insert(address, answer)),
            Err(error) => failure = Some(error),
        }
    }
    (answers, failure)
}
