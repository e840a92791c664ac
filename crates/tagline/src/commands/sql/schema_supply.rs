//! Fetches the schemas of tables, and those of a bare `SELECT`'s records, since SQL itself cannot wait for one.

use std::collections::BTreeMap;

use tagline_batch::Record;
use tagline_metadata::{Admin, SchemaClient, SchemaName, Stream};
use tagline_schema::{RecordReader, SchemaId, Schemas, Unread};
use tagline_sql::{LocalRun, Session};

/// Gives a session the schema of a stream's values, if there is one: that of its bare Protobuf, or else its subject's latest.
pub(super) async fn describe(
    admin: &Admin,
    stream: &str,
    session: &mut Session,
) -> anyhow::Result<()> {
    let bare = admin.catalog().await?.stream(stream).and_then(|it| it.bare_type.clone());
    let name = match &bare {
        Some(bare) => SchemaName::Id(SchemaId::Id(bare.id)),
        None => SchemaName::Latest(format!("{stream}-value")),
    };
    if let Some((_, schema)) = SchemaClient::new(admin.clone()).get(name).await? {
        session.add_schema(stream, schema, bare.map(|it| it.message));
    }
    Ok(())
}

pub(super) struct SchemaSupply {
    client: SchemaClient,
    schemas: Schemas,
    keys: RecordReader,
    /// By the space of each stream.
    values: BTreeMap<u32, RecordReader>,
}

impl SchemaSupply {
    pub fn new(admin: &Admin, streams: &[Stream]) -> Self {
        let values = streams
            .iter()
            .map(|it| (it.space, RecordReader::of_values(it.bare_type.clone(), None)));
        let (client, keys) = (SchemaClient::new(admin.clone()), RecordReader::of_keys(None));
        Self { client, schemas: Schemas::default(), keys, values: values.collect() }
    }

    pub fn forget_absences(&mut self) {
        self.schemas.forget_absences();
    }

    pub async fn supply(
        &mut self,
        run: &mut LocalRun<'_>,
        stream: &Stream,
        records: &[Record<'_>],
    ) -> anyhow::Result<()> {
        let values = self.values.get_mut(&stream.space).expect("the query reads it");
        for record in records {
            let reader = if record.value.is_some() { &mut *values } else { &mut self.keys };
            let Some(bytes) = record.value.or(record.key) else { continue };
            if let Err(Unread::Wants(id)) =
                reader.identify(&mut self.schemas, bytes, record.headers())
            {
                let texts = self.client.learn(&mut self.schemas, id).await?;
                texts.into_iter().for_each(|it| run.add_schema(id, it));
            }
        }
        Ok(())
    }
}
