//! How readers of streams get schemas: they ask any node, whose agent passes the question to its registry.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_schema::{SchemaId, SchemaTexts, Schemas, Unread};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::Admin;
use crate::protocol::{Reply, Request, encode};

/// The first format that has a registry.
pub const REGISTRY_FORMAT: u32 = 22;
/// How long one node gets to answer. It goes on copying a schema from another registry after that.
pub const SCHEMA_PATIENCE: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_secs(15);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Which schema is wanted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaName {
    /// The one that a record names.
    Id(SchemaId),
    /// The latest version of a subject.
    Latest(String),
    /// This one, which is registered under the subject unless it is there already.
    Offered(String, SchemaTexts),
}

/// See [`Request::Schema`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SchemaQuery {
    /// The schema.
    pub name: SchemaName,
    /// The user who asks. The node sets it, whatever that user has sent.
    pub user: Option<String>,
    /// When the record that names it was logged, if that is known. The schema was registered before then.
    pub logged_ms: Option<u64>,
}

/// What a node's registry says.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SchemaAnswer {
    /// The schema, with its number.
    Found(u32, SchemaTexts),
    /// It had not been registered when the question was asked. Nor had any id in the range, if one is given.
    Absent(Option<RangeInclusive<SchemaId>>),
    /// The user may see none of its subjects.
    Forbidden,
    /// Why the node cannot tell just now.
    Unknown(String),
    /// Why an offered schema cannot be registered.
    Refused(String),
}

/// A question on its way to the registry. Dropping it tells the asker to try elsewhere.
pub struct SchemaRequest {
    /// The question.
    pub query: SchemaQuery,
    /// Where the encoded reply goes.
    pub reply: oneshot::Sender<Bytes>,
}

impl SchemaRequest {
    /// Sends the answer to the asker.
    pub fn answer(self, answer: SchemaAnswer) {
        drop(self.reply.send(encode(&Reply::Schema(answer))));
    }
}

/// Why it is not known whether there is a schema.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SchemaLookupError {
    /// No node has it, and none can reach the control shard or the followed registry.
    #[error("a schema cannot be looked up: {0}")]
    Unavailable(String),
    /// See [`SchemaAnswer::Forbidden`].
    #[error("this user has no right over any subject of a schema that is needed")]
    Forbidden,
    /// See [`SchemaAnswer::Refused`].
    #[error("{0}")]
    Refused(String),
}

/// What [`SchemaAnswer::Found`] or [`SchemaAnswer::Absent`] has.
type FoundOrAbsent = Result<(u32, SchemaTexts), Option<RangeInclusive<SchemaId>>>;

/// Asks a cluster's nodes for schemas.
#[derive(Clone)]
pub struct SchemaClient {
    admin: Admin,
    pub(crate) user: Option<String>,
}

impl SchemaClient {
    /// It has the rights of `admin`.
    pub fn new(admin: Admin) -> Self {
        Self { admin, user: None }
    }

    /// A schema with its number, or none if it is certain that there is none. It asks the nodes in turn.
    pub async fn get(
        &self,
        name: SchemaName,
    ) -> Result<Option<(u32, SchemaTexts)>, SchemaLookupError> {
        self.ask(name).await.map(Result::ok)
    }

    /// Adds the registry's answer about an id to `schemas`, and gives the schema if there is one.
    pub async fn learn(
        &self,
        schemas: &mut Schemas,
        id: SchemaId,
    ) -> Result<Option<SchemaTexts>, SchemaLookupError> {
        let answer = self.ask(SchemaName::Id(id)).await?;
        match &answer {
            Ok((_, texts)) => schemas.learn(id, Some(texts)),
            Err(absent) => schemas.learn_absence(absent.clone().unwrap_or(id..=id)),
        }
        Ok(answer.ok().map(|it| it.1))
    }

    async fn ask(&self, name: SchemaName) -> Result<FoundOrAbsent, SchemaLookupError> {
        let request =
            Request::Schema(SchemaQuery { name, user: self.user.clone(), logged_ms: None });
        let admin = Admin::new(self.admin.client().with_patience(SCHEMA_PATIENCE));
        let mut cause = "no node answers".to_owned();
        let attempts = async {
            loop {
                let topology = admin.client().topology().await;
                if topology.format() < REGISTRY_FORMAT
                    && self
                        .admin
                        .confirmed_catalog()
                        .await
                        .is_ok_and(|it| it.format() < REGISTRY_FORMAT)
                {
                    return Ok(Err(Some(SchemaId::Id(0)..=SchemaId::Guid([u8::MAX; 16]))));
                }
                let mut nodes = Vec::from_iter(topology.nodes.keys().copied());
                let first = rand::random_range(0..nodes.len().max(1));
                nodes.rotate_left(first);
                for node in nodes {
                    match admin.ask(node, &request).await {
                        Some(Reply::Schema(SchemaAnswer::Found(id, texts))) => {
                            return Ok(Ok((id, texts)));
                        }
                        Some(Reply::Schema(SchemaAnswer::Absent(ids))) => return Ok(Err(ids)),
                        Some(Reply::Schema(SchemaAnswer::Forbidden)) => {
                            return Err(SchemaLookupError::Forbidden);
                        }
                        Some(Reply::Schema(SchemaAnswer::Refused(why))) => {
                            return Err(SchemaLookupError::Refused(why));
                        }
                        Some(Reply::Schema(SchemaAnswer::Unknown(why))) => cause = why,
                        _ => {}
                    }
                }
                sleep(RETRY_PAUSE).await;
            }
        };
        timeout(PATIENCE, attempts).await.unwrap_or(Err(SchemaLookupError::Unavailable(cause)))
    }

    /// Calls `read` until it has the schemas that it wants. The inner error says why the record is bad.
    pub async fn read<T>(
        &self,
        schemas: &mut Schemas,
        mut read: impl FnMut(&mut Schemas) -> Result<T, Unread>,
    ) -> Result<Result<T, String>, SchemaLookupError> {
        loop {
            match read(schemas) {
                Ok(read) => return Ok(Ok(read)),
                Err(Unread::Bad(reason)) => return Ok(Err(reason)),
                Err(Unread::Wants(id)) => _ = self.learn(schemas, id).await?,
            }
        }
    }
}
