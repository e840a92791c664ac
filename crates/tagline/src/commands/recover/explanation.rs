//! A recovery plan in words, and as JSON. Both name everything that the plan may lose.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use tagline_log::recovery::{Obstacle, Plan, Recovery, ShardPlan, UnplannedShard};
use tagline_log::{NodeId, ShardId, SliceRange, Tag};

use super::Findings;
use crate::output::{list, time};

pub(super) fn as_text(findings: &Findings) -> String {
    let Findings { plan, silent, past, .. } = findings;
    let mut paragraphs = Vec::new();
    if !past.is_empty() {
        paragraphs.push(Vec::from_iter(past.iter().map(past_recovery)).join("\n"));
    }
    if !silent.is_empty() {
        paragraphs.push(format!("Nodes that do not answer: {}.", list(silent)));
    }
    paragraphs.extend(plan.shards.iter().map(|shard| stopped_shard(shard, findings)));
    paragraphs.extend(plan.unplanned.iter().map(|shard| unplanned_shard(shard, plan)));
    for (shard, ranges) in &plan.lost_slices {
        let ranges =
            Vec::from_iter(ranges.iter().map(|it| format!("  {}", lost_range(it, findings))));
        let cause = match plan.shards.iter().any(|it| it.shard == *shard) {
            true => {
                "its only survivor with a log had yet to copy these records. Any that no surviving disk has"
            }
            false => "damage has taken these records from every replica. They",
        };
        paragraphs.push(format!(
            "Shard {shard}: {cause} will be LOST, and \
             consumers will pass over them.\n{}",
            ranges.join("\n")
        ));
    }
    if !plan.shards.is_empty() {
        paragraphs.push(consequences(plan));
    }
    if !plan.is_empty() {
        paragraphs.push(format!("This is plan {}.", plan.id()));
    } else if plan.unplanned.is_empty() {
        paragraphs.push("No shard needs to be recovered.".into());
    }
    paragraphs.join("\n\n")
}

fn stopped_shard(plan: &ShardPlan, findings: &Findings) -> String {
    let ShardPlan { shard, source, .. } = plan;
    let contents = match streams_on(*shard, findings) {
        _ if *shard == ShardId::CONTROL => {
            " It holds the catalog of streams, jobs and users.".into()
        }
        streams if streams.is_empty() => String::new(),
        streams => format!(" It holds partitions of {}.", list(streams)),
    };
    let best = match source.end.index {
        0 => "none, since every replica that answers is empty".into(),
        index => format!(
            "node {}, on disk {}, up to entry {index} of term {}, last written at about {}",
            source.node,
            source.disk,
            source.end.term,
            time(plan.end_ms as i64)
        ),
    };
    let mut losses = Vec::new();
    match source.end.index {
        _ if !plan.may_lose_tail => {}
        0 => losses.push("EVERY RECORD of this shard".into()),
        index => {
            losses.push(format!("EVERY ACKNOWLEDGED RECORD that is not among its {index} entries"))
        }
    }
    if !plan.undecodable.is_empty() {
        losses.push(format!(
            "THE RECORDS of entry {}, which cannot be decoded, and perhaps the later records of their producers",
            list(&plan.undecodable)
        ));
    }
    if plan.is_damaged {
        losses.push(format!(
            "OLDER RECORDS that node {} has lost to damage, or has yet to copy",
            source.node
        ));
    }
    let partitions = lost_survivors(*shard, findings);
    if !partitions.is_empty() {
        losses.push(format!(
            "THE COMPACTED RECORDS, however old, that these partitions had before they moved here: {}",
            partitions.join(" and ")
        ));
    }
    if losses.is_empty() {
        losses.push("nothing, unless one of the new voters runs on an old copy of its disk".into());
    }
    format!(
        "Shard {shard} has stopped.{contents}\n  best log:    {best}\n  new voters:  {}\n  may be lost: {}",
        list(voters(plan)),
        losses.join("; and ")
    )
}

fn unplanned_shard(
    UnplannedShard { shard, obstacle, silent }: &UnplannedShard,
    plan: &Plan,
) -> String {
    let trouble = match obstacle {
        Obstacle::NoReplica => {
            "has stopped, and no replica answers that it could go on from. Start one of its nodes, on \
             an empty folder if its disk is lost or its replica has halted"
        }
        Obstacle::Disagreement => {
            "has stopped, and its replicas are of different histories, or disagree about where it is. \
             See `tagline status`, and stop the nodes whose disks you want to give up"
        }
        Obstacle::SilentMajority => {
            "runs on nodes that this command cannot reach, but other nodes can"
        }
        Obstacle::Damage => {
            "runs, but every replica that answers is damaged. Bring the others back"
        }
    };
    let banned = plan.lost_nodes();
    let at_stake = match Vec::from_iter(silent.iter().filter(|node| banned.contains(node))) {
        nodes if nodes.is_empty() => String::new(),
        nodes => format!(
            "\n  may be lost: THE RECORDS that only node {} has, since this plan bans its disk",
            list(nodes)
        ),
    };
    format!("Shard {shard} is not helped by this plan. It {trouble}.{at_stake}")
}

