//! What each request would change in given contents, or why it is refused. Nothing here does I/O.

use std::sync::Arc;

use tagline_schema::Format;

use crate::canonical::digest;
use crate::compatibility::{Level, conflicts};
use crate::contents::{Change, Contents, Digest, Mode, Reference, Schema, Whole};
use crate::error::{RegistryError, Result};
use crate::ids::{IdClock, MAX_ID};
use crate::rights::Caller;

/// Above Kafka's longest topic with a record's full name.
const MAX_SUBJECT_BYTES: usize = 1000;

/// A request's answer, which holds once its changes are saved.
pub type Decision<T> = (T, Vec<Change>);

/// A schema as a client sends it.
#[derive(Clone, Debug)]
pub struct Offer {
    pub format: Format,
    pub text: String,
    /// Each one's name, subject and version, where none is the latest.
    pub references: Vec<(String, String, Option<u32>)>,
    /// These three are for [`Mode::Import`].
    pub id: Option<u32>,
    pub version: Option<u32>,
    pub guid: Option<Digest>,
}

impl Offer {
    /// Finds its references, which the caller must be allowed to see, and parses it.
    pub fn examine(&self, contents: &Contents, caller: &Caller) -> Result<(Schema, Whole)> {
        let mut references = Vec::new();
        for (name, subject, version) in self.references.iter().cloned() {
            caller.check_sees(&subject)?;
            let invalid = |why| RegistryError::InvalidSchema(format!("reference '{name}': {why}"));
            let (version, id) =
                contents.version(&subject, version, false).map_err(|it| invalid(it.to_string()))?;
            if contents.schemas[&id].format != self.format {
                return Err(invalid(format!("it is not {}", self.format)));
            }
            references.push(Reference { name, subject, version, id });
        }
        let whole = contents.parse(self.format, &self.text, &references)?;
        let digest = digest(&self.text, &whole, &references)?;
        let (format, text, guid) = (self.format, self.text.clone(), self.guid.unwrap_or(digest));
        Ok((Schema { format, text, references, digest, guid }, whole))
    }
}

/// The subject's latest version that has this schema, with its id.
pub fn find(
    contents: &Contents,
    subject: &str,
    schema: &Schema,
    with_deleted: bool,
) -> Option<(u32, u32)> {
    let versions = contents.versions(subject, with_deleted);
    versions.into_iter().rfind(|(_, id)| contents.schemas[id].digest == schema.digest)
}

/// The version and id of an offer that has been registered before.
pub fn known(
    contents: &Contents,
    subject: &str,
    offer: &Offer,
    schema: &Schema,
) -> Option<(u32, u32)> {
    find(contents, subject, schema, false).filter(|&(version, id)| {
        offer.id.is_none_or(|it| it == id) && offer.version.is_none_or(|it| it == version)
    })
}

/// Why the schema could not be the subject's next version.
pub fn objections(contents: &Contents, subject: &str, new: &Whole) -> Result<Vec<String>> {
    let (level, mut versions) = (contents.level(subject), contents.versions(subject, false));
    versions.reverse();
    versions.truncate(if level.is_transitive() { usize::MAX } else { 1 });
    objections_of(contents, level, &versions, new)
}

/// Its conflicts with the first of these versions that has any.
pub fn objections_of(
    contents: &Contents,
    level: Level,
    versions: &[(u32, u32)],
    new: &Whole,
) -> Result<Vec<String>> {
    for &(version, id) in versions.iter().filter(|_| level != Level::None) {
        let found = conflicts(level, new, &contents.parse_stored(id)?, version);
        if !found.is_empty() {
            return Ok(found);
        }
    }
    Ok(Vec::new())
}

/// Gives the version and the id.
pub fn register(
    contents: &Contents,
    clock: IdClock,
    caller: &Caller,
    subject: &str,
    offer: &Offer,
) -> Result<Decision<(u32, u32)>> {
    let (schema, whole) = offer.examine(contents, caller)?;
    let is_imported = contents.mode(subject) == Mode::Import;
    if let Some(known) = known(contents, subject, offer, &schema) {
        return Ok((known, Vec::new()));
    }
    check_writable(contents, subject)?;
    let all_versions = contents.versions(subject, true);
    let next_version = all_versions.last().map_or(1, |it| it.0 + 1);
    let version = offer.version.unwrap_or(next_version);
    let refuse = |reason: String| Err(RegistryError::NotPermitted(reason));
    let id = match (is_imported, offer.id) {
        (true, Some(id)) => {
            // The id is everybody's, and records of any stream may have it.
            caller.check(tagline_metadata::Right::Admin, "")?;
            let is_other =
                |id| contents.schemas.get(&id).is_some_and(|it| it.digest != schema.digest);
            if is_other(id) || contents.id_of(&schema.guid).is_some_and(is_other) {
                return refuse(format!("another schema has the id {id}, or that guid"));
            } else if all_versions.iter().any(|it| it.0 == version && it.1 != id) {
                return refuse(format!("another schema is version {version} of '{subject}'"));
            }
            id
        }
        (true, None) => return refuse(format!("Subject {subject} is in import mode: give an id")),
        (false, None) if version == next_version => {
            let found = objections(contents, subject, &whole)?;
            if !found.is_empty() {
                return Err(RegistryError::Incompatible(subject.into(), found));
            }
            contents.id_of(&schema.digest).map_or_else(|| new_id(contents, clock), Ok)?
        }
        (false, _) => return refuse(format!("Subject {subject} is not in import mode")),
    };
    if version > MAX_ID {
        return Err(RegistryError::InvalidVersion(version.to_string()));
    }
    let is_new = !contents.schemas.contains_key(&id);
    let added = is_new.then(|| Change::AddSchema { id, schema: Arc::new(schema), is_imported });
    let listed = Change::AddVersion { subject: subject.into(), version, id };
    Ok(((version, id), added.into_iter().chain([listed]).collect()))
}

