//! `tagline log`: the raw tagged log, with tags that have names.

mod explain;

use std::collections::BTreeMap;
use std::io::{self, Write};

use anyhow::{Context, bail, ensure};
use futures::future::try_join_all;
use tagline_log::{
    Cursor, Order, Position, ReadSpec, Record, ShardId, Slice, Start, Tag, WriterId, WriterSpec,
};
use tagline_metadata::{Admin, Catalog, Edit};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::mpsc;

use crate::output::{self, line};

/// How many appends may be waiting for their position.
const PIPELINE: usize = 4096;

pub type Args = super::arguments::OnClusterWithJson<Action>;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Append records, each to all of the tags at once, and print their positions
    Append(Append),
    /// Print the slices of some tags, in the log's one order
    Read(Read),
    /// Print a tag's last slice
    Last { tag: String },
    /// Drop a tag's slices up to a position
    Trim {
        tag: String,
        #[arg(long, value_name = "POSITION")]
        through: Position,
    },
    /// List the tags' names
    Tags,
    /// Show the marker that committed a job's output, and the input that it covered
    Explain(explain::Args),
}

#[derive(clap::Args)]
pub struct Append {
    /// A tag, created if it is new. Repeat it, or give several with commas between
    #[arg(long = "tag", short, required = true, value_delimiter = ',', value_name = "NAME")]
    tags: Vec<String>,
    /// The shard that stores the records [default: the first tag's]
    #[arg(long)]
    shard: Option<u16>,
    /// The records [default: the lines of standard input]
    records: Vec<String>,
}

#[derive(clap::Args)]
pub struct Read {
    /// A tag. Repeat it, or give several with commas between
    #[arg(long = "tag", short, required = true, value_delimiter = ',', value_name = "NAME")]
    tags: Vec<String>,
    /// Start at this position [default: the oldest slice that is kept]
    #[arg(long, value_name = "POSITION")]
    from: Option<Position>,
    /// Keep waiting for more
    #[arg(long, short)]
    follow: bool,
    /// Take each shard's slices as they come, without waiting to order them among shards
    #[arg(long)]
    ahead: bool,
    /// Stop after so many slices
    #[arg(long, value_name = "N")]
    limit: Option<usize>,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    let admin = args.cluster.connect().await?;
    let has_names = |catalog: &Catalog| match &args.action {
        Action::Append(_) | Action::Tags => true,
        Action::Read(it) => it.tags.iter().all(|tag| catalog.tags.contains_key(tag)),
        Action::Last { tag } | Action::Trim { tag, .. } => catalog.tags.contains_key(tag),
        Action::Explain(it) => {
            catalog.stream(&it.stream).is_some_and(|stream| it.partition < stream.partitions())
        }
    };
    let catalog = super::catalog::to_show(&admin, has_names).await?;
    match args.action {
        Action::Append(it) => append(&admin, catalog, it).await,
        Action::Read(it) => output::until_closed(read(&admin, catalog, it, args.json).await),
        Action::Last { tag } => {
            let last = admin.client().last(known(&catalog, &tag)?).await?;
            let printed = last.iter().try_for_each(|slice| print(&tag, slice, args.json));
            output::until_closed(printed.map_err(Into::into))
        }
        Action::Trim { tag, through } => {
            let (tag, cursor) = (known(&catalog, &tag)?, Cursor::after(through));
            for shard in admin.client().shards_of(tag).await? {
                let trim = tagline_log::Command::Trim(vec![(tag, cursor.on(shard))]);
                admin.client().call(shard, trim).await?;
            }
            Ok(())
        }
        Action::Explain(it) => explain::run(&admin, &catalog, it, args.json).await,
        Action::Tags if args.json => Ok(output::json(&Vec::from_iter(catalog.tags.keys()))?),
        Action::Tags => Ok(catalog.tags.keys().try_for_each(line)?),
    }
}

fn known(catalog: &Catalog, name: &str) -> anyhow::Result<Tag> {
    catalog.tags.get(name).copied().with_context(|| format!("there is no tag named {name}"))
}

