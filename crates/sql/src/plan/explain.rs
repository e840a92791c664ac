//! A plan in words: what each stage does, and what state it keeps for ever.

use std::time::Duration;

use super::{Calendar, Frame, Node, Operator, OverFunction, Plan, Windows};

impl Plan {
    /// A line for each operator, after those that feed it.
    pub fn explain(&self) -> String {
        let mut lines = Vec::new();
        let stage = self.root.explain(&mut lines);
        let last = match (self.sink.stream.as_str(), self.sink.primary_key.is_empty()) {
            ("", _) => (stage, "print".into()),
            (stream, true) => (stage, format!("append to {stream}")),
            (stream, false) => {
                let shuffles = self.upsert_key().is_none_or(|key| key.parts.is_none());
                (stage + usize::from(shuffles), format!("upsert into {stream}"))
            }
        };
        let lines = lines.into_iter().chain([last]).zip(1..);
        Vec::from_iter(
            lines.map(|((stage, text), number)| format!("{number:>3}. stage {stage}: {text}")),
        )
        .join("\n")
    }

    /// A sentence for each piece of state that has no bound.
    pub fn unbounded_state(&self) -> Vec<String> {
        if self.expires {
            return Vec::new();
        }
        let kept = |node: &Node| match &node.operator {
            Operator::Aggregate(all) if all.iter().any(|it| it.is_distinct) => {
                Some("DISTINCT in an aggregate without a window keeps every value")
            }
            Operator::Aggregate(_) if node.keys > 0 => {
                Some("GROUP BY or DISTINCT without a window keeps every key")
            }
            Operator::Join(_) => Some(
                "a join keeps every row of both sides, unless it is an inner join that bounds their times",
            ),
            Operator::TopN(top) if top.deduplicated_time().is_some() => None,
            Operator::TopN(top) if top.closes.is_none() && node.keys > 0 => {
                Some("ROW_NUMBER without a window keeps rows for every key")
            }
            Operator::Over(over) => match over.frame {
                Frame::Range(Some(_)) => None,
                Frame::Rows(None) | Frame::Range(None)
                    if over.functions.iter().any(
                        |it| matches!(it.1, OverFunction::Aggregate(it) if it.is_distinct),
                    ) =>
                {
                    Some("DISTINCT in an aggregate without a window keeps every value")
                }
                _ => (node.keys > 0).then_some("OVER without a bounded RANGE keeps every key"),
            },
            _ => None,
        };
        let mut all = Vec::from_iter(self.root.all().into_iter().filter_map(kept));
        // A result that changes has its keys from one of those, or from a table that it reads.
        let sink = (!self.root.is_updating()).then_some(&self.sink);
        if self.root.tables().chain(sink).any(|it| !it.primary_key.is_empty()) {
            all.push("a table with a PRIMARY KEY keeps every key");
        }
        all.sort_unstable();
        all.dedup();
        all.into_iter().map(|it| format!("this query's state has no bound: {it}")).collect()
    }
}

impl Node {
    /// Adds its lines, and gives its stage.
    fn explain(&self, lines: &mut Vec<(usize, String)>) -> usize {
        let inputs = Vec::from_iter(self.inputs.iter().map(|it| (it.explain(lines), lines.len())));
        let both = Vec::from_iter(inputs.iter().map(|(_, line)| line.to_string())).join(" and ");
        let time = |ms: i64| humantime::format_duration(Duration::from_millis(ms.unsigned_abs()));
        let windows = |size_ms, slide_ms| {
            format!("windows of {}, one every {}", time(size_ms), time(slide_ms))
        };
        let calendar = |Calendar { size_ms, slide_ms, step_ms, offset_ms, zone }| {
            let parts = [
                Some(windows(size_ms, slide_ms)),
                (step_ms < size_ms).then(|| format!("growing by {}", time(step_ms))),
                (offset_ms > 0).then(|| format!("offset by {}", time(offset_ms))),
                zone.map(|it| format!("in {it:?}")),
            ];
            Vec::from_iter(parts.into_iter().flatten()).join(", ")
        };
        let (shuffles, text) = match &self.operator {
            Operator::Scan(table) if table.primary_key.is_empty() => {
                (false, format!("read {}", table.stream))
            }
            Operator::Scan(table) => {
                (true, format!("keep the latest row of each key of {}", table.stream))
            }
            Operator::Filter(_) => (false, "filter".into()),
            Operator::Project(_) => (false, "compute columns".into()),
            Operator::Union => (false, format!("unite {both}")),
            &Operator::AssignWindows { size_ms, slide_ms } => {
                (false, format!("assign {}", windows(size_ms, slide_ms)))
            }
            &Operator::WindowAggregate(Windows::Fixed { size_ms, slide_ms }, _) => {
                (true, format!("aggregate in {}", windows(size_ms, slide_ms)))
            }
            &Operator::WindowAggregate(Windows::Sessions { gap_ms }, _) => {
                (true, format!("aggregate in sessions with a gap of {}", time(gap_ms)))
            }
            &Operator::AssignCalendar(it) => (false, format!("assign {}", calendar(it))),
            &Operator::WindowAggregate(Windows::Calendar(it), _) => {
                (true, format!("aggregate in {}", calendar(it)))
            }
            Operator::Unnest(_) => (false, "repeat for each item".into()),
            Operator::Over(over) => {
                let order = if over.is_by_arrival { "arrival" } else { "time" };
                (true, format!("compute over each key's earlier rows, by {order}"))
            }
            Operator::Aggregate(_) => (true, "aggregate".into()),
            Operator::IntervalJoin(least, most) => (
                true,
                format!(
                    "join {both}, where the second's time is {least} to {most} ms after the first's"
                ),
            ),
            Operator::Versions(table) => (false, format!("read the versions of {}", table.stream)),
            Operator::Lookup(lookup) => {
                let moment = if lookup.is_by_arrival { "arrival" } else { "time" };
                (true, format!("join {both}, as of the first's {moment}"))
            }
            Operator::Join(_) => (true, format!("join {both}")),
            Operator::TopN(top) if top.closes.is_some() => {
                (true, format!("take the first {} of each key when its window closes", top.limit))
            }
            Operator::TopN(top) if top.deduplicated_time().is_some() => {
                (true, "take the first of each key, and remember the key for the horizon".into())
            }
            Operator::TopN(top) => (true, format!("keep the first {} of each key", top.limit)),
        };
        let stage = inputs.iter().map(|it| it.0).max().unwrap_or(1) + usize::from(shuffles);
        lines.push((stage, text));
        stage
    }
}
