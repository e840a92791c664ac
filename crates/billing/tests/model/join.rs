//! Whether rules 1, 2 and 6 allow the outcomes of one id's clicks.
//!
//! Rule 6 says how long a record is held at the least. So this follows every course that a job may take
//! through the id's events, and drops those that the outcomes contradict.

use std::collections::BTreeSet;
use std::rc::Rc;

use serde_json::Value;

use super::contract::{Event, Limits};

/// One way in which a job may have taken the events so far. They are named by their indexes.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Course {
    held: Option<usize>,
    is_charged: bool,
    /// The last copy of that impression, from which its age counts.
    last_copy: usize,
    /// The impressions that a charge counts for, as long as they matter. No test that uses this outlasts the horizon.
    repeats: Rc<BTreeSet<usize>>,
    /// The clicks that have been charged or called duplicates, and have met no impression yet.
    unexplained: BTreeSet<usize>,
}

pub struct History<'a> {
    pub limits: Limits,
    pub events: &'a [Event],
    /// For each event, its row in `charges` or `unbilled`, if it is a click that has one.
    pub rows: Vec<Option<&'a Value>>,
}

impl History<'_> {
    /// For a job that has processed all of the events.
    pub fn is_allowed(&self) -> bool {
        let last_chances = Vec::from_iter((0..self.events.len()).map(|it| self.last_chance(it)));
        let last_uses = Vec::from_iter((0..self.events.len()).map(|it| self.last_use(it)));
        let mut courses = vec![Course::default()];
        for (at, event) in self.events.iter().enumerate() {
            // It matters that an impression has been let go only once something would meet it.
            let may_go = |course: &&Course| {
                course.held.is_some_and(|held| !event.is_click || self.matches(held, at))
                    && self.events[course.last_copy].may_be_let_go(event.moment, self.limits)
            };
            let forgetful = courses.iter().filter(may_go).cloned();
            let forget = |it: Course| Course { held: None, is_charged: false, last_copy: 0, ..it };
            courses.extend(Vec::from_iter(forgetful.map(forget)));
            if event.is_click {
                let archived = self.archived_matches(at);
                courses =
                    courses.into_iter().flat_map(|it| self.take_click(it, at, &archived)).collect();
            } else {
                courses = self.take_impression(courses, at);
                for course in &mut courses {
                    Rc::make_mut(&mut course.repeats).retain(|&it| last_uses[it] > at);
                }
                courses = Vec::from_iter(BTreeSet::from_iter(courses));
                courses.retain(|it| it.unexplained.iter().all(|&it| last_chances[it] > Some(at)));
            }
        }
        courses.iter().any(|course| course.unexplained.is_empty())
    }

    /// The last impression that could explain a click's row.
    fn last_chance(&self, click: usize) -> Option<usize> {
        let amount = self.rows[click].filter(|row| row["reason"] != "no_impression")?.get("amount");
        let mut impressions = (0..self.events.len()).filter(|&it| !self.events[it].is_click);
        impressions.rfind(|&it| {
            self.matches(it, click)
                && amount.is_none_or(|amount| *amount == self.events[it].value["cpc"])
        })
    }

    /// The last event for which it matters whether an impression counts as charged.
    fn last_use(&self, impression: usize) -> usize {
        let later =
            impression..if self.events[impression].is_click { 0 } else { self.events.len() };
        later
            .rev()
            .find(|&it| self.events[it].is_click && self.matches(impression, it))
            .unwrap_or(impression)
    }

    /// The impressions that may explain a click's row from the archive, where they lie beside later ones of their id.
    fn archived_matches(&self, click: usize) -> Vec<usize> {
        let is_matched = self.rows[click].is_some_and(|row| row["reason"] != "no_impression");
        let earlier = self.events.iter().enumerate().take(if is_matched { click } else { 0 });
        let may_be_archived = |it: &Event| it.may_be_let_go(self.events[click].moment, self.limits);
        let found = earlier
            .filter(|&(at, it)| !it.is_click && self.matches(at, click) && may_be_archived(it));
        found.map(|it| it.0).collect()
    }

    fn take_click(&self, mut course: Course, click: usize, archived: &[usize]) -> Vec<Course> {
        if course.held.is_some_and(|held| self.matches(held, click)) {
            return Vec::from_iter(self.meet(course, click));
        }
        let Some(row) = self.rows[click].filter(|row| row["reason"] != "no_impression") else {
            return vec![course];
        };
        if row["reason"] == "duplicate" && archived.iter().any(|it| course.repeats.contains(it)) {
            return vec![course];
        }
        let fresh =
            archived.iter().filter(|it| row["reason"].is_null() && !course.repeats.contains(it));
        let mut courses =
            Vec::from_iter(fresh.filter_map(|&it| self.charge_archived(&course, it, click)));
        course.unexplained.insert(click);
        courses.push(course);
        courses
    }

    fn charge_archived(&self, course: &Course, impression: usize, click: usize) -> Option<Course> {
        let met = self
            .meet(Course { held: Some(impression), is_charged: false, ..course.clone() }, click)?;
        let is_charged =
            course.is_charged || course.held.is_some_and(|it| met.repeats.contains(&it));
        Some(Course { held: course.held, is_charged, ..met })
    }

    fn take_impression(&self, courses: Vec<Course>, at: usize) -> Vec<Course> {
        let take = |course: Course| {
            let is_charged = course.repeats.contains(&at);
            match course.held.map(|held| self.events[held].ts == self.events[at].ts) {
                Some(true) => Some(Course { last_copy: at, ..course }),
                Some(false) => Some(course),
                None => {
                    self.hold(Course { held: Some(at), last_copy: at, is_charged, ..course }, at)
                }
            }
        };
        courses.into_iter().filter_map(take).collect()
    }

    /// Has a new impression meet the clicks that wait.
    fn hold(&self, mut course: Course, at: usize) -> Option<Course> {
        let moment = self.events[at].moment;
        for click in (0..at).filter(|&it| self.events[it].is_click && self.matches(at, it)) {
            let is_passed_over = match self.rows[click] {
                Some(row) => row["reason"] == "no_impression",
                // It may be a duplicate, of this impression or of an earlier one.
                None => !course.is_charged && !self.may_be_duplicate(click),
            };
            if course.unexplained.remove(&click) {
                course = self.meet(course, click)?;
            } else if is_passed_over && !self.events[click].may_be_let_go(moment, self.limits) {
                return None;
            }
        }
        Some(course)
    }

    /// Has a click meet the impression that is held, which it matches.
    fn meet(&self, mut course: Course, click: usize) -> Option<Course> {
        let Event { value: shown, ts, .. } = &self.events[course.held?];
        let is_right = match (course.is_charged, self.rows[click]) {
            (true, Some(row)) => row["reason"] == "duplicate",
            (true, None) => self.is_behind_another(click),
            (false, Some(row)) => {
                row["amount"] == shown["cpc"] && row["advertiser"] == shown["advertiser"]
            }
            (false, None) => false,
        };
        if is_right && !course.is_charged {
            let Limits { attribution, skew, .. } = self.limits;
            let is_repeat = |it: &Event| !it.is_click && (it.ts - ts).abs() - skew <= attribution;
            Rc::make_mut(&mut course.repeats)
                .extend((0..self.events.len()).filter(|&it| is_repeat(&self.events[it])));
        }
        is_right.then_some(Course { is_charged: true, ..course })
    }

    fn matches(&self, impression: usize, click: usize) -> bool {
        let Limits { skew, attribution, .. } = self.limits;
        (-skew..=attribution).contains(&(self.events[click].ts - self.events[impression].ts))
    }

    /// Whether a `no_impression` row of this click may give this cause.
    pub fn may_have_cause(&self, click: usize, cause: &Value) -> bool {
        let mut impressions = (0..self.events.len()).filter(|&it| !self.events[it].is_click);
        match cause.as_str() {
            Some("outside_attribution") => impressions.any(|it| !self.matches(it, click)),
            // A repeat may have been passed over while the first was held.
            Some("not_seen") => {
                impressions.next().is_none_or(|it| it > click || !self.matches(it, click))
            }
            Some("expired") => {
                let Event { ts, floor, .. } = self.events[click];
                ts - self.limits.attribution <= floor
            }
            _ => false,
        }
    }

    /// Whether an earlier click has no row yet.
    pub fn is_behind_another(&self, click: usize) -> bool {
        (0..click).rev().any(|it| self.events[it].is_click && self.rows[it].is_none())
    }

    fn may_be_duplicate(&self, click: usize) -> bool {
        self.is_behind_another(click) && self.rows.iter().flatten().any(|it| it["reason"].is_null())
    }
}
