//! `/schemas`: schemas by their ids.

use axum::extract::State;
use serde_json::json;

use super::wire::{Answer, Call, parse_guid, schema_json, schema_text, version_json};
use crate::Registry;
use crate::contents::Contents;
use crate::error::{RegistryError, Result};

/// The most text in one list of schemas.
const MAX_LISTED_BYTES: usize = 32 << 20;

pub async fn list(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let Call { caller, options, .. } = call;
    let list = registry.read(move |contents| {
        let subjects = contents.subjects.keys();
        let subjects = subjects.filter(|it| it.starts_with(options.prefix()) && caller.may_see(it));
        let page = options.page(subjects.flat_map(|subject| {
            let versions = contents.versions(subject, options.deleted);
            let older = if options.latest_only { versions.len().saturating_sub(1) } else { 0 };
            versions.into_iter().skip(older).map(move |it| (subject, it))
        }));
        if page.iter().map(|(_, it)| contents.schemas[&it.1].text.len()).sum::<usize>()
            > MAX_LISTED_BYTES
        {
            return Err(RegistryError::list_too_long());
        }
        page.into_iter()
            .map(|(subject, it)| version_json(contents, subject, it, &options.format))
            .collect()
    });
    list.await.map(Answer)
}

pub async fn by_id(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    registry.recall(call, id_in, schema_json).await.map(Answer)
}

pub async fn by_guid(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let find = |contents: &Contents, guid: &str| contents.id_of(&parse_guid(guid)?);
    registry.recall(call, find, schema_json).await.map(Answer)
}

pub async fn text(State(registry): State<Registry>, call: Call) -> Result<String> {
    registry.recall(call, id_in, schema_text).await
}

pub async fn subjects(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let subjects = registry.read(move |contents| {
        let mut subjects = Vec::from_iter(uses(contents, &call)?.into_iter().map(|it| it.0));
        subjects.dedup();
        Ok(json!(call.options.page(subjects)))
    });
    subjects.await.map(Answer)
}

pub async fn versions(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let versions = registry.read(move |contents| {
        let page = call.options.page(uses(contents, &call)?).into_iter();
        Ok(page.map(|(subject, version)| json!({"subject": subject, "version": version})).collect())
    });
    versions.await.map(Answer)
}

/// The subjects and versions that have the schema.
fn uses<'a>(contents: &'a Contents, call: &Call) -> Result<Vec<(&'a str, u32)>> {
    let id = visible(contents, call, id_in(contents, &call.key))?;
    let subjects = contents.subjects_of(id).filter(|it| call.caller.may_see(it));
    Ok(Vec::from_iter(subjects.flat_map(|subject| {
        let versions = contents.versions(subject, call.options.deleted).into_iter();
        versions.filter(move |it| it.1 == id).map(move |it| (subject, it.0))
    })))
}

fn id_in(contents: &Contents, key: &str) -> Option<u32> {
    key.parse().ok().filter(|id| contents.schemas.contains_key(id))
}

fn visible(contents: &Contents, call: &Call, id: Option<u32>) -> Result<u32> {
    let id = id.ok_or(RegistryError::NoSchema)?;
    let denied = || RegistryError::Forbidden(format!("see any subject of the schema {id}"));
    call.caller.may_see_schema(contents, id).then_some(id).ok_or_else(denied)
}

impl Registry {
    /// Shows a schema. The log is asked only if the node's copy cannot give it.
    async fn recall<T: Send + 'static>(
        &self,
        call: Call,
        find: fn(&Contents, &str) -> Option<u32>,
        show: fn(&Contents, u32, &str) -> Result<T>,
    ) -> Result<T> {
        let mut contents = self.store.copy();
        if visible(&contents, &call, find(&contents, &call.key)).is_err() {
            contents = self.store.confirmed().await?;
        }
        let id = visible(&contents, &call, find(&contents, &call.key))?;
        self.show(contents, id, call.options.format, move |it, format| show(it, id, format)).await
    }
}
