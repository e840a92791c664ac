//! Whether a registry may be followed: each id that the cluster has must keep its meaning there.

use std::sync::Arc;

use anyhow::{Context, bail};
use futures::future::try_join_all;
use tagline_metadata::SchemaAnswer;
use tagline_schema::{SchemaId, SchemaTexts};

use super::{Follower, Said, id_path};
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
        let checks = ids.iter().take(IDS_AT_ONCE).map(|&id| self.objection(store, &contents, id));
        Ok(match try_join_all(checks).await?.into_iter().flatten().next() {
            Some(objection) => SchemaAnswer::Refused(objection),
            None => SchemaAnswer::Done(ids.get(IDS_AT_ONCE).copied()),
        })
    }

    async fn objection(
        &self,
        store: &Store<ControlShard>,
        contents: &Contents,
        id: u32,
    ) -> anyhow::Result<Option<String>> {
        let root = match self.upstream.search(&id_path(id)).await? {
            Said::Found(root) => root,
            Said::Absent => {
                let is_foreign = id <= LAST_FOREIGN_ID
                    || contents.schemas[&id].digest == Schema::digest_of_copy(id);
                let may_be_reused = is_foreign
                    && contents.given_up_with(SchemaId::Id(id)).is_none()
                    && !self.is_past(contents, id).await?;
                return Ok(may_be_reused.then(|| {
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
        for (id, schema) in found.into_schemas(id, contents.schemas[&id].has_entries_last)? {
            theirs.apply(Change::AddSchema { id, schema: Arc::new(schema), is_imported: true });
        }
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

fn reads_alike(one: &SchemaTexts, other: &SchemaTexts) -> bool {
    one == other
        || one.decoder().is_ok_and(|one| other.decoder().is_ok_and(|it| it.has_layout_of(&one)))
}
