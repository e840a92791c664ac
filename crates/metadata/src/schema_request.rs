//! How readers of streams get schemas: they ask any node, whose agent passes the question to its registry.

use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tagline_log::VariantSince;
use tagline_schema::{SchemaId, SchemaTexts, Schemas, Unread};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use crate::protocol::{Reply, Request, encode};
use crate::{Admin, FollowedRegistry};

/// The first format that has a registry.
pub const REGISTRY_FORMAT: u32 = 22;
/// The first in which ids can be given up or compared with another registry's, and tasks report what they wait for.
pub const GIVING_UP_FORMAT: u32 = 23;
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
    /// None. No reader is to wait any more for a schema with one of these ids.
    #[serde(with = "VariantSince::<23>")]
    GivenUp(RangeInclusive<SchemaId>),
    /// None. Some of the schemas from this id on are compared with those of a registry that is to be followed.
    #[serde(with = "VariantSince::<23>")]
    Compared((FollowedRegistry, u32)),
    /// None. The same for schemas that only the followed registry has, from this place in its list on.
    #[serde(with = "VariantSince::<23>")]
    ComparedUncopied((FollowedRegistry, u32)),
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
    /// Why an offered schema cannot be registered, or a request is refused. For an id, it is why its records can be neither
    /// read nor rejected: the schema may have been lost, or be on its way.
    Refused(String),
    /// The request has been served. A comparison is to go on from this id or place, if one is given.
    #[serde(with = "VariantSince::<23>")]
    Done(Option<u32>),
    /// The registry knows of no id in this range, but a restore may have lost one, for this reason. It counts as a refusal,
    /// except for a key that [may be a number](Schemas::may_be_number).
    #[serde(with = "VariantSince::<23>")]
    Unlikely((RangeInclusive<SchemaId>, String)),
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

/// Asks a cluster's nodes for schemas.
#[derive(Clone)]
pub struct SchemaClient {
    admin: Admin,
    pub(crate) user: Option<String>,
    is_lenient: bool,
}

impl SchemaClient {
    /// It has the rights of `admin`.
    pub fn new(admin: Admin) -> Self {
        Self { admin, user: None, is_lenient: false }
    }

    /// The same for a reader that loses nothing if it takes a record as it is. To that, a schema is absent if it may have
    /// been lost, or does not compile.
    #[must_use]
    pub fn lenient(self) -> Self {
        Self { is_lenient: true, ..self }
    }

    /// A schema with its number, or none if it is certain that there is none. It asks the nodes in turn.
    pub async fn get(
        &self,
        name: SchemaName,
    ) -> Result<Option<(u32, SchemaTexts)>, SchemaLookupError> {
        let answer = self.ask(name).await?;
        Ok(if let SchemaAnswer::Found(id, texts) = answer { Some((id, texts)) } else { None })
    }

    /// Adds the registry's answer about an id to `schemas`, and gives the schema if there is one.
    pub async fn learn(
        &self,
        schemas: &mut Schemas,
        id: SchemaId,
    ) -> Result<Option<SchemaTexts>, SchemaLookupError> {
        let absent = match self.ask(SchemaName::Id(id)).await {
            Ok(SchemaAnswer::Found(_, texts)) => match schemas.learn(id, Some(&texts)) {
                Ok(()) => return Ok(Some(texts)),
                Err(error) if !self.is_lenient => return Err(SchemaLookupError::Refused(error.0)),
                Err(_) => None,
            },
            Ok(SchemaAnswer::Absent(ids)) => ids,
            Ok(SchemaAnswer::Unlikely((ids, _))) if self.is_lenient => Some(ids),
            Ok(SchemaAnswer::Unlikely((ids, _))) if schemas.may_be_number(id) => {
                schemas.take_for_numbers(ids);
                return Ok(None);
            }
            Ok(SchemaAnswer::Unlikely((_, why))) | Err(SchemaLookupError::Refused(why))
                if !self.is_lenient && !schemas.is_guess(id) =>
            {
                return Err(SchemaLookupError::Refused(format!(
                    "a record needs the schema {id}: {why}"
                )));
            }
            Ok(_) | Err(SchemaLookupError::Refused(_)) => None,
            Err(error) => return Err(error),
        };
        schemas.learn_absence(absent.unwrap_or(id..=id));
        Ok(None)
    }

    /// Has the records of these ids rejected for as long as they have no usable schema. It needs [`GIVING_UP_FORMAT`].
    pub async fn give_up(&self, ids: RangeInclusive<SchemaId>) -> Result<(), SchemaLookupError> {
        self.ask(SchemaName::GivenUp(ids)).await.map(drop)
    }

    /// Fails if an id of the cluster's means something else in this registry, or may come to. It needs [`GIVING_UP_FORMAT`].
    pub async fn compare_with(&self, other: &FollowedRegistry) -> Result<(), SchemaLookupError> {
        self.compare(|from| SchemaName::Compared((other.clone(), from))).await
    }

    /// The same for the ids of the followed registry that no reader has met.
    pub async fn compare_uncopied_with(
        &self,
        other: &FollowedRegistry,
    ) -> Result<(), SchemaLookupError> {
        self.compare(|from| SchemaName::ComparedUncopied((other.clone(), from))).await
    }

    async fn compare(&self, step: impl Fn(u32) -> SchemaName) -> Result<(), SchemaLookupError> {
        let mut from = 0;
        while let SchemaAnswer::Done(Some(next)) = self.ask(step(from)).await? {
            from = next;
        }
        Ok(())
    }

    /// Gives the first answer that is no failure.
    async fn ask(&self, name: SchemaName) -> Result<SchemaAnswer, SchemaLookupError> {
        let request =
            Request::Schema(SchemaQuery { name, user: self.user.clone(), logged_ms: None });
        let admin = Admin::new(self.admin.client().with_patience(SCHEMA_PATIENCE));
        let mut cause = "no node answers".to_owned();
        let attempts = async {
            loop {
                let topology = admin.client().topology().await;
                let mut nodes = Vec::from_iter(topology.nodes.keys().copied());
                let first = rand::random_range(0..nodes.len().max(1));
                nodes.rotate_left(first);
                for node in nodes {
                    match admin.ask(node, &request).await {
                        Some(Reply::Schema(SchemaAnswer::Forbidden)) => {
                            return Err(SchemaLookupError::Forbidden);
                        }
                        Some(Reply::Schema(SchemaAnswer::Refused(why))) => {
                            return Err(SchemaLookupError::Refused(why));
                        }
                        Some(Reply::Schema(SchemaAnswer::Unknown(why))) => cause = why,
                        Some(Reply::Schema(answer)) => return Ok(answer),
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
