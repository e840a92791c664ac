//! Fitting a program's build of a job to the job's history, so that tasks can be made from it.

use std::collections::BTreeMap;
use std::rc::Rc;

use tagline_metadata::Job;
use tagline_state::schema::codec::{Codec, Translator};
use tagline_state::schema::conversion::{DeclaredConversion, MissingFunction};
use tagline_state::schema::facts::{escaped, values_of};
use tagline_state::{SharedStore, dropped_store};

use super::history::{Place, SchemaHistory};
use crate::api::Definition;
use crate::error::TaskError;
use crate::graph::{Graph, NamedStore};

/// An added shuffle takes this many numbers, so that those of later states can be known without the job's code.
pub(crate) const SHUFFLE_STORES: usize = 3;

/// What the tasks of one release need of the history. It is worked out once for all on a thread.
#[derive(Default)]
pub struct Binding {
    /// The places that the job started with, and those that upgrades have added. None if it has no history.
    places: Option<[Vec<Place>; 2]>,
    /// By the subject of each type that has changed.
    translators: BTreeMap<String, Rc<Translator>>,
    added_inputs: BTreeMap<String, u32>,
    added_shuffles: BTreeMap<usize, u32>,
    /// The stages in which upgrades have added all the state that waits for age, each with the first one's place.
    pub(crate) added_aging: BTreeMap<usize, usize>,
}

impl Binding {
    pub fn of(job: &Job, definition: &Definition) -> Result<Self, TaskError> {
        let Some(history) = SchemaHistory::of(job)? else { return Ok(Self::default()) };
        Self::new(&history, &definition.build(&job.plan.release.params)?)
            .map_err(TaskError::Reshaped)
    }

    /// Fails if the job lacks a function that its old values need.
    pub(crate) fn new(history: &SchemaHistory, graph: &Graph) -> Result<Self, String> {
        let conversions = DeclaredConversion::resolve(&graph.conversions)?;
        let on_trial = history.trial.as_ref().map(|_| history.version);
        let mut translators = BTreeMap::new();
        for (subject, changes) in &history.changes {
            let explain = |MissingFunction(from, to)| {
                format!(
                    "an old {subject} may still need the function from {from} to {to}; keep it, with \
                     its types stored as they were"
                )
            };
            let translator = Translator::new(changes, on_trial, &conversions).map_err(explain)?;
            translators.insert(subject.clone(), Rc::new(translator));
        }
        let (first, added) = history.places.split_at(history.first_places);
        Ok(Self {
            places: Some([first.into(), added.into()]),
            translators,
            added_inputs: history.added_inputs.clone(),
            added_shuffles: history.added_shuffles.clone(),
            added_aging: added_aging(history, graph),
        })
    }

    /// The version of the job's state with which it began to read this stream, unless it always has.
    pub fn input_added_at(&self, stream: &str) -> Option<u32> {
        self.added_inputs.get(stream).copied()
    }

    /// The same for a shuffle.
    pub fn shuffle_added_at(&self, shuffle: usize) -> Option<u32> {
        self.added_shuffles.get(&shuffle).copied()
    }

    /// Tells a new graph's stores and shuffles the earlier forms of their types.
    pub fn apply(&self, graph: &Graph) {
        for state in &graph.stores {
            if let Some(translator) = self.translators.get(&values_of(&escaped(&state.name))) {
                for store in state.typed_parts() {
                    store.borrow().codec().expect("a job's stores have codecs").bind(translator);
                }
            }
        }
        for (subject, codec) in event_codecs(graph) {
            self.translators.get(&subject).inspect(|translator| codec.bind(translator));
        }
    }

    /// The stores of a task's lanes as its changelog numbers them: those that the job started with, and
    /// those that upgrades have added. Each lane is given by its stage, and its states.
    pub fn stores(
        &self,
        lanes: &[(usize, &[NamedStore])],
        of_shuffle: impl Fn(usize) -> Vec<SharedStore>,
    ) -> [Vec<SharedStore>; 2] {
        let Some([first_places, added_places]) = &self.places else {
            let states = lanes.iter().flat_map(|&(_, states)| states);
            return [states.flat_map(NamedStore::parts).cloned().collect(), Vec::new()];
        };
        let mut unplaced =
            Vec::from_iter(lanes.iter().map(|&(stage, it)| (stage, Vec::from_iter(it))));
        let (mut first, mut added) = (Vec::new(), Vec::new());
        for (stage, states) in &mut unplaced {
            first_places.iter().for_each(|place| first.extend(fill(place, *stage, states)));
        }
        // Place by place, so that a further one changes no earlier one's numbers.
        for place in added_places {
            if let Some(shuffle) =
                place.shuffle.filter(|_| lanes.iter().any(|it| it.0 == place.stage))
            {
                let mut stores = of_shuffle(shuffle);
                assert!(stores.len() <= SHUFFLE_STORES, "a shuffle's stores fit in its place");
                stores.resize_with(SHUFFLE_STORES, dropped_store);
                added.extend(stores);
            }
            unplaced
                .iter_mut()
                .for_each(|(stage, states)| added.extend(fill(place, *stage, states)));
        }
        assert!(unplaced.iter().all(|(_, states)| states.is_empty()), "each state has a place");
        [first, added]
    }
}

fn added_aging(history: &SchemaHistory, graph: &Graph) -> BTreeMap<usize, usize> {
    let place_of = |&(stage, store): &(usize, usize)| {
        let name = Some(escaped(&graph.stores.get(store)?.name));
        history.places.iter().position(|it| it.stage == stage && it.name == name)
    };
    let first = |stage| {
        let place =
            graph.age_readers.iter().filter(|it| it.0 == stage).filter_map(place_of).min()?;
        (place >= history.first_places).then_some((stage, place))
    };
    (1..graph.stages()).filter_map(first).collect()
}

/// What a lane of this stage has in a place. That state is taken from `states`.
fn fill(place: &Place, stage: usize, states: &mut Vec<&NamedStore>) -> Vec<SharedStore> {
    if place.stage != stage {
        return Vec::new();
    }
    let stores: Vec<_> = match states.iter().position(|it| Some(escaped(&it.name)) == place.name) {
        Some(at) => states.remove(at).parts().cloned().collect(),
        None => (0..place.stores).map(|_| dropped_store()).collect(),
    };
    assert_eq!(stores.len(), place.stores, "a kind of state always has the same stores");
    stores
}

/// The subject and the codec of each type that is shuffled or forwarded.
pub(crate) fn event_codecs(graph: &Graph) -> impl Iterator<Item = (String, &Codec)> {
    let shuffles = graph.shuffles.iter().enumerate();
    shuffles
        .map(|(number, it)| (format!("shuffle {number} event"), &it.codec))
        .chain(graph.forwarding_codecs())
}
