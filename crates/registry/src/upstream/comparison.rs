//! Whether a registry may be followed: each id that a record may have must keep its meaning there.

use std::sync::Arc;

use anyhow::{Context, bail};
use futures::future::try_join_all;
use tagline_metadata::SchemaAnswer;
use tagline_schema::{SchemaId, SchemaTexts};

use super::{Follower, Found, Numbered, Said, id_path};
use crate::contents::{Change, Contents, Schema};
use crate::ids::LAST_FOREIGN_ID;
use crate::store::{ControlShard, Log, Store};

const IDS_AT_ONCE: usize = 8;

impl Follower {
    /// Compares a few schemas, from this id on.
    pub async fn compare(
        &self,
        store: &Store<ControlShard>,
        from: u32,
    ) -> anyhow::Result<SchemaAnswer> {
        let contents = store.confirmed().await?;
        let ids =
            Vec::from_iter(contents.schemas.range(from..).map(|it| *it.0).take(IDS_AT_ONCE + 1));
        let checks =
            ids.iter().take(IDS_AT_ONCE).map(|&id| self.objection(store, &contents, id, true));
        Ok(match try_join_all(checks).await?.into_iter().flatten().next() {
            Some(objection) => SchemaAnswer::Refused(objection),
            None => SchemaAnswer::Done(ids.get(IDS_AT_ONCE).copied()),
        })
    }

    /// Compares a few of the schemas that only the `old` registry has, from this place in its list on. None is copied, since
    /// that registry may have been followed by mistake.
    pub async fn compare_uncopied(
        &self,
        store: &Store<ControlShard>,
        old: &Self,
        from: u32,
    ) -> anyhow::Result<SchemaAnswer> {
        let mut contents = store.confirmed().await?;
        // A registry that lists all at once cannot fill pages of two sizes.
        let limit = if from == 0 { 1 } else { IDS_AT_ONCE };
        let (listed, uncopied) = match old.uncopied(&contents, from, limit).await {
            Ok(page) => page,
            Err(error) => {
                return Ok(SchemaAnswer::Refused(format!(
                    "the followed registry's schemas cannot be compared with the new one's: {error:#}"
                )));
            }
        };
        let ids = Vec::from_iter(uncopied.iter().map(|it| it.0));
        for (id, found) in uncopied {
            add(&mut contents, found, id, true)?;
        }
        let objections =
            try_join_all(ids.iter().map(|&id| self.objection(store, &contents, id, false))).await?;
        Ok(match ids.iter().zip(objections).find(|it| it.1.is_some()) {
            Some((id, _)) => SchemaAnswer::Refused(format!(
                "the new registry lacks the followed registry's schema {id}, or has another under that id, so any \
                 record with it that no reader has met could be misread. Import the schema there"
            )),
            None => SchemaAnswer::Done((listed == limit).then_some(from + limit as u32)),
        })
    }

    /// How many entries a page of its list has, and those of their schemas that the cluster lacks.
    async fn uncopied(
        &self,
        contents: &Contents,
        from: u32,
        limit: usize,
    ) -> anyhow::Result<(usize, Vec<(u32, Found)>)> {
        let page: Vec<Numbered> =
            self.expect(&format!("/schemas?deleted=true&offset={from}&limit={limit}")).await?;
        let ids = page.iter().map(|it| it.id).filter(|it| !contents.schemas.contains_key(it));
        let fetch = |id| async move {
            let found = self.with_references(self.expect(&id_path(id)).await?).await?;
            anyhow::Ok(found.map(|it| (id, it)))
        };
        let found = try_join_all(ids.map(fetch)).await?;
        Ok((page.len(), found.into_iter().flatten().collect()))
    }

    /// A schema of which the cluster has a copy may be missing there, if its id is never given to another.
    async fn objection(
        &self,
        store: &Store<ControlShard>,
        contents: &Contents,
        id: u32,
        is_copied: bool,
    ) -> anyhow::Result<Option<String>> {
        let root = match self.upstream.search(&id_path(id)).await? {
            Said::Found(root) => root,
            Said::Absent => {
                let is_foreign = id <= LAST_FOREIGN_ID
                    || contents.schemas[&id].digest == Schema::digest_of_copy(id);
                let is_needed = contents.given_up_with(SchemaId::Id(id)).is_none()
                    && (!is_copied || is_foreign && !self.is_past(contents, id).await?);
                return Ok(is_needed.then(|| {
                    format!(
                        "that registry lacks the cluster's schema {id}, and may give its id to another. Import the \
                         schema there, or if the id will never be used again, add `--give-up-schema {id}`"
                    )
                }));
            }
            Said::NoPath => bail!("that registry does not know the path {}", id_path(id)),
        };
        let found = self.with_references(root).await?;
        let found =
            found.with_context(|| format!("that registry lacks what its schema {id} refers to"))?;
        let mut theirs = Contents::default();
        add(&mut theirs, found, id, contents.schemas[&id].has_entries_last)?;
        let both = contents.texts(id).zip(theirs.texts(id)).context("a schema has vanished")?;
        let is_alike = store.log.compute(move || reads_alike(&both.0, &both.1)).await;
        Ok((!is_alike).then(|| {
            format!(
                "the id {id} stands for another schema in that registry than in this cluster, so its records would be \
                 misread. Follow only a registry into which the cluster's schemas were imported under their ids"
            )
        }))
    }
}

/// Adds a schema and its references to a copy of the contents that is never stored.
fn add(
    contents: &mut Contents,
    found: Found,
    id: u32,
    has_entries_last: bool,
) -> anyhow::Result<()> {
    for (id, schema) in found.into_schemas(id, has_entries_last)? {
        contents.apply(Change::AddSchema { id, schema: Arc::new(schema), is_imported: true });
    }
    Ok(())
}

fn reads_alike(one: &SchemaTexts, other: &SchemaTexts) -> bool {
    one == other
        || one.decoder().is_ok_and(|one| other.decoder().is_ok_and(|it| it.has_layout_of(&one)))
}