fn consequences(plan: &Plan) -> String {
    let mut text = "If this plan is carried out:".to_owned();
    if !plan.lost_nodes().is_empty() {
        text += &format!(
            "\n- These nodes' disks are banned: {}. The nodes can return only on empty folders.\n\
             - If such a node is still running, it halts at its first contact with the recovered \
             cluster. Whatever it acknowledges before then is lost too, so make sure that it is off, \
             and empty its folder before it starts again.",
            list(plan.lost_nodes())
        );
    }
    text += "\n- The offsets of the partitions on these shards jump ahead, so that no consumer skips a \
             new record.\n- A job that has read a record which is lost stops, and says so.";
    if plan.shards.iter().any(|shard| shard.may_lose_tail) {
        text += "\n- A best log may end in records that were never acknowledged. They are kept, but a \
                 consumer that has read lost records at their offsets does not see them.\n- A move of a \
                 partition or a task to or from such a shard stands, even if its best log ends before that.";
    }
    text
}

fn lost_survivors(shard: ShardId, findings: &Findings) -> Vec<String> {
    let here = findings.lost_survivors.iter().filter(|it| it.0 == shard);
    here.map(|&(_, tag)| partition_name(tag, findings)).collect()
}

fn partition_name(tag: Tag, findings: &Findings) -> String {
    let stream = findings.catalog.as_ref().and_then(|it| it.stream_in(tag.space()));
    let place = stream.and_then(|it| Some((it, it.tags().position(|it| it == tag)?)));
    place.map_or(tag.to_string(), |(it, nth)| format!("{}, partition {nth}", it.name))
}

fn lost_range(range: &SliceRange, findings: &Findings) -> String {
    let name = partition_name(range.tag, findings);
    let [from, to] = [range.after, range.through].map(|stamp| time((stamp.0 / 1_000_000) as i64));
    format!("{name}: those written between {from} and {to}")
}

fn past_recovery(recovery: &Recovery) -> String {
    let Recovery { shard, plan, source, .. } = recovery;
    format!(
        "At {}, plan {plan} recovered shard {shard} from entry {} of node {}{}.",
        time(recovery.at_ms as i64),
        source.end.index,
        source.node,
        if recovery.accepts_loss { ", and gave up what came after it" } else { "" }
    )
}

/// What to say once the plan has been carried out.
pub(super) fn next_steps(plan: &Plan) -> String {
    let done = format!("plan {} has been carried out", plan.id());
    match plan.lost_nodes() {
        lost if lost.is_empty() => done,
        lost => format!(
            "{done}. The shards have fewer copies until node {} is started on an empty folder, or a \
             new node has taken its place",
            list(lost)
        ),
    }
}

pub(super) fn as_json(findings: &Findings) -> Value {
    let Findings { plan, silent, past, .. } = findings;
    let shard = |it: &ShardPlan| {
        json!({
            "id": it.shard,
            "streams": streams_on(it.shard, findings),
            "best_log": {
                "node": it.source.node,
                "disk": it.source.disk.to_string(),
                "term": it.source.end.term,
                "index": it.source.end.index,
            },
            "voters": voters(it),
            "may_lose_records": it.may_lose_records(),
            "may_lose_compacted": lost_survivors(it.shard, findings),
        })
    };
    let recovery = |it: &Recovery| {
        json!({
            "plan": it.plan.to_string(),
            "shard": it.shard,
            "at_ms": it.at_ms,
            "kept_index": it.source.end.index,
            "banned_nodes": Vec::from_iter(it.lost.iter().map(|&(node, _)| node)),
            "accepted_loss": it.accepts_loss,
        })
    };
    json!({
        "plan": (!plan.is_empty()).then(|| plan.id().to_string()),
        "may_lose_records": plan.may_lose_records(),
        "silent_nodes": silent,
        "banned_nodes": plan.lost_nodes(),
        "shards": Vec::from_iter(plan.shards.iter().map(shard)),
        "unplanned_shards": Vec::from_iter(plan.unplanned.iter().map(|it| it.shard)),
        "past": Vec::from_iter(past.iter().map(recovery)),
        "explanation": as_text(findings),
    })
}

fn voters(plan: &ShardPlan) -> BTreeSet<NodeId> {
    plan.holds().map(|(node, _)| node).collect()
}

fn streams_on(shard: ShardId, findings: &Findings) -> Vec<&str> {
    let Some(catalog) = &findings.catalog else { return Vec::new() };
    let streams = catalog.streams.values();
    let here = streams.filter(|it| it.tags().any(|tag| catalog.has_been_on(tag, shard)));
    here.map(|stream| stream.name.as_str()).collect()
}
