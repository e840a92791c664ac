//! Where a job's definition starts: its parameters and its sources.

use std::cell::RefCell;
use std::fmt::Display;
use std::rc::Rc;
use std::str::FromStr;
use std::time::Duration;

use super::rejects::{RejectStreams, RejectedRecord};
use super::sink::align_sinks;
use super::source::Source;
use super::stream::Stream;
use crate::error::PlanError;
use crate::graph::Params;
use crate::graph::idleness::{Idleness, Quiet};
use crate::graph::input_meter::InputMeter;
use crate::graph::keeping::Keeping;
use crate::graph::{Downstream, Graph};
use crate::initial_values::InitialGaps;
use crate::watermark::{Watermark, millis};

const DEFAULT_HORIZON: Duration = Duration::from_secs(24 * 3600);

/// A job while it is being defined.
///
/// Every job has the parameter `marker-interval`. If it is set, tasks commit at that interval
/// instead of as soon as they have output, which trades latency for fewer, larger markers.
/// It also has `history`: how long its markers are kept beyond need, for
/// [`inspect`](crate::inspect). Both are [adjustable](Job::adjustable).
pub struct Job {
    pub(super) graph: Rc<RefCell<Graph>>,
    pub(super) rejects: Downstream<RejectedRecord>,
    pub(super) reject_streams: RejectStreams,
    params: Params,
    /// The parameters that were asked for, with their values.
    known: Vec<(String, String)>,
    adjustable: Vec<String>,
    /// The parameters that are to be stored otherwise than they were given.
    pub(super) respelled: Params,
    horizon: Option<Duration>,
    error: Option<PlanError>,
}

impl Job {
    /// Runs a job's function.
    pub(super) fn define(define: &dyn Fn(&mut Self), params: &Params) -> Self {
        let mut job = Self {
            graph: Rc::default(),
            rejects: Downstream::new(),
            reject_streams: RejectStreams::default(),
            params: params.clone(),
            known: Vec::new(),
            adjustable: vec!["marker-interval".into(), "history".into(), "accept-losses".into()],
            respelled: Params::new(),
            horizon: None,
            error: None,
        };
        job.graph.borrow_mut().initial_gaps = InitialGaps::new(params);
        define(&mut job);
        job.known.append(&mut job.graph.borrow_mut().initial_gaps.used);
        job.apply_horizon();
        job.apply_replay();
        job.apply_output_schemas();
        job.connect_rejects();
        align_sinks(&job.graph);
        let interval = job.duration("marker-interval", Duration::ZERO);
        job.graph.borrow_mut().marker_interval = Some(interval).filter(|it| !it.is_zero());
        job.graph.borrow_mut().history = job.duration("history", Duration::ZERO);
        for text in job.param("accept-losses", String::new()).split_terminator(',') {
            let loss = || {
                let [stream, partition, end] = Vec::from_iter(text.split(':'))[..] else {
                    return None;
                };
                Some((stream.into(), partition.parse().ok()?, end.parse().ok()?))
            };
            let mut graph = job.graph.borrow_mut();
            match loss() {
                Some(loss) => graph.accepted_losses.push(loss),
                None => {
                    graph.refusal = Some(
                        "accept-losses takes STREAM:PARTITION:OFFSET, as the task's error gives it"
                            .into(),
                    )
                }
            }
        }
        job
    }

    fn apply_horizon(&self) {
        let graph = self.graph.borrow();
        let default = millis(DEFAULT_HORIZON).max(graph.grace.get());
        graph.horizon.set(self.horizon.map_or(default, millis));
    }

    pub(super) fn knows(&self, parameter: &str) -> bool {
        self.known.iter().any(|(name, _)| name == parameter)
    }

    pub(super) fn into_graph(mut self) -> Result<Graph, PlanError> {
        if let Some(name) = self.params.keys().find(|name| !self.knows(name)).cloned() {
            let known = self.known.into_iter().map(|(name, _)| name).collect();
            return Err(PlanError::UnknownParameter { name, known });
        }
        self.known.retain(|(name, _)| !self.adjustable.contains(name));
        let mut graph = self.graph.take();
        graph.refusal.take().map_or(Ok(()), |reason| Err(PlanError::Unfit(reason)))?;
        graph.check_partitioners()?;
        graph.choose_serial_shuffles();
        graph.complete_groups();
        if graph.mark_partly_followed_groups() {
            graph.choose_serial_shuffles();
            graph.complete_groups();
        }
        graph.separate_carriers();
        graph.choose_row_stamps();
        graph.order_sources();
        graph.check_position_timers()?;
        graph.last_announcing_stage = graph.last_stage_announcing_age();
        graph.adjustable = self.adjustable;
        graph.fixed = self.known.into_iter().collect();
        self.error.map_or(Ok(graph), Err)
    }

    /// How it spells the value that it has read for a parameter.
    pub(super) fn value_of(&self, name: &str) -> Option<&str> {
        self.known.iter().find(|it| it.0 == name).map(|it| it.1.as_str())
    }

