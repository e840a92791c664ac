//! Whether a job may become the writer of its outputs.
//!
//! A job is the only writer of its outputs until it is removed, so a mistaken name would shut a stream's producers out.

use anyhow::{bail, ensure};
use tagline_batch::Batch;
use tagline_log::{Cursor, Position, ReadError, ReadSpec, ShardId, Stamp, Start, Tag};
use tagline_metadata::{Access, Admin, Catalog, Rejection, Stream};

/// The command that asks, whose options a refusal may advise.
#[derive(Clone, Copy, Debug, Default)]
pub enum Command {
    /// `job start`.
    #[default]
    JobStart,
    /// `job upgrade`.
    JobUpgrade,
    /// `INSERT INTO`.
    Sql,
    /// `sink create`, with the test for a batch of a sink's rejects.
    SinkCreate(fn(Batch) -> bool),
}

impl Command {
    fn other_output(self) -> &'static str {
        match self {
            Self::JobStart => "give this job outputs of its own with --output-suffix or --output",
            Self::JobUpgrade => "give that output another name",
            Self::SinkCreate(_) => "give --rejects a stream of its own",
            Self::Sql => {
                "insert into another table, or SET 'pipeline.name' if that stream is for rejects"
            }
        }
    }

    fn take_over(self, stream: &str) -> String {
        match self {
            Self::Sql => format!("SET 'take-over' = '{stream}'"),
            _ => format!("pass --take-over {stream}"),
        }
    }

    /// Whether a job has written the batch, or a sink whose place this command may take.
    fn knows_writer(self, batch: Batch) -> bool {
        batch.is_from_job() || matches!(self, Self::SinkCreate(has_rejects) if has_rejects(batch))
    }
}

/// A job's request to write some streams.
pub struct OutputClaim<'a> {
    /// The name of the job or the sink.
    pub job: &'a str,
    /// The streams.
    pub outputs: Vec<&'a str>,
    /// The streams whose producers the user has agreed to shut out.
    pub taken_over: &'a [String],
    /// Who asks.
    pub command: Command,
}

impl OutputClaim<'_> {
    /// Refuses an output that another job writes, or that producers write or are expected to.
    pub async fn check(&self, admin: &Admin, catalog: &Catalog) -> anyhow::Result<()> {
        let Self { job, command, .. } = *self;
        let verb = if matches!(command, Command::JobUpgrade) { "be upgraded" } else { "start" };
        let kind = if matches!(command, Command::SinkCreate(_)) { "sink" } else { "job" };
        for stream in self.outputs.iter().filter_map(|name| catalog.stream(name)) {
            let (name, advice) = (&stream.name, command.other_output());
            if let Some(owner) = stream.owner.and_then(|id| catalog.jobs.get(&id)) {
                let owner = &owner.plan.name;
                if owner != job {
                    let replacing = match command {
                        Command::Sql => {
                            ". To take that job's place, give this one its name, and pass --replace"
                        }
                        _ => "",
                    };
                    bail!(
                        "the {kind} cannot {verb}: stream {name} is written by job {owner}; {advice}{replacing}"
                    );
                }
            } else if !self.taken_over.contains(name)
                && let Some(sign) = sign_of_producers(stream, command, admin, catalog).await?
            {
                bail!(
                    "the {kind} cannot {verb}: {sign}, and producers would be shut out of it until the {kind} is \
                     removed; {advice}. If only this {kind} is to write {name} from now on, {}",
                    command.take_over(name)
                );
            }
        }
        Ok(())
    }

    /// Refuses an output that has the results of a removed job.
    pub fn check_no_old_results(&self, catalog: &Catalog) -> anyhow::Result<()> {
        match (catalog.check_no_old_results(self.outputs.iter().copied()), self.command) {
            (Err(Rejection::WouldReprocess { job, streams }), Command::Sql) => bail!(
                "the job cannot start: the results of the removed job {job} are in {}, and a new job reads its \
                 inputs from their oldest records, so it would write them a second time. Insert into another \
                 table, or save what you need of those streams and delete them. To add to them, duplicates and \
                 all, pass --reprocess",
                streams.join(", ")
            ),
            (outcome, _) => Ok(outcome?),
        }
    }
}

/// Refuses to give more partitions to a compacted stream that has records. Most keys would go to other partitions, where
/// their new rows neither replace nor delete the old ones.
pub(super) async fn check_growth(
    name: &str,
    partitions: u32,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<()> {
    let Some(stream) = catalog.stream(name).filter(|it| it.cleanup.compacts()) else {
        return Ok(());
    };
    let infos = admin.client().survey(&Vec::from_iter(stream.tags())).await?;
    ensure!(
        infos.iter().all(|it| it.last.is_none() && it.live_survivors().is_none()),
        "the job cannot start: it needs {partitions} partitions in the compacted stream {name}, where each key's old row \
         would then stay beside its new one. Give the job the {} that the stream has, write another stream, or delete that one",
        stream.partitions()
    );
    Ok(())
}

/// Says what shows that a stream is for producers, if anything does. A sink is no sign, since most copy a job's output.
async fn sign_of_producers(
    stream: &Stream,
    command: Command,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<Option<String>> {
    let name = &stream.name;
    let partitions = admin.client().survey(&Vec::from_iter(stream.tags())).await?;
    let written = partitions.iter().filter_map(|it| Some((it.last?.stamp, it)));
    if let Some((stamp, partition)) = written.max_by_key(|it| it.0) {
        let is_sink = matches!(command, Command::SinkCreate(_));
        if stream.former_owner.is_none() && !is_sink {
            return Ok(Some(format!("clients have written to stream {name}")));
        }
        // Clients can have written only since its writer was removed, so the newest batch tells.
        let is_from_client = match read_batch(admin, partition.tag, stamp).await? {
            Some(data) => !Batch::parse(&data).is_ok_and(|it| command.knows_writer(it)),
            // Compaction keeps no sign of a writer. If the batch has expired, nobody has written for that long.
            None => partition.live_survivors().is_some(),
        };
        let sign = || format!("clients may have written the newest records of stream {name}");
        return Ok(is_from_client.then(sign));
    }
    let mut users = catalog.users(stream).filter(|_| stream.former_owner.is_none());
    let reader =
        users.find(|(job, access)| *access == Access::Read && job.plan.connector.is_none());
    Ok(reader.map(|(job, _)| format!("stream {name} is an input of job {}", job.plan.name)))
}

/// A partition's batch with this stamp, unless that has been trimmed.
async fn read_batch(admin: &Admin, tag: Tag, stamp: Stamp) -> anyhow::Result<Option<Vec<u8>>> {
    let before = Position { stamp: stamp.previous(), shard: ShardId::MAX };
    let (from, through) = (Start::After(Cursor::after(before)), Some(stamp));
    let mut reader = admin.client().reader(ReadSpec { from, through, ..ReadSpec::new([tag]) });
    loop {
        match reader.next().await {
            Ok(Some(batch)) if batch.slices.is_empty() => {}
            Ok(Some(batch)) => return Ok(Some(batch.slices[0].data.to_vec())),
            Ok(None) | Err(ReadError::Trimmed(_)) => return Ok(None),
            Err(error) => return Err(error.into()),
        }
    }
}
