//! `/subjects` and `/compatibility`: the versions of subjects.

use std::sync::Arc;

use axum::extract::State;
use serde_json::json;
use tagline_metadata::Right;

use super::wire::{Answer, Body, Call, SchemaBody, schema_text, version_json};
use crate::contents::Contents;
use crate::error::{RegistryError, Result};
use crate::{Registry, rules};

pub async fn list(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let (Call { caller, options, .. }, contents) = (call, registry.store.confirmed().await?);
    let shown = contents.subjects.iter().filter(|(subject, versions)| {
        let is_deleted = versions.values().all(|it| it.is_deleted);
        let is_wanted =
            if options.deleted_only { is_deleted } else { options.deleted || !is_deleted };
        is_wanted && subject.starts_with(options.prefix()) && caller.may_see(subject)
    });
    Ok(Answer(json!(options.page(shown.map(|it| it.0)))))
}

pub async fn versions(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let (Call { subject, options, .. }, contents) = (call, registry.store.confirmed().await?);
    let versions = contents.existing_versions(&subject, options.deleted || options.deleted_only)?;
    let numbers = versions.into_iter().map(|it| it.0);
    let shown =
        numbers.filter(|it| !options.deleted_only || contents.subjects[&subject][it].is_deleted);
    Ok(Answer(json!(options.page(shown))))
}

pub async fn version(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let show = |contents: &Contents, call: &Call, it| {
        version_json(contents, &call.subject, it, &call.options.format)
    };
    registry.show_version(call, show).await.map(Answer)
}

pub async fn text(State(registry): State<Registry>, call: Call) -> Result<String> {
    registry
        .show_version(call, |contents, call, (_, id)| {
            schema_text(contents, id, &call.options.format)
        })
        .await
}

pub async fn referrers(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let ids = registry.read(move |contents| {
        let (version, _) = contents.version(&call.subject, call.version, true)?;
        let ids = contents.referrers(&call.subject, version).into_iter();
        Ok(json!(call.options.page(ids.filter(|&id| call.caller.may_see_schema(contents, id)))))
    });
    ids.await.map(Answer)
}

pub async fn look_up(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<SchemaBody>,
) -> Result<Answer> {
    let (Call { caller, subject, options, .. }, offer) = (call, body.into_offer()?);
    let found = registry.read_or_recall(move |contents| {
        contents.existing_versions(&subject, options.deleted)?;
        let (schema, _) = offer.examine(contents, &caller)?;
        let found = rules::find(contents, &subject, &schema, options.deleted);
        version_json(contents, &subject, found.ok_or(RegistryError::NoSchema)?, &options.format)
    });
    found.await.map(Answer)
}

pub async fn register(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<SchemaBody>,
) -> Result<Answer> {
    call.caller.check(Right::Write, &call.subject)?;
    let wish = Arc::new((call, body.into_offer()?));
    // Every producer does this when it starts, so it waits for no other change, and works during an outage.
    let known = registry.read_or_recall({
        let wish = Arc::clone(&wish);
        move |contents| {
            let (Call { caller, subject, options, .. }, offer) = &*wish;
            let known = rules::known(contents, subject, offer, &offer.examine(contents, caller)?.0);
            version_json(contents, subject, known.ok_or(RegistryError::NoSchema)?, &options.format)
        }
    });
    match known.await {
        Err(RegistryError::NoSchema | RegistryError::Unavailable(_)) => {}
        answer => return answer.map(Answer),
    }
    let caller = wish.0.caller.clone();
    let registered = registry.store.change(&caller, move |contents, clock| {
        let (Call { caller, subject, options, .. }, offer) = &*wish;
        let (version, changes) = rules::register(contents, clock, caller, subject, offer)?;
        let mut after = contents.clone();
        changes.iter().for_each(|it| after.apply(it.clone()));
        Ok((version_json(&after, subject, version, &options.format)?, changes))
    });
    registered.await.map(Answer)
}

pub async fn test(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<SchemaBody>,
) -> Result<Answer> {
    let (Call { caller, subject, version, names_version, .. }, offer) = (call, body.into_offer()?);
    let found = registry.read(move |contents| {
        let (_, whole) = offer.examine(contents, &caller)?;
        // A new subject takes any schema.
        if !names_version || (version.is_none() && contents.versions(&subject, false).is_empty()) {
            return rules::objections(contents, &subject, &whole);
        }
        let version = contents.version(&subject, version, false)?;
        rules::objections_of(contents, contents.level(&subject), &[version], &whole)
    });
    found.await.map(|it| Answer(json!({"is_compatible": it.is_empty(), "messages": it})))
}

pub async fn delete(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let Call { caller, subject, options, .. } = call;
    caller.check(Right::Admin, &subject)?;
    let delete = move |it: &Contents, _| rules::delete_subject(it, &subject, options.permanent);
    Ok(Answer(json!(registry.store.change(&caller, delete).await?)))
}

pub async fn delete_version(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let Call { caller, subject, version, options, .. } = call;
    caller.check(Right::Admin, &subject)?;
    let delete =
        move |it: &Contents, _| rules::delete_version(it, &subject, version, options.permanent);
    Ok(Answer(json!(registry.store.change(&caller, delete).await?)))
}

impl Registry {
    async fn show_version<T: Send + 'static>(
        &self,
        call: Call,
        show: fn(&Contents, &Call, (u32, u32)) -> Result<T>,
    ) -> Result<T> {
        let is_latest = call.version.is_none();
        let answer = move |contents: &Contents| {
            show(
                contents,
                &call,
                contents.version(&call.subject, call.version, call.options.deleted)?,
            )
        };
        // Deserializers fetch a schema's references by their versions.
        if is_latest { self.read(answer).await } else { self.read_or_recall(answer).await }
    }
}
