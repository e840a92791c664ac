//! Following another registry. A schema is copied into the log, under its own id, when a reader first needs it.
//!
//! So tasks never speak HTTP, and a schema that has been read once needs the other registry no more.

mod comparison;
mod http;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tagline_metadata::FollowedRegistry;
use tagline_schema::{Format, SchemaId, SchemaTexts};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until};

use self::http::Said;
pub use self::http::Upstream;
use crate::contents::{Change, Contents, MAX_REFERENCES, Reference, Schema, type_name};
use crate::error::RegistryError;
use crate::ids::MAX_ID;
use crate::rights::Caller;
use crate::store::{ControlShard, Store};

/// One of a registry's servers may not know yet of a schema that another has just registered. So a denial is not even
/// reported until this long after the first, or after the record with that id was logged.
const SETTLING_TIME: Duration = Duration::from_secs(2);
/// Behind one URL, each request may reach another server. So this many must show a higher id, and deny the one in doubt.
const WITNESS_ROUNDS: usize = 3;
/// No new schema's id is further than this above the highest that has been copied. Damaged records' ids mostly are.
const PLAUSIBLE_LEAD: u32 = 10_000_000;
const MAX_REMEMBERED_ABSENCES: usize = 10_000;
const COPIES_AT_ONCE: usize = 8;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Fetched {
    id: Option<u32>,
    guid: Option<String>,
    schema: String,
    schema_type: Option<String>,
    references: Option<Vec<FetchedReference>>,
}

#[derive(Clone, Deserialize)]
struct FetchedReference {
    name: String,
    subject: String,
    version: i32,
}

/// A schema, and all that it refers to.
struct Found {
    root: Fetched,
    /// The id behind each reference's path.
    ids: BTreeMap<String, u32>,
    referenced: BTreeMap<u32, Fetched>,
}

#[derive(Deserialize)]
struct Use {
    subject: String,
}

#[derive(Deserialize)]
struct Numbered {
    id: u32,
}

/// Which schema is to be copied.
#[derive(Clone, Copy)]
pub enum Wanted<'a> {
    Id(SchemaId),
    /// Of this subject.
    Latest(&'a str),
}

/// What the followed registry has.
pub enum Outcome<T> {
    Found(T),
    /// It has given out no such schema.
    Absent,
    /// It has none to give now, for this reason, but a producer may have got one from it.
    Doubtful(&'static str),
}

const BEHIND: &str =
    "the followed registry denies it, but may be behind the server that gave it out";
const INCOMPLETE: &str = "the followed registry lacks a schema that it refers to";

/// A node's dealings with the followed registry.
pub struct Follower {
    upstream: Upstream,
    /// When each schema was first said not to exist.
    absences: parking_lot::Mutex<BTreeMap<SchemaId, Instant>>,
    turns: Semaphore,
}

impl Follower {
    pub fn new(settings: FollowedRegistry) -> anyhow::Result<Self> {
        let (absences, turns) = (Default::default(), Semaphore::new(COPIES_AT_ONCE));
        Ok(Self { upstream: Upstream::new(settings)?, absences, turns })
    }

    pub fn follows(&self, settings: &FollowedRegistry) -> bool {
        self.upstream.settings == *settings
    }

    /// Copies a schema with all that it refers to, and gives its id, unless the other registry has none.
    pub async fn copy(
        &self,
        store: &Store<ControlShard>,
        name: Wanted<'_>,
        logged_ms: Option<u64>,
    ) -> anyhow::Result<Outcome<u32>> {
        let _turn = self.turns.acquire().await?;
        let found = self.fetch_surely(&store.copy(), name, logged_ms).await?;
        let Found { mut root, ids, referenced } = match found {
            Outcome::Found(found) => found,
            Outcome::Absent => return Ok(Outcome::Absent),
            Outcome::Doubtful(why) => return Ok(Outcome::Doubtful(why)),
        };
        let id = match name {
            Wanted::Id(SchemaId::Id(id)) => id,
            Wanted::Id(SchemaId::Guid(guid)) => {
                let guid = root.guid.insert(uuid::Uuid::from_bytes(guid).to_string());
                let path = format!("/schemas/guids/{guid}/ids");
                match root.id {
                    Some(id) => id,
                    None => {
                        let ids = self.expect::<Vec<Numbered>>(&path).await?;
                        ids.first().context("the followed registry gives a guid no id")?.id
                    }
                }
            }
            Wanted::Latest(_) => root.id.context("the followed registry gives a version no id")?,
        };
        // Only users' rights go by these, and they are asked for again when a user lacks one. So no task waits for them.
        let uses = self.upstream.get::<Vec<Use>>(&format!("/schemas/ids/{id}/versions")).await;
        let mut subjects = match uses {
            Ok(Said::Found(uses)) => BTreeSet::from_iter(uses.into_iter().map(|it| it.subject)),
            Ok(Said::Absent | Said::NoPath) => BTreeSet::new(),
            Err(error) if store.copy().schemas.contains_key(&id) => return Err(error),
            Err(error) => {
                tracing::warn!(id, "a schema is copied without its subjects: {error:#}");
                BTreeSet::new()
            }
        };
        if let Wanted::Latest(subject) = name {
            subjects.insert(subject.into());
        }
        let schemas =
            Found { root, ids, referenced }.into_schemas(id, !store.log.is_in_format_22())?;
        let decide =
            move |contents: &Contents, _| Ok(((), changes(contents, &schemas, id, &subjects)));
        store.change(&Caller(None), decide).await?;
        Ok(Outcome::Found(id))
    }

