//! What each request would change in given contents, or why it is refused. Nothing here does I/O.

use std::sync::Arc;

use tagline_schema::{Format, Parsed};

use crate::canonical::{digests, with_short_maps};
use crate::compatibility::{Level, conflicts};
use crate::contents::{Change, Contents, Digest, Mode, Reference, Schema, Whole, numbered};
use crate::error::{RegistryError, Result};
use crate::format_22;
use crate::ids::{IdClock, MAX_ID};
use crate::rights::Caller;

/// Above Kafka's longest topic with a record's full name.
const MAX_SUBJECT_BYTES: usize = 1000;
/// How many of a subject's latest versions a lookup parses, if no digest leads to its schema.
const SEARCHED_VERSIONS: usize = 10;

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
    /// Whether its sender numbers Protobuf's messages as if no entry of a map were spelled out.
    pub is_normalized: bool,
    /// Whether the cluster may still have readers of that format.
    pub is_in_format_22: bool,
}

/// An offer that has been parsed.
pub struct Examined {
    schema: Schema,
    pub whole: Whole,
    identity: Digest,
}

impl Offer {
    /// A schema that refers to no other, and is not imported.
    pub fn new(format: Format, text: String) -> Self {
        let (references, id, version, guid, is_normalized, is_in_format_22) = Default::default();
        Self { format, text, references, id, version, guid, is_normalized, is_in_format_22 }
    }

    /// Finds its references, which the caller must be allowed to see.
    fn find_references(&self, contents: &Contents, caller: &Caller) -> Result<Vec<Reference>> {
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
        Ok(references)
    }

    /// Fails if records could not be read by it. It may still break its language's rules.
    pub fn examine(&self, contents: &Contents, caller: &Caller) -> Result<Examined> {
        let (format, references) = (self.format, self.find_references(contents, caller)?);
        let has_entries_last = format == Format::Protobuf && !self.is_in_format_22;
        let parse =
            |text: &str| contents.parse(format, &numbered(text, has_entries_last), &references);
        let (mut text, mut whole) = (self.text.clone(), parse(&self.text)?);
        if let Parsed::Protobuf(file, slots) = &whole.parsed
            && self.is_normalized
            && has_entries_last
            && let Some(short) = with_short_maps(file, slots)
        {
            (whole, text) = (parse(&short)?, short.clone());
        }
        let digests = digests(&text, &whole, &references)?;
        let is_taken = contents.id_of(&digests.stored).is_some();
        let guid = self.guid.unwrap_or(if is_taken { digests.identity } else { digests.stored });
        let schema =
            Schema { format, text, references, digest: digests.stored, guid, has_entries_last };
        Ok(Examined { schema, whole, identity: digests.identity })
    }

    /// The version that has this very text, with its id. Finding it takes no parsing.
    pub fn find_verbatim(
        &self,
        contents: &Contents,
        caller: &Caller,
        subject: &str,
    ) -> Option<(u32, u32)> {
        let references = self.find_references(contents, caller).ok()?;
        let may_change = self.is_normalized && self.format == Format::Protobuf;
        let mut versions = contents.versions(subject, false).into_iter().filter(|_| !may_change);
        versions.rfind(|&it| {
            let stored = &contents.schemas[&it.1];
            (stored.format, &stored.text, &stored.references)
                == (self.format, &self.text, &references)
                && self.allows(it)
        })
    }

    fn allows(&self, (version, id): (u32, u32)) -> bool {
        self.id.is_none_or(|it| it == id) && self.version.is_none_or(|it| it == version)
    }
}

impl Examined {
    /// Whether a digest leads to the schema with this id, and that is this one.
    fn is_found_as(&self, contents: &Contents, id: u32) -> bool {
        let digest = self.schema.digest;
        contents.id_of(&self.identity) == Some(id)
            || contents.schemas[&id].digest == digest
                && (digest == self.identity || self.is(contents, id))
    }

