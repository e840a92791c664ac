//! What the registry holds, and the entries of its log. A copy of it is cheap.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use tagline_log::{FieldSince, Stamp, VariantSince};
use tagline_schema::{Format, Parsed, SchemaId, SchemaTexts, Source, with_entries_last};

use crate::compatibility::Level;
use crate::error::{RegistryError, Result};

/// How many schemas one may refer to, directly or not, and how much text those may have together.
pub const MAX_REFERENCES: usize = 200;
const MAX_REFERENCED_BYTES: usize = 4 << 20;

/// A hash of a schema's canonical form and its references.
pub type Digest = [u8; 16];

/// One record of the registry's tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The stamp of the record before it. A copy that has another is of a history that was undone.
    pub(crate) previous: Stamp,
    /// Where its writer expected it. It is void at any other offset, since a restore or a recovery came between.
    pub(crate) offset: u64,
    /// The user whose quota it counts against.
    pub(crate) user: Option<String>,
    pub(crate) changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    AddSchema {
        id: u32,
        schema: Arc<Schema>,
        is_imported: bool,
    },
    AddVersion {
        subject: String,
        version: u32,
        id: u32,
    },
    DeleteVersion {
        subject: String,
        version: u32,
        is_permanent: bool,
    },
    /// The empty subject stands for the whole registry, here and in `SetMode`.
    SetLevel {
        subject: String,
        level: Option<Level>,
    },
    SetMode {
        subject: String,
        mode: Option<Mode>,
    },
    /// A subject of a schema of a followed registry, whose versions are not copied.
    AddUse {
        id: u32,
        subject: String,
    },
    /// Another guid or digest by which a schema is found.
    AddGuid {
        id: u32,
        guid: Digest,
    },
    /// No reader waits any more for a schema with an id from the first to the second.
    #[serde(with = "VariantSince::<23>")]
    GiveUp((SchemaId, SchemaId)),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schema {
    pub format: Format,
    /// As it was first registered.
    pub text: String,
    pub references: Vec<Reference>,
    pub digest: Digest,
    /// What names it in a record's header. It is the digest, unless the schema was imported with another.
    pub guid: Digest,
    /// See [`ENTRIES_LAST`](tagline_schema::ENTRIES_LAST). Records of the schemas of earlier formats keep their meaning.
    #[serde(with = "FieldSince::<23>")]
    pub has_entries_last: bool,
}

/// A schema's text as it is parsed.
pub fn numbered(text: &str, has_entries_last: bool) -> Cow<'_, str> {
    if has_entries_last { with_entries_last(text) } else { text.into() }
}