    /// Registers the schema of a job's output there, since that is where its consumers look.
    pub async fn register(
        &self,
        store: &Store<ControlShard>,
        subject: &str,
        texts: &SchemaTexts,
    ) -> anyhow::Result<Result<u32, RegistryError>> {
        let path = format!("/subjects/{}/versions", utf8_percent_encode(subject, NON_ALPHANUMERIC));
        let body = serde_json::json!({"schema": texts.text, "schemaType": type_name(texts.format)});
        let id = match self.upstream.post::<Numbered>(&path, &body).await? {
            Ok(registered) => registered.id,
            Err(refusal) => return Ok(Err(RegistryError::NotPermitted(refusal))),
        };
        match self.copy(store, Wanted::Id(SchemaId::Id(id)), None).await? {
            Outcome::Found(id) => Ok(Ok(id)),
            _ => bail!("the followed registry denies the schema that it has just registered"),
        }
    }

    /// A copy is for good, so a schema of which a reference is missing counts as missing itself.
    async fn fetch_surely(
        &self,
        contents: &Contents,
        name: Wanted<'_>,
        logged_ms: Option<u64>,
    ) -> anyhow::Result<Outcome<Found>> {
        let now = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        let age =
            logged_ms.map_or(Duration::ZERO, |it| now.saturating_sub(Duration::from_millis(it)));
        let settled_by_age = Instant::now() + SETTLING_TIME.saturating_sub(age);
        let highest = contents.schemas.keys().next_back().copied();
        let is_near = |id: u32, highest: u32| id <= highest.saturating_add(PLAUSIBLE_LEAD);
        let (path, is_plausible) = match name {
            Wanted::Id(SchemaId::Id(id)) if id > MAX_ID => return Ok(Outcome::Absent),
            Wanted::Id(SchemaId::Id(id)) => (id_path(id), is_near(id, highest.unwrap_or(MAX_ID))),
            Wanted::Id(guid) => (format!("/schemas/guids/{guid}"), true),
            Wanted::Latest(subject) => (version_path(subject, -1), true),
        };
        let mut witnessed = 0;
        loop {
            let asked = Instant::now();
            // A damaged record must not have to wait for a server that is down.
            let said = match is_plausible {
                true => self.upstream.search(&path).await?,
                false => self.upstream.get(&path).await?,
            };
            let doubt = match said {
                Said::Found(root) => match self.with_references(root).await? {
                    Some(found) => return Ok(Outcome::Found(found)),
                    None => INCOMPLETE,
                },
                Said::Absent if is_plausible => BEHIND,
                Said::Absent => return Ok(Outcome::Absent),
                // A registry that is older than guids has given out none.
                Said::NoPath if matches!(name, Wanted::Id(SchemaId::Guid(_))) => {
                    return self.upstream.check().await.map(|()| Outcome::Absent);
                }
                Said::NoPath => bail!("the followed registry does not know the path {path}"),
            };
            let Wanted::Id(id) = name else { return Ok(Outcome::Absent) };
            let settled = settled_by_age.min(self.first_absence(id) + SETTLING_TIME);
            match id {
                _ if asked < settled => sleep_until(settled).await,
                SchemaId::Id(id) if doubt == BEHIND => {
                    if witnessed == WITNESS_ROUNDS || !is_near(id, highest.unwrap_or(0)) {
                        return Ok(Outcome::Absent);
                    } else if !self.is_past(contents, id).await? {
                        return Ok(Outcome::Doubtful(doubt));
                    }
                    witnessed += 1;
                }
                _ => return Ok(Outcome::Doubtful(doubt)),
            }
        }
    }

