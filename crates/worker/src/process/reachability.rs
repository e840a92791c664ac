//! Whether a worker can reach the shards that it needs. A task that cannot goes on saying that it
//! runs, so `/readyz` asks the log. Nothing here runs unless somebody wants to know.

use std::time::Duration;

use tagline_log::{Client, Contact, ShardId, Tag};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

const PATIENCE: Duration = Duration::from_secs(2);
/// Anyone may ask, so an answer is given again for this long.
const FRESH_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Reachability {
    cluster: Contact,
    last: Mutex<Option<Check>>,
}

struct Check {
    at: Instant,
    /// The client that got an answer, if one did.
    client: Option<Client>,
}

impl Reachability {
    pub fn new(cluster: Contact) -> Self {
        Self { cluster, last: Mutex::default() }
    }

    /// Whether the shards of these changelogs answer. A worker without any needs the control shard.
    pub async fn can_reach(&self, changelogs: &[Tag]) -> bool {
        let mut last = self.last.lock().await;
        if let Some(check) = last.as_ref().filter(|it| it.at.elapsed() < FRESH_FOR) {
            return check.client.is_some();
        }
        let client = self.ask(last.as_ref().and_then(|it| it.client.clone()), changelogs).await;
        last.insert(Check { at: Instant::now(), client }).client.is_some()
    }

    async fn ask(&self, client: Option<Client>, changelogs: &[Tag]) -> Option<Client> {
        let client = match client {
            Some(client) => client,
            None => timeout(PATIENCE, Client::connect(self.cluster.clone())).await.ok()?.ok()?,
        };
        let client = client.with_patience(PATIENCE);
        match changelogs {
            [] => client.time_ms(ShardId::CONTROL).await.is_ok(),
            _ => client.trace(changelogs).await.is_ok(),
        }
        .then_some(client)
    }
}