impl Schema {
    /// The digest of a schema that is copied from a followed registry. It need not parse, so it equals no other.
    pub fn digest_of_copy(id: u32) -> Digest {
        u128::from(id).to_be_bytes()
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    pub name: String,
    pub subject: String,
    pub version: u32,
    /// The schema that this version had then, which outlasts it.
    pub id: u32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub enum Mode {
    #[default]
    ReadWrite,
    ReadOnly,
    /// Schemas are registered with their ids, and are not checked for compatibility.
    Import,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub id: u32,
    pub is_deleted: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The stamp of the last record that it follows from.
    pub stamp: Stamp,
    /// The highest id that was not imported.
    pub last_issued: u32,
    /// What the records take: in all, and those of each user who has a quota.
    pub bytes: u64,
    pub user_bytes: OrdMap<String, u64>,
    /// None is ever removed, since records that were written with it may remain.
    pub schemas: OrdMap<u32, Arc<Schema>>,
    /// None is without a version.
    pub subjects: OrdMap<String, OrdMap<u32, Version>>,
    pub levels: OrdMap<String, Level>,
    pub modes: OrdMap<String, Mode>,
    /// The first id of each digest and guid.
    ids: OrdMap<Digest, u32>,
    /// Each id with each subject that has ever had it.
    uses: OrdSet<(u32, String)>,
    #[serde(with = "FieldSince::<23>")]
    given_up: OrdSet<(SchemaId, SchemaId)>,
}

impl Contents {
    pub fn apply(&mut self, change: Change) {
        match change {
            Change::AddSchema { id, schema, is_imported } => {
                self.last_issued = if is_imported { self.last_issued } else { id };
                for key in [schema.digest, schema.guid] {
                    self.ids.entry(key).or_insert(id);
                }
                self.schemas.insert(id, schema);
            }
            Change::AddVersion { subject, version, id } => {
                self.uses.insert((id, subject.clone()));
                let versions = self.subjects.entry(subject).or_default();
                versions.insert(version, Version { id, is_deleted: false });
            }
            Change::DeleteVersion { subject, version, is_permanent } => {
                let mut versions = self.subjects.remove(&subject).unwrap_or_default();
                if let Some(deleted) = versions.remove(&version).filter(|_| !is_permanent) {
                    versions.insert(version, Version { is_deleted: true, ..deleted });
                }
                if !versions.is_empty() {
                    self.subjects.insert(subject, versions);
                }
            }
            Change::AddUse { id, subject } => _ = self.uses.insert((id, subject)),
            Change::AddGuid { id, guid } => _ = self.ids.insert(guid, id),
            Change::GiveUp(ids) => _ = self.given_up.insert(ids),
            Change::SetLevel { subject, level } => set(&mut self.levels, subject, level),
            Change::SetMode { subject, mode } => set(&mut self.modes, subject, mode),
        }
    }

    /// The id of the schema with this digest or guid.
    pub fn id_of(&self, digest: &Digest) -> Option<u32> {
        self.ids.get(digest).copied()
    }

    /// All between the schemas before and after an id or a guid that no schema has.
    pub fn free_ids_around(&self, id: SchemaId) -> RangeInclusive<SchemaId> {
        match id {
            SchemaId::Id(id) => {
                let first = self.schemas.range(..id).next_back().map_or(0, |it| it.0 + 1);
                let last = self.schemas.range(id..).next().map_or(u32::MAX, |it| it.0 - 1);
                SchemaId::Id(first)..=SchemaId::Id(last)
            }
            SchemaId::Guid(guid) => {
                let first = self
                    .ids
                    .range(..guid)
                    .next_back()
                    .map_or(0, |it| u128::from_be_bytes(*it.0) + 1);
                let last = self
                    .ids
                    .range(guid..)
                    .next()
                    .map_or(u128::MAX, |it| u128::from_be_bytes(*it.0) - 1);
                SchemaId::Guid(first.to_be_bytes())..=SchemaId::Guid(last.to_be_bytes())
            }
        }
    }

    /// The ids with which this one has been given up, if it has.
    pub fn given_up_with(&self, id: SchemaId) -> Option<RangeInclusive<SchemaId>> {
        self.given_up.iter().map(|&(first, last)| first..=last).find(|it| it.contains(&id))
    }

    /// A schema as readers get it.
    pub fn texts(&self, id: u32) -> Option<SchemaTexts> {
        let schema = self.schemas.get(&id)?;
        // Only a copied schema can be over the limits. It then does not compile.
        let references = self.resolve(&schema.references).unwrap_or_default();
        let references = references.into_iter().map(|it| (it.0.into(), it.1.into())).collect();
        Some(SchemaTexts {
            format: schema.format,
            text: numbered(&schema.text, schema.has_entries_last).into(),
            references,
        })
    }

    /// The subjects that have or had the schema.
    pub fn subjects_of(&self, id: u32) -> impl Iterator<Item = &str> {
        let uses = self.uses.range((id, String::new())..).take_while(move |it| it.0 == id);
        uses.map(|(_, subject)| subject.as_str())
    }

    pub fn level(&self, subject: &str) -> Level {
        self.levels.get(subject).or(self.levels.get("")).copied().unwrap_or_default()
    }

    pub fn mode(&self, subject: &str) -> Mode {
        self.modes.get(subject).or(self.modes.get("")).copied().unwrap_or_default()
    }

    /// A subject's versions with their ids, oldest first.
    pub fn versions(&self, subject: &str, with_deleted: bool) -> Vec<(u32, u32)> {
        let versions = self.subjects.get(subject).into_iter().flatten();
        let shown = versions.filter(|(_, it)| with_deleted || !it.is_deleted);
        shown.map(|(&version, it)| (version, it.id)).collect()
    }

    /// The same for a subject that must have some.
    pub fn existing_versions(&self, subject: &str, with_deleted: bool) -> Result<Vec<(u32, u32)>> {
        let versions = Some(self.versions(subject, with_deleted)).filter(|it| !it.is_empty());
        versions.ok_or_else(|| RegistryError::NoSubject(subject.into()))
    }

    /// One version with its id, or else the latest.
    pub fn version(
        &self,
        subject: &str,
        wanted: Option<u32>,
        with_deleted: bool,
    ) -> Result<(u32, u32)> {
        let versions = self.existing_versions(subject, with_deleted)?;
        let found = versions.into_iter().rfind(|it| wanted.is_none_or(|wanted| it.0 == wanted));
        found.ok_or(RegistryError::NoVersion(wanted.unwrap_or_default()))
    }

    /// The schemas that refer to a version, and are themselves a version that has not been deleted.
    pub fn referrers(&self, subject: &str, version: u32) -> Vec<u32> {
        let live = self.subjects.values().flat_map(OrdMap::values).filter(|it| !it.is_deleted);
        let refers = |it: &Reference| it.version == version && it.subject == subject;
        let ids = live.map(|it| it.id).filter(|id| self.schemas[id].references.iter().any(refers));
        BTreeSet::from_iter(ids).into_iter().collect()
    }

    /// The same, with those that have been deleted.
    pub fn all_referrers(&self, subject: &str, version: u32) -> Vec<u32> {
        let id = self.version(subject, Some(version), true).map(|it| it.1).ok();
        let refers =
            |it: &Reference| (Some(it.id), it.version, &*it.subject) == (id, version, subject);
        self.schemas
            .iter()
            .filter(|it| it.1.references.iter().any(refers))
            .map(|it| *it.0)
            .collect()
    }

    /// The name and text of all that these references lead to, each after those that it refers to.
    pub fn resolve<'a>(&'a self, references: &'a [Reference]) -> Result<Vec<(&'a str, &'a str)>> {
        let mut texts = Vec::new();
        self.add_texts(references, &mut BTreeSet::new(), &mut texts)?;
        if texts.iter().map(|(_, text)| text.len()).sum::<usize>() > MAX_REFERENCED_BYTES {
            let limit = format!("its references have over {MAX_REFERENCED_BYTES} bytes together");
            return Err(RegistryError::InvalidSchema(limit));
        }
        Ok(texts)
    }

    /// As with Confluent's clients, the first schema that is met under a name counts.
    fn add_texts<'a>(
        &'a self,
        references: &'a [Reference],
        names: &mut BTreeSet<&'a str>,
        texts: &mut Vec<(&'a str, &'a str)>,
    ) -> Result<()> {
        for Reference { name, id, .. } in references {
            if !names.insert(name) {
                continue;
            } else if names.len() > MAX_REFERENCES {
                let limit = format!("it refers to over {MAX_REFERENCES} schemas, directly or not");
                return Err(RegistryError::InvalidSchema(limit));
            }
            let schema = &self.schemas[id];
            self.add_texts(&schema.references, names, texts)?;
            texts.push((name, &schema.text));
        }
        Ok(())
    }