    /// Whether a server shows a higher id. Registries give theirs out in order, so it then knows of this one, if any does.
    async fn is_past(&self, contents: &Contents, id: u32) -> anyhow::Result<bool> {
        let higher = contents.schemas.range(id + 1..).rev();
        let copied =
            higher.filter(|it| it.1.digest == Schema::digest_of_copy(*it.0)).map(|it| *it.0);
        for witness in copied.take(1).chain([id + 1]) {
            if let Said::Found(IgnoredAny) = self.upstream.search(&id_path(witness)).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn first_absence(&self, id: SchemaId) -> Instant {
        let mut absences = self.absences.lock();
        if absences.len() >= MAX_REMEMBERED_ABSENCES {
            absences.clear();
        }
        *absences.entry(id).or_insert_with(Instant::now)
    }

    async fn expect<T: serde::de::DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        match self.upstream.search(path).await? {
            Said::Found(answer) => Ok(answer),
            Said::Absent | Said::NoPath => bail!("the followed registry has nothing at {path}"),
        }
    }

    /// Gives none if a reference leads nowhere. One that is past the limit is left out. The schema then does not
    /// compile, and its readers wait with that cause.
    async fn with_references(&self, root: Fetched) -> anyhow::Result<Option<Found>> {
        let mut pending = root.references.clone().unwrap_or_default();
        let (mut ids, mut referenced) = (BTreeMap::new(), BTreeMap::new());
        while let Some(reference) = pending.pop().filter(|_| ids.len() < MAX_REFERENCES) {
            let Entry::Vacant(unknown) = ids.entry(reference.path()) else { continue };
            let path = unknown.key();
            let fetched: Fetched = match self.upstream.search(path).await? {
                Said::Found(fetched) => fetched,
                Said::Absent => {
                    tracing::warn!(path, "the followed registry lacks what a schema refers to");
                    return Ok(None);
                }
                Said::NoPath => bail!("the followed registry does not know the path {path}"),
            };
            let id = fetched.id.context("the followed registry gives a version no id")?;
            pending.extend(fetched.references.iter().flatten().cloned());
            referenced.insert(*unknown.insert(id), fetched);
        }
        Ok(Some(Found { root, ids, referenced }))
    }
}

impl Found {
    /// `id` is that of the root.
    fn into_schemas(
        mut self,
        id: u32,
        has_entries_last: bool,
    ) -> anyhow::Result<BTreeMap<u32, Schema>> {
        self.referenced.insert(id, self.root);
        self.referenced
            .into_iter()
            .map(|(id, it)| Ok((id, it.into_schema(id, &self.ids, has_entries_last)?)))
            .collect()
    }
}

impl FetchedReference {
    fn path(&self) -> String {
        version_path(&self.subject, self.version)
    }
}

impl Fetched {
    fn into_schema(
        self,
        id: u32,
        ids: &BTreeMap<String, u32>,
        has_entries_last: bool,
    ) -> anyhow::Result<Schema> {
        let resolve = |it: FetchedReference| {
            let (id, version) = (*ids.get(&it.path())?, it.version.unsigned_abs());
            Some(Reference { name: it.name, subject: it.subject, version, id })
        };
        let references = self.references.into_iter().flatten().filter_map(resolve).collect();
        let format = match self.schema_type.as_deref() {
            None | Some("AVRO") => Format::Avro,
            Some("PROTOBUF") => Format::Protobuf,
            Some("JSON") => Format::Json,
            Some(other) => bail!("the followed registry's schema {id} is of the type {other}"),
        };
        let digest = Schema::digest_of_copy(id);
        let guid = self.guid.and_then(|it| uuid::Uuid::try_parse(&it).ok());
        let guid = guid.map_or(digest, uuid::Uuid::into_bytes);
        let has_entries_last = has_entries_last && format == Format::Protobuf;
        Ok(Schema { format, text: self.schema, references, digest, guid, has_entries_last })
    }
}

fn id_path(id: u32) -> String {
    format!("/schemas/ids/{id}")
}

fn version_path(subject: &str, version: i32) -> String {
    let subject = utf8_percent_encode(subject, NON_ALPHANUMERIC);
    match version {
        ..=0 => format!("/subjects/{subject}/versions/latest"),
        _ => format!("/subjects/{subject}/versions/{version}?deleted=true"),
    }
}

/// What the contents lack of these schemas, and of the subjects of `root`.
fn changes(
    contents: &Contents,
    schemas: &BTreeMap<u32, Schema>,
    root: u32,
    subjects: &BTreeSet<String>,
) -> Vec<Change> {
    let mut changes = Vec::new();
    for (&id, schema) in schemas {
        if !contents.schemas.contains_key(&id) {
            changes.push(Change::AddSchema {
                id,
                schema: Arc::new(schema.clone()),
                is_imported: true,
            });
        } else if contents.id_of(&schema.guid).is_none() {
            changes.push(Change::AddGuid { id, guid: schema.guid });
        }
    }
    let new = subjects.iter().filter(|&it| contents.subjects_of(root).all(|known| known != it));
    changes.extend(new.map(|it| Change::AddUse { id: root, subject: it.clone() }));
    changes
}