fn new_id(contents: &Contents, clock: IdClock) -> Result<u32> {
    let next = clock.next(contents.last_issued, |id| contents.schemas.contains_key(&id));
    next.map_err(|wait_s| {
        RegistryError::Unavailable(format!(
            "ids follow the clock, so that a restore repeats none, and the next is due in {wait_s} s"
        ))
    })
}

/// Deletes one version, where none is the latest, and gives its number.
pub fn delete_version(
    contents: &Contents,
    subject: &str,
    wanted: Option<u32>,
    is_permanent: bool,
) -> Result<Decision<u32>> {
    let (version, _) = contents.version(subject, wanted, is_permanent || wanted.is_some())?;
    match (contents.subjects[subject][&version].is_deleted, is_permanent) {
        (true, false) => Err(RegistryError::VersionDeleted(version)),
        (false, true) => Err(RegistryError::VersionNotDeleted(version)),
        _ => Ok((version, vec![deletion(contents, subject, version, is_permanent)?])),
    }
}

/// Deletes a subject's versions and settings, and gives the versions' numbers.
pub fn delete_subject(
    contents: &Contents,
    subject: &str,
    is_permanent: bool,
) -> Result<Decision<Vec<u32>>> {
    let (all, live) =
        (contents.existing_versions(subject, true)?, contents.versions(subject, false));
    let doomed = match (live.is_empty(), is_permanent) {
        (true, false) => return Err(RegistryError::SubjectDeleted(subject.into())),
        (false, true) => return Err(RegistryError::SubjectNotDeleted(subject.into())),
        (true, true) => all,
        (false, false) => live,
    };
    let versions = Vec::from_iter(doomed.into_iter().map(|it| it.0));
    let deletions = versions.iter().map(|&it| deletion(contents, subject, it, is_permanent));
    let mut changes = deletions.collect::<Result<Vec<_>>>()?;
    changes.push(Change::SetLevel { subject: subject.into(), level: None });
    changes.push(Change::SetMode { subject: subject.into(), mode: None });
    Ok((versions, changes))
}

fn deletion(
    contents: &Contents,
    subject: &str,
    version: u32,
    is_permanent: bool,
) -> Result<Change> {
    check_writable(contents, subject)?;
    match contents.referrers(subject, version) {
        ids if ids.is_empty() => {
            Ok(Change::DeleteVersion { subject: subject.into(), version, is_permanent })
        }
        ids => Err(RegistryError::Referenced(subject.into(), version, ids)),
    }
}

/// Sets or clears a level.
pub fn set_level(contents: &Contents, subject: &str, level: Option<Level>) -> Result<Vec<Change>> {
    check_writable(contents, subject)?;
    let old = contents.levels.get(subject).copied();
    let change = (old != level).then(|| Change::SetLevel { subject: subject.into(), level });
    Ok(Vec::from_iter(change))
}

/// Sets or clears a mode.
pub fn set_mode(
    contents: &Contents,
    subject: &str,
    mode: Option<Mode>,
    is_forced: bool,
) -> Result<Vec<Change>> {
    let is_in_use = match subject {
        "" => contents.subjects.keys().any(|it| !contents.versions(it, false).is_empty()),
        _ => !contents.versions(subject, false).is_empty(),
    };
    let old = contents.modes.get(subject).copied();
    if mode == Some(Mode::Import) && old != mode && is_in_use && !is_forced {
        let reason = "Cannot import since found existing subjects; add ?force=true";
        return Err(RegistryError::NotPermitted(reason.into()));
    }
    let change = (old != mode).then(|| Change::SetMode { subject: subject.into(), mode });
    Ok(Vec::from_iter(change))
}

fn check_writable(contents: &Contents, subject: &str) -> Result<()> {
    match contents.mode(subject) {
        Mode::ReadOnly if subject.is_empty() => {
            Err(RegistryError::NotPermitted("the registry is in read-only mode".into()))
        }
        Mode::ReadOnly => {
            Err(RegistryError::NotPermitted(format!("Subject {subject} is in read-only mode")))
        }
        Mode::ReadWrite | Mode::Import => Ok(()),
    }
}

pub fn check_name(subject: &str) -> Result<()> {
    let fault = if subject.is_empty() || subject.len() > MAX_SUBJECT_BYTES {
        format!("a subject has from 1 to {MAX_SUBJECT_BYTES} bytes")
    } else if subject.contains(char::is_control) {
        format!("the subject {subject:?} has a control character")
    } else if subject.starts_with(":.") {
        format!("the subject '{subject}' names a context, and this registry has none")
    } else {
        return Ok(());
    };
    Err(RegistryError::InvalidSubject(fault))
}