    /// Whether the schema with this id is this one, whatever digest it was stored with.
    fn is(&self, contents: &Contents, id: u32) -> bool {
        let Schema { text, references, .. } = &*contents.schemas[&id];
        let ids = |references: &[Reference]| Vec::from_iter(references.iter().map(|it| it.id));
        if *text == self.schema.text && ids(references) == ids(&self.schema.references) {
            return true;
        }
        let stored = contents.parse_stored(id).and_then(|it| digests(text, &it, references));
        stored.is_ok_and(|it| it.identity == self.identity)
    }

    /// The subject's latest version that has this schema, with its id.
    fn find(&self, contents: &Contents, subject: &str, with_deleted: bool) -> Option<(u32, u32)> {
        contents
            .versions(subject, with_deleted)
            .into_iter()
            .rfind(|it| self.is_found_as(contents, it.1))
    }

    /// The same, also for a Protobuf schema that was stored without its identity, and with another order of fields.
    pub fn search(
        &self,
        contents: &Contents,
        subject: &str,
        with_deleted: bool,
    ) -> Option<(u32, u32)> {
        self.find(contents, subject, with_deleted).or_else(|| {
            let latest =
                contents.versions(subject, with_deleted).into_iter().rev().take(SEARCHED_VERSIONS);
            latest
                .filter(|_| self.schema.format == Format::Protobuf)
                .find(|it| self.is(contents, it.1))
        })
    }

    /// The version and id, if the offer has been registered before.
    pub fn known(&self, contents: &Contents, subject: &str, offer: &Offer) -> Option<(u32, u32)> {
        self.find(contents, subject, false).filter(|&it| offer.allows(it))
    }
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
    let new = offer.examine(contents, caller)?;
    let is_imported = contents.mode(subject) == Mode::Import;
    if let Some(known) = new.known(contents, subject, offer) {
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
            let is_other = |id| contents.schemas.contains_key(&id) && !new.is(contents, id);
            if is_other(id) || contents.id_of(&new.schema.guid).is_some_and(is_other) {
                return refuse(format!("another schema has the id {id}, or that guid"));
            } else if all_versions.iter().any(|it| it.0 == version && it.1 != id) {
                return refuse(format!("another schema is version {version} of '{subject}'"));
            }
            id
        }
        (true, None) => return refuse(format!("Subject {subject} is in import mode: give an id")),
        (false, None) if version == next_version => {
            let candidates = [new.identity, new.schema.digest].map(|it| contents.id_of(&it));
            let earlier =
                candidates.into_iter().flatten().find(|&it| new.is_found_as(contents, it));
            if earlier.is_none() {
                new.whole.parsed.check()?;
            }
            let found = objections(contents, subject, &new.whole)?;
            if !found.is_empty() {
                return Err(RegistryError::Incompatible(subject.into(), found));
            }
            earlier.map_or_else(|| new_id(contents, clock), Ok)?
        }
        (false, _) => return refuse(format!("Subject {subject} is not in import mode")),
    };
    if version > MAX_ID {
        return Err(RegistryError::InvalidVersion(version.to_string()));
    }
    if offer.is_in_format_22 && !contents.schemas.contains_key(&id) {
        format_22::check_readable(contents, &new.schema, &new.whole)?;
    }
    let Examined { schema, identity, .. } = new;
    let (mut changes, mut keys) = (Vec::new(), vec![identity, schema.guid]);
    keys.dedup();
    if !contents.schemas.contains_key(&id) {
        keys.retain(|it| ![schema.digest, schema.guid].contains(it));
        changes.push(Change::AddSchema { id, schema: Arc::new(schema), is_imported });
    }
    let unknown = keys.into_iter().filter(|it| contents.id_of(it).is_none());
    changes.extend(unknown.map(|guid| Change::AddGuid { id, guid }));
    changes.push(Change::AddVersion { subject: subject.into(), version, id });
    Ok(((version, id), changes))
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
    // Consumers fetch a reference by its version, for as long as they meet records of a schema that has it.
    let referrers = if is_permanent { Contents::all_referrers } else { Contents::referrers };
    match referrers(contents, subject, version) {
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
