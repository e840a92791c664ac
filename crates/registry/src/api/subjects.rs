//! `/subjects` and `/compatibility`: the versions of subjects.

use std::sync::Arc;

use axum::extract::State;
use serde_json::json;
use tagline_metadata::Right;

use super::wire::{Answer, Body, Call, SchemaBody, schema_text, version_json};
use crate::contents::Contents;
use crate::error::{RegistryError, Result};
use crate::rules::Offer;
use crate::store::Log;
use crate::{Registry, rules};

type Wish = (Call, Offer);
/// Finds the version and the id that an offer has.
type Search = fn(&Contents, &Wish) -> Result<Option<(u32, u32)>>;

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
    let (contents, version) = registry.named_version(&call).await?;
    registry.show_version(contents, &call, version).await
}

pub async fn text(State(registry): State<Registry>, call: Call) -> Result<String> {
    let (contents, (_, id)) = registry.named_version(&call).await?;
    let show = move |it: &Contents, format: &str| schema_text(it, id, format);
    registry.show(contents, id, call.options.format, show).await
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
    let offer = body.into_offer(&call.options, registry.store.log.is_in_format_22())?;
    let search = |contents: &Contents, (call, offer): &Wish| {
        let Call { caller, subject, options, .. } = call;
        contents.existing_versions(subject, options.deleted)?;
        Ok(offer.examine(contents, caller)?.search(contents, subject, options.deleted))
    };
    registry.recognize(&Arc::new((call, offer)), search).await
}

pub async fn register(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<SchemaBody>,
) -> Result<Answer> {
    call.caller.check(Right::Write, &call.subject)?;
    let offer = body.into_offer(&call.options, registry.store.log.is_in_format_22())?;
    let wish = Arc::new((call, offer));
    let search = |contents: &Contents, (call, offer): &Wish| {
        Ok(offer.examine(contents, &call.caller)?.known(contents, &call.subject, offer))
    };
    match registry.recognize(&wish, search).await {
        Err(RegistryError::NoSchema | RegistryError::Unavailable(_)) => {}
        answer => return answer,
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
    let offer = body.into_offer(&call.options, registry.store.log.is_in_format_22())?;
    let Call { caller, subject, version, names_version, .. } = call;
    let found = registry.read(move |contents| {
        let whole = offer.examine(contents, &caller)?.whole;
        whole.parsed.check()?;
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
    /// The version that the call names, with its id.
    async fn named_version(&self, call: &Call) -> Result<(Contents, (u32, u32))> {
        let (contents, outage) = match call.version {
            None => (self.store.confirmed().await?, None),
            // Deserializers fetch a schema's references by their versions.
            Some(_) => self.confirmed_or_copy().await,
        };
        let version = contents.version(&call.subject, call.version, call.options.deleted);
        Ok((contents, version.map_err(|it| outage.unwrap_or(it))?))
    }

    async fn show_version(
        &self,
        contents: Contents,
        call: &Call,
        version: (u32, u32),
    ) -> Result<Answer> {
        let subject = call.subject.clone();
        let show = move |it: &Contents, format: &str| version_json(it, &subject, version, format);
        self.show(contents, version.1, call.options.format.clone(), show).await.map(Answer)
    }

    /// Shows the version that an offer has been registered as. Every producer asks for that when it starts, so it waits
    /// for no change, works during an outage, and takes no parsing if the text is the same.
    async fn recognize(&self, wish: &Arc<Wish>, search: Search) -> Result<Answer> {
        let ((contents, outage), (call, offer)) = (self.confirmed_or_copy().await, &**wish);
        let found = match offer.find_verbatim(&contents, &call.caller, &call.subject) {
            Some(found) => Ok(Some(found)),
            None => {
                let (contents, wish) = (contents.clone(), Arc::clone(wish));
                self.store.log.compute(move || search(&contents, &wish)).await
            }
        };
        let found = found.and_then(|it| it.ok_or(RegistryError::NoSchema));
        self.show_version(contents, call, found.map_err(|it| outage.unwrap_or(it))?).await
    }
}
