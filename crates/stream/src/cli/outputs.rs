//! Whether a job may become the writer of its outputs.
//!
//! A job is the only writer of its outputs until it is removed, so a mistaken name would shut a stream's producers out.

use anyhow::bail;
use tagline_metadata::{Access, Admin, Catalog, Rejection, Stream};

/// The command that asks, whose options a refusal may advise.
#[derive(Clone, Copy, Debug, Default)]
pub(super) enum Command {
    #[default]
    JobStart,
    JobUpgrade,
    Sql,
}

impl Command {
    fn other_output(self) -> &'static str {
        match self {
            Self::JobStart => "give this job outputs of its own with --output-suffix or --output",
            Self::JobUpgrade => "give that output another name",
            Self::Sql => {
                "insert into another table, or SET 'pipeline.name' if that stream is for rejects"
            }
        }
    }

    fn take_over(self, stream: &str) -> String {
        match self {
            Self::JobStart | Self::JobUpgrade => format!("pass --take-over {stream}"),
            Self::Sql => format!("SET 'take-over' = '{stream}'"),
        }
    }
}

/// A job's request to write some streams.
pub(super) struct OutputClaim<'a> {
    pub job: &'a str,
    pub outputs: Vec<&'a str>,
    /// The streams whose producers the user has agreed to shut out.
    pub taken_over: &'a [String],
    pub command: Command,
}

impl OutputClaim<'_> {
    /// Refuses an output that another job writes, or that producers write or are expected to.
    pub async fn check(&self, admin: &Admin, catalog: &Catalog) -> anyhow::Result<()> {
        let Self { job, command, .. } = *self;
        let verb = if matches!(command, Command::JobUpgrade) { "be upgraded" } else { "start" };
        for stream in self.outputs.iter().filter_map(|name| catalog.stream(name)) {
            let (name, advice) = (&stream.name, command.other_output());
            if let Some(owner) = stream.owner.and_then(|id| catalog.jobs.get(&id)) {
                let owner = &owner.plan.name;
                if owner != job {
                    bail!(
                        "the job cannot {verb}: stream {name} is written by job {owner}; {advice}"
                    );
                }
            } else if stream.former_owner.is_none()
                && !self.taken_over.contains(name)
                && let Some(sign) = sign_of_producers(stream, admin, catalog).await?
            {
                bail!(
                    "the job cannot {verb}: {sign}, and producers would be shut out of it until the job is \
                     removed; {advice}. If only this job is to write {name} from now on, {}",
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
                 table, or save what you need of those streams and delete them",
                streams.join(", ")
            ),
            (outcome, _) => Ok(outcome?),
        }
    }
}

/// Says what shows that a stream is for producers, if anything does. A sink is no sign, since most copy a job's output.
async fn sign_of_producers(
    stream: &Stream,
    admin: &Admin,
    catalog: &Catalog,
) -> anyhow::Result<Option<String>> {
    let name = &stream.name;
    let partitions = admin.client().survey(&Vec::from_iter(stream.tags())).await?;
    if partitions.iter().any(|it| it.last.is_some()) {
        return Ok(Some(format!("clients have written to stream {name}")));
    }
    let mut users = catalog.users(stream);
    let reader =
        users.find(|(job, access)| *access == Access::Read && job.plan.connector.is_none());
    Ok(reader.map(|(job, _)| format!("stream {name} is an input of job {}", job.plan.name)))
}
