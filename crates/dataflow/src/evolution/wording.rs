//! Saying what an upgrade changes, or why it cannot, in the names that the job's author gave things.

use super::topology::shuffle_in;
use crate::graph::Graph;

/// How the operators that have several states name them after the name that the job gave.
const NAME_PREFIX: &str = "pieces of ";
const NAME_SUFFIXES: [&str; 15] = [
    " directory",
    " waiting events",
    " young expiries",
    " spans",
    " floor",
    " left",
    " right",
    " expiries",
    " panes",
    " ends",
    " periods",
    " backdated",
    " rows of late events",
    " stamps of late events",
    " late events",
];

/// A state's name, and the ever shorter ones from which it may have been made.
pub(super) fn given_names(state: &str) -> impl Iterator<Item = &str> {
    std::iter::successors(Some(state), |longer| {
        let shorter = NAME_SUFFIXES.iter().find_map(|suffix| longer.strip_suffix(suffix));
        shorter.or(longer.strip_prefix(NAME_PREFIX))
    })
}

/// The same lines without repeats, and with each shuffle named by where it leads.
pub(super) fn in_the_jobs_words(lines: Vec<String>, graph: &Graph) -> Vec<String> {
    let mut reworded = Vec::new();
    for mut line in lines {
        if let Some(number) = shuffle_in(&line) {
            let target = target(graph, number);
            line = line.replacen(
                &format!("shuffle {number} "),
                &format!("the shuffle to {target}: "),
                1,
            );
        }
        if !reworded.contains(&line) {
            reworded.push(line);
        }
    }
    reworded
}

/// The first state or output behind a shuffle.
pub(super) fn target(graph: &Graph, number: usize) -> String {
    let shuffle = &graph.shuffles[number];
    let is_in_group = |it: usize| graph.shuffles[it].group == shuffle.group;
    let mut states = graph.stores.iter().filter(|it| it.stage == shuffle.to);
    let state =
        states.find(|it| it.shuffles_before > number && is_in_group(it.shuffles_before - 1));
    let state = state.and_then(|it| given_names(&it.name).last());
    let output = graph.outputs.iter().find(|it| it.shuffle.is_some_and(is_in_group));
    match state.or(output.map(|it| it.stream.as_str())) {
        Some(name) => format!("{name:?}"),
        None => format!("stage {}", shuffle.to),
    }
}

/// Why a fact of the job's shape cannot change in this way, and what to do instead. None if it is the same.
pub(super) fn explain(
    subject: &str,
    was: Option<&String>,
    would_be: Option<&String>,
) -> Option<String> {
    let change = match (was, would_be) {
        _ if was == would_be => return None,
        (Some(was), Some(would_be)) => format!("{subject} was {was} and would be {would_be}"),
        (Some(_), None) => format!("{subject} would be gone"),
        (None, _) => format!("{subject} would be new"),
    };
    let differs_in = |word| was.map(|it| it.contains(word)) != would_be.map(|it| it.contains(word));
    Some(match subject.split(' ').next() {
        Some("window" | "join" | "top") => format!(
            "{change}, but what it holds was cut for the old size; keep it, and add another under a \
             new name"
        ),
        Some("input") => format!("{subject} would gain or lose `ahead()`; keep that as it was"),
        Some("shuffle") if differs_in("Bulk") => format!(
            "{subject} would change places with another; keep the job's calls of key_by in their order"
        ),
        Some("shuffle") if differs_in("Ahead") => {
            format!("{subject} would gain or lose `ahead()`; keep that as it was")
        }
        Some("shuffle") => format!(
            "{subject} what follows would use event time in another way, as with its first timers, \
             window or join, or without its last, and events that are on their way do not suit that. \
             Keep it as it was, and give the new operator a branch and a key_by of its own"
        ),
        Some("returned") => format!(
            "{change}, with those that are on their way; keep a call of Job::reject, and filter out its records"
        ),
        Some("stage") => format!(
            "{subject} would begin or cease to need a single task, to keep events in order for a later \
             shuffle or for timers_on; keep that as it was"
        ),
        _ => format!(
            "{change}; the partitioner, and the streams and processes that rely on partitioned_by, must \
             stay as they are"
        ),
    })
}
