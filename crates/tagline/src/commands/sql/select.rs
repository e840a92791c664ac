//! A bare `SELECT`: feeds it its streams, and prints its rows.

use std::collections::BTreeMap;
use std::io::{self, BufWriter, Write};
use std::pin::pin;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures::stream::{FuturesUnordered, StreamExt};
use tagline_batch::{Batch, Unpacker};
use tagline_dataflow::SCHEMA_PARAM;
use tagline_dataflow::task::ANNOUNCEMENT_FORMAT;
use tagline_log::{Client, ReadSpec, SliceMeta, Tag, TagInfo};
use tagline_metadata::{Admin, Catalog, Stream};
use tagline_monitor::print_to_stderr;
use tagline_sql::{LocalRun, Select};

use super::schema_supply::SchemaSupply;
use crate::commands::stream::read::{last_stamp, next_addition, read_compacted};
use crate::output::line;

/// How often time passes for a query whose streams get no records.
const QUIET_PERIOD: Duration = Duration::from_secs(1);
/// A survey that takes longer may have waited for the end of an outage.
const SLOWEST_SURVEY: Duration = Duration::from_millis(900);

/// The streams that it reads, which must all exist.
pub(super) fn streams_of(select: &Select, catalog: &Catalog) -> anyhow::Result<Vec<Stream>> {
    let find = |name| catalog.stream(name).with_context(|| format!("there is no stream {name}"));
    select.streams().into_iter().map(|name| Ok(Stream::clone(find(name)?))).collect()
}

pub(super) async fn run(admin: &Admin, select: &Select, json: bool) -> anyhow::Result<()> {
    let has_streams = |catalog: &Catalog| streams_of(select, catalog).is_ok();
    let (client, catalog) =
        (admin.client(), crate::commands::catalog::to_show(admin, has_streams).await?);
    let streams = streams_of(select, &catalog)?;
    let mut spec = ReadSpec::new(streams.iter().flat_map(|it| it.tags()));
    let mut wanted = BTreeMap::new();
    for (name, startup) in select.startups() {
        let starts = super::startup::resolve(&name, &startup, client, &catalog).await?;
        wanted.extend(
            streams.iter().filter(|it| it.name == name).flat_map(|it| it.tags()).zip(starts.0),
        );
    }
    spec.tag_starts.extend(wanted.iter().map(|(&tag, it)| (tag, it.unread_through)));
    let infos = client.survey(&spec.tags).await?;
    refuse_losses(&streams, &infos)?;
    let start = infos.iter().map(last_stamp).max();
    spec.through = start.filter(|_| select.is_batch);
    // A slice stays whole when only its first records are deleted.
    let first = |it: &TagInfo| it.expired_below.max(wanted.get(&it.tag).map_or(0, |it| it.offset));
    let starts = BTreeMap::from_iter(infos.iter().map(|it| (it.tag, first(it))));

    let written = streams.iter().filter(|it| it.was_ever_an_output());
    if !select.is_batch && catalog.format() >= ANNOUNCEMENT_FORMAT {
        spec.tags.extend(written.map(Stream::announcements));
    }

    let bare_type = |it: &Stream| {
        Some((format!("{SCHEMA_PARAM}{}", it.name), it.bare_type.as_ref()?.to_string()))
    };
    let partitions = Vec::from_iter(streams.iter().map(|it| (it.name.as_str(), it.partitions())));
    let mut run = select.start_with(&partitions, streams.iter().filter_map(bare_type).collect())?;
    let mut schemas = SchemaSupply::new(admin, &streams);
    if !json {
        line(
            Vec::from_iter(
                select.retracts().then_some("change").into_iter().chain(select.columns()),
            )
            .join("\t"),
        )?;
    }
    let (mut reader, mut unpacker) = (read_compacted(client, spec, None), Unpacker::new());
    let mut additions = FuturesUnordered::from_iter(
        streams.iter().map(|it| next_addition(admin, (catalog.version, Stream::clone(it)))),
    );
    let (tags, mut last) = (Vec::from_iter(starts.keys().copied()), None::<(SliceMeta, Instant)>);
    let mut surveys = pin!(surveys(client, &tags));
    run.note_uptime(Duration::ZERO);
    while !run.is_at_limit() {
        let mut next = pin!(reader.next());
        let slices = loop {
            let (uptime, ends) = tokio::select! {
                slices = &mut next => break slices.transpose()?,
                Some(added) = additions.next() => {
                    added?;
                    bail!("a stream has gained partitions; run the query again");
                }
                Some(survey) = surveys.next(), if !select.is_batch => survey,
            };
            refuse_losses(&streams, ends.as_deref().unwrap_or_default())?;
            run.note_uptime(uptime);
            let Some((mark, read_at)) = last else { continue };
            // The log's clock has come about this far, whatever the time of day is here.
            let now = mark.logged_ms as i64 + read_at.elapsed().as_millis() as i64;
            if ends.is_some_and(|ends| ends.iter().all(|it| last_stamp(it) <= mark.stamp)) {
                run.pass_time(now);
                print(&mut run, select, json)?;
            }
            if run.is_at_limit() {
                return Ok(());
            }
        };
        let Some(slices) = slices else {
            // The read may have waited at a lost record until that was given up.
            refuse_losses(&streams, &client.survey(&tags).await?)?;
            run.end();
            return print(&mut run, select, json);
        };
        last = slices.last().map(|it| (it.mark, Instant::now())).or(last);
        schemas.forget_absences();
        for slice in &slices {
            let stream = streams
                .iter()
                .find(|it| it.space == slice.tag.space())
                .expect("its tag was asked for");
            let logged = slice.mark.logged_ms as i64;
            if slice.tag.is_announcements() {
                run.feed_announcement(&stream.name, logged, &slice.data);
                continue;
            }
            let batch = Batch::parse(&slice.data)?;
            let mut records = unpacker.records(batch)?.collect::<Result<Vec<_>, _>>()?;
            records.retain(|it| slice.mark.offset + u64::from(it.index) >= starts[&slice.tag]);
            let place = (stream.name.as_str(), slice.tag.index());
            schemas.supply(&mut run, stream, &records).await?;
            run.feed_records(place, logged, batch, &records);
            if Some(slice.mark.stamp) >= start {
                run.catch_up();
            }
        }
        print(&mut run, select, json)?;
    }
    Ok(())
}