/// The catalog, once all of `names` are in it.
async fn naming(admin: &Admin, catalog: Catalog, names: &[String]) -> anyhow::Result<Catalog> {
    if names.iter().all(|name| catalog.tags.contains_key(name)) {
        return Ok(catalog);
    }
    let version = admin.edit(Edit::NameTags(names.to_vec())).await?;
    Ok(admin.catalog_with(version).await?)
}

async fn append(admin: &Admin, catalog: Catalog, args: Append) -> anyhow::Result<()> {
    let catalog = naming(admin, catalog, &args.tags).await?;
    let tags: Vec<_> = args.tags.iter().map(|it| known(&catalog, it)).collect::<Result<_, _>>()?;
    let home = args.shard.map_or(tags[0].anchor(), ShardId);
    ensure!(catalog.data_shards().contains(&home), "shard {home} is not a data shard");
    // With the top bit set, the name cannot be a task's.
    let id = WriterId(rand::random::<u64>() | 1 << 63);
    let writer = admin.client().writer(WriterSpec { id, home, claim: 0, reserved: false }).await?;

    let (pending, mut fates) = mpsc::channel(PIPELINE);
    let sending = async move {
        let send = async |data: Vec<u8>| {
            let record = tags.iter().fold(Record::new(), |it, &tag| it.with(tag, data.clone()));
            anyhow::Ok(pending.send(writer.append(record).await?).await.is_ok())
        };
        if args.records.is_empty() {
            let mut lines = BufReader::new(tokio::io::stdin()).split(b'\n');
            while let Some(mut data) = lines.next_segment().await? {
                data.pop_if(|last| *last == b'\r');
                if !send(data).await? {
                    break;
                }
            }
        }
        for record in args.records {
            send(record.into_bytes()).await?;
        }
        // Dropping the writer would abandon what is still unsaved.
        anyhow::Ok(writer)
    };
    let printing = async {
        while let Some(fate) = fates.recv().await {
            // Elsewhere a reader that goes away is no error, but here records may be left unsent.
            if let Err(error) = writeln!(io::stdout(), "{}", fate.await?) {
                bail!("cannot print a position ({error}); later records may not have been saved");
            }
        }
        Ok(())
    };
    tokio::try_join!(sending, printing).map(drop)
}

async fn read(admin: &Admin, mut catalog: Catalog, args: Read, json: bool) -> anyhow::Result<()> {
    if args.follow {
        catalog = naming(admin, catalog, &args.tags).await?;
    }
    let names = args.tags.iter().map(|name| Ok((known(&catalog, name)?, name)));
    let names: BTreeMap<_, _> = names.collect::<anyhow::Result<_>>()?;
    let mut spec = ReadSpec::new(names.keys().copied());
    if args.ahead {
        spec.order = Order::Ahead;
    }
    if let Some(from) = args.from {
        let before = match from.shard.0.checked_sub(1) {
            Some(shard) => Position { shard: ShardId(shard), ..from },
            None => Position { stamp: from.stamp.previous(), shard: ShardId::MAX },
        };
        spec.from = Start::After(Cursor::after(before));
    }
    if !args.follow {
        let lasts = try_join_all(names.keys().map(|&tag| admin.client().last_stamp(tag))).await?;
        spec.through = lasts.into_iter().max();
    }
    let mut reader = admin.client().reader(spec);
    let mut left = args.limit.unwrap_or(usize::MAX);
    while left > 0
        && let Some(batch) = reader.next().await?
    {
        for slice in batch.slices.iter().take(left) {
            print(names[&slice.tag], slice, json)?;
            left -= 1;
        }
    }
    Ok(())
}

fn print(tag: &str, slice: &Slice, json: bool) -> io::Result<()> {
    let (position, mut out) = (slice.position().to_string(), io::stdout().lock());
    if !json {
        return out
            .write_all(&[format!("{position}\t{tag}\t").as_bytes(), &slice.data, b"\n"].concat());
    }
    let (logged_ms, data) = (slice.mark.logged_ms, output::bytes(&slice.data));
    let row = serde_json::json!({ "position": position, "tag": tag, "logged_ms": logged_ms, "data": data });
    writeln!(out, "{row}")
}
