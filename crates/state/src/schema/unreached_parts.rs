//! The parts of stored types that the [probe](super::probe) could not reach, because something
//! before them in a tuple refused every made-up value.
//!
//! Such a part is described from the name of its type, if that is a standard one or the job stores
//! it elsewhere too. Otherwise nothing would notice a change in it, so the job is refused.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;

use super::probe::{Schema, findings};

/// What probing one type has shown.
#[derive(Clone, Default)]
pub struct Findings {
    pub anatomy: Schema,
    /// For the name of each type in it, a path at which that was probed.
    pub types: BTreeMap<&'static str, String>,
    /// The paths that were not reached, each with the name of its type if that is known.
    pub hidden: BTreeMap<String, Option<&'static str>>,
    /// The paths of the structs that take fewer fields than they list, since they list aliases too.
    pub aliased: BTreeSet<String>,
}

static PLAIN: LazyLock<Findings> = LazyLock::new(
    findings::<(
        (u8, u16, u32, u64, u128, usize),
        (i8, i16, i32, i64, i128, isize),
        (bool, char, f32, f64, String, ()),
    )>,
);

impl Findings {
    /// The anatomy with what `all` of the job's types show of its hidden parts, and the first part
    /// of which they show nothing.
    pub fn complete(&self, all: &[Self]) -> (Schema, Option<&str>) {
        let (mut anatomy, mut unknown) = (self.anatomy.clone(), None);
        for (path, name) in &self.hidden {
            if !name.is_some_and(|name| describe(name, path, all, &mut anatomy)) {
                unknown.get_or_insert(path.as_str());
            }
        }
        (anatomy, unknown)
    }
}

/// Adds the facts about the type of this `name` at `path`, and says whether they are known.
fn describe(name: &'static str, path: &str, all: &[Findings], anatomy: &mut Schema) -> bool {
    let mut sources = all.iter().chain([&*PLAIN]);
    if let Some((source, root)) = sources.find_map(|it| Some((it, it.types.get(name)?))) {
        for (place, fact) in &source.anatomy {
            let rest = place.strip_prefix(root.as_str());
            let rest = rest.filter(|it| it.is_empty() || it.starts_with(['.', '[', '?', ':']));
            anatomy.extend(rest.map(|rest| (format!("{path}{rest}"), fact.clone())));
        }
        return true;
    }
    let (outer, inner) =
        name.strip_suffix('>').and_then(|it| it.split_once('<')).unwrap_or_default();
    let (fact, parts) = match (outer, tuple_elements(name)) {
        (_, Some(names)) => {
            let steps = (0..).map(|at| format!(".{at}"));
            (format!("a tuple of {}", names.len()), steps.zip(names).collect())
        }
        ("core::option::Option", _) => ("optional".into(), vec![("?".into(), inner)]),
        ("alloc::vec::Vec", _) => ("a list".into(), vec![("[]".into(), inner)]),
        ("alloc::boxed::Box", _) => return describe(inner, path, all, anatomy),
        _ => return false,
    };
    anatomy.insert(path.into(), fact);
    parts.into_iter().all(|(step, name)| describe(name, &format!("{path}{step}"), all, anatomy))
}

/// The names of the types in the tuple or array of this `name`, if it is one of this `length`.
pub(crate) fn elements(name: &'static str, length: usize) -> Option<Vec<&'static str>> {
    match name.strip_prefix('[').and_then(|it| it.rsplit_once(';')) {
        Some((element, _)) => Some(vec![element; length]),
        None => tuple_elements(name).filter(|names| names.len() == length),
    }
}

fn tuple_elements(name: &'static str) -> Option<Vec<&'static str>> {
    let mut depth = 0;
    let names = name.strip_prefix('(')?.strip_suffix(')')?.split(|it| {
        depth += i32::from("<([".contains(it)) - i32::from(">)]".contains(it));
        it == ',' && depth == 0
    });
    Some(names.map(str::trim).filter(|it| !it.is_empty()).collect())
}
