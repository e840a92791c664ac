//! `/config` and `/mode`, for one subject or for the whole registry.

use axum::extract::State;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tagline_metadata::Right;

use super::wire::{Answer, Body, Call};
use crate::compatibility::Level;
use crate::contents::{Contents, Mode};
use crate::error::{RegistryError, Result};
use crate::{Registry, rules};

#[derive(Deserialize)]
pub struct LevelBody {
    #[serde(alias = "compatibilityLevel")]
    compatibility: String,
}

#[derive(Deserialize)]
pub struct ModeBody {
    mode: String,
}

pub async fn level(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let contents = registry.store.confirmed().await?;
    if !(falls_back(&call) || contents.levels.contains_key(&call.subject)) {
        return Err(RegistryError::NoLevel(call.subject));
    }
    Ok(Answer(json!({"compatibilityLevel": contents.level(&call.subject)})))
}

pub async fn mode(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    let contents = registry.store.confirmed().await?;
    if !(falls_back(&call) || contents.modes.contains_key(&call.subject)) {
        return Err(RegistryError::NoMode(call.subject));
    }
    Ok(Answer(json!({"mode": contents.mode(&call.subject)})))
}

pub async fn set_level(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<LevelBody>,
) -> Result<Answer> {
    let level =
        parse(&body.compatibility).ok_or(RegistryError::InvalidLevel(body.compatibility))?;
    change_level(&registry, call, Some(level)).await?;
    Ok(Answer(json!({"compatibility": level})))
}

pub async fn set_mode(
    State(registry): State<Registry>,
    call: Call,
    Body(body): Body<ModeBody>,
) -> Result<Answer> {
    let mode = parse(&body.mode).ok_or(RegistryError::InvalidMode(body.mode))?;
    change_mode(&registry, call, Some(mode)).await?;
    Ok(Answer(json!({"mode": mode})))
}

pub async fn clear_level(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    Ok(Answer(json!({"compatibilityLevel": change_level(&registry, call, None).await?})))
}

pub async fn clear_mode(State(registry): State<Registry>, call: Call) -> Result<Answer> {
    Ok(Answer(json!({"mode": change_mode(&registry, call, None).await?})))
}

/// Gives the level that applied before.
async fn change_level(registry: &Registry, call: Call, level: Option<Level>) -> Result<Level> {
    let Call { caller, subject, .. } = call;
    caller.check(Right::Admin, &subject)?;
    let set =
        move |it: &Contents, _| Ok((it.level(&subject), rules::set_level(it, &subject, level)?));
    registry.store.change(&caller, set).await
}

/// Gives the mode that applied before.
async fn change_mode(registry: &Registry, call: Call, mode: Option<Mode>) -> Result<Mode> {
    let Call { caller, subject, options, .. } = call;
    caller.check(Right::Admin, &subject)?;
    let set = move |it: &Contents, _| {
        Ok((it.mode(&subject), rules::set_mode(it, &subject, mode, options.force)?))
    };
    registry.store.change(&caller, set).await
}

fn falls_back(call: &Call) -> bool {
    call.subject.is_empty() || call.options.default_to_global
}

fn parse<T: DeserializeOwned>(name: &str) -> Option<T> {
    serde_json::from_value(Value::from(name.to_uppercase())).ok()
}