    /// The value of `--param name=...`. If it does not parse, the job is refused.
    ///
    /// It is fixed for as long as the job keeps its state, unless it is [`Job::adjustable`].
    pub fn param<T: FromStr<Err: Display> + Display>(&mut self, name: &str, default: T) -> T {
        let value = match self.params.get(name).map(|text| (text, text.parse::<T>())) {
            None => default,
            Some((_, Ok(value))) => value,
            Some((text, Err(error))) => {
                let (name, value, reason) = (name.into(), text.clone(), error.to_string());
                self.error.get_or_insert(PlanError::BadParameter { name, value, reason });
                default
            }
        };
        self.known.push((name.into(), value.to_string()));
        value
    }

    /// A parameter that the job has only if it is given, so that it changes no other job's fingerprint.
    /// If it does not parse, the job is refused, and is meanwhile built with `if_bad`.
    pub fn param_if_given<T>(&mut self, name: &str, if_bad: T) -> Option<T>
    where
        T: FromStr<Err: Display> + Display,
    {
        self.params.contains_key(name).then(|| self.param(name, if_bad))
    }

    /// The format that the cluster uses, which rises at `tagline upgrade finish`.
    #[doc(hidden)]
    pub fn cluster_format(&self) -> crate::ClusterFormat {
        self.graph.borrow().cluster_format.clone()
    }

    /// Lets an upgrade change a parameter: what the job has stored means the same for any value.
    pub fn adjustable(&mut self, name: &str) {
        self.adjustable.push(name.into());
    }

    /// Has an upgrade store this text for a parameter, since the last release would misread the one that was given.
    #[doc(hidden)]
    pub fn respell(&mut self, name: &str, text: String) {
        self.respelled.insert(name.into(), text);
    }

    /// A parameter that is written like `250ms` or `10m`.
    pub fn duration(&mut self, name: &str, default: Duration) -> Duration {
        self.param(name, humantime::Duration::from(default)).into()
    }

    /// How long the job waits for events from producers that are behind the others. The default is an
    /// hour, and an upgrade may change it.
    ///
    /// State that the watermark has passed is held for this long, by the log's own count of time, which
    /// no producer can advance. With zero, the watermark alone lets it go.
    pub fn grace(&mut self, grace: Duration) {
        self.grace_between(grace, grace);
    }

    /// A [grace](Job::grace) of `most`, of which the job promises only `least`. Its processes must
    /// [give up](crate::Shortage::shed_beyond) the rest when disks are short of room.
    ///
    /// The checks and forecasts of disk space go by `least`, and so does the warning of late events.
    pub fn grace_between(&mut self, least: Duration, most: Duration) {
        let graph = self.graph.borrow();
        graph.promised_grace.set(millis(least.min(most)));
        graph.grace.set(millis(most));
    }

    /// How far back the job reaches for input that is very late, or is sent again. The default is a day, or the
    /// [grace](Job::grace) if that is longer. An upgrade may change it.
    ///
    /// A store from [`State::once`](crate::State::once) remembers each event for this long.
    pub fn horizon(&mut self, horizon: Duration) {
        self.horizon = Some(horizon);
    }

    /// The events of a stream. It is created when the job starts, if it does not exist.
    pub fn read<T: 'static>(&mut self, mut source: Source<T>) -> Stream<T> {
        let bare_type = self.apply_input_params(&mut source);
        let (clock, inlet) = (Watermark::behind(Vec::new()), self.graph.borrow().inlets.len());
        let events =
            Stream::new(self.graph.clone(), Watermark::behind(vec![clock.clone()]), vec![inlet]);
        self.graph.borrow_mut().source_clocks.push(events.clock.clone());
        let meter = Rc::new(InputMeter::new(self.graph.borrow().promised_grace.clone()));
        let rejects = (self.rejects.clone(), self.graph.borrow().keeps_rejected_contents.clone());
        let mut inlet = source.into_inlet(bare_type, clock, meter, events.outlet.clone(), rejects);
        inlet.starts = self.start_offsets(&inlet.stream);
        if let Some(Idleness { saved, .. }) = &inlet.idleness {
            let subject = (0, "a table", &*format!("idleness of {}", inlet.stream));
            self.graph.borrow_mut().keep::<(), Quiet>(subject, saved.store(), saved.view());
            self.graph.borrow_mut().keep_last_as(Keeping::Scratch);
        }
        self.graph.borrow_mut().inlets.push(inlet);
        events
    }

    /// Has the sessions that are defined after this call come out as soon as the watermark reaches their ends.
    ///
    /// It is off by default, because only events of the same millisecond can then be aggregated before the shuffle
    /// (`journal/bugs/session-outstays-the-watermark.md`). An upgrade cannot change it.
    pub fn close_sessions_at_once(&mut self) {
        self.graph.borrow_mut().closes_sessions_at_once = true;
    }

    /// Names the job's tasks: first those that read its sources, then those after each shuffle.
    pub fn name_stages<const N: usize>(&mut self, names: [&str; N]) {
        self.graph.borrow_mut().stage_names = names.map(String::from).into();
    }
}