    pub fn parse(&self, format: Format, text: &str, references: &[Reference]) -> Result<Whole> {
        let references = &self.resolve(references)?;
        let parsed = Source { format, text, references }.parse()?;
        let json = references.iter().filter(|_| format == Format::Json);
        let json = json.filter_map(|&(name, text)| Some((name.into(), text.parse().ok()?)));
        Ok(Whole { parsed, json_references: json.collect() })
    }

    pub fn parse_stored(&self, id: u32) -> Result<Whole> {
        let Schema { format, text, references, has_entries_last, .. } = &*self.schemas[&id];
        self.parse(*format, &numbered(text, *has_entries_last), references)
    }
}

/// A schema with all that it refers to.
pub struct Whole {
    pub parsed: Parsed,
    /// The other formats have theirs in `parsed`.
    pub json_references: Vec<(String, serde_json::Value)>,
}

fn set<T: Clone>(settings: &mut OrdMap<String, T>, subject: String, value: Option<T>) {
    match value {
        Some(value) => settings.insert(subject, value),
        None => settings.remove(&subject),
    };
}

/// What the API calls a format.
pub fn type_name(format: Format) -> &'static str {
    match format {
        Format::Avro => "AVRO",
        Format::Protobuf => "PROTOBUF",
        Format::Json => "JSON",
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_of_free_ids_ends_just_before_the_next_schema() {
        let (mut contents, guid) =
            (Contents::default(), |number: u32| u128::from(number).to_be_bytes());
        for id in [3, 4, 9] {
            let (text, references) = Default::default();
            let schema = Schema {
                format: Format::Avro,
                text,
                references,
                digest: guid(id),
                guid: guid(id),
                has_entries_last: false,
            };
            contents.apply(Change::AddSchema { id, schema: Arc::new(schema), is_imported: true });
        }
        for (id, first, last) in [(0, 0, 2), (5, 5, 8), (8, 5, 8)] {
            assert_eq!(
                contents.free_ids_around(SchemaId::Id(id)),
                SchemaId::Id(first)..=SchemaId::Id(last)
            );
            let [id, first, last] = [id, first, last].map(|it| SchemaId::Guid(guid(it)));
            assert_eq!(contents.free_ids_around(id), first..=last);
        }
        assert_eq!(
            contents.free_ids_around(SchemaId::Id(99)),
            SchemaId::Id(10)..=SchemaId::Id(u32::MAX)
        );
    }
}