/// A read passes over records that an operator has given up, which would make the answer wrong.
fn refuse_losses(streams: &[Stream], infos: &[TagInfo]) -> anyhow::Result<()> {
    let Some(info) = infos.iter().find(|it| it.first_lost.is_some()) else { return Ok(()) };
    let stream = streams.iter().find(|it| it.space == info.tag.space());
    bail!(
        "records of partition {} of stream {} were lost and given up, so the answer would be \
         incomplete. `tagline stream read` shows those that are left",
        info.tag.index(),
        stream.expect("its tag was asked for").name
    )
}

/// Surveys the tags again and again. Each item has the time for which the log has been up since the last, and the tags' ends.
/// A survey that fails or is slow shows neither.
fn surveys(
    client: &Client,
    tags: &[Tag],
) -> impl futures::Stream<Item = (Duration, Option<Vec<TagInfo>>)> {
    futures::stream::repeat(()).then(move |()| async move {
        let started = Instant::now();
        tokio::time::sleep(QUIET_PERIOD).await;
        let (ends, elapsed) = (client.survey(tags).await.ok(), started.elapsed());
        let ends = ends.filter(|_| elapsed < QUIET_PERIOD + SLOWEST_SURVEY);
        (if ends.is_some() { elapsed } else { Duration::ZERO }, ends)
    })
}

fn print(run: &mut LocalRun<'_>, select: &Select, json: bool) -> anyhow::Result<()> {
    let (mut out, retracts) = (BufWriter::new(io::stdout().lock()), select.retracts());
    for row in run.take_rows() {
        let sign = retracts.then_some(if row.is_retraction { "-" } else { "+" });
        match (json, sign) {
            (true, Some(sign)) => writeln!(out, r#"{{"change":"{sign}","row":{}}}"#, row.json)?,
            (true, None) => writeln!(out, "{}", row.json)?,
            (false, _) => {
                let cells = sign.into_iter().chain(row.values.iter().map(String::as_str));
                writeln!(out, "{}", Vec::from_iter(cells.map(escape)).join("\t"))?;
            }
        }
    }
    run.take_rejects().iter().for_each(|it| print_to_stderr(format_args!("rejected: {it}")));
    Ok(out.flush()?)
}

/// Keeps a value in its cell, and from commanding the terminal.
fn escape(value: &str) -> String {
    let mut escaped = String::with_capacity(value.len());
    for next in value.chars() {
        if next.is_control() || next == '\\' {
            escaped.extend(next.escape_default())
        } else {
            escaped.push(next)
        }
    }
    escaped
}
