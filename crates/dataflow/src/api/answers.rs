//! Letting a process answer questions about one key.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Poll;

use tagline_state::Key;
use tagline_state::encoding::spell;

use super::process::{Process, Running, State};
use crate::graph::Graph;
use crate::graph::answerer::{Answerer, KeyOwner};
use crate::watermark::Watermark;

impl<K: Key> State<K> {
    /// Has nodes serve `GET /api/jobs/JOB/NAME/KEY` with the process's [answer](Process::answer) for that key.
    ///
    /// Its events must have been shuffled by their keys, or [checked](super::Keyed::partitioned_by), so that a key's task is
    /// known. The name is no part of the job's shape.
    pub fn answers(&mut self, name: &str) {
        self.answers_as = Some(name.into());
    }
}

/// Lists a process of this stage, whose events have this clock.
pub(super) fn add<P: Process>(
    graph: &mut Graph,
    (name, stage, clock): (String, usize, &Watermark),
    running: Rc<RefCell<Running<P>>>,
) {
    let forward = graph.forward_before(clock).filter(|_| stage == 0);
    let owner = match forward {
        Some(forward) => KeyOwner::Partition(forward.partitioner, forward.inlet),
        None => KeyOwner::ByShuffle,
    };
    let spell = Box::new(|text: &str| {
        let mut spelled = Vec::new();
        spell(&mut spelled, &parse::<P::Key>(text)?);
        Ok(spelled)
    });
    let answer = Box::new(move |text: &str| match parse(text) {
        Ok(key) => running.borrow_mut().answer(&key),
        Err(_) => Poll::Pending,
    });
    graph.answerers.push(Answerer { name, stage, owner, spell, answer });
}

/// A string or a unit variant is written as it is, and anything else as JSON.
fn parse<K: Key>(text: &str) -> Result<K, String> {
    serde_json::from_value(text.into())
        .or_else(|error| serde_json::from_str(text).map_err(|_| error))
        .map_err(|error| format!("that is not one of the job's keys: {error}"))
}
